"""Real daemons against an independent client, and against malformed input."""

import os
import random
import socket
import struct
import time

import pytest
import wire_client as wire

HELLO = wire.encode_frame(wire.HELLO, wire.encode_peer() + wire.encode_list([]))


def test_stored_stripe_matches_the_specification(shared_cluster):
    value = os.urandom(300_001)
    shared_cluster.set_value("specified", value)
    group = wire.KeyGroup(shared_cluster, b"specified")
    select_all_chunks = struct.pack("<?HBI", True, 0, 16, 2**32 - 1)
    chunks, checksums = {}, {}
    for position in range(16):
        reply, chunk = group.call_member(position, wire.READ, select_all_chunks)
        if not chunk:
            continue
        assert reply.read_fields("??") == (False, True)
        _, kind, stripe_id, size, k, m, stripe_checksum, has_ttl = reply.read_fields("21sBQQBB8s?")
        assert (kind, size, m, has_ttl) == (0, len(value), group.m, False)
        reply.read_string()
        held_count, held_stripe_id, index = reply.read_fields("IQB")
        assert (held_count, held_stripe_id) == (1, stripe_id)
        chunks[index] = chunk
        checksums[index] = wire.compute_block_checksums(stripe_id, index, chunk)
        assert reply.read().startswith(b"\1" + wire.encode_list(checksums[index]))

    assert chunks == dict(enumerate(wire.encode_stripe(value, k, m)))
    assert stripe_checksum == wire.compute_crc(b"".join(b"".join(checksums[i]) for i in range(k)))


def test_product_reads_what_an_independent_client_wrote(shared_cluster):
    value, k, stripe_id = os.urandom(140_001), 2, random.getrandbits(64)
    group = wire.KeyGroup(shared_cluster, b"independent")
    version = struct.pack("<IQQ?", group.group.generation, time.time_ns() // 1000, 1, False)
    for position in range(16):
        group.call_member(position, wire.RESERVE, version + bytes(16))
    data_checksums = b""
    for index, chunk in enumerate(wire.encode_stripe(value, k, group.m)):
        checksums = wire.compute_block_checksums(stripe_id, index, chunk)
        body = version + struct.pack("<QB", stripe_id, index) + wire.encode_list(checksums)
        group.call_member(index, wire.UPLOAD, body, chunk)
        data_checksums += b"".join(checksums) if index < k else b""
    stripe = struct.pack("<QQBB", stripe_id, len(value), k, group.m)
    record = version + b"\0" + stripe + wire.compute_crc(data_checksums) + b"\0" + bytes(4)
    for position in range(16):
        group.call_member(position, wire.COMMIT, record)

    assert shared_cluster.get_value("independent") == value


@pytest.fixture(params=["nodes", "controllers"])
def server_address(request, shared_cluster):
    return shared_cluster.read_description()[request.param][0]["address"]


@pytest.mark.parametrize(
    ("stream", "expected_error"),
    [
        pytest.param(b"GET / HTTP/1.1\r\n\r\n", "not part of the stripecache protocol", id="http"),
        pytest.param(HELLO.replace(b"STPC", b"XXXX"), "magic is 0x58585858", id="magic"),
        pytest.param(HELLO[:7], "truncated frame", id="truncated-header"),
        pytest.param(HELLO[:-1], "truncated frame", id="truncated-body"),
        pytest.param(wire.encode_frame(wire.MESSAGE, bytes(8)), "handshake", id="no-handshake"),
        pytest.param(b"\1" + b"\xff" * 15, "body_size 4294967295", id="oversized"),
    ],
)
def test_malformed_frame_gets_an_error_and_the_value_stays(
    shared_cluster, server_address, stream, expected_error
):
    shared_cluster.set_value("kept", b"old")
    with wire.Connection(server_address) as connection:
        connection.sendall(stream)
        if "truncated" in expected_error:
            connection.shutdown(socket.SHUT_WR)
        with pytest.raises(wire.WireError, match=expected_error):
            connection.read_frame(wire.WELCOME)
    assert wire.fetch_map(server_address)
    assert shared_cluster.get_value("kept") == b"old"


def test_malformed_request_fails_without_closing_the_connection(shared_cluster):
    with wire.Connection(shared_cluster.read_description()["nodes"][0]["address"]) as connection:
        connection.run_handshake()
        with pytest.raises(wire.WireError, match="does not serve message type 9999"):
            connection.send_request(9999, payload=bytes(1000))
        with pytest.raises(wire.WireError, match="truncated or invalid"):
            connection.send_request(wire.COMMIT, b"abc")
        assert connection.send_request(wire.GET_MAP)[0].read_string()
