"""Times calls that only the Python client has, and prints the ratios as JSON.

network.py runs this on a client host with a link of 10 Gbit/s. Every result is compared with the
stored value, outside the timed interval.
"""

import argparse
import json
import os
import statistics
import sys
import time
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

from runner import BUILD_DIRECTORY

sys.path.append(str(BUILD_DIRECTORY / "python"))
import stripecache

MIB = 2**20
LINK_BYTES_PER_SECOND = 10e9 / 8
HEADER_BYTES = 66
REPETITION_COUNT = 15

Ratios = dict[str, float]


@dataclass
class Cost:
    seconds: float
    received_bytes: float
    cpu_seconds: float


def read_received_bytes() -> int:
    """Returns the TCP payload that this host has received."""
    byte_count, packet_count = Path("/proc/net/dev").read_text().partition("eth0:")[2].split()[:2]
    return int(byte_count) - HEADER_BYTES * int(packet_count)


def measure_calls(*calls: tuple[Callable[[], object], object]) -> list[Cost]:
    """Alternates pairs of a function and its expected result, and returns their median costs."""
    costs: list[list[tuple[float, int, float]]] = [[] for _ in calls]
    for _ in range(REPETITION_COUNT):
        for (function, expected), samples in zip(calls, costs, strict=True):
            initial_bytes = read_received_bytes()
            start_cpu_time, start_time = time.process_time(), time.perf_counter()
            result = function()
            seconds = time.perf_counter() - start_time
            cpu_seconds = time.process_time() - start_cpu_time
            samples.append((seconds, read_received_bytes() - initial_bytes, cpu_seconds))
            if result != expected:
                raise AssertionError(f"{function} returned a wrong value")
            del result
    return [Cost(*map(statistics.median, zip(*samples, strict=True))) for samples in costs]


def compare_part(part: Cost, whole: Cost, needed_bytes: int) -> Ratios:
    return {
        "time/whole": part.seconds / whole.seconds,
        "bytes/needed": part.received_bytes / needed_bytes,
    }


def measure_get_many(cache: Any, _: Path) -> Ratios:
    values = {f"partition/{index}": os.urandom(4 * MIB) for index in range(64)}
    cache.set_many(values)
    (cost,) = measure_calls((lambda: cache.get_many(list(values)), list(values.values())))
    return {"time/link": cost.seconds * LINK_BYTES_PER_SECOND / sum(map(len, values.values()))}


def measure_get_object(cache: Any, data_directory: Path) -> Ratios:
    """The result is that of the slowest table of at least 50 MiB."""
    import pyarrow as pa

    ratios = {}
    for path in (data_directory / "tables").iterdir():
        if path.stat().st_size >= 50 * MIB:
            table = pa.ipc.open_file(path).read_all()
            cache.set_object(path.name, table)
            (cost,) = measure_calls((partial(cache.get_object, path.name), table))
            ratios[path.name] = cost.seconds * LINK_BYTES_PER_SECOND / path.stat().st_size
    return ratios | {"time/link": max(ratios.values())}


def measure_table_ratios(cache: Any, data_directory: Path) -> Ratios:
    """Returns the compression ratio of all tables together, and the range over the files."""
    sizes = []
    for path in (data_directory / "tables").iterdir():
        cache.set(path.name, path.read_bytes())
        info = cache.stat(path.name)
        sizes.append((info.size, info.stored_size))
    ratios = [size / stored_size for size, stored_size in sizes]
    total_size, total_stored_size = map(sum, zip(*sizes, strict=True))
    return {"total": total_size / total_stored_size, "lowest": min(ratios), "highest": max(ratios)}


def measure_incompressible(cache: Any, _: Path) -> Ratios:
    """Each result is the highest ratio of three sizes."""
    modes = ["auto", "none"]
    ratios = {"get/none": 0.0, "set/none": 0.0}
    for size_mib in 1, 8, 64:
        value = os.urandom(size_mib * MIB)
        sets = [(partial(cache.set, mode, value, compression=mode), None) for mode in modes]
        gets = [(partial(cache.get, mode), value) for mode in modes]
        for name, (auto, none) in (
            ("set/none", measure_calls(*sets)),
            ("get/none", measure_calls(*gets)),
        ):
            ratios[name] = max(ratios[name], auto.seconds / none.seconds)
    return ratios


