#!/usr/bin/python3
"""Measures how fast one node rebuilds a slot of large objects. See docs/repair.md."""

import argparse
import json
from pathlib import Path
from typing import Any

from runner import start_cluster, wait_until


def read_cpu_seconds(node: Any) -> float:
    return int(Path(f"/proc/{node['pid']}/schedstat").read_text().split()[0]) / 1e9


def measure_rebuild(repair_rate: str) -> dict[str, float]:
    """With one group on 17 nodes, the idle node rebuilds every chunk of the killed one."""
    rate_argument = f"--node-argument=--repair-rate={repair_rate}"
    with start_cluster("--nodes=17", "--groups=1", "--memory=1GB", rate_argument) as cluster:
        cluster.run_bench("--profile=full-size", "--logical-bytes=6GB", "--rate=1", "--duration=1s")
        nodes = {node["id"]: node for node in cluster.read_description()["nodes"]}
        by_slots = sorted(cluster.get_status()["nodes"], key=lambda node: node["slot_count"])
        replacement, victim = nodes[by_slots[0]["id"]], nodes[by_slots[-1]["id"]]
        cluster.run_cluster_command("fault", "kill", "--node", victim["index"])

        def get_sent_bytes() -> int:
            return sum(node["sent_bytes"] for node in cluster.get_status()["nodes"])

        backlog_bytes = cluster.get_status()["repair_backlog_bytes"]
        delay = wait_until(lambda: cluster.get_status()["repair_backlog_bytes"] < backlog_bytes)
        initial_bytes, initial_cpu_seconds = get_sent_bytes(), read_cpu_seconds(replacement)
        seconds = wait_until(cluster.is_healthy)
        gigabytes = (get_sent_bytes() - initial_bytes) / 1e9
        return {
            "start_delay_seconds": delay,
            "read_gb_per_second": gigabytes / seconds,
            "cpu_seconds_per_gb": (read_cpu_seconds(replacement) - initial_cpu_seconds) / gigabytes,
        }


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("repair_rates", nargs="+", help="values of --repair-rate, such as 375MB")
    for rate in parser.parse_args().repair_rates:
        print(rate, json.dumps(measure_rebuild(rate)), flush=True)
