"""Quotas and reserves on real processes. tests/simulation/namespace_test.cc has the faults."""

import importlib
import json
import os

import pytest

import stripecache

from harness import SOURCE_DIRECTORY, wait_until


@pytest.mark.release_only
def test_backfill_stays_at_its_quota_and_evicts_nothing_reserved(monkeypatch, start_cluster):
    monkeypatch.syspath_prepend(SOURCE_DIRECTORY / "benchmarks")
    quotas = importlib.import_module("quotas")
    cluster = start_cluster(nodes=7, memory="64MB", scale_divisor=128)
    figures = quotas.measure_backfill(quotas.MeasuredCluster(cluster.directory, 128), 2, "all")
    assert figures["failed_sets"] == 0
    assert 0.95 <= figures["usage_per_quota_at_end"] <= 1.05
    hit_count, object_count = figures["reserved_hits"]
    assert hit_count == object_count
    assert figures["evictions_by_cause"]["quota"] > 0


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
