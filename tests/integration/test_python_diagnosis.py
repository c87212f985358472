"""The deadline, the reasons for misses and the statistics of the Python clients."""

import asyncio
import os
import pickle
import time

import pandas as pd
import pytest

import stripecache

from harness import wait_until

MIB = 2**20


def test_statistics_count_each_call_of_this_client(shared_cluster):
    cache = stripecache.Client(shared_cluster.address, timeout=60)
    cache.set("counted", bytes(MIB))
    cache.set_many({"counted/a": b"123", "counted/b": b"4"})
    cache.delete("counted/b")
    cache.stat("counted")
    cache.get_range("counted", MIB - 10, 100)
    cache.get_many(["counted", "counted/a", "counted/b", "counted/c"])
    with pytest.raises(ValueError, match="too short"):
        cache.get_into("counted", bytearray(1))

    statistics = cache.get_statistics()

    assert (statistics.hits, statistics.misses, statistics.failed_gets) == (3, 2, 1)
    assert sum(statistics.misses_by_reason.values()) == 2
    assert statistics.misses_by_reason["evicted"] == 0
    assert (statistics.sets, statistics.written_bytes) == (3, MIB + 4)
    assert statistics.read_bytes == MIB + 13
    assert 0 < statistics.get_latency.p50 <= statistics.get_latency.max
    assert stripecache.Client(shared_cluster.address).get_statistics().hits == 0


def test_statistics_count_hits_in_the_host_cache(shared_cluster):
    cache = stripecache.Client(shared_cluster.address, timeout=60)
    cache.set("cached", os.urandom(2 * MIB))
    wait_until(
        lambda: cache.get("cached") and cache.get_statistics().host_cache_hits,
        "the host cache hits",
    )
    assert cache.get_statistics().host_cache_hits < cache.get_statistics().hits


def test_explain_miss(shared_cluster):
    cache = stripecache.AsyncClient(shared_cluster.address, timeout=60)
    asyncio.run(cache.set("explained", b"value"))
    assert asyncio.run(cache.explain_miss("explained")) is None
    asyncio.run(cache.delete("explained"))
    wait_until(
        lambda: asyncio.run(cache.explain_miss("explained")).reason == "deleted", "it is deleted"
    )
    explanation = stripecache.Client(shared_cluster.address, timeout=60).explain_miss("never set")
    assert (explanation.reason, explanation.seconds_since_removal) == ("no_record", None)
    assert explanation.history_seconds >= 0


def test_deadline_ends_calls_long_before_the_timeout(start_cluster):
    cluster = start_cluster(nodes=3, parity=1, groups=4)
    for index in range(3):
        cluster.inject_fault("pause", index)
    cache = pickle.loads(pickle.dumps(stripecache.Client(cluster.address, 3600, deadline=0.05)))

    for call in cache.get, cache.stat, cache.list_keys, lambda key: cache.get_many([key] * 2000):
        with pytest.raises(stripecache.UnavailableError, match="deadline"):
            call("key")
    for call in cache.delete, cache.delete_prefix, lambda key: cache.set(key, b"value"):
        with pytest.raises(stripecache.RefusedError, match="deadline"):
            call("key")
    with pytest.raises(stripecache.UnavailableError, match="deadline"):
        asyncio.run(stripecache.AsyncClient(cluster.address, 3600, deadline=0.05).get("key"))
    assert cache.get_or_compute("key", lambda: b"computed") == b"computed"
    assert cache.get_statistics().failed_sets == 1
    result = cluster.run_command(
        "get", "key", "--timeout=1h", "--deadline=50ms", expected_exit_code=3
    )
    assert "deadline" in result.stderr


def test_deadline_of_the_file_system_is_no_missing_file(start_cluster):
    fsspec = pytest.importorskip("fsspec")
    cluster = start_cluster(nodes=3, parity=1, groups=4)
    for index in range(3):
        cluster.inject_fault("pause", index)
    options = {"address": cluster.address, "timeout": 3600, "deadline": 0.05}
    filesystem = pickle.loads(pickle.dumps(fsspec.filesystem("stripecache", **options)))

    for name in "cat_file", "exists", "find", "glob", "isdir", "ls", "open", "open_snapshot":
        with pytest.raises(stripecache.UnavailableError, match="deadline"):
            getattr(filesystem, name)("directory/file")
    with pytest.raises(stripecache.RefusedError, match="deadline"):
        filesystem.pipe_file("directory/file", b"value")


def test_deadline_covers_all_reads_of_columns(shared_cluster, monkeypatch):
    frame = pd.DataFrame({"a": range(100_000), "b": range(100_000)})
    stripecache.Client(shared_cluster.address, timeout=60).set_object("columns", frame)
    cache = stripecache.Client(shared_cluster.address, timeout=60, deadline=time.monotonic())
    assert cache.get_object("columns", columns=["b"]).equals(frame[["b"]])

    # As if the call had started at boot, and its earlier reads had used up the deadline.
    monkeypatch.setattr(time, "monotonic_ns", lambda: 0)
    with pytest.raises(stripecache.UnavailableError, match="deadline"):
        cache.get_object("columns", columns=["b"])
    assert cache.stat("columns")


@pytest.mark.parametrize("deadline", [0, -1, float("nan"), "5"])
def test_invalid_deadline_is_rejected(deadline):
    with pytest.raises((ValueError, TypeError), match="deadline"):
        stripecache.Client("127.0.0.1:1", deadline=deadline)
