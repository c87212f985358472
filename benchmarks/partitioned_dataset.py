"""Times a partitioned dataset through fsspec and on local disk, in a cluster with many other keys.

fsspec's memory:// shows what a library's calls into Python cost without any storage.

Run it after `make build`, with pandas, PyArrow, DuckDB and fsspec installed:
PYTHONPATH=build/python python3 benchmarks/partitioned_dataset.py
"""

import argparse
import functools
import itertools
import os
import shutil
import statistics
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable

import duckdb
import fsspec
import numpy as np
import pandas as pd
from runner import format_median_and_worst, format_number, format_table, start_cluster

import stripecache

PARTITION_COUNT = 365


def add_other_keys(cache: stripecache.Client, key_count: int) -> None:
    keys = (f"other/{index}" for index in range(key_count))
    while batch := dict.fromkeys(itertools.islice(keys, 1000), b""):
        cache.set_many(batch)


def make_operations(row_count: int) -> dict[str, Callable[[str], object]]:
    """Returns functions of a root directory, to be run in order."""
    frame = pd.DataFrame(np.random.default_rng(0).random((row_count * PARTITION_COUNT, 4)))
    frame = frame.add_prefix("c").assign(day=np.arange(PARTITION_COUNT).repeat(row_count))
    connection = duckdb.connect(config={"threads": 8})
    for protocol in "stripecache", "memory":
        connection.register_filesystem(fsspec.filesystem(protocol))
    connection.register("frame", frame)

    def write_table(root: str, **options: str) -> None:
        frame.to_parquet(f"{root}/table", partition_cols=["day"], **options)

    def read_table(root: str, day_count: int) -> None:
        rows = pd.read_parquet(f"{root}/table", filters=[("day", "<", day_count)])
        assert len(rows) == day_count * row_count

    return {
        "pandas: write": write_table,
        "pandas: replace each partition": functools.partial(
            write_table, existing_data_behavior="delete_matching"
        ),
        "DuckDB: write": lambda root: connection.execute(
            f"copy frame to '{root}/copy' (format parquet, partition_by day)"
        ),
        "pandas: read one partition": functools.partial(read_table, day_count=1),
        "pandas: read all": functools.partial(read_table, day_count=PARTITION_COUNT),
    }


def measure_milliseconds(operation: Callable[[str], object], path: str) -> float:
    start_time = time.perf_counter()
    operation(path)
    return 1000 * (time.perf_counter() - start_time)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--keys", type=int, default=1_000_000, help="other keys in the cluster")
    parser.add_argument("--rows", type=int, default=10_000, help="rows in each partition")
    parser.add_argument("--rounds", type=int, default=5)
    options = parser.parse_args()
    samples: dict[str, list[tuple[float, float]]] = defaultdict(list)
    memory_times: dict[str, list[float]] = defaultdict(list)
    with (
        start_cluster("--nodes=16", "--memory=500MB") as cluster,
        tempfile.TemporaryDirectory() as directory,
    ):
        os.environ["STRIPECACHE_ADDRESS"] = cluster.address
        filesystem = fsspec.filesystem("stripecache")
        add_other_keys(filesystem.client, options.keys)
        operations = make_operations(options.rows)
        for index in range(options.rounds):
            local_root = tempfile.mkdtemp(dir=directory)
            fsspec.filesystem("memory").mkdir("root")
            for name, operation in operations.items():
                samples[name].append(
                    (
                        measure_milliseconds(operation, f"stripecache://round{index}"),
                        measure_milliseconds(operation, local_root),
                    )
                )
                memory_times[name].append(measure_milliseconds(operation, "memory://root"))
            samples["glob, against one list_keys"].append(
                (
                    measure_milliseconds(filesystem.glob, f"round{index}/table/*/*.parquet"),
                    measure_milliseconds(filesystem.client.list_keys, f"round{index}/table/"),
                )
            )
            filesystem.client.delete_prefix(f"round{index}/")
            shutil.rmtree(local_root)
            fsspec.filesystem("memory").rm("root", recursive=True)
    rows = []
    for name, pairs in samples.items():
        times, baseline_times = zip(*pairs, strict=True)
        ratio = statistics.median(times) / statistics.median(baseline_times)
        cells = [*map(format_median_and_worst, [times, baseline_times]), format_number(ratio)]
        memory_cell = format_median_and_worst(memory_times[name]) if name in memory_times else ""
        rows.append([name, *cells, memory_cell])
    header = ["median (worst)", "stripecache, ms", "local disk, ms", "ratio", "memory://, ms"]
    print(format_table(header, rows))


if __name__ == "__main__":
    main()
