#!/usr/bin/python3
"""Times a `helm upgrade` to a new image under checked load. See docs/kubernetes.md.

Needs root, STRIPECACHE_KUBERNETES_DIRECTORY, and PYTHONPATH=build/python:tests/integration.
"""

import argparse
import datetime
import itertools
import json
import os
import statistics
import tempfile
import time
from pathlib import Path

from kubernetes_cluster import CheckedLoad, KubernetesCluster

import stripecache


def find_log_time(path: Path, text: str) -> float:
    line = next(line for line in path.read_text().splitlines() if text in line)
    return datetime.datetime.fromisoformat(line.split()[0]).timestamp()


def read_available_bytes() -> int:
    return int(Path("/proc/meminfo").read_text().split("MemAvailable:")[1].split()[0]) * 1024


def summarize_values(values: list[float]) -> dict[str, float]:
    return {f.__name__: round(f(values), 3) for f in (statistics.median, statistics.fmean, max)}


def measure_rollout(arguments: argparse.Namespace, directory: Path) -> dict[str, object]:
    with KubernetesCluster() as cluster:
        memory_bytes = arguments.megabytes * 10**6
        cluster.install_chart(directory, arguments.hosts, memory_bytes, *arguments.set)
        client = stripecache.Client(cluster.address, token_file=cluster.token_path, tls="required")
        load = CheckedLoad(client, arguments.objects, arguments.object_bytes)
        nodes = cluster.get_status()["nodes"]
        old_logs = {pod.host: pod.log_path for pod in cluster.list_node_pods()}
        available_bytes = [read_available_bytes()]
        with load:
            start_time = time.monotonic()
            cluster.set_image(2)
            while time.monotonic() < start_time + arguments.seconds and not cluster.is_updated():
                available_bytes.append(read_available_bytes())
                time.sleep(0.2)
            rollout_seconds = time.monotonic() - start_time
            pods = [pod for pod in cluster.list_node_pods() if pod.is_ready]
        new_logs = {pod.host: pod.log_path for pod in pods if pod.log_path != old_logs[pod.host]}
        evicted_count = cluster.get_status()["evicted_object_count"]
    exit_times = {host: find_log_time(old_logs[host], "handing over") for host in new_logs}

    def summarize_delays(text: str) -> dict[str, float]:
        delays = [find_log_time(path, text) - exit_times[host] for host, path in new_logs.items()]
        return summarize_values(delays)

    intervals = [
        later - earlier for earlier, later in itertools.pairwise(sorted(exit_times.values()))
    ]
    return {
        "records_per_node": statistics.median(node["record_count"] for node in nodes),
        "chunk_bytes_per_node": statistics.median(node["chunk_bytes"] for node in nodes),
        "handover_count": len(new_logs),
        "rollout_seconds": round(rollout_seconds, 1),
        "seconds_between_handovers": summarize_values(intervals),
        "seconds_until_serving": summarize_delays("inherited"),
        "seconds_until_moved": summarize_delays("has moved"),
        "seconds_until_redundant": summarize_delays("ready: the cluster"),
        "peak_extra_memory_bytes": available_bytes[0] - min(available_bytes),
        "get_count": len(load.latencies),
        "get_p99_seconds": round(statistics.quantiles(load.latencies, n=100)[-1], 3),
        "get_seconds": summarize_values(load.latencies),
        "evicted_object_count": evicted_count,
        "failure_count": len(load.failures),
        "first_failures": load.failures[:10],
        "load_average": round(os.getloadavg()[1]),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hosts", type=int, default=20)
    parser.add_argument("--megabytes", type=int, default=128, help="the memory of each node")
    parser.add_argument("--objects", type=int, default=2000)
    parser.add_argument("--object-bytes", type=int, default=400_000)
    parser.add_argument("--seconds", type=int, default=3600, help="limit on the rollout")
    parser.add_argument("--set", action="append", default=[], help="as for helm")
    parser.add_argument("--directory", type=Path, help="an empty directory that keeps the logs")
    arguments = parser.parse_args()
    os.environ["STRIPECACHE_HOST_CACHE_SIZE"] = "0"
    with tempfile.TemporaryDirectory() as directory:
        print(json.dumps(measure_rollout(arguments, arguments.directory or Path(directory))))


if __name__ == "__main__":
    main()
