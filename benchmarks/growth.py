#!/usr/bin/python3
"""Measures what the group count costs, and the controller's traffic while a cluster grows.

Prints one line of JSON. See docs/capacity.md.
"""

import argparse
import http.client
import json
import socket
import statistics
import time
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from runner import Cluster, start_cluster

import stripecache

Figures = dict[str, Any]

BATCH_SIZE = 500


def sum_cpu_seconds(daemons: Iterable[Any]) -> float:
    paths = (
        path
        for daemon in daemons
        for path in Path(f"/proc/{daemon['pid']}").glob("task/*/schedstat")
    )
    return sum(int(path.read_text().split()[0]) for path in paths) / 1e9


def read_sent_bytes(metrics_port: int) -> float:
    connection = http.client.HTTPConnection("127.0.0.1", metrics_port, timeout=60)
    connection.request("GET", "/metrics")
    lines = connection.getresponse().read().decode().splitlines()
    prefix = "stripecache_network_sent_bytes_total "
    return next(float(line.removeprefix(prefix)) for line in lines if line.startswith(prefix))


def write_objects(cluster: Cluster, object_count: int, size_bytes: int) -> list[dict[str, bytes]]:
    """Returns the objects, in batches."""
    items = [
        (f"object/{index}", index.to_bytes(4) * (size_bytes // 4)) for index in range(object_count)
    ]
    batches = [
        dict(items[start : start + BATCH_SIZE]) for start in range(0, len(items), BATCH_SIZE)
    ]
    with stripecache.Client(cluster.address, timeout=60) as cache:
        for batch in batches:
            cache.set_many(batch, compression="none")
    return batches


def measure_idle_cost(cluster: Cluster, object_count: int) -> Figures:
    nodes = cluster.read_description()["nodes"]
    figures = {"start_cpu_seconds": sum_cpu_seconds(nodes) / len(nodes)}
    write_objects(cluster, object_count, 100)
    time.sleep(35)  # Until every group has had its idle interval.
    cpu_seconds = sum_cpu_seconds(nodes)
    time.sleep(20)
    figures["idle_cores"] = (sum_cpu_seconds(nodes) - cpu_seconds) / 20 / len(nodes)
    status = Path(f"/proc/{nodes[0]['pid']}/status").read_text()
    figures["anonymous_bytes"] = 1024 * int(status.partition("RssAnon:")[2].split()[0])
    return figures


def measure_growth(cluster: Cluster, object_count: int, added_count: int, port: int) -> Figures:
    batches = write_objects(cluster, object_count, 4000)
    controllers = cluster.read_description()["controllers"]
    sent_bytes, cpu_seconds = read_sent_bytes(port), sum_cpu_seconds(controllers)
    start_time = time.monotonic()
    cluster.run_cluster_command("add", "--nodes", added_count)
    # Each call of `status` asks every node, and gets the whole map from the controller.
    time.sleep(8)
    while not (status := cluster.get_status())["healthy"]:
        time.sleep(8)
    figures = {
        "seconds": time.monotonic() - start_time,
        "controller_sent_bytes": read_sent_bytes(port) - sent_bytes,
        "controller_cpu_seconds": sum_cpu_seconds(controllers) - cpu_seconds,
    }
    for name in "slot_count", "chunk_bytes":
        values = [node[name] for node in status["nodes"]]
        figures[f"{name}_max_over_mean"] = max(values) / statistics.mean(values)
    with stripecache.Client(cluster.address, timeout=60) as cache:
        figures["missing_or_wrong_count"] = sum(
            value != expected
            for batch in batches
            for value, expected in zip(cache.get_many(list(batch)), batch.values(), strict=True)
        )
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=["idle", "grow"])
    parser.add_argument("--nodes", type=int, help="at the start; default: 16 or 200")
    parser.add_argument("--final-nodes", type=int, default=1000)
    parser.add_argument("--memory", default="64MB", help="of each node")
    parser.add_argument("--groups", type=int, help="default: that of the controller")
    parser.add_argument("--objects", type=int, default=20_000)
    options = parser.parse_args()
    node_count = options.nodes or (16 if options.scenario == "idle" else 200)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    with start_cluster(
        f"--nodes={node_count}",
        f"--racks={min(node_count, 10)}",
        f"--memory={options.memory}",
        "--scale-divisor=4096",
        f"--controller-argument=--metrics-listen=127.0.0.1:{port}",
        *([f"--groups={options.groups}"] if options.groups else []),
    ) as cluster:
        if options.scenario == "idle":
            figures = measure_idle_cost(cluster, options.objects)
        else:
            added_count = options.final_nodes - node_count
            figures = measure_growth(cluster, options.objects, added_count, port)
    print(json.dumps(figures))


if __name__ == "__main__":
    main()
