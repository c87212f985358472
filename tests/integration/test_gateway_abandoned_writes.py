"""A gateway write commits only if its client was connected after the version was reserved."""

import concurrent.futures
import os
import select
import signal
import socket
import time

import pytest

from gateway_harness import MIB, Gateway, encode_command, get_reply_codes
from harness import wait_until

for_each_client_location = pytest.mark.parametrize(
    "open_socket", [Gateway.open_socket, Gateway.open_remote_socket], ids=["local", "remote"]
)
for_each_write = pytest.mark.parametrize(
    "command", [b"SET abandoned older\r\n", b"DEL other abandoned\r\n"], ids=["set", "del"]
)


def fill_socket_buffers(connection):
    """Sends the start of a large SET until a FIN could only be queued behind unsent bytes."""
    connection.sendall(b"*3\r\n$3\r\nSET\r\n$5\r\nlarge\r\n$%d\r\n" % (256 * MIB))
    connection.setblocking(False)
    with pytest.raises(BlockingIOError):
        for _ in range(200):
            connection.send(bytes(MIB))


@for_each_client_location
@for_each_write
def test_close_behind_unsent_bytes_refuses_the_write(gateway, shared_cluster, open_socket, command):
    client = gateway.create_client()
    with open_socket(gateway) as connection:
        connection.sendall(b"PING\r\n")
        assert connection.recv(100) == b"+PONG\r\n"
        gateway.pause_process()
        connection.sendall(command)
        fill_socket_buffers(connection)
    shared_cluster.set_value("abandoned", b"newer")
    gateway.process.send_signal(signal.SIGCONT)
    wait_until(lambda: client.info()["connected_clients"] == 1, "the first connection has ended")
    assert client.get("abandoned") == b"newer"


@for_each_client_location
@for_each_write
def test_half_close_refuses_the_write_but_not_reads(gateway, shared_cluster, open_socket, command):
    """A proxy forwards its client's close in this way, and acknowledges replies by itself."""
    with open_socket(gateway) as connection, connection.makefile("rb") as replies:
        gateway.pause_process()
        connection.sendall(command + b"GET abandoned\r\n")
        connection.shutdown(socket.SHUT_WR)
        shared_cluster.set_value("abandoned", b"newer")
        gateway.process.send_signal(signal.SIGCONT)
        lines = replies.read().decode().splitlines()
    assert get_reply_codes(lines) == ["-REFUSED", "$5", "newer"]
    assert "sending side" in lines[0]


@for_each_client_location
def test_writes_of_a_connected_client_take_effect(gateway, open_socket):
    keys = [b"batch/%d" % index for index in range(800)]
    with open_socket(gateway) as connection, connection.makefile("rb") as replies:
        for key in keys[::100]:
            connection.sendall(encode_command(b"SET", key, b"1"))
            assert replies.readline() == b"+OK\r\n"
        connection.sendall(b"DEL batch/0 batch/0\r\n" + encode_command(b"DEL", *keys))
        assert [replies.readline(), replies.readline()] == [b":1\r\n", b":7\r\n"]
    assert gateway.create_client().keys("batch/*") == []


def test_remote_pipeline_completes_although_unread_replies_block_the_probe(gateway):
    value = os.urandom(MIB)
    pair = encode_command(b"SET", b"probed", value) + b"GET probed\r\n"
    with gateway.open_remote_socket() as connection, connection.makefile("rb") as replies:
        connection.sendall(pair * 24 + b"QUIT\r\n")
        assert replies.read() == b"+OK\r\n$%d\r\n%s\r\n" % (MIB, value) * 24 + b"+OK\r\n"


def test_remote_delete_of_too_many_keys_has_no_effect(gateway):
    client = gateway.create_client()
    client.set("limited/0", "kept")
    keys = [b"limited/%d" % index for index in range(10_001)]
    with gateway.open_remote_socket() as connection, connection.makefile("rb") as replies:
        connection.sendall(encode_command(b"DEL", *keys))
        assert replies.readline().startswith(b"-ERR 10001 keys exceed the limit of 10000")
    assert client.get("limited/0") == b"kept"


def send_write_before_unsent_requests(gateway, shared_cluster, value):
    """Acts as a proxy whose socket buffer has requests of a closed client before the close.

    Returns the reply to the first request.
    """
    with gateway.open_socket() as connection, connection.makefile("rb") as replies:
        gateway.pause_process()
        connection.sendall(encode_command(b"SET", b"abandoned", value))
        fill_socket_buffers(connection)
        connection.settimeout(120)
        connection.shutdown(socket.SHUT_WR)
        shared_cluster.set_value("abandoned", b"newer")
        gateway.process.send_signal(signal.SIGCONT)
        return replies.readline()


