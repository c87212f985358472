#!/usr/bin/python3
"""Measures gets and sets while one zone fails, and the time until another zone may fail.

Prints one line of JSON for each fault. See docs/zones.md.
"""

import argparse
import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from runner import Cluster, start_cluster, wait_until

Figures = dict[str, Any]

SCALE_DIVISOR = 256
FAULT_DELAY_SECONDS = 5
RECOVERY_ACTIONS = {"isolate": "heal", "kill": "restart"}


def inject_zone_fault(cluster: Cluster, zone: str, action: str) -> None:
    nodes = [node for node in cluster.read_description()["nodes"] if node["zone"] == zone]

    def inject_node_fault(node: Any) -> None:
        cluster.run_cluster_command("fault", action, f"--node={node['index']}")

    with ThreadPoolExecutor(len(nodes)) as pool:
        list(pool.map(inject_node_fault, nodes))


def run_load(
    cluster: Cluster, options: argparse.Namespace, seconds: int, *arguments: str
) -> Figures:
    report = cluster.run_bench(
        f"--logical-bytes={options.logical_mb}MB",
        f"--min-size={2**20 // SCALE_DIVISOR}",
        f"--max-size={64 * 2**20 // SCALE_DIVISOR}",
        f"--rate={options.rate}",
        f"--duration={seconds}s",
        *arguments,
    )
    names = ("count", "misses", "wrong", "errors", "p99_ms")
    figures = {
        call: {name: report[call][name] for name in names if name in report[call]}
        for call in ("get", "set")
    }
    return figures | {"get_p99_by_second": [round(w["p99_ms"]) for w in report["get"]["windows"]]}


def measure_fault(action: str, options: argparse.Namespace) -> Figures:
    with start_cluster(
        f"--nodes={options.nodes}",
        f"--zones={options.zones}",
        f"--memory={options.memory_mb}MB",
        f"--scale-divisor={SCALE_DIVISOR}",
        "--network-delay=500us",
    ) as cluster:
        pauses = f"--paused-fraction={options.paused_fraction}"
        figures = {"no_fault": run_load(cluster, options, options.seconds // 3, pauses)}
        timer = threading.Timer(FAULT_DELAY_SECONDS, inject_zone_fault, (cluster, "zone-0", action))
        timer.start()
        figures["fault"] = run_load(cluster, options, options.seconds, "--skip-preload", pauses)
        timer.join()
        heal_time = time.monotonic()
        inject_zone_fault(cluster, "zone-0", RECOVERY_ACTIONS[action])

        def survives_zone() -> bool:
            return bool(cluster.get_status()["failure_tolerance"]["zones"])

        wait_until(survives_zone)
        recovery_seconds = round(time.monotonic() - heal_time, 1)
        inject_zone_fault(cluster, "zone-1", "kill")
        figures["next_zone"] = run_load(cluster, options, 3, "--skip-preload")
        return figures | {"seconds_until_zone_tolerance": recovery_seconds}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("faults", nargs="+", choices=RECOVERY_ACTIONS)
    parser.add_argument("--nodes", type=int, default=60)
    parser.add_argument("--zones", type=int, default=3)
    parser.add_argument("--memory-mb", type=int, default=128, help="of each node")
    parser.add_argument("--logical-mb", type=int, default=500)
    parser.add_argument("--rate", type=int, default=1000, help="gets per second")
    parser.add_argument("--seconds", type=int, default=30, help="of the phase with the fault")
    parser.add_argument("--paused-fraction", type=float, default=0, help="as in `bench`")
    options = parser.parse_args()
    for action in options.faults:
        print(json.dumps({"fault_action": action} | measure_fault(action, options)), flush=True)


if __name__ == "__main__":
    main()
