#!/usr/bin/python3
"""Runs a backfill beside two other teams on a full local cluster. See docs/namespaces.md."""

import argparse
import json
import multiprocessing
import os
import time
from typing import Any

from memory import Figures, MeasuredCluster
from runner import start_cluster, wait_until

import stripecache

WRITER_COUNT = 8
# The parts of the capacity.
QUOTA_FRACTION = 0.25
RESERVE_FRACTION = 0.25
IN_USE_FRACTION = 0.1

Sizes = dict[str, int]


def generate_sizes(cluster: MeasuredCluster, prefix: str, fraction: float) -> Sizes:
    requests = cluster.generate_sets(fraction * cluster.capacity)
    return {prefix + key: size for _, key, size in requests}


def write_values(address: str, sizes: Sizes, recompute_cost: float) -> int:
    """Returns the number of sets that failed."""
    data = memoryview(os.urandom(max(sizes.values(), default=0)))
    failure_count = 0
    with stripecache.Client(address, timeout=60) as cache:
        for key, size in sizes.items():
            try:
                cache.set(key, data[:size], recompute_cost=recompute_cost)
            except stripecache.Error:
                failure_count += 1
    return failure_count


def count_hits(cache: stripecache.Client, sizes: Sizes) -> int:
    return sum(len(cache.get(key) or b"") == size for key, size in sizes.items())


def read_namespaces(cluster: MeasuredCluster) -> dict[str, Any]:
    entries = json.loads(cluster.run_client_command("namespace", "list", "--json"))
    return {entry["prefix"]: entry for entry in entries}


def measure_backfill(cluster: MeasuredCluster, capacity_multiple: float, limits: str) -> Figures:
    """One team never reads its objects, and another keeps reading. Both state a low cost."""
    reserved = generate_sizes(cluster, "reserved/", RESERVE_FRACTION)
    in_use = generate_sizes(cluster, "in_use/", IN_USE_FRACTION)
    quota_bytes = int(QUOTA_FRACTION * cluster.capacity)
    if limits != "none":
        reserve_bytes = sum(reserved.values())
        cluster.run_client_command("namespace", "create", "reserved/", f"--reserve={reserve_bytes}")
        quota_options = [f"--quota={quota_bytes}"] if limits == "all" else []
        cluster.run_client_command("namespace", "create", "backfill/", *quota_options)
    failure_count = 0
    for sizes in reserved, generate_sizes(cluster, "old/", 0.8), in_use:
        failure_count += write_values(cluster.address, sizes, recompute_cost=1)

    backfill = generate_sizes(cluster, "backfill/", capacity_multiple)
    items = list(backfill.items())
    shares = [(cluster.address, dict(items[n::WRITER_COUNT]), 1e6) for n in range(WRITER_COUNT)]
    samples = []
    with multiprocessing.Pool(WRITER_COUNT) as pool, stripecache.Client(cluster.address) as cache:
        count_hits(cache, in_use)
        start_time = time.monotonic()
        writers = pool.starmap_async(write_values, shares)
        while not writers.ready():
            count_hits(cache, in_use)
            if limits != "none":
                samples.append(read_namespaces(cluster)["backfill/"]["used_bytes"] or 0)
            writers.wait(0.5)
        elapsed_seconds = time.monotonic() - start_time

        def sum_backfill() -> int:
            return sum(backfill[key] for key in cache.list_keys("backfill/"))

        figures: Figures = {
            "failed_sets": failure_count + sum(writers.get()),
            "backfill_bytes_per_second": sum(backfill.values()) / elapsed_seconds,
            "quota_bytes": quota_bytes,
            "usage_per_quota_at_end": sum_backfill() / quota_bytes,
            "reserved_hits": [count_hits(cache, reserved), len(reserved)],
            "in_use_hits": [count_hits(cache, in_use), len(in_use)],
        }
        if limits != "none":
            # The listing of the namespaces agrees with that of the keys.
            wait_until(
                lambda: read_namespaces(cluster)["backfill/"]["used_bytes"] == sum_backfill(), 120
            )
            figures["highest_usage_per_quota"] = max(samples) / quota_bytes
            later_samples = samples[len(samples) // 2 :]
            figures["lowest_usage_per_quota_in_second_half"] = min(later_samples) / quota_bytes
    return figures | {"evictions_by_cause": cluster.get_status()["evictions_by_cause"]}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=32)
    parser.add_argument("--memory", default="375MB")
    parser.add_argument("--scale-divisor", type=int, default=1)
    parser.add_argument("--capacity-multiple", type=float, default=5)
    parser.add_argument("--limits", choices=["all", "reserve", "none"], default="all")
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    with start_cluster(
        *("--nodes", arguments.nodes, "--memory", arguments.memory),
        *("--scale-divisor", arguments.scale_divisor),
    ) as cluster:
        measured = MeasuredCluster(cluster.directory, arguments.scale_divisor, arguments.seed)
        figures = measure_backfill(measured, arguments.capacity_multiple, arguments.limits)
        print(json.dumps(figures, indent=2))


if __name__ == "__main__":
    main()
