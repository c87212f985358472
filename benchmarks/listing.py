"""Measures what a listing costs all nodes together, and how listings affect gets.

Run it in a network namespace of its own, because it counts the bytes of the loopback interface:
PYTHONPATH=build/python python3 benchmarks/listing.py --nodes 200
For another release, also set STRIPECACHE_BUILD_DIRECTORY.
"""

import argparse
import itertools
import multiprocessing
import random
import resource
import time
import uuid
from collections.abc import Callable
from pathlib import Path
from typing import Any

from runner import Cluster, format_median_and_worst, format_table, start_cluster

import stripecache

DIRECTORY_COUNT = 20
MIN_GET_COUNT = 10_000
# The number of names that the call must return, and the call.
Query = tuple[int, Callable[[Any], list[str]]]


def fill_cluster(client: stripecache.Client, other_key_count: int, file_count: int) -> None:
    job_id = uuid.uuid4()
    keys = itertools.chain(
        (f"other/{index % DIRECTORY_COUNT}/{index}" for index in range(other_key_count)),
        (f"sales/part-{index}.parquet" for index in range(file_count)),
        (f"spark/part-{index:05}-{job_id}-c000.snappy.parquet" for index in range(file_count)),
    )
    while batch := dict.fromkeys(itertools.islice(keys, 500), b""):
        client.set_many(batch)


def make_queries(other_key_count: int, file_count: int) -> dict[str, Query]:
    def list_entries(prefix: str) -> Query:
        """As the file system does, with sizes and lost files."""
        return file_count, lambda client: client._get_native().list_entries(prefix.encode())[0]

    queries: dict[str, Query] = {
        "no match": (0, lambda client: client.list_keys("absent/")),
        "keys": (file_count, lambda client: client.list_keys("sales/")),
        "files": list_entries("sales/"),
        "files with long names": list_entries("spark/"),
        "all other keys": (other_key_count, lambda client: client.list_keys("other/")),
    }
    if hasattr(stripecache.Client, "list_page"):
        queries["limit=100"] = 100, lambda client: client.list_keys("other/", limit=100)
        queries["delimiter"] = DIRECTORY_COUNT, lambda x: x.list_keys("other/", delimiter="/")
    return queries


def read_totals(pids: list[int]) -> list[float]:
    """Returns the nodes' CPU time in ms, and the kB on the loopback interface."""
    tasks = (task for pid in pids for task in Path(f"/proc/{pid}/task").iterdir())
    cpu_ns = sum(int((task / "schedstat").read_text().split()[0]) for task in tasks)
    line = next(x for x in Path("/proc/net/dev").read_text().splitlines() if "lo:" in x)
    return [cpu_ns / 1e6, int(line.split(":")[1].split()[0]) / 1e3]


def count_connections(client: stripecache.Client) -> int:
    return client._get_native().get_counters()["net.connection_opened"]


def measure_query(
    client: stripecache.Client, pids: list[int], query: Query, seconds: float
) -> list[float]:
    """Returns the cost of one call, less what the idle cluster uses in the same time."""
    expected_count, list_names = query
    first_totals, connection_count = read_totals(pids), count_connections(client)
    start_time, start_cpu, call_count = time.monotonic(), time.process_time(), 0
    while time.monotonic() - start_time < seconds:
        if (count := len(list_names(client))) != expected_count:
            raise AssertionError(f"the listing has {count} names, and not {expected_count}")
        call_count += 1
    duration, client_cpu = time.monotonic() - start_time, time.process_time() - start_cpu
    busy_totals = read_totals(pids)
    time.sleep(duration)
    totals = zip(first_totals, busy_totals, read_totals(pids), strict=True)
    costs = [(busy - first) - (idle - busy) for first, busy, idle in totals]
    costs += [1e3 * client_cpu, 1e3 * duration, count_connections(client) - connection_count]
    return [cost / call_count for cost in costs]


