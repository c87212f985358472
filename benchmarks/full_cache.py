#!/usr/bin/python3
"""Measures faults in a full cache whose writes replace its contents every 40 minutes.

Prints one line of JSON for each scenario. See docs/repair.md.
"""

import argparse
import contextlib
import json
import multiprocessing
import os
import random
import signal
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from itertools import count
from typing import Any

from runner import Cluster, has_full_redundancy, start_cluster

import stripecache

Figures = dict[str, Any]

MIB = 2**20
TURNOVER_SECONDS = 2400
CODING_FACTOR = 1.32
FILL_PROCESS_COUNT = 16
# Of the memory. A 96 GB node has this default, but a small one has a higher minimum.
REPAIR_RATE_DIVISOR = 256


@dataclass(frozen=True)
class Shape:
    node_count: int
    rack_count: int
    memory_bytes: int
    scale_divisor: int
    repair_rate: int
    fault_signal: signal.Signals


class Writer:
    """Sets new keys, with log-uniform sizes of 1 to 64 MiB over `scale_divisor`."""

    def __init__(self, address: str, scale_divisor: int, name: str) -> None:
        self.client = stripecache.Client(address)
        self.name = name
        self.random = random.Random(name)
        self.min_size = MIB // scale_divisor
        self.value = memoryview(self.random.randbytes(64 * self.min_size))
        self.saved_count = self.failed_count = 0

    def generate_items(self) -> Iterator[tuple[str, memoryview]]:
        for index in count():
            size = int(self.min_size * 64 ** self.random.random())
            yield f"{self.name}/{index}", self.value[:size]

    def write_bytes(self, size_bytes: float) -> None:
        items = self.generate_items()
        while size_bytes > 0:
            batch = dict(next(items) for _ in range(max(1, min(32, 8 * MIB // len(self.value)))))
            self.client.set_many(batch, compression="none")
            size_bytes -= sum(map(len, batch.values()))

    def write_steadily(self, bytes_per_second: float, stop_event: threading.Event) -> None:
        next_time = time.monotonic()
        for key, value in self.generate_items():
            if stop_event.wait(next_time - time.monotonic()):
                return
            next_time += len(value) / bytes_per_second
            try:
                self.client.set(key, value, compression="none")
                self.saved_count += 1
            except stripecache.Error:
                self.failed_count += 1


def run_fill_process(address: str, scale_divisor: int, name: str, size_bytes: float) -> None:
    Writer(address, scale_divisor, name).write_bytes(size_bytes)


class FilledCluster:
    def __init__(self, cluster: Cluster, shape: Shape, logical_bytes: float | None) -> None:
        """Without `logical_bytes`, writes a tenth more than fits."""
        self.cluster = cluster
        self.shape = shape
        capacity_bytes = sum(node["capacity_bytes"] for node in cluster.get_status()["nodes"])
        size_bytes = (logical_bytes or 1.1 * capacity_bytes / CODING_FACTOR) / FILL_PROCESS_COUNT
        arguments = [
            (cluster.address, shape.scale_divisor, f"fill/{index}", size_bytes)
            for index in range(FILL_PROCESS_COUNT)
        ]
        with multiprocessing.get_context("spawn").Pool(FILL_PROCESS_COUNT) as pool:
            pool.starmap(run_fill_process, arguments)
        time.sleep(5)
        status = cluster.get_status()
        self.logical_bytes = status["logical_bytes"]
        self.object_count = status["object_count"]
        self.nodes = cluster.read_description()["nodes"]
        self.rack = [node for node in self.nodes if node["rack"] == self.nodes[-1]["rack"]]
        self.writers: list[Writer] = []

    @contextlib.contextmanager
    def run_writers(self, writer_count: int = 4) -> Iterator[None]:
        self.writers = [
            Writer(self.cluster.address, self.shape.scale_divisor, f"new/{index}")
            for index in range(writer_count)
        ]
        stop_event = threading.Event()
        rate = self.logical_bytes / TURNOVER_SECONDS / writer_count
        with ThreadPoolExecutor(writer_count) as pool:
            results = [
                pool.submit(writer.write_steadily, rate, stop_event) for writer in self.writers
            ]
            try:
                yield
            finally:
                stop_event.set()
        for result in results:
            result.result()

    def count_failed_sets(self) -> int:
        return sum(writer.failed_count for writer in self.writers)

    def wait_for_full_redundancy(self, timeout_seconds: float) -> float | None:
        """Returns the elapsed seconds, or None at the timeout."""
        start_time = time.monotonic()
        while time.monotonic() - start_time < timeout_seconds:
            time.sleep(1)  # Each status call surveys the degraded groups.
            request_time = time.monotonic()
            if has_full_redundancy(self.cluster.get_status()):
                return round(request_time - start_time, 1)
        return None


def signal_nodes(nodes: list[Any], signal_number: signal.Signals) -> None:
    for node in nodes:
        os.kill(node["pid"], signal_number)


@contextlib.contextmanager
def start_filled_cluster(
    shape: Shape, logical_bytes: float | None = None
) -> Iterator[FilledCluster]:
    with start_cluster(
        f"--nodes={shape.node_count}",
        f"--racks={shape.rack_count}",
        f"--memory={shape.memory_bytes}",
        f"--scale-divisor={shape.scale_divisor}",
        f"--node-argument=--repair-rate={shape.repair_rate}",
        "--node-argument=--crash-retention=1s",
    ) as cluster:
        yield FilledCluster(cluster, shape, logical_bytes)


def measure_node(shape: Shape) -> Figures:
    """Loses one node of a full cache, and then one of a cache with the same contents and room."""
    figures: Figures = {}
    logical_bytes = None
    for name, memory_bytes in ("full", shape.memory_bytes), ("free", shape.memory_bytes * 4 // 3):
        larger_shape = replace(shape, memory_bytes=memory_bytes)
        with start_filled_cluster(larger_shape, logical_bytes) as cache, cache.run_writers():
            logical_bytes = cache.logical_bytes
            time.sleep(5)
            before = {node["id"]: node for node in cache.cluster.get_status()["nodes"]}
            signal_nodes(cache.nodes[-1:], shape.fault_signal)
            figures[name] = {
                "seconds": cache.wait_for_full_redundancy(600),
                "lost_bytes": before[cache.nodes[-1]["id"]]["chunk_bytes"],
                "failed_sets": cache.count_failed_sets(),
                "evictions": cache.cluster.get_status()["evictions_by_cause"]["repair"],
            }
    return figures


def count_evictions(shape: Shape, has_fault: bool, has_writes: bool) -> int:
    with start_filled_cluster(shape) as cache:
        with cache.run_writers() if has_writes else contextlib.nullcontext():
            signal_nodes(cache.rack if has_fault else [], signal.SIGSTOP)
            time.sleep(5 * 60)
            signal_nodes(cache.rack, signal.SIGCONT)
            time.sleep(20 * 60)
        time.sleep(5)
        saved_count = sum(writer.saved_count for writer in cache.writers)
        return int(cache.object_count + saved_count - cache.cluster.get_status()["object_count"])


def measure_evictions(shape: Shape) -> Figures:
    """A rack is away for 5 of 25 minutes. The three clusters run at the same time."""
    variants = {"fault": (True, True), "no_fault": (False, True), "no_writes": (True, False)}
    with ThreadPoolExecutor(len(variants)) as pool:
        counts = pool.map(lambda flags: count_evictions(shape, *flags), variants.values())
        return dict(zip(variants, counts, strict=True))


def measure_latency(shape: Shape) -> Figures:
    """Reads a fifth of the cache for 30 s, and again for 45 s in which a rack is lost."""
    with start_filled_cluster(shape) as cache, cache.run_writers():

        def run_gets(seconds: int, *arguments: str) -> Figures:
            gets = cache.cluster.run_bench(
                f"--logical-bytes={cache.logical_bytes // 5}",
                f"--min-size={MIB // shape.scale_divisor}",
                f"--max-size={64 * MIB // shape.scale_divisor}",
                "--rate=2500",
                "--ratio=1:0",
                f"--duration={seconds}s",
                *arguments,
            )["get"]
            names = ("count", "misses", "wrong", "errors", "p99_ms", "worst_window_p99_ms")
            worst_window = max(gets["windows"], key=lambda window: window["p99_ms"])
            return {name: gets[name] for name in names} | {"worst_second": worst_window["second"]}

        run_gets(3)
        figures = {"no_fault": run_gets(30, "--skip-preload", "--seed=2")}
        threading.Timer(5, signal_nodes, (cache.rack, shape.fault_signal)).start()
        figures["fault"] = run_gets(45, "--skip-preload", "--seed=3")
        status = cache.cluster.get_status()
        return figures | {
            "degraded_share": round(status["degraded_object_count"] / status["object_count"], 3),
            "failed_sets": cache.count_failed_sets(),
        }


def main() -> None:
    scenarios = {"node": measure_node, "evictions": measure_evictions, "latency": measure_latency}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="+", choices=scenarios)
    parser.add_argument("--nodes", type=int, default=100)
    parser.add_argument("--racks", type=int, default=10)
    parser.add_argument("--memory-mb", type=int, default=375, help="of each node")
    parser.add_argument("--scale-divisor", type=int, default=256)
    parser.add_argument("--repair-rate-mb", type=int, help="default: 1/256 of the memory")
    parser.add_argument("--pause", action="store_true", help="pause the nodes instead of killing")
    options = parser.parse_args()
    memory_bytes = options.memory_mb * 10**6
    shape = Shape(
        options.nodes,
        options.racks,
        memory_bytes,
        options.scale_divisor,
        10**6 * (options.repair_rate_mb or 0) or memory_bytes // REPAIR_RATE_DIVISOR,
        signal.SIGSTOP if options.pause else signal.SIGKILL,
    )
    for name in options.scenarios:
        print(json.dumps({"scenario": name} | scenarios[name](shape)), flush=True)


if __name__ == "__main__":
    main()
