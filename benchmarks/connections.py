"""Measures what a descriptor limit costs a process, and what a new process pays for TLS.

PYTHONPATH=build/python python3 benchmarks/connections.py --nodes 1000
For another build, also set STRIPECACHE_BUILD_DIRECTORY.
"""

import argparse
import contextlib
import functools
import multiprocessing
import os
import random
import resource
import secrets
import statistics
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from runner import format_median_and_worst, format_number, format_table, start_cluster

import stripecache

# The sizes in bytes, and the number of objects.
OBJECT_KINDS = {"64KiB": (64 << 10, 3000), "1MiB": (1 << 20, 1000)}
FILE_COUNT = 100
BLOCK_COUNT = 20
FIRST_GET_COUNT = 20
# The address and the token file.
Target = tuple[str, str]


@functools.cache
def get_client(target: Target, tls: str = "required") -> stripecache.Client:
    return stripecache.Client(target[0], token_file=target[1], tls=tls, timeout=120)


def fill_cluster(target: Target) -> None:
    client = get_client(target, "off")
    for kind, (size, count) in OBJECT_KINDS.items():
        for index in range(count):
            client.set(f"{kind}/{index}", os.urandom(size), compression="none")
    client.set_many({f"sales/part-{index}.parquet": b"" for index in range(FILE_COUNT)})


def make_call(client: stripecache.Client, row: str) -> None:
    if row == "listing":
        is_right = len(client.list_keys("sales/")) == FILE_COUNT
    else:
        size, count = OBJECT_KINDS[row]
        is_right = len(client.get(f"{row}/{random.randrange(count)}") or b"") == size
    if not is_right:
        raise AssertionError(f"a call of the row {row} has a wrong result")


def run_calls(target: Target, row: str, count: int) -> tuple[list[float], float, int]:
    """Returns the latencies and the CPU time in ms, and the number of new connections."""
    client = get_client(target)

    def count_connections() -> int:
        return client._get_native().get_counters().get("net.connection_opened", 0)

    connection_count, start_cpu, latencies = count_connections(), time.process_time(), []
    for _ in range(count):
        start_time = time.perf_counter()
        make_call(client, row)
        latencies.append(1e3 * (time.perf_counter() - start_time))
    cpu_ms = 1e3 * (time.process_time() - start_cpu)
    return latencies, cpu_ms, count_connections() - connection_count


def start_process(initializer: Callable[[], None] | None = None) -> ProcessPoolExecutor:
    return ProcessPoolExecutor(1, multiprocessing.get_context("spawn"), initializer)


def compare_limits(target: Target, limits: list[int], get_count: int) -> str:
    """One process for each hard limit, which take turns."""
    rows = []
    with contextlib.ExitStack() as stack:
        set_limit = functools.partial(functools.partial, resource.setrlimit, resource.RLIMIT_NOFILE)
        processes = [stack.enter_context(start_process(set_limit((x, x)))) for x in limits]
        for row, count in {**dict.fromkeys(OBJECT_KINDS, get_count), "listing": 100}.items():
            blocks = [
                [x.submit(run_calls, target, row, count // BLOCK_COUNT).result() for x in processes]
                for _ in range(BLOCK_COUNT + 2)
            ][2:]  # The first two open the connections.
            for limit, results in zip(limits, zip(*blocks, strict=True), strict=True):
                latencies, cpu_times, connection_counts = zip(*results, strict=True)
                percentiles = statistics.quantiles(sum(latencies, []), n=100)
                means = sum(cpu_times) / count, sum(connection_counts) / count
                figures = count, limit, percentiles[49], percentiles[98], *means
                rows.append([row, *map(format_number, figures)])
    header = ["call", "count", "ulimit -n", "p50, ms", "p99, ms", "CPU, ms", "new connections"]
    return format_table(header, rows)


def time_first_gets(target: Target, tls: str) -> list[float]:
    start_time, start_cpu, figures = time.perf_counter(), time.process_time(), []
    for count in (1, FIRST_GET_COUNT - 1):
        for _ in range(count):
            make_call(get_client(target, tls), "64KiB")
        figures += [time.perf_counter() - start_time, time.process_time() - start_cpu]
    return [1e3 * figure for figure in figures]


def compare_new_processes(target: Target, process_count: int) -> str:
    results: dict[str, list[list[float]]] = {"off": [], "required": []}
    for _ in range(process_count):
        for tls, runs in results.items():
            with start_process() as process:
                runs.append(process.submit(time_first_gets, target, tls).result())
    header = ["TLS", "first get, ms", "CPU, ms", f"first {FIRST_GET_COUNT} gets, ms", "CPU, ms"]
    rows = (
        [tls, *map(format_median_and_worst, zip(*runs, strict=True))]
        for tls, runs in results.items()
    )
    return format_table(header, rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=200)
    parser.add_argument("--descriptors", type=int, nargs="+", default=[16384, 1024])
    parser.add_argument("--gets", type=int, default=10_000, help="of each size")
    parser.add_argument("--processes", type=int, default=7, help="new ones for each TLS mode")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        token_file = Path(directory, "token")
        token_file.write_text(secrets.token_hex(32))
        arguments = [f"--nodes={options.nodes}", "--memory=128MB"]
        arguments += [
            f"--{role}-argument={option}"
            for role in ("node", "controller")
            for option in (f"--node-secret-file={token_file}", "--tls=preferred")
        ]
        with start_cluster(*arguments) as cluster:
            target = cluster.address, str(token_file)
            fill_cluster(target)
            print(compare_limits(target, options.descriptors, options.gets), end="\n\n")
            print(compare_new_processes(target, options.processes))


if __name__ == "__main__":
    main()