def print_costs(cluster: Cluster, options: argparse.Namespace, descriptor_limit: int) -> None:
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    pids = [node["pid"] for node in cluster.read_description()["nodes"]]
    client = stripecache.Client(cluster.address, timeout=120)
    client.list_keys("absent/")
    rows = []
    for name, query in make_queries(options.keys, options.files).items():
        if not options.only or name in options.only:
            rounds = [measure_query(client, pids, query, 2) for _ in range(options.rounds)]
            rows.append([name, *map(format_median_and_worst, zip(*rounds, strict=True))])
    header = ["node CPU, ms", "traffic, kB", "client CPU, ms", "latency, ms", "new connections"]
    print(format_table([f"ulimit -n {descriptor_limit}", *header], rows), end="\n\n", flush=True)


def list_at_rate(address: str, rate: float, total_count: Any) -> None:
    client, next_time = stripecache.Client(address), time.monotonic()
    while True:
        next_time += random.expovariate(rate)
        time.sleep(max(0, next_time - time.monotonic()))
        client._get_native().list_entries(b"sales/")
        with total_count.get_lock():
            total_count.value += 1


def measure_gets(cluster: Cluster, rate: float, process_count: int, get_rate: int) -> list[float]:
    """Returns the rate of listings that was reached, and the gets' p50 and p99."""
    count = multiprocessing.Value("q", 0)
    arguments = (cluster.address, rate / process_count, count)
    processes = [
        multiprocessing.Process(target=list_at_rate, args=arguments, daemon=True)
        for _ in range(process_count if rate else 0)
    ]
    start_time = time.monotonic()
    for process in processes:
        process.start()
    load = f"--rate={get_rate}", f"--duration={MIN_GET_COUNT // get_rate + 1}s"
    gets = cluster.run_bench("--logical-bytes=200MB", *load)["get"]
    reached_rate = count.value / (time.monotonic() - start_time)
    for process in processes:
        process.kill()
    return [reached_rate, gets["p50_ms"], gets["p99_ms"]]


def print_get_latencies(cluster: Cluster, options: argparse.Namespace) -> None:
    rounds = [
        [
            measure_gets(cluster, rate, options.processes, options.get_rate)
            for rate in (0, options.rate)
        ]
        for _ in range(options.rounds)
    ]
    rows = (
        list(map(format_median_and_worst, zip(*results, strict=True)))
        for results in zip(*rounds, strict=True)
    )
    print(format_table(["listings/s", "get p50, ms", "get p99, ms"], rows))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=200)
    parser.add_argument("--groups", type=int, default=1024)
    parser.add_argument("--keys", type=int, default=100_000, help="other keys in the cluster")
    parser.add_argument("--files", type=int, default=100, help="in each listed directory")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--only", nargs="+", help="the names of the rows to measure")
    parser.add_argument("--descriptors", type=int, nargs="+", default=[8192], help="ulimit -n")
    parser.add_argument("--rate", type=float, default=0, help="listings per second beside gets")
    parser.add_argument("--processes", type=int, default=16, help="that share --rate")
    parser.add_argument("--get-rate", type=int, default=2500, help="gets per second")
    options = parser.parse_args()
    arguments = f"--nodes={options.nodes}", f"--groups={options.groups}", "--memory=64MB"
    with start_cluster(*arguments) as cluster:
        with stripecache.Client(cluster.address, timeout=120) as client:
            fill_cluster(client, options.keys, options.files)
        time.sleep(15)  # The checkpoints after the writes would count as listings.
        for descriptor_limit in options.descriptors:
            process = multiprocessing.Process(
                target=print_costs, args=(cluster, options, descriptor_limit)
            )
            process.start()
            process.join()
            if process.exitcode != 0:
                raise SystemExit(process.exitcode)
        if options.rate:
            print_get_latencies(cluster, options)


if __name__ == "__main__":
    main()
