"""A slow, stalled or rejected gateway connection harms neither itself nor the others."""

import concurrent.futures
import os
import select

import pytest

from gateway_harness import MIB, encode_command, get_reply_codes
from harness import wait_until


@pytest.mark.parametrize("keys", [["own"], ["own/small"] * 16], ids=["get", "mget"])
def test_queued_set_gets_the_memory_of_its_own_pipelines_reply(start_gateway, keys):
    client = start_gateway("--memory", "94MiB").create_client()
    value = os.urandom(16 * MIB)
    client.set("own", value)
    client.set("own/small", value[: 2 * MIB])
    pipeline = client.pipeline(transaction=False).mget(keys).set("own/result", value)
    expected = value if len(keys) == 1 else value[: 2 * MIB]
    assert pipeline.execute() == [[expected] * len(keys), True]


def test_parity_of_a_get_does_not_cause_oom_beside_two_queued_pipelines(start_gateway, exit_stack):
    gateway = start_gateway("--memory", "134MiB")
    value = os.urandom(32 * MIB)
    gateway.create_client().set("parity", value)
    requests = b"GET parity\r\n" * 2 + encode_command(b"PING", bytes(MIB)) * 21 + b"QUIT\r\n"
    expected = b"$%d\r\n%s\r\n" % (len(value), value) * 2
    expected += b"$%d\r\n%s\r\n" % (MIB, bytes(MIB)) * 21 + b"+OK\r\n"
    connections = [exit_stack.enter_context(gateway.open_socket()) for _ in range(2)]
    for connection in connections:
        connection.sendall(requests)
    with concurrent.futures.ThreadPoolExecutor(2) as pool:
        assert all(pool.map(lambda peer: peer.makefile("rb").read() == expected, connections))


def test_unread_mget_reply_frees_the_values_that_it_has_not_sent(start_gateway):
    gateway = start_gateway("--memory", "94MiB")
    client = gateway.create_client()
    value = os.urandom(MIB)
    client.set("unread", value)
    with gateway.open_socket() as reader, reader.makefile("rb") as replies:
        reader.sendall(b"MGET" + b" unread" * 40 + b"\r\nQUIT\r\n")
        assert replies.readline() == b"*40\r\n"
        assert client.set("unread/other", bytes(16 * MIB))
        assert replies.read() == b"$%d\r\n%s\r\n" % (MIB, value) * 40 + b"+OK\r\n"


@pytest.mark.parametrize("suffix", [b"", b"*3\r\n$3\r\nSET"], ids=["whole", "partial"])
def test_stalled_pipelines_do_not_delay_another_until_they_are_closed(gateway, exit_stack, suffix):
    client = gateway.create_client()
    value = os.urandom(16 * MIB)
    client.set("stalled", value)
    connections = [exit_stack.enter_context(gateway.open_socket()) for _ in range(4)]
    for connection in connections:
        connection.sendall(encode_command(b"GET", b"stalled") * 2000 + suffix)
    wait_until(lambda: len(select.select(connections, [], [], 0)[0]) == 4, "all replies start")
    pipeline = client.pipeline(transaction=False).get("stalled").set("stalled/result", value)
    assert pipeline.execute() == [value, True]
    assert client.info()["connected_clients"] == 5


@pytest.mark.parametrize(
    ("rejected", "expected_code"),
    [(b"MULTI\r\n", "-ERR"), (b"SELECT 1\r\n", "-ERR"), (b"MULTI\r\nEXEC\r\n", "+OK")],
    ids=["multi", "select", "exec"],
)
def test_guard_applies_although_its_command_got_oom(start_gateway, rejected, expected_code):
    gateway = start_gateway("--memory", "64MiB")
    gateway.create_client().set("guard/input", bytes(3 * MIB))
    # The replies fill the socket buffers, and the first few ECHOs fill the queue.
    echo = encode_command(b"ECHO", bytes(MIB))
    requests = b"GET guard/input\r\n" * 8 + echo * 12 + rejected + echo * 40 + b"PING\r\n"
    with gateway.open_socket() as connection, connection.makefile("rb") as replies:
        connection.sendall(requests)
        for _ in range(8 + 12):
            if replies.readline().startswith(b"$"):
                replies.readline()
        lines = [replies.readline().decode() for _ in rejected.splitlines()]
        assert set(get_reply_codes(lines)) == {"-OOM"}
        with concurrent.futures.ThreadPoolExecutor(1) as pool:
            remaining = pool.submit(replies.read)
            connection.sendall(b"SET guard/output 1\r\nQUIT\r\n")
            assert get_reply_codes(remaining.result().decode().splitlines()[-2:]) == [
                expected_code,
                "+OK",
            ]
