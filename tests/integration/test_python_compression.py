"""Compression through every interface."""

import os

import numpy as np
import pytest
import redis

import stripecache

VALUE = np.random.default_rng(1).integers(0, 100, 1_000_003).cumsum().tobytes() + b"end"


@pytest.mark.parametrize("mode", ["auto", "lz4", "zstd", "none"])
def test_mode_selects_the_stored_size(shared_cluster, mode):
    cache = stripecache.Client(shared_cluster.address, timeout=60)
    cache.set("numbers", [VALUE[:5], VALUE[5:]], compression=mode)
    info = cache.stat("numbers")
    assert info.size == len(VALUE)
    assert info.stored_size == len(VALUE) if mode == "none" else info.stored_size < len(VALUE) / 5
    assert cache.get("numbers") == VALUE
    assert cache.get_range("numbers", 5_000_001, 200_000) == VALUE[5_000_001:5_200_001]
    with pytest.raises(ValueError, match=f"requires {len(VALUE)} bytes"):
        cache.get_into("numbers", bytearray(len(VALUE) - 1))

    cache.set("random", os.urandom(1_000_000), compression=mode)
    assert cache.stat("random").stored_size == 1_000_000


def test_command_line_and_gateway_compress_and_survive_three_failures(start_cluster):
    cluster = start_cluster(nodes=7, memory="64MB", gateway=True)
    gateway = redis.Redis.from_url(f"redis://{cluster.gateway_address}")
    gateway.set("gateway", VALUE)
    cluster.set_value("command", VALUE)
    stored_size = sum(cluster.inspect_key(key)["stored_size"] for key in ("gateway", "command"))
    status = cluster.get_status()
    assert status["stored_bytes"] == stored_size < len(VALUE) / 2
    assert status["logical_bytes"] == 2 * len(VALUE)

    for index in cluster.get_holder_indexes("gateway")[:3]:
        cluster.inject_fault("kill", index)
    assert cluster.get_value("gateway") == VALUE == gateway.get("command")