@pytest.mark.parametrize("value", [b"older", bytes(MIB // 4)], ids=["short", "long"])
def test_half_close_behind_unsent_requests_refuses_the_write(gateway, shared_cluster, value):
    assert send_write_before_unsent_requests(gateway, shared_cluster, value).startswith(b"-REFUSED")
    assert gateway.create_client().get("abandoned") == b"newer"


def send_write_behind_backlog(gateway, shared_cluster, backlog_bytes):
    """Acts as a proxy that has more requests of a closed client to forward before the close.

    Returns the reply to the first request.
    """

    def forward_backlog():
        connection.sendall(encode_command(b"SET", b"large", bytes(backlog_bytes)))
        connection.shutdown(socket.SHUT_WR)

    with gateway.open_socket() as connection, connection.makefile("rb") as replies:
        gateway.pause_process()
        connection.sendall(b"SET abandoned older\r\n")
        with concurrent.futures.ThreadPoolExecutor(1) as pool:
            pool.submit(forward_backlog)
            shared_cluster.set_value("abandoned", b"newer")
            gateway.process.send_signal(signal.SIGCONT)
            return replies.readline()


class UnrefusedWriteError(AssertionError):
    pass


@pytest.mark.xfail(
    strict=True, raises=UnrefusedWriteError, reason="the close is beyond the read-ahead limit"
)
def test_half_close_behind_more_than_the_read_ahead_memory_refuses_the_write(
    start_gateway, shared_cluster
):
    reply = send_write_behind_backlog(start_gateway("--memory", "64MiB"), shared_cluster, 128 * MIB)
    if reply == b"+OK\r\n":
        raise UnrefusedWriteError(reply)
    assert reply.startswith(b"-REFUSED")


@pytest.mark.xfail(strict=True, raises=UnrefusedWriteError, reason="the close follows any wait")
def test_half_close_that_a_proxy_delays_refuses_the_write(gateway, shared_cluster):
    """Acts as a proxy that is not scheduled between the request's last byte and the close."""
    with gateway.open_socket() as connection, connection.makefile("rb") as replies:
        gateway.pause_process()
        connection.sendall(encode_command(b"SET", b"abandoned", bytes(20_000)))
        shared_cluster.set_value("abandoned", b"newer")
        gateway.process.send_signal(signal.SIGCONT)
        select.select([connection], [], [], 60)
        connection.shutdown(socket.SHUT_WR)
        reply = replies.readline()
    if reply == b"+OK\r\n":
        raise UnrefusedWriteError(reply)
    assert reply.startswith(b"-REFUSED")


@pytest.mark.parametrize(
    "backlog_count",
    [
        1,
        pytest.param(
            4,
            marks=pytest.mark.xfail(
                strict=True,
                raises=UnrefusedWriteError,
                reason="the other connections hold the read-ahead memory",
            ),
        ),
    ],
)
def test_backlogs_of_other_connections_do_not_hide_a_half_close(
    start_gateway, shared_cluster, exit_stack, backlog_count
):
    read_ahead_bytes = 32 * MIB
    gateway = start_gateway("--memory", f"{48 + 16 * read_ahead_bytes // MIB}MiB")
    client = gateway.create_client()
    pool = exit_stack.enter_context(concurrent.futures.ThreadPoolExecutor(backlog_count))
    for index in range(backlog_count):
        connection = exit_stack.enter_context(gateway.open_socket())
        exit_stack.callback(connection.shutdown, socket.SHUT_RDWR)
        pool.submit(connection.sendall, b"SET backlog 1\r\n" * (read_ahead_bytes // 8))
        # Each connection takes at least three quarters of the free read-ahead memory.
        expected_bytes = read_ahead_bytes - read_ahead_bytes // 4 ** (index + 1) - MIB // 2
        wait_until(
            lambda size=expected_bytes: client.info()["used_memory"] >= size,
            "the gateway has read ahead",
        )
    reply = send_write_before_unsent_requests(gateway, shared_cluster, b"older")
    if reply == b"+OK\r\n":
        raise UnrefusedWriteError(reply)
    assert reply.startswith(b"-REFUSED")


class DelayedAcknowledgementError(AssertionError):
    pass


@pytest.mark.xfail(
    strict=True,
    raises=DelayedAcknowledgementError,
    reason="a peer with unread replies delays the acknowledgement of each probe by 40 ms",
)
def test_remote_pipeline_is_stored_before_its_replies_are_read(gateway):
    """At 40 ms for each write, the pipeline takes over a minute."""
    client = gateway.create_client()
    client.delete("unread/last")
    with gateway.open_remote_socket() as connection:
        connection.sendall(b"SET unread/other 1\r\n" * 2000 + b"SET unread/last 1\r\n")
        deadline = time.monotonic() + 5
        while not client.exists("unread/last"):
            if time.monotonic() > deadline:
                raise DelayedAcknowledgementError("2,000 SETs take more than 5 s")
            time.sleep(0.1)


class ReadAheadDelayError(AssertionError):
    pass


@pytest.mark.release_only
@pytest.mark.parametrize(
    ("open_socket", "second_value_bytes"),
    [
        (Gateway.open_socket, 1),
        (Gateway.open_socket, 20_000),
        (Gateway.open_remote_socket, 1),
        pytest.param(
            Gateway.open_remote_socket,
            20_000,
            marks=pytest.mark.xfail(
                strict=True,
                raises=ReadAheadDelayError,
                reason="a remote peer may be a proxy whose close is still on a slow link",
            ),
        ),
    ],
    ids=["local-short", "local-long", "remote-short", "remote-long"],
)
def test_complete_pipeline_does_not_wait_for_more_input(gateway, open_socket, second_value_bytes):
    """The wait lasts at least 0.2 s, so one faster attempt shows its absence."""
    pipeline = encode_command(b"SET", b"first", bytes(20_000))
    pipeline += encode_command(b"SET", b"second", bytes(second_value_bytes))
    for _ in range(20):
        with open_socket(gateway) as connection, connection.makefile("rb") as replies:
            start_time = time.monotonic()
            connection.sendall(pipeline)
            assert replies.read(10) == b"+OK\r\n" * 2
            if time.monotonic() - start_time < 0.2:
                return
    raise ReadAheadDelayError("each of 20 pipelines took at least 0.2 s")
