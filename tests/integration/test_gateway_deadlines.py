"""--deadline of the Redis and S3 gateways, while every node is paused."""

import pytest

from gateway_harness import Gateway, encode_command
from harness import wait_until
from s3_harness import send_request


@pytest.fixture
def start_stalled_gateway(start_cluster, start_daemon, reserve_address):
    """Only the deadline can end a call of the returned gateway."""

    def start_gateway(command):
        cluster = start_cluster(nodes=3, parity=1, groups=4)
        for index in range(3):
            cluster.inject_fault("pause", index)
        address = reserve_address()
        options = [f"--address={cluster.address}", "--timeout=1h", "--deadline=50ms"]
        process = start_daemon(command, f"--listen={address}", *options)
        wait_until(lambda: "is listening" in process.read_log(), "the gateway listens")
        return Gateway(address, process)

    return start_gateway


def test_redis_commands_fail_at_the_deadline(start_stalled_gateway):
    gateway = start_stalled_gateway("gateway")
    with gateway.open_socket() as connection, connection.makefile("rb") as replies:
        for command, expected_code in [
            (b"GET key", b"-UNAVAILABLE"),
            (b"MGET key other", b"-UNAVAILABLE"),
            (b"SCAN 0", b"-UNAVAILABLE"),
            (b"SET key value", b"-REFUSED"),
        ]:
            connection.sendall(encode_command(*command.split()))
            reply = replies.readline()
            assert reply.startswith(expected_code) and b"deadline" in reply, command


def test_s3_requests_fail_at_the_deadline(start_stalled_gateway):
    gateway = start_stalled_gateway("s3-gateway")
    for method, target, body in [
        ("GET", "/bucket/key", None),
        ("GET", "/bucket?list-type=2", None),
        ("PUT", "/bucket/key", b"value"),
        ("DELETE", "/bucket/key", None),
    ]:
        status, _, reply = send_request(gateway.address, method, target, body)
        assert status == 503 and b"deadline" in reply, (method, target, reply)
