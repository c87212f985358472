"""Times queries over a Parquet dataset in the cache and in local memory, through each library.

Run it with pandas, PyArrow, DuckDB, Polars and fsspec installed:

    PYTHONPATH=build/python python3 benchmarks/dataset_reads.py

The sources alternate call by call, and each result is compared with that of the local files.
"""

import argparse
import os
import statistics
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path
from typing import Any

import duckdb
import fsspec
import numpy as np
import pandas as pd
import polars as pl
from runner import format_number, format_table, start_cluster

import stripecache

# The numbers of files, of rows in each, and of rows in a row group.
SHAPES = [(12, 20_000, 20_000), (12, 700_000, 122_880), (150, 5_000, 5_000)]
SOURCES = ("local", "memory://", "plain path", "snapshot")


def write_files(directory: Path, file_count: int, row_count: int, row_group_size: int) -> None:
    random = np.random.default_rng(row_count)
    for index in range(file_count):
        frame = pd.DataFrame({name: random.random(row_count) for name in "abcdef"})
        frame["store"] = random.integers(0, 50, row_count)
        frame["amount"] = random.integers(0, 10**6, row_count)
        frame.to_parquet(directory / f"{index}.parquet", row_group_size=row_group_size)


def query_duckdb(connection: Any, url: str) -> object:
    query = f"select store, sum(amount) from '{url}/*.parquet' group by store order by store"
    return connection.sql(query).fetchall()


def scan_polars(url: str, s3_address: str) -> object:
    options = {"endpoint": f"http://{s3_address}", "access_key_id": "a", "secret_access_key": "b"}
    options["region"] = "us-east-1"
    url = url.replace("stripecache://", "s3://")
    frame = pl.scan_parquet(f"{url}/*.parquet", storage_options=options if "://" in url else None)
    return frame.select(pl.sum("store", "amount")).collect().row(0)


def time_query(query: Callable[[str], object], urls: dict[str, str], count: int) -> list[str]:
    expected, times = query(urls["local"]), defaultdict(list)
    for _ in range(count):
        for source, url in urls.items():
            start_time = time.perf_counter()
            result = query(url)
            times[source].append(1000 * (time.perf_counter() - start_time))
            assert result == expected
    return [format_number(statistics.median(times[x])) if x in urls else "" for x in SOURCES]


def store_files(directory: str, name: str) -> dict[str, str]:
    """Returns the URL of each source."""
    urls = [directory, f"memory://{name}", f"stripecache://{name}"]
    with stripecache.Client().write_snapshot(name) as snapshot_url:
        for url in *urls[1:], snapshot_url:
            filesystem = fsspec.url_to_fs(url)[0]
            for path in Path(directory).iterdir():
                filesystem.pipe_file(f"{url}/{path.name}", path.read_bytes())
    return dict(zip(SOURCES, [*urls, snapshot_url], strict=True))


def main() -> None:
    parser = argparse.ArgumentParser(description="Time queries over a Parquet dataset.")
    parser.add_argument("--count", type=int, default=9, help="calls for each cell")
    count, rows = parser.parse_args().count, []
    with start_cluster("--nodes=16", "--memory=1GB", "--s3") as cluster:
        os.environ["STRIPECACHE_ADDRESS"] = cluster.address
        s3_address = cluster.read_description()["s3_address"]
        connection = duckdb.connect(config={"enable_external_file_cache": False})
        for protocol in "stripecache", "memory":
            connection.register_filesystem(fsspec.filesystem(protocol))
        queries: dict[str, Callable[[str], object]] = {
            "DuckDB": lambda url: query_duckdb(connection, url),
            "pandas": lambda url: list(pd.read_parquet(url, columns=["store", "amount"]).sum()),
            "Polars, S3": lambda url: scan_polars(url, s3_address),
        }
        for shape in SHAPES:
            with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
                write_files(Path(directory), *shape)
                urls = store_files(directory, f"benchmark/{shape[1]}")
                size = format_number(os.path.getsize(f"{directory}/0.parquet") / 1e6)
                for name, query in queries.items():
                    if name.endswith("S3"):
                        del urls["memory://"]
                    rows.append([name, f"{shape[0]} of {size} MB", *time_query(query, urls, count)])
    print(format_table(["median, ms", "files", *SOURCES], rows))


if __name__ == "__main__":
    main()
