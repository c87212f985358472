"""Runs a backfill beside other teams under `stripecache bench --run`, and prints JSON.

The readers' calls run twice: first alone, and then during the backfill. See docs/namespaces.md.
"""

import argparse
import json
import multiprocessing
import os
import time
from dataclasses import replace
from pathlib import Path
from typing import Any

from host_workloads import Call
from memory import MIB, MeasuredCluster
from network_python_load import HostSchedule, build_report
from python_open_loop import Parameters, run_calls
from runner import Report

import stripecache

WRITERS_PER_HOST = 8
SAMPLE_INTERVAL_SECONDS = 0.5
# The parts of the capacity.
QUOTA_FRACTION = 0.25
RESERVE_FRACTION = 0.25
OLD_FRACTION = 0.8

Sizes = dict[str, int]


def generate_sizes(cluster: MeasuredCluster, prefix: str, fraction: float) -> Sizes:
    requests = cluster.generate_sets(fraction * cluster.capacity)
    return {prefix + key: size for _, key, size in requests}


def write_values(
    parameters: Parameters, host_index: int, sizes: Sizes, recompute_cost: float
) -> int:
    """Returns the number of sets that failed. Requires a new process."""
    parameters.enter_host(host_index)
    data = memoryview(os.urandom(parameters.max_size_bytes))
    failure_count = 0
    with stripecache.Client(timeout=60) as cache:
        for key, size in sizes.items():
            try:
                cache.set(key, data[:size], recompute_cost=recompute_cost)
            except stripecache.Error:
                failure_count += 1
    return failure_count


def start_writers(
    parameters: Parameters, host_indexes: range, sizes: Sizes, recompute_cost: float
) -> Any:
    """Returns the AsyncResult of the writers' failure counts."""
    count, items = WRITERS_PER_HOST * len(host_indexes), list(sizes.items())
    pool = multiprocessing.get_context("fork").Pool(count, maxtasksperchild=1)
    shares = [
        (parameters, host_indexes[i % len(host_indexes)], dict(items[i::count]), recompute_cost)
        for i in range(count)
    ]
    result = pool.starmap_async(write_values, shares, chunksize=1)
    pool.close()
    return result


def read_used_bytes(cluster: MeasuredCluster, prefix: str) -> int:
    entries = json.loads(cluster.run_client_command("namespace", "list", "--json"))
    return next(entry["used_bytes"] or 0 for entry in entries if entry["prefix"] == prefix)


class Backfill:
    def __init__(
        self, parameters: Parameters, cluster: MeasuredCluster, host_indexes: range, sizes: Sizes
    ) -> None:
        self.parameters, self.cluster = parameters, cluster
        self.host_indexes, self.sizes = host_indexes, sizes
        self.used_bytes_samples: list[int] = []
        self.failure_count, self.elapsed_seconds = 0, 0.0

    def run_from(self, start_time: float) -> None:
        time.sleep(start_time - time.monotonic())
        writers = start_writers(self.parameters, self.host_indexes, self.sizes, recompute_cost=1e6)
        while not writers.ready():
            self.used_bytes_samples.append(read_used_bytes(self.cluster, "backfill/"))
            writers.wait(SAMPLE_INTERVAL_SECONDS)
        self.elapsed_seconds = time.monotonic() - start_time
        self.failure_count = sum(writers.get())


def generate_reader_calls(parameters: Parameters, host_index: int, period: float) -> list[Call]:
    schedule = HostSchedule(parameters, host_index)
    calls = schedule.generate_calls(parameters.link_load, 0, period)
    calls += [replace(call, scheduled_time=call.scheduled_time + period) for call in calls]
    return schedule.assign_keys(calls)


def select_period(calls_by_host: list[list[Call]], start: float, end: float) -> list[list[Call]]:
    """The times of the selected calls count from `start`."""
    return [
        [
            replace(
                call, scheduled_time=call.scheduled_time - start, end_time=call.end_time - start
            )
            for call in calls
            if start <= call.scheduled_time < end
        ]
        for calls in calls_by_host
    ]


def measure_backfill(parameters: Parameters, arguments: argparse.Namespace) -> Report:
    """One team has a reserve and never reads. Another has no limit and keeps reading."""
    directory = Path(os.environ["BENCH_DIRECTORY"])
    cluster = MeasuredCluster(directory, MIB // parameters.min_size_bytes, parameters.seed)
    host_count = len(parameters.host_namespaces)
    reader_host_count = host_count - arguments.backfill_hosts
    reserved = generate_sizes(cluster, "reserved/", RESERVE_FRACTION)
    quota_bytes = int(QUOTA_FRACTION * cluster.capacity)
    reserve_option = f"--reserve={sum(reserved.values())}"
    cluster.run_client_command("namespace", "create", "reserved/", reserve_option)
    cluster.run_client_command("namespace", "create", "backfill/", f"--quota={quota_bytes}")
    failure_count = 0
    for sizes in reserved, generate_sizes(cluster, "old/", OLD_FRACTION):
        failure_count += sum(start_writers(parameters, range(host_count), sizes, 0).get())

    sizes = generate_sizes(cluster, "backfill/", arguments.capacity_multiple)
    backfill = Backfill(parameters, cluster, range(reader_host_count, host_count), sizes)
    warm_up = parameters.warm_up_seconds
    period = warm_up + parameters.duration_seconds
    calls_by_host = run_calls(
        replace(
            parameters,
            process_count=parameters.process_count // host_count * reader_host_count,
            thread_count=parameters.thread_count // host_count * reader_host_count,
        ),
        [generate_reader_calls(parameters, index, period) for index in range(reader_host_count)],
        on_start=lambda origin: backfill.run_from(origin + period + warm_up),
    ).calls_by_host

    end = min(period, warm_up + backfill.elapsed_seconds)
    alone = build_report(parameters, select_period(calls_by_host, 0, end))
    report = build_report(parameters, select_period(calls_by_host, period, period + end))
    with stripecache.Client() as cache:
        lost_count = sum(len(cache.get(key) or b"") != size for key, size in reserved.items())
    samples = backfill.used_bytes_samples
    report["set"]["errors"] += failure_count + backfill.failure_count
    return report | {
        "alone": alone,
        "backfill": {
            "seconds": backfill.elapsed_seconds,
            "bytes_per_second": sum(sizes.values()) / backfill.elapsed_seconds,
            "p50_ratio": report["get"]["p50_ms"] / alone["get"]["p50_ms"],
            "p99_ratio": report["get"]["p99_ms"] / alone["get"]["p99_ms"],
            "highest_usage": max(samples) / quota_bytes,
            "lowest_usage_in_second_half": min(samples[len(samples) // 2 :]) / quota_bytes,
            "reserved_count": len(reserved),
            "lost_reserved_count": lost_count,
        },
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--backfill-hosts", type=int, default=1, help="the last of --client-hosts")
    parser.add_argument("--capacity-multiple", type=float, default=5)
    arguments = parser.parse_args()
    parameters = Parameters(**json.loads(os.environ["BENCH_PARAMETERS"]))
    if parameters.max_size_bytes != 64 * parameters.min_size_bytes:
        parser.error("bench's --max-size must be 64 times its --min-size")
    if not 0 < arguments.backfill_hosts < len(parameters.host_namespaces):
        parser.error("--backfill-hosts must be at least 1, and less than bench's --client-hosts")
    print(json.dumps(measure_backfill(parameters, arguments)))


if __name__ == "__main__":
    main()
