"""Times the Python client's objects, batches, partial reads and files at three sizes.

    PYTHONPATH=build/python build-tools/conda/bin/python benchmarks/python_calls.py

It starts a local cluster, unless --address names one. The calls alternate in three rounds.
A cell is the median of the rounds' medians, followed by the worst round.
"""

import argparse
import asyncio
import contextlib
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from functools import partial
from typing import Any

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
from compare_interfaces import time_calls
from python_values import VALUE_FACTORIES
from runner import format_median_and_worst, format_table, start_cluster

import stripecache
from stripecache._memoize.hashing.content_hash import compute_digest
from stripecache.filesystem import StripecacheFileSystem

# The size in bytes, and the number of calls in one round.
SIZES = {"1 KiB": (2**10, 50), "1 MiB": (2**20, 15), "64 MiB": (2**26, 3)}
KEY = "python_calls/value"

# The name of a row, and its time in milliseconds.
Timings = Iterator[tuple[str, float]]


def measure_longest_pause(call: Callable[[], object]) -> float:
    """Returns the longest time in milliseconds for which `call` blocked another thread."""
    times, stop = [time.perf_counter()], threading.Event()

    def record_times() -> None:
        while not stop.wait(0.001):
            times.append(time.perf_counter())
        times.append(time.perf_counter())

    thread = threading.Thread(target=record_times)
    thread.start()
    _result = call()  # Freeing it is not part of the call.
    stop.set()
    thread.join()
    return 1000 * float(np.diff(times).max())


def has_digest(digest: bytes, value: object) -> bool:
    return compute_digest(value) == digest


def time_objects(address: str, size: int, count: int) -> Timings:
    cache = stripecache.Client(address)
    for name, make_value in VALUE_FACTORIES.items():
        value = make_value(size)
        set_value, get_value = partial(cache.set_object, KEY, value), partial(cache.get_object, KEY)
        yield f"{name}: set", time_calls(set_value, count // 3)
        yield (
            f"{name}: get",
            time_calls(get_value, count // 3, partial(has_digest, compute_digest(value))),
        )
        yield f"{name}: GIL", max(map(measure_longest_pause, (set_value, get_value)))


def time_byte_calls(address: str, size: int, count: int) -> Timings:
    cache, filesystem = stripecache.Client(address), StripecacheFileSystem(address)
    array = np.frombuffer(np.random.default_rng(0).bytes(size), np.int64)
    value = array.tobytes()
    parts = {f"{KEY}/{index}": part.tobytes() for index, part in enumerate(np.split(array, 16))}
    yield "set", time_calls(lambda: cache.set(KEY, value), count)
    yield "get", time_calls(lambda: cache.get(KEY), count, value.__eq__)
    yield "get_range", time_calls(lambda: cache.get_range(KEY, 0, size), count, value.__eq__)
    yield "set_many, in 16 keys", time_calls(lambda: cache.set_many(parts), count)
    is_correct = list(parts.values()).__eq__
    yield "get_many, in 16 keys", time_calls(lambda: cache.get_many(parts), count, is_correct)

    with asyncio.Runner() as runner:
        run, client = runner.get_loop().run_until_complete, stripecache.AsyncClient(address)
        yield "AsyncClient.set", time_calls(lambda: run(client.set(KEY, value)), count)
        yield "AsyncClient.get", time_calls(lambda: run(client.get(KEY)), count, value.__eq__)

    def call_file(mode: str, method: str, *arguments: object) -> Any:
        with filesystem.open(KEY, mode) as file:
            return getattr(file, method)(*arguments)

    yield "open, write and close", time_calls(lambda: call_file("wb", "write", value), count)
    yield "open and read", time_calls(lambda: call_file("rb", "read"), count, value.__eq__)
    get_size: Any = cache.memoize(ttl=60, prefix=f"{KEY}/")(lambda argument: argument.nbytes)
    yield "memoize hit, array argument", time_calls(lambda: get_size(array), count, size.__eq__)


def time_column_reads(address: str, size: int, count: int) -> Timings:
    cache, labels = stripecache.Client(address), ["c7", "c150"]
    matrix = np.random.default_rng(0).random((200, size // 1600 + 1))
    columns = {f"c{index}": column for index, column in enumerate(matrix)}
    factories: dict[str, Any] = {"Arrow": pa.table, "pandas": pd.DataFrame, "Polars": pl.DataFrame}
    for name, make_table in factories.items():
        table, selection = make_table(columns), make_table({x: columns[x] for x in labels})
        cache.set_object(KEY, table)
        yield (
            f"{name}, 200 columns",
            time_calls(partial(cache.get_object, KEY), count, table.equals),
        )
        get_columns = partial(cache.get_object, KEY, columns=labels)
        yield f"{name}, 2 of them", time_calls(get_columns, 30, selection.equals)


def main() -> None:
    groups = {"objects": time_objects, "calls": time_byte_calls, "columns": time_column_reads}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--address")
    parser.add_argument("--group", action="append", choices=groups)
    arguments = parser.parse_args()
    with contextlib.ExitStack() as stack:
        address = (
            arguments.address
            or stack.enter_context(start_cluster("--nodes=16", "--memory=1GB")).address
        )
        stack.callback(stripecache.Client(address).delete_prefix, KEY)
        for group in arguments.group or groups:
            times: dict[str, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
            for size_name in [*SIZES] * 3:
                for name, duration in groups[group](address, *SIZES[size_name]):
                    times[name][size_name].append(duration)
            rows = (
                [name, *map(format_median_and_worst, row.values())] for name, row in times.items()
            )
            print(format_table(["ms: median (worst)", *SIZES], rows), end="\n\n", flush=True)


if __name__ == "__main__":
    main()
