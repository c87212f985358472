#!/usr/bin/python3
"""Measures recovery from a mass failure or a controller outage. See docs/internals/membership.md.

Prints one line of JSON for each run, and fails on a wrong value or an unexplained miss.
"""

import argparse
import json
import random
import socket
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from typing import Any

from membership import generate_value, kill_processes, map_keys
from recovery import list_keys_by_group
from runner import Cluster, start_cluster, wait_until

import stripecache

Figures = dict[str, Any]

CLUSTER_OPTIONS = "--nodes=200 --racks=10 --memory=375MB --scale-divisor=256 --network-delay=500us"
VICTIM_COUNT = 30
KEYS_PER_GROUP = 2
OUTAGE_SECONDS = 300
REPAIR_ROUND_SECONDS = 10


class CheckedCache:
    """Stores keys in every group, with values that follow from the key and a revision."""

    def __init__(self, cluster: Cluster) -> None:
        self.client = stripecache.Client(cluster.address, timeout=60)
        self.keys = [key for keys in list_keys_by_group().values() for key in keys[:KEYS_PER_GROUP]]
        self.revision = 0
        self.set_all_keys()

    def get_expected_value(self, key: str) -> bytes:
        return generate_value(f"{key}/{self.revision}")

    def set_all_keys(self) -> None:
        map_keys(self.set_key, self.keys)

    def set_key(self, key: str) -> None:
        self.client.set(key, self.get_expected_value(key))

    def is_hit(self, key: str) -> bool:
        value = self.client.get(key)
        if value not in (None, self.get_expected_value(key)):
            raise RuntimeError(f"key {key} has a wrong value")
        return value is not None

    def require_hit(self, key: str) -> None:
        if not self.is_hit(key):
            raise RuntimeError(f"key {key} has an unexplained miss")


@contextmanager
def start_filled_cluster(logical_bytes: str, *arguments: str) -> Iterator[Cluster]:
    with start_cluster(*CLUSTER_OPTIONS.split(), *arguments) as cluster:
        cluster.run_bench("--logical-bytes", logical_bytes, "--duration=1s", "--rate=10")
        yield cluster


def inspect_settled_keys(cluster: Cluster, keys: list[str]) -> list[Any]:
    """Waits until repair has moved or freed the chunks that sets sent to spares."""

    def inspect_key(key: str) -> Any:
        return json.loads(cluster.run_client_command("inspect", key, "--json"))

    previous: list[Any] = []
    stripes = map_keys(inspect_key, keys)
    while stripes != previous:
        time.sleep(REPAIR_ROUND_SECONDS)
        previous, stripes = stripes, map_keys(inspect_key, keys)
    return stripes


def measure_mass_failure(options: argparse.Namespace) -> Figures:
    """Kills 15% of the nodes. Then sets one key of each group, and reads another."""
    with start_filled_cluster(options.logical_bytes) as cluster:
        cache = CheckedCache(cluster)
        read_keys, written_keys = cache.keys[::KEYS_PER_GROUP], cache.keys[1::KEYS_PER_GROUP]
        stripes = inspect_settled_keys(cluster, read_keys)
        nodes = {node["id"]: node for node in cluster.read_description()["nodes"]}
        if options.dead_members is None:
            victims = set(random.sample(list(nodes), VICTIM_COUNT))
        else:
            members = random.choice(stripes)["members"]
            other_count = VICTIM_COUNT - options.dead_members
            victims = set(random.sample(members, options.dead_members))
            victims |= set(random.sample(list(nodes.keys() - members), other_count))
        dead_member_count = max(len(victims.intersection(stripe["members"])) for stripe in stripes)
        surviving_keys = [
            key
            for key, stripe in zip(read_keys, stripes, strict=True)
            if stripe["k"]
            <= len(
                {chunk["index"] for chunk in stripe["chunks"] if chunk["node_id"] not in victims}
            )
        ]
        figures: Figures = {
            "max_dead_member_count": dead_member_count,
            "lost_fraction": 1 - len(surviving_keys) / len(read_keys),
        }

        start_time = time.monotonic()
        kill_processes(nodes[node_id] for node_id in victims)
        try:
            map_keys(cache.set_key, written_keys)
        except stripecache.Error as error:
            figures["error_before_declare_dead"] = str(error)
            start_time = time.monotonic()
            cluster.run_client_command("declare-dead", *victims)
            map_keys(cache.set_key, written_keys)
        figures["seconds_until_all_sets_saved"] = time.monotonic() - start_time
        map_keys(cache.require_hit, surviving_keys)
        wait_until(lambda: cluster.get_status()["healthy"])
        figures["seconds_until_healthy"] = time.monotonic() - start_time
        map_keys(cache.require_hit, surviving_keys + written_keys)
        return figures


