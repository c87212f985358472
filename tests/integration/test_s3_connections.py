"""The S3 gateway with clients that are slow or gone, and with little memory."""

import concurrent.futures
import http.client
import os
import signal

import pytest

from gateway_harness import Gateway
from harness import fetch_http, wait_until
from s3_harness import MIB, create_s3_client, expect_s3_error, read_object, send_request

DELETED_KEYS = b"<Delete><Object><Key>b</Key></Object><Object><Key>a</Key></Object></Delete>"
for_each_client_location = pytest.mark.parametrize(
    "open_socket", [Gateway.open_socket, Gateway.open_remote_socket], ids=["local", "remote"]
)


def encode_request(line, body=b""):
    return f"{line} HTTP/1.1\r\nContent-Length: {len(body)}\r\n\r\n".encode() + body


def receive_response(connection):
    response = http.client.HTTPResponse(connection)
    response.begin()
    return response


@for_each_client_location
@pytest.mark.parametrize(
    "request_bytes",
    [
        encode_request("PUT /abandoned/a", b"older"),
        encode_request("DELETE /abandoned/a"),
        encode_request("POST /abandoned?delete", DELETED_KEYS),
    ],
    ids=["put", "delete", "batch"],
)
def test_abandoned_write_does_not_override_its_successor(
    start_gateway, reserve_address, shared_cluster, open_socket, request_bytes
):
    metrics_address = reserve_address()
    s3_gateway = start_gateway("--metrics-listen", metrics_address, command="s3-gateway")

    def has_connection_count(count):
        metrics = fetch_http(metrics_address, "/metrics")[1]
        return f"stripecache_gateway_connections {count}\n" in metrics

    with open_socket(s3_gateway) as connection:
        connection.sendall(encode_request("HEAD /abandoned"))
        assert receive_response(connection).status == 200
        assert has_connection_count(1)
        s3_gateway.pause_process()
        connection.sendall(
            request_bytes + b"PUT /abandoned/large HTTP/1.1\r\nContent-Length: 999999999\r\n\r\n"
        )
        # The FIN then stays behind unsent bytes.
        connection.setblocking(False)
        with pytest.raises(BlockingIOError):
            for _ in range(200):
                connection.send(bytes(MIB))
    shared_cluster.set_value("abandoned/a", b"newer")
    s3_gateway.process.send_signal(signal.SIGCONT)
    wait_until(lambda: has_connection_count(0), "the connection has ended")
    assert shared_cluster.get_value("abandoned/a") == b"newer"


@pytest.mark.xfail(strict=True, reason="the gateway sees only the proxy's connection")
def test_close_that_a_proxy_withholds_refuses_the_write(s3_gateway, shared_cluster):
    with s3_gateway.open_socket() as connection:
        s3_gateway.pause_process()
        connection.sendall(encode_request("PUT /proxied/a", b"older"))
        shared_cluster.set_value("proxied/a", b"newer")
        s3_gateway.process.send_signal(signal.SIGCONT)
        receive_response(connection)
    assert shared_cluster.get_value("proxied/a") == b"newer"


@for_each_client_location
def test_requests_of_a_connected_client_take_effect_in_order(s3_gateway, open_socket):
    with open_socket(s3_gateway) as connection:
        for request_bytes, expected_status in [
            (encode_request("PUT /connected/a", b"value"), 200),
            (encode_request("GET /connected/a"), 200),
            (encode_request("POST /connected?delete", DELETED_KEYS), 200),
            (encode_request("GET /connected/a"), 404),
            (b"not HTTP\r\n\r\n", 400),
        ]:
            connection.sendall(request_bytes)
            response = receive_response(connection)
            assert response.status == expected_status, response.read()
            response.read()


def test_overwrite_during_a_response_in_pieces_ends_the_connection(start_gateway, shared_cluster):
    gateway = start_gateway("--memory=64MiB", command="s3-gateway")
    value = os.urandom(48 * MIB)
    shared_cluster.set_value("pieces/a", value)
    assert send_request(gateway.address, "GET", "/pieces/a")[2] == value

    with gateway.open_socket() as connection:
        connection.sendall(encode_request("GET /pieces/a"))
        response = receive_response(connection)
        shared_cluster.set_value("pieces/a", bytes(len(value)))
        with pytest.raises(http.client.IncompleteRead) as raised:
            response.read()
    assert value.startswith(raised.value.partial)


@pytest.mark.release_only
def test_concurrent_transfers_stay_within_the_memory(start_gateway):
    gateway = start_gateway("--memory=128MiB", command="s3-gateway")
    s3 = create_s3_client(gateway.address, max_pool_connections=16)
    value = os.urandom(20 * MIB)

    def transfer_value(key):
        s3.put_object(Bucket="memory", Key=key, Body=value)
        return read_object(s3, "memory", key) == value

    with concurrent.futures.ThreadPoolExecutor(16) as executor:
        assert all(executor.map(transfer_value, map(str, range(16))))
    assert gateway.read_peak_memory() < 128 * MIB
    with expect_s3_error("EntityTooLarge", "--memory"):
        s3.put_object(Bucket="memory", Key="large", Body=bytes(64 * MIB))


def test_stalled_reader_gives_its_memory_to_a_writer(start_gateway):
    gateway = start_gateway("--memory=128MiB", command="s3-gateway")
    value = os.urandom(18 * MIB)
    assert send_request(gateway.address, "PUT", "/stalled/a", value)[0] == 200
    with gateway.open_socket() as connection:
        connection.sendall(encode_request("GET /stalled/a"))
        response = receive_response(connection)
        assert send_request(gateway.address, "PUT", "/stalled/b", bytes(30 * MIB))[0] == 200
        assert response.read() == value
