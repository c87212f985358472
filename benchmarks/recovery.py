#!/usr/bin/python3
"""Measures repair, chunk movement and hot objects on a local `scaled` cluster.

Runs the named scenarios in order on one cluster, and prints one line of JSON for each. See
docs/repair.md and docs/internals/hot-objects.md.
"""

import argparse
import ctypes
import json
import os
import random
import time
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from itertools import compress
from typing import Any

from rebuild_rate import read_cpu_seconds
from runner import EXECUTABLE, Cluster, run_json_program, start_cluster, wait_until

Figures = dict[str, Any]


SCALED_OBJECT_COUNT = 758_000  # 47 GB of log-uniform sizes from 4 to 256 KiB.


def list_keys_by_group() -> dict[int, list[str]]:
    hash_key = ctypes.CDLL("libxxhash.so.0").XXH3_128bits
    hash_key.argtypes = [ctypes.c_char_p, ctypes.c_size_t]

    class Hash(ctypes.Structure):
        _fields_ = (("low64", ctypes.c_uint64), ("high64", ctypes.c_uint64))

    hash_key.restype = Hash
    keys = defaultdict(list)
    for index in range(SCALED_OBJECT_COUNT):
        key = f"fill/{index}"
        keys[hash_key(key.encode(), len(key)).low64 % 1024].append(key)
    return keys


