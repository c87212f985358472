"""--memory also covers the blocks from which the gateway decodes a range or a value."""

import concurrent.futures
import os
import time

import pytest

from gateway_harness import MIB, Gateway
from harness import wait_until

pytestmark = pytest.mark.release_only


@pytest.fixture
def start_degraded_gateway(start_daemon, reserve_address):
    def start_gateway(cluster, key, killed_count, limit_mib):
        cluster.wait_for_exact_stripe(key)
        holders = cluster.get_holder_indexes(key)
        cluster.inject_fault("pause", 0, "controller")  # Prevents the repair.
        for index in holders[:killed_count]:
            cluster.inject_fault("kill", index)
        address = reserve_address()
        process = start_daemon(
            "gateway",
            f"--listen={address}",
            f"--address={cluster.address}",
            f"--memory={limit_mib}MiB",
        )
        wait_until(lambda: "is listening" in process.read_log(), "the gateway listens")
        return Gateway(address, process)

    return start_gateway


@pytest.mark.parametrize(
    ("killed_count", "limit_mib", "range_bytes"), [(1, 128, MIB), (3, 64, 4096)]
)
def test_ranges_of_a_degraded_value_stay_within_the_memory_limit(
    start_cluster, start_degraded_gateway, killed_count, limit_mib, range_bytes
):
    cluster = start_cluster(nodes=16, memory="128MB", groups=16)
    value = os.urandom(80 * MIB)
    cluster.set_value("degraded", value)
    gateway = start_degraded_gateway(cluster, "degraded", killed_count, limit_mib)
    idle_bytes = gateway.read_peak_memory()

    def read_range(_):
        return gateway.create_client().getrange("degraded", 0, range_bytes - 1)

    with concurrent.futures.ThreadPoolExecutor(32) as pool:
        for _ in range(4):
            assert set(pool.map(read_range, range(32))) == {value[:range_bytes]}
            # The stacks and small buffers of the connections are outside the limit.
            used_mib = (gateway.read_peak_memory() - idle_bytes) // MIB
            assert used_mib <= limit_mib + 8


def test_gets_of_degraded_values_stay_within_the_memory_limit(
    start_cluster, start_degraded_gateway
):
    cluster = start_cluster(nodes=7, memory="256MB", groups=1)
    value = os.urandom(64 * MIB)
    keys = [f"degraded/{index}" for index in range(6)]
    for key in keys:
        cluster.set_value(key, value)
    limit_mib = 456  # Enough for all values, but not with their parity.
    gateway = start_degraded_gateway(cluster, keys[0], 3, limit_mib)
    idle_bytes = gateway.read_peak_memory()
    with concurrent.futures.ThreadPoolExecutor(len(keys)) as pool:
        assert all(pool.map(lambda key: gateway.create_client().get(key) == value, keys * 3))
    assert (gateway.read_peak_memory() - idle_bytes) // MIB <= limit_mib + 8


def test_get_of_the_largest_degraded_value_stays_within_the_memory_limit(
    start_cluster, start_degraded_gateway
):
    cluster = start_cluster(nodes=7, memory="256MB", groups=1)
    value = os.urandom(128 * MIB)
    cluster.set_value("degraded", value)
    limit_mib = 190  # Enough for the value, but not with its parity.
    gateway = start_degraded_gateway(cluster, "degraded", 3, limit_mib)
    idle_bytes = gateway.read_peak_memory()
    client = gateway.create_client()
    assert client.get("degraded") == value
    # The peak depends on the order in which the blocks arrive.
    for _ in range(30):
        client.get("degraded")
        assert (gateway.read_peak_memory() - idle_bytes) // MIB <= limit_mib + 8


def test_ranges_of_a_healthy_value_do_not_end_a_slow_reply(start_gateway):
    gateway = start_gateway("--memory", "218MiB")
    client = gateway.create_client()
    value = os.urandom(16 * MIB)
    client.set("slow-reply", value)
    with gateway.open_socket() as connection, connection.makefile("rb") as replies:
        connection.sendall(b"GET slow-reply\r\n")
        assert replies.readline() == b"$%d\r\n" % len(value)
        client.set("slow-reply", value[: 4 * MIB])
        deadline = time.monotonic() + 3  # A reply counts as slow after 1 s.

        def read_ranges(_):
            range_client = gateway.create_client()
            while time.monotonic() < deadline:
                assert range_client.getrange("slow-reply", 0, 2 * MIB - 1) == value[: 2 * MIB]

        with concurrent.futures.ThreadPoolExecutor(12) as pool:
            list(pool.map(read_ranges, range(12)))
        reply = replies.read(len(value))
    assert len(reply) == len(value)
    assert reply == value
