"""Quotas and reserves on real processes. tests/simulation/namespace_test.cc has the faults."""

import importlib
import json
import multiprocessing
import os

import pytest

import stripecache

from harness import SOURCE_DIRECTORY, wait_until


def write_values(address, items, recompute_cost):
    data = memoryview(os.urandom(max(size for _, size in items)))
    with stripecache.Client(address, timeout=60) as cache:
        for key, size in items:
            cache.set(key, data[:size], recompute_cost=recompute_cost)


def count_hits(cache, sizes):
    return sum(len(cache.get(key) or b"") == size for key, size in sizes.items())


@pytest.mark.release_only
def test_backfill_stays_at_its_quota_and_evicts_nothing_reserved(monkeypatch, start_cluster):
    monkeypatch.syspath_prepend(SOURCE_DIRECTORY / "benchmarks")
    quotas = importlib.import_module("quotas")
    directory = start_cluster(nodes=7, memory="64MB", scale_divisor=128).directory
    cluster = quotas.MeasuredCluster(directory, 128)
    reserved = quotas.generate_sizes(cluster, "reserved/", 0.25)
    in_use = quotas.generate_sizes(cluster, "in_use/", 0.1)
    quota_bytes = int(0.25 * cluster.capacity)
    reserve_option = f"--reserve={sum(reserved.values())}"
    cluster.run_client_command("namespace", "create", "reserved/", reserve_option)
    cluster.run_client_command("namespace", "create", "backfill/", f"--quota={quota_bytes}")
    for sizes in reserved, quotas.generate_sizes(cluster, "old/", 0.8), in_use:
        write_values(cluster.address, sizes.items(), recompute_cost=1)

    backfill = quotas.generate_sizes(cluster, "backfill/", 2)
    shares = [(cluster.address, list(backfill.items())[index::8], 1e6) for index in range(8)]
    with multiprocessing.Pool(len(shares)) as pool, stripecache.Client(cluster.address) as cache:
        count_hits(cache, in_use)
        writers = pool.starmap_async(write_values, shares)
        while not writers.ready():
            count_hits(cache, in_use)
            writers.wait(0.5)
        writers.get()

        def sum_backfill():
            return sum(backfill[key] for key in cache.list_keys("backfill/"))

        assert 0.95 <= sum_backfill() / quota_bytes <= 1.05
        assert count_hits(cache, reserved) == len(reserved)
        wait_until(
            lambda: quotas.read_used_bytes(cluster, "backfill/") == sum_backfill(),
            "the usage equals that of the listed keys",
            timeout=120,
        )
    assert cluster.get_status()["evictions_by_cause"]["quota"] > 0


def test_listing_and_metrics_show_the_usage(manual_cluster):
    manual_cluster.complete_formation()
    prefix = 'a "team"/'
    manual_cluster.run_command("namespace", "create", prefix, "--quota=1MB", "--reserve=100kB")
    with stripecache.Client(manual_cluster.address, timeout=60) as cache:
        cache.set(prefix + "large", os.urandom(300_000))
        cache.set(prefix + "small", b"")
        cache.set("other", b"")
        assert cache.get(prefix + "small") == b""
        assert cache.get(prefix + "absent") is None
        with pytest.raises(ValueError, match="exceeds the quota of 1000000 bytes"):
            cache.set(prefix + "large", os.urandom(1_000_001))

    def list_usage():
        [entry] = json.loads(manual_cluster.run_command("namespace", "list", "--json").stdout)
        return entry["used_bytes"], entry["object_count"]

    wait_until(lambda: list_usage() == (302_048, 2), "the usage is summed")
    assert b"used 302" in manual_cluster.run_command("namespace", "list").stdout
    label = r'{prefix="a \"team\"/"}'
    assert manual_cluster.sum_metric("namespace_used_bytes" + label) == pytest.approx(302_048)
    assert manual_cluster.sum_metric('namespace_objects{prefix=""}') == pytest.approx(1)
    assert manual_cluster.sum_metric("namespace_hits_total" + label) == 1
    assert manual_cluster.sum_metric("namespace_misses_total" + label) == 1