class Scenarios:
    """Each measure_NAME method is a scenario."""

    def __init__(self, cluster: Cluster, logical_bytes: str, rate: int) -> None:
        self.cluster = cluster
        self.size_argument = f"--logical-bytes={logical_bytes}"
        self.rate = rate
        self.random = random.Random(1)
        self.unfilled_groups = list_keys_by_group()
        cluster.run_bench(self.size_argument, f"--rate={rate}", "--duration=1s")

    def get_up_nodes(self) -> list[Any]:
        return [node for node in self.cluster.get_status()["nodes"] if node["state"] == "up"]

    def run_load(self, seconds: int, *arguments: object, rate_factor: int = 1) -> Figures:
        seed = f"--seed={self.random.getrandbits(32)}"
        report = self.cluster.run_bench(
            self.size_argument,
            f"--rate={rate_factor * self.rate}",
            "--skip-preload",
            f"--duration={seconds}s",
            seed,
            *arguments,
        )
        gets = report["get"]
        figures = {name: gets[name] for name in ("count", "misses", "wrong", "errors", "p99_ms")}
        for period in ("before_event", "after_event"):
            if period in gets:
                figures[f"{period}_p99_ms"] = gets[period]["p99_ms"]
        figures["replica_reads"] = report["counters"].get("get.replica_read", 0)
        figures["sent_max_over_mean"] = report["balance"]["sent_max_over_mean"]
        figures["cpu_us_per_call"] = round(report["cpu"]["us_per_operation"])
        return figures

    def wait_until_zero(self, *fields: str) -> float:
        """Returns the seconds until `fields` of the status are all zero or false."""

        def is_settled() -> bool:
            time.sleep(0.75)  # Each status call surveys the degraded groups.
            return not any(map(self.cluster.get_status().get, fields))

        return round(wait_until(is_settled), 1)

    def fill_groups_of(self, node_id: str) -> None:
        def has_member(group: int) -> bool:
            key = self.unfilled_groups[group][0]
            arguments = ("inspect", "--json", "--address", self.cluster.address, key)
            return node_id in run_json_program(EXECUTABLE, *arguments)["members"]

        with ThreadPoolExecutor(4) as pool:
            groups = list(
                compress(self.unfilled_groups, pool.map(has_member, self.unfilled_groups))
            )
        header = "time_us,op,key,size\n"
        rows = [
            f"0,set,{key},{int(4096 * 64 ** self.random.random())}\n"
            for group in groups
            for key in self.unfilled_groups.pop(group)
        ]
        self.random.shuffle(rows)
        directory = self.cluster.directory.parent
        (directory / "preload.csv").write_text(header + "".join(rows))
        (directory / "trace.csv").write_text(header + rows[0])
        self.cluster.run_bench("--trace", directory)

    def kill_and_repair(self, victims: list[Any]) -> float:
        indexes = {node["id"]: node["index"] for node in self.cluster.read_description()["nodes"]}
        with ThreadPoolExecutor(len(victims)) as pool:
            kills = [
                pool.submit(
                    self.cluster.run_cluster_command, "fault", "kill", "--node", indexes[node["id"]]
                )
                for node in victims
            ]
        for kill in kills:
            kill.result()
        return self.wait_until_zero("degraded_object_count")

    def kill_under_load(self, batches: list[list[Any]], seconds: int) -> Figures:
        """Kills each batch after the repair of the previous one. Repeats a load of `seconds`."""
        object_count = self.cluster.get_status()["object_count"]

        def kill_batches() -> list[float]:
            time.sleep(4)
            return [self.kill_and_repair(batch) for batch in batches]

        loads = []
        with ThreadPoolExecutor() as pool:
            repairs = pool.submit(kill_batches)
            while not repairs.done():
                loads.append(self.run_load(seconds))
        status = self.cluster.get_status()
        return {
            "repair_seconds": repairs.result(),
            "missing_objects": object_count - status["object_count"],
            "evicted_objects": status["evicted_object_count"],
            "loads": loads,
        }

    def compare_moved_bytes(self, change: Callable[[list[Any]], object]) -> Figures:
        """Without load, the nodes send only the chunks that `change` moves."""
        before = self.cluster.get_status()
        nodes = self.get_up_nodes()
        change(nodes)
        seconds = self.wait_until_zero("rebalancing", "move_backlog_bytes")
        moved_bytes = sum(node["sent_bytes"] for node in self.cluster.get_status()["nodes"]) - sum(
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

    def measure_idle(self) -> Figures:
        """Includes heartbeats, probes and scrubbing. Requires that no node was killed."""
        nodes = self.cluster.read_description()["nodes"]
        time.sleep(20)
        initial_seconds = sum(map(read_cpu_seconds, nodes))
        time.sleep(10)
        seconds = sum(map(read_cpu_seconds, nodes)) - initial_seconds
        return {"cores_per_node": seconds / 10 / len(nodes)}

    def measure_kill(self) -> Figures:
        """Kills a node that holds as much as with 47 GB, whatever the other groups hold."""
        victim = self.random.choice(self.get_up_nodes())
        self.fill_groups_of(victim["id"])
        (victim,) = (node for node in self.get_up_nodes() if node["id"] == victim["id"])
        lost = {name: victim[name] for name in ("used_bytes", "chunk_count")}
        return lost | self.kill_under_load([[victim]], 18)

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
        return self.compare_moved_bytes(
            lambda _: self.cluster.run_cluster_command("add", "--nodes=20")
        )

    def measure_drain(self) -> Figures:
        def drain_nodes(nodes: list[Any]) -> None:
            self.cluster.run_client_command(
                "drain", *(node["id"] for node in self.random.sample(nodes, 20))
            )

        return self.compare_moved_bytes(drain_nodes)

    def measure_add_under_load(self) -> Figures:
        return self.run_load(60, "--add=20", "--event-time=20s")

    def measure_drain_under_load(self) -> Figures:
        return self.run_load(60, "--drain=20", "--event-time=20s")

    def measure_zipf(self) -> Figures:
        return self.run_load(15)

    def measure_zipf_doubled(self) -> Figures:
        """The control for hot_burst: as many gets as during the burst, but no hot object."""
        return self.run_load(15, rate_factor=2)

    def measure_hot(self) -> Figures:
        return self.run_load(15, "--hot-objects=3")

    def measure_hot_burst(self) -> Figures:
        return self.run_load(16, "--hot-objects=3", "--hot-burst=3")


def main() -> None:
    names = [name.split("_", 1)[1] for name in vars(Scenarios) if name.startswith("measure_")]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="+", choices=names)
    parser.add_argument("--logical-bytes", default="1GB")
    parser.add_argument("--rate", type=int, default=2500, help="gets per second")
    options = parser.parse_args()
    shape = "--nodes=200 --racks=10 --memory=375MB --scale-divisor=256 --network-delay=500us"
    with start_cluster(*shape.split()) as cluster:
        scenarios = Scenarios(cluster, options.logical_bytes, options.rate)
        for name in options.scenarios:
            figures = getattr(scenarios, f"measure_{name}")()
            print(
                json.dumps({"scenario": name, "load_average": os.getloadavg()[0]} | figures),
                flush=True,
            )


if __name__ == "__main__":
    main()
