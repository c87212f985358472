"""A removed token loses its access and its resources, whatever its connections do."""

import resource
import secrets

import pytest

from harness import wait_until


class RevocableGateway:
    def __init__(self, start_gateway, directory, *arguments):
        self.path = directory / "write.token"
        self.token = secrets.token_hex(16)
        self.path.write_text(self.token)
        self.gateway = start_gateway("--write-token-file", self.path, *arguments)

    def open_authenticated_socket(self):
        connection = self.gateway.open_socket()
        assert run_command(connection, f"AUTH {self.token}") == b"+OK\r\n"
        return connection

    def replace_token(self, connection):
        """Returns once the gateway rejects or has closed `connection`."""
        self.token = secrets.token_hex(16)
        self.path.write_text(self.token)
        wait_until(lambda: run_command(connection, "PING") != b"+PONG\r\n", "the token is revoked")


def run_command(connection, command):
    connection.sendall(command.encode() + b"\r\n")
    with connection.makefile("rb") as replies:
        return replies.readline()


def test_revoked_connection_is_closed(start_gateway, tmp_path):
    server = RevocableGateway(start_gateway, tmp_path)
    with server.open_authenticated_socket() as connection:
        server.replace_token(connection)
        assert connection.recv(100) == b""


def test_revoked_connections_count_as_unauthenticated(start_gateway, tmp_path, exit_stack):
    server = RevocableGateway(start_gateway, tmp_path, "--max-connections", "2")
    _, second = (exit_stack.enter_context(server.open_authenticated_socket()) for _ in range(2))
    server.replace_token(second)
    exit_stack.enter_context(server.open_authenticated_socket())
    assert b"before AUTH" in run_command(second, "*1\r\n$1000000")


# ThreadSanitizer assumes that all threads share one descriptor table.
@pytest.mark.release_only
def test_token_is_revoked_without_free_descriptors(start_gateway, tmp_path):
    server = RevocableGateway(start_gateway, tmp_path)
    with server.open_authenticated_socket() as connection:
        pid = server.gateway.process.pid
        _, hard_limit = resource.prlimit(pid, resource.RLIMIT_NOFILE)
        resource.prlimit(pid, resource.RLIMIT_NOFILE, (3, hard_limit))
        server.replace_token(connection)
        assert run_command(connection, f"AUTH {server.token}") == b"+OK\r\n"
