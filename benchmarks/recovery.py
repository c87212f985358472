#!/usr/bin/python3
"""Measures repair, chunk movement and hot objects on a local `scaled` cluster.

Runs the named scenarios in order on one cluster, and prints one line of JSON for each. See
docs/repair.md and docs/hot-objects.md.
"""

import argparse
import json
import random
import subprocess
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

Figures = dict[str, Any]


class Scenarios:
    """Each measure_NAME method is a scenario."""

    def __init__(self, options: argparse.Namespace, directory: Path) -> None:
        self.options = options
        self.directory = directory
        self.random = random.Random(1)

    def run_program(self, *arguments: object) -> bytes:
        return subprocess.check_output([self.options.executable, *map(str, arguments)])

    def control_cluster(self, *arguments: object) -> None:
        self.run_program("cluster", *arguments, "--directory", self.directory)

    def read_description(self) -> Any:
        return json.loads((self.directory / "cluster.json").read_text())

    def run_client(self, *arguments: object) -> bytes:
        return self.run_program(*arguments, "--address", self.read_description()["address"])

    def get_status(self) -> Any:
        return json.loads(self.run_client("status", "--json"))

    def get_up_nodes(self) -> list[Any]:
        return [node for node in self.get_status()["nodes"] if node["state"] == "up"]

    def run_bench(self, *arguments: object) -> Any:
        common = ("--directory", self.directory, "--logical-bytes", self.options.logical_bytes)
        return json.loads(self.run_program("bench", "--json", *common, *arguments))

    def run_load(self, seconds: int, *arguments: object) -> Figures:
        seed = f"--seed={self.random.getrandbits(32)}"
        report = self.run_bench("--skip-preload", f"--duration={seconds}s", seed, *arguments)
        gets = report["get"]
        figures = {name: gets[name] for name in ("count", "misses", "wrong", "errors", "p99_ms")}
        for period in ("before_event", "after_event"):
            if period in gets:
                figures[f"{period}_p99_ms"] = gets[period]["p99_ms"]
        figures["replica_reads"] = report["counters"].get("get.replica_read", 0)
        figures["sent_max_over_mean"] = report["balance"]["sent_max_over_mean"]
        return figures

    def wait_until_zero(self, *fields: str) -> float:
        """Returns the seconds until `fields` of the status are all zero or false."""
        start = time.monotonic()
        while any(map(self.get_status().get, fields)):
            if time.monotonic() - start > 600:
                raise TimeoutError(f"{fields} are not zero after 600 s")
            time.sleep(1)
        return round(time.monotonic() - start, 1)

    def kill_and_repair(self, victims: list[Any]) -> float:
        indexes = {node["id"]: node["index"] for node in self.read_description()["nodes"]}
        with ThreadPoolExecutor(len(victims)) as pool:
            kills = [
                pool.submit(self.control_cluster, "fault", "kill", "--node", indexes[node["id"]])
                for node in victims
            ]
        for kill in kills:
            kill.result()
        return self.wait_until_zero("degraded_object_count")

    def kill_under_load(self, batches: list[list[Any]], seconds: int) -> Figures:
        """Kills each batch after the repair of the previous one. Repeats a load of `seconds`."""
        object_count = self.get_status()["object_count"]

        def kill_batches() -> list[float]:
            time.sleep(4)
            return [self.kill_and_repair(batch) for batch in batches]

        loads = []
        with ThreadPoolExecutor() as pool:
            repairs = pool.submit(kill_batches)
            while not repairs.done():
                loads.append(self.run_load(seconds))
        status = self.get_status()
        return {
            "repair_seconds": repairs.result(),
            "missing_objects": object_count - status["object_count"],
            "evicted_objects": status["evicted_object_count"],
            "loads": loads,
        }

    def compare_moved_bytes(self, change: Callable[[list[Any]], object]) -> Figures:
        """Without load, the nodes send only the chunks that `change` moves."""
        before = self.get_status()
        nodes = self.get_up_nodes()
        change(nodes)
        seconds = self.wait_until_zero("rebalancing", "move_backlog_bytes")
        moved_bytes = sum(node["sent_bytes"] for node in self.get_status()["nodes"]) - sum(
            node["sent_bytes"] for node in before["nodes"]
        )
        used_bytes = [node["used_bytes"] for node in self.get_up_nodes()]
        smaller_count, larger_count = sorted((len(nodes), len(used_bytes)))
        minimum_bytes = before["coded_bytes"] * (1 - smaller_count / larger_count)
        return {
            "seconds": seconds,
            "moved_bytes": moved_bytes,
            "moved_over_minimum": moved_bytes / minimum_bytes,
            "used_max_over_mean": max(used_bytes) * len(used_bytes) / sum(used_bytes),
        }

    def measure_kill(self) -> Figures:
        return self.kill_under_load([self.random.sample(self.get_up_nodes(), 1)], 15)

    def measure_kill_three(self) -> Figures:
        return self.kill_under_load([self.random.sample(self.get_up_nodes(), 3)], 25)

    def measure_kill_rack(self) -> Figures:
        nodes = self.get_up_nodes()
        rack = self.random.choice(nodes)["rack"]
        return self.kill_under_load([[node for node in nodes if node["rack"] == rack]], 30)

    def measure_kill_twenty_in_turn(self) -> Figures:
        victims = self.random.sample(self.get_up_nodes(), 20)
        return self.kill_under_load([[node] for node in victims], 30)

    def measure_add(self) -> Figures:
        return self.compare_moved_bytes(lambda _: self.control_cluster("add", "--nodes=20"))

    def measure_drain(self) -> Figures:
        def drain_nodes(nodes: list[Any]) -> None:
            self.run_client("drain", *(node["id"] for node in self.random.sample(nodes, 20)))

        return self.compare_moved_bytes(drain_nodes)

    def measure_add_under_load(self) -> Figures:
        return self.run_load(60, "--add=20", "--event-time=20s")

    def measure_drain_under_load(self) -> Figures:
        return self.run_load(60, "--drain=20", "--event-time=20s")

    def measure_zipf(self) -> Figures:
        return self.run_load(15)

    def measure_hot(self) -> Figures:
        return self.run_load(15, "--hot-objects=3")

    def measure_hot_burst(self) -> Figures:
        return self.run_load(16, "--hot-objects=3", "--hot-burst=3")


def main() -> None:
    names = [name.split("_", 1)[1] for name in vars(Scenarios) if name.startswith("measure_")]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="+", choices=names)
    parser.add_argument("--logical-bytes", default="47GB")
    parser.add_argument("--executable", default=Path(__file__).parents[1] / "build/bin/stripecache")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        scenarios = Scenarios(options, Path(directory) / "cluster")
        shape = "--nodes=200 --racks=10 --memory=375MB --scale-divisor=256 --network-delay=500us"
        scenarios.control_cluster("up", *shape.split())
        try:
            scenarios.run_bench("--duration=1s")
            for name in options.scenarios:
                figures = getattr(scenarios, f"measure_{name}")()
                print(json.dumps({"scenario": name} | figures), flush=True)
        finally:
            scenarios.control_cluster("down")


if __name__ == "__main__":
    main()
