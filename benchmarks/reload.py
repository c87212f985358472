#!/usr/bin/python3
"""Measures reloads, and restarts after a crash, on a filled local cluster. See docs/reload.md."""

import argparse
import json
import os
import re
import signal
import statistics
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any

from runner import Cluster, start_cluster, wait_until

Figures = dict[str, Any]


@dataclass
class LoadedCluster(Cluster):
    bench_arguments: list[str]
    duration_seconds: float

    def run_load(self, action: Callable[[], object]) -> Figures:
        """Runs `action` after the warm-up of a `bench` run that checks every answer."""
        arguments = ["--skip-preload", f"--duration={self.duration_seconds}s"]
        with ThreadPoolExecutor() as pool:
            bench = pool.submit(self.run_bench, *self.bench_arguments, *arguments)
            time.sleep(3)
            action()
            report = bench.result()
        names = ["count", "p99_ms", "p999_ms", "max_ms", "misses", "wrong", "errors"]
        figures = {f"get_{name}": report["get"][name] for name in names}
        return figures | {"failed_sets": report["set"]["errors"] + report["set"]["refused"]}

    def search_logs(self, pattern: str) -> list[str]:
        paths = self.directory.glob("logs/node*")
        return [match for path in paths for match in re.findall(pattern, path.read_text())]

    def sum_node_statistic(self, name: str) -> int:
        return sum(node[name] for node in self.get_status()["nodes"])

    def reload_nodes(self, total_seconds: float) -> None:
        nodes = self.read_description()["nodes"]
        for path in self.directory.glob("logs/node*"):
            os.truncate(path, 0)
        for node in nodes:
            os.kill(node["pid"], signal.SIGHUP)
            time.sleep(total_seconds / len(nodes))
        wait_until(lambda: len(self.search_logs("previous process has moved")) == len(nodes))

    def summarize_pauses(self) -> Figures:
        pauses = list(map(int, self.search_logs(r"pause of (\d+) ms")))
        return {"median_pause_ms": statistics.median(pauses), "max_pause_ms": max(pauses)}

    def wait_until_settled(self) -> None:
        time.sleep(20)  # Exceeds the interval between two repair rounds of a group.
        wait_until(lambda: self.get_status()["healthy"])


def measure_baseline(cluster: LoadedCluster) -> Figures:
    return cluster.run_load(lambda: None)


def measure_rolling(cluster: LoadedCluster) -> Figures:
    figures = cluster.run_load(lambda: cluster.reload_nodes(0.95 * cluster.duration_seconds))
    return figures | cluster.summarize_pauses()


def measure_simultaneous(cluster: LoadedCluster) -> Figures:
    return cluster.run_load(lambda: cluster.reload_nodes(0)) | cluster.summarize_pauses()


def measure_idle(cluster: LoadedCluster) -> Figures:
    """Without readers, every byte that a node sends is moved."""
    cluster.wait_until_settled()
    sent_bytes = cluster.sum_node_statistic("sent_bytes")
    cluster.reload_nodes(cluster.duration_seconds)
    cluster.wait_until_settled()
    moved_bytes = cluster.sum_node_statistic("sent_bytes") - sent_bytes
    return {"moved_bytes": moved_bytes} | cluster.summarize_pauses()


def measure_crash(cluster: LoadedCluster) -> Figures:
    cluster.wait_until_settled()
    sent_bytes = cluster.sum_node_statistic("sent_bytes")
    chunk_bytes = cluster.get_status()["nodes"][0]["chunk_bytes"]
    cluster.run_cluster_command("fault", "crash", "--node=0")
    cluster.wait_until_settled()
    return {
        "chunk_bytes_before": chunk_bytes,
        "chunk_bytes_after": cluster.get_status()["nodes"][0]["chunk_bytes"],
        "moved_bytes": cluster.sum_node_statistic("sent_bytes") - sent_bytes,
    }


SCENARIOS = {
    "baseline": measure_baseline,
    "rolling": measure_rolling,
    "simultaneous": measure_simultaneous,
    "idle": measure_idle,
    "crash": measure_crash,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to `bench`.")
    parser.add_argument("scenarios", nargs="+", choices=SCENARIOS)
    parser.add_argument("--nodes", type=int, default=200)
    parser.add_argument("--memory", default="375MB")
    parser.add_argument("--scale-divisor", type=int, default=256)
    parser.add_argument("--seconds", type=float, default=110, help="of each scenario")
    options, bench_arguments = parser.parse_known_args()
    with start_cluster(
        f"--nodes={options.nodes}",
        f"--memory={options.memory}",
        f"--scale-divisor={options.scale_divisor}",
        "--network-delay=500us",
    ) as started:
        cluster = LoadedCluster(started.directory, bench_arguments, options.seconds)
        cluster.run_bench(*bench_arguments, "--duration=1s")
        for name in options.scenarios:
            print(name, json.dumps(SCENARIOS[name](cluster)), flush=True)


if __name__ == "__main__":
    main()