def measure_compression_cost(cache: Any, data_directory: Path) -> Ratios:
    """Returns the ms and the CPU seconds per GB of calls on the largest table."""
    path = max((data_directory / "tables").iterdir(), key=lambda table: table.stat().st_size)
    value, modes, figures = path.read_bytes(), ["auto", "none"], {}
    sets = [(partial(cache.set, mode, value, compression=mode), None) for mode in modes]
    gets = [(partial(cache.get, mode), value) for mode in modes]
    for name, costs in ("set", measure_calls(*sets)), ("get", measure_calls(*gets)):
        for mode, cost in zip(modes, costs, strict=True):
            figures[f"{name} {mode} ms"] = cost.seconds * 1000
            figures[f"{name} {mode} CPU s/GB"] = cost.cpu_seconds * 1e9 / len(value)
    return figures


def measure_columns(cache: Any, _: Path) -> Ratios:
    """The columns are incompressible, so that compression hides no unneeded bytes."""
    import numpy as np
    import pyarrow as pa

    column_bytes = 64 * MIB // 200 // 8 * 8
    table = pa.table(
        {f"c{index}": np.frombuffer(os.urandom(column_bytes), np.int64) for index in range(200)}
    )
    names = ["c17", "c140"]
    cache.set_object("table", table)
    part, whole = measure_calls(
        (lambda: cache.get_object("table", columns=names), table.select(names)),
        (lambda: cache.get_object("table"), table),
    )
    return compare_part(part, whole, len(names) * column_bytes)


def measure_range(cache: Any, _: Path) -> Ratios:
    value = os.urandom(64 * MIB)
    offset = 12_345_678
    cache.set("value", value)
    part, whole = measure_calls(
        (lambda: cache.get_range("value", offset, MIB), value[offset : offset + MIB]),
        (lambda: cache.get("value"), value),
    )
    return compare_part(part, whole, MIB)


def read_resident_bytes() -> int:
    return int(Path("/proc/self/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE")


def measure_idle_buffers(cache: Any, _: Path) -> Ratios:
    """Returns the growth of the resident size, 10 s after batches whose results were freed."""
    import numpy as np

    arrays = [np.frombuffer(os.urandom(32 * MIB), np.int64), np.arange(4 * MIB)]
    arrays_by_key = {f"array/{index}": arrays[index % 2] for index in range(16)}
    # Excludes the imported modules and the connections from the growth.
    cache.set_object("small", np.arange(10))
    cache.get_object("small")
    initial_bytes = read_resident_bytes()
    cache.set_many(arrays_by_key)
    if cache.get_many(list(arrays_by_key)) != [array.tobytes() for array in arrays] * 8:
        raise AssertionError("get_many returned a wrong value")
    for key, array in arrays_by_key.items():
        cache.set_object(key, array)
    if not all(map(np.array_equal, cache.get_objects(list(arrays_by_key)), arrays * 8)):
        raise AssertionError("get_objects returned a wrong value")
    time.sleep(10)
    return {"MiB": (read_resident_bytes() - initial_bytes) / MIB}


MEASUREMENTS = {
    "idle-buffers": measure_idle_buffers,
    "get-many": measure_get_many,
    "get-object": measure_get_object,
    "table-ratios": measure_table_ratios,
    "incompressible": measure_incompressible,
    "compression-cost": measure_compression_cost,
    "columns": measure_columns,
    "range": measure_range,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("measurement", choices=MEASUREMENTS)
    options = parser.parse_args()
    with stripecache.Client() as cache:
        print(json.dumps(MEASUREMENTS[options.measurement](cache, options.data_directory)))


if __name__ == "__main__":
    main()
