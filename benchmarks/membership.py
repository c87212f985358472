#!/usr/bin/python3
"""Measures rebalancing, and what a large cluster costs. See docs/internals/membership.md."""

import argparse
import hashlib
import json
import os
import random
import resource
import signal
import statistics
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any, TypeVar

from runner import Cluster, start_cluster, wait_until

import stripecache

Figures = dict[str, Any]
T = TypeVar("T")


def map_keys(function: Callable[[str], T], keys: Iterable[str]) -> list[T]:
    with ThreadPoolExecutor(16) as pool:
        return list(pool.map(function, keys))


def generate_value(key: str) -> bytes:
    """Returns 4 to 256 KiB, log-uniform over the keys."""
    digest = hashlib.sha256(key.encode()).digest()
    return digest * int(128 * 64 ** (int.from_bytes(digest[:2]) / 65536))


class MeasuredCluster(Cluster):
    def __init__(self, directory: Path) -> None:
        super().__init__(directory)
        self.cache = stripecache.Client(self.address, timeout=60)
        self.keys = [f"features/{index:09}" for index in range(13000)]
        map_keys(self.set_key, self.keys)

    def set_key(self, key: str) -> None:
        self.cache.set(key, generate_value(key))

    def is_hit(self, key: str) -> bool:
        value = self.cache.get(key)
        if value not in (None, generate_value(key)):
            raise RuntimeError(f"key {key} has a wrong value")
        return value is not None

    def choose_nodes(self, fraction: float) -> list[Any]:
        nodes = self.read_description()["nodes"]
        return random.sample(nodes, round(fraction * len(nodes)))

    def read_node_statistic(self, name: str) -> dict[str, int]:
        return {node["id"]: node[name] for node in self.get_status()["nodes"]}

    def measure_controller_cores(self, action: Callable[[], object]) -> float:
        path = Path(f"/proc/{self.read_description()['controllers'][0]['pid']}/stat")

        def read_cpu_seconds() -> float:
            return sum(map(int, path.read_text().split()[13:15])) / os.sysconf("SC_CLK_TCK")

        start, start_cpu_seconds = time.monotonic(), read_cpu_seconds()
        action()
        return (read_cpu_seconds() - start_cpu_seconds) / (time.monotonic() - start)

    def wait_until_healthy(self) -> float:
        return wait_until(lambda: self.get_status()["healthy"])


def kill_processes(processes: Iterable[Any]) -> None:
    for process in processes:
        os.kill(process["pid"], signal.SIGKILL)


def measure_movement(cluster: MeasuredCluster, start_change: Callable[[], object]) -> Figures:
    """Without readers, every byte that a node sends is moved."""
    stored_before = cluster.read_node_statistic("chunk_bytes")
    sent_before = sum(cluster.read_node_statistic("sent_bytes").values())
    start_change()
    seconds = cluster.wait_until_healthy()
    nodes = cluster.get_status()["nodes"]
    members = [node for node in nodes if node["slot_count"] > 0]
    counts = (len(stored_before), len(members))
    minimum_bytes = sum(stored_before.values()) * (1 - min(counts) / max(counts))
    sent_bytes = sum(node["sent_bytes"] for node in nodes) - sent_before
    figures = {"seconds": seconds, "moved_over_minimum": sent_bytes / minimum_bytes}
    for name in ("used_bytes", "resident_bytes"):
        values = [node[name] for node in members]
        figures[f"{name}_max_over_mean"] = max(values) / statistics.mean(values)
    return figures | {"miss_count": map_keys(cluster.is_hit, cluster.keys).count(False)}


def measure_growth(cluster: MeasuredCluster) -> Figures:
    """Adds 10% more nodes, and then drains as many of the old ones."""
    node_ids = [node["id"] for node in cluster.choose_nodes(0.1)]
    add_nodes = partial(cluster.run_cluster_command, "add", "--nodes", len(node_ids))
    drain_nodes = partial(cluster.run_client_command, "drain", *node_ids)
    return {
        "add": measure_movement(cluster, add_nodes),
        "drain": measure_movement(cluster, drain_nodes),
    }


def measure_controller(cluster: MeasuredCluster) -> Figures:
    """Measures the controller's cores when idle, after a kill and after its own restart."""
    figures = {"idle_cores": cluster.measure_controller_cores(lambda: time.sleep(10))}
    kill_processes(cluster.read_description()["nodes"][-1:])
    figures["cores_in_5_s_after_kill"] = cluster.measure_controller_cores(lambda: time.sleep(5))
    kill_processes(cluster.read_description()["controllers"])
    cluster.run_cluster_command("fault", "restart", "--controller=0")
    figures["cores_in_5_s_after_restart"] = cluster.measure_controller_cores(lambda: time.sleep(5))

    def connect_client(key: str) -> None:
        with stripecache.Client(cluster.address) as cache:
            cache.stat(key)

    start = time.monotonic()
    map_keys(connect_client, cluster.keys[:3000])
    return figures | {"seconds_for_3000_new_clients": time.monotonic() - start}


def measure_descriptor_limit(cluster: MeasuredCluster) -> Figures:
    """Sets and checks every key from 16 threads of a new client that may open 1,024 descriptors."""
    cluster.cache.close()
    resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024))
    cluster.cache = stripecache.Client(cluster.address)
    start = time.monotonic()
    map_keys(cluster.set_key, cluster.keys)
    hits = map_keys(cluster.is_hit, cluster.keys)
    return {
        "seconds": time.monotonic() - start,
        "hit_count": hits.count(True),
        "miss_count": hits.count(False),
        "open_descriptor_count": len(list(Path("/proc/self/fd").iterdir())),
    }


SCENARIOS = {
    "growth": measure_growth,
    "controller": measure_controller,
    "descriptor-limit": measure_descriptor_limit,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("--nodes", type=int, default=200)
    parser.add_argument("--logical-bytes", default="46GB", help="besides 0.8 GB of checked keys")
    arguments = parser.parse_args()
    options = ("--memory=375MB", "--scale-divisor=256", "--network-delay=500us", "--racks=10")
    start = time.monotonic()
    with start_cluster("--nodes", arguments.nodes, *options) as cluster:
        figures = {"start_seconds": time.monotonic() - start}
        cluster.run_bench("--logical-bytes", arguments.logical_bytes, "--duration=1s", "--rate=10")
        figures |= SCENARIOS[arguments.scenario](MeasuredCluster(cluster.directory))
        print(json.dumps(figures, indent=2))


if __name__ == "__main__":
    main()