def measure_outage(options: argparse.Namespace) -> Figures:
    """Kills three controllers and their etcd for 5 minutes, and then restarts every process."""
    with ExitStack() as stack:
        with socket.create_server(("127.0.0.1", 0)) as listener:
            url = f"http://127.0.0.1:{listener.getsockname()[1]}"
        etcd_command = [
            "etcd",
            f"--data-dir={stack.enter_context(tempfile.TemporaryDirectory())}",
            f"--listen-client-urls={url}",
            f"--advertise-client-urls={url}",
            "--listen-peer-urls=http://127.0.0.1:0",
        ]

        def start_etcd() -> subprocess.Popen[bytes]:
            process = stack.enter_context(subprocess.Popen(etcd_command, stderr=subprocess.DEVNULL))
            stack.callback(process.kill)
            return process

        etcd = start_etcd()
        arguments = ("--controllers=3", f"--controller-argument=--etcd={url}")
        cluster = stack.enter_context(start_filled_cluster(options.logical_bytes, *arguments))
        cache = CheckedCache(cluster)
        description = cluster.read_description()
        etcd.kill()
        kill_processes(description["controllers"])
        figures = run_outage_workload(cluster, cache)

        kill_processes(description["nodes"])
        start_time = time.monotonic()
        start_etcd()
        for role in ("controller", "node"):
            for index in range(len(description[f"{role}s"])):
                cluster.run_cluster_command("fault", "restart", f"--{role}={index}")
        figures["seconds_until_all_restarted"] = time.monotonic() - start_time
        cache.revision += 1
        cache.set_all_keys()
        figures["seconds_until_all_sets_saved"] = time.monotonic() - start_time
        wait_until(lambda: cluster.get_status()["healthy"])
        figures["seconds_until_healthy"] = time.monotonic() - start_time
        map_keys(cache.require_hit, cache.keys)
        return figures


def run_outage_workload(cluster: Cluster, cache: CheckedCache) -> Figures:
    """In each round, a new client overwrites every key, and the original client reads them."""
    original_client = cache.client
    deadline = time.monotonic() + OUTAGE_SECONDS
    while time.monotonic() < deadline:
        cache.revision += 1
        with stripecache.Client(cluster.address) as cache.client:
            cache.set_all_keys()
        cache.client = original_client
        map_keys(cache.require_hit, cache.keys)
    return {"new_client_count": cache.revision, "call_count": 2 * cache.revision * len(cache.keys)}


def main() -> None:
    scenarios = {"mass-failure": measure_mass_failure, "outage": measure_outage}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=scenarios)
    parser.add_argument("--logical-bytes", default="1GB", help="besides the checked keys")
    parser.add_argument("--runs", type=int, default=1)
    parser.add_argument(
        "--dead-members",
        type=int,
        choices=range(17),
        metavar="COUNT",
        help="take this many of the mass failure's victims from one group",
    )
    options = parser.parse_args()
    for _ in range(options.runs):
        print(json.dumps(scenarios[options.scenario](options)), flush=True)


if __name__ == "__main__":
    main()
