"""The bytes of a reply that the gateway sends before a commit do not read as a success."""

import contextlib
import ctypes
import socket
import struct
from pathlib import Path

import pytest

from harness import wait_until

NODE_COUNT = 7
SO_ATTACH_FILTER = 26
SO_DETACH_FILTER = 27
BPF_RET = 6


@pytest.fixture
def shared_cluster(start_cluster):
    """Gives each gateway its own cluster, because some tests kill the nodes."""
    return start_cluster(nodes=NODE_COUNT)


def has_unacknowledged_reply(connection):
    ports = [
        f"{address[1]:04X}" for address in (connection.getpeername(), connection.getsockname())
    ]
    rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
    return any([row[1][-4:], row[2][-4:]] == ports and int(row[4][:8], 16) > 0 for row in rows)


@contextlib.contextmanager
def delay_commit_of_set(connection):
    """Sends a SET, and drops the gateway's probe until the block ends."""
    instruction = ctypes.create_string_buffer(struct.pack("HBBI", BPF_RET, 0, 0, 0))
    program = struct.pack("HP", 1, ctypes.addressof(instruction))
    connection.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, program)
    connection.sendall(b"SET key value\r\n")
    wait_until(lambda: has_unacknowledged_reply(connection), "the gateway has sent its probe")
    yield
    connection.setsockopt(socket.SOL_SOCKET, SO_DETACH_FILTER, 0)


def send_set_whose_commit_fails(connection, cluster):
    with delay_commit_of_set(connection):
        for index in range(NODE_COUNT // 2 + 1):
            cluster.inject_fault("kill", index)


def test_sigterm_completes_a_write_whose_reply_has_begun(gateway, shared_cluster):
    with gateway.open_socket() as idle_connection, gateway.open_remote_socket() as connection:
        with delay_commit_of_set(connection):
            gateway.process.terminate()
            assert idle_connection.recv(1) == b""
        with connection.makefile("rb") as replies:
            assert replies.read() == b"+OK\r\n"
    assert gateway.process.wait(120) == 0
    assert shared_cluster.get_value("key") == b"value"


def test_crash_resets_a_connection_whose_reply_has_begun(gateway):
    with gateway.open_remote_socket() as connection, connection.makefile("rb") as replies:
        with delay_commit_of_set(connection):
            gateway.process.kill()
            gateway.process.wait()
        with pytest.raises(ConnectionResetError):
            replies.readline()


def test_failed_commit_resets_a_connection_whose_reply_has_begun(gateway, shared_cluster):
    with gateway.open_remote_socket() as connection, connection.makefile("rb") as replies:
        send_set_whose_commit_fails(connection, shared_cluster)
        with pytest.raises(ConnectionResetError):
            replies.readline()


def test_crash_after_a_complete_reply_does_not_reset_the_connection(gateway):
    with gateway.open_remote_socket() as connection, connection.makefile("rb") as replies:
        connection.sendall(b"SET key value\r\n")
        assert replies.readline() == b"+OK\r\n"
        gateway.process.kill()
        assert replies.read() == b""


class FalseSuccessError(AssertionError):
    pass


@pytest.mark.xfail(strict=True, raises=FalseSuccessError, reason="the probe is the start of +OK")
def test_failed_commit_sends_no_status_reply_prefix(gateway, shared_cluster):
    """PHP's fgets returns the bytes before a reset as a line, and Predis checks only the first."""
    with gateway.open_remote_socket() as connection:
        send_set_whose_commit_fails(connection, shared_cluster)
        prefix = connection.recv(1)
    if prefix == b"+":
        raise FalseSuccessError(prefix)
    assert prefix == b"-"
