"""Times what a memoize hit adds to a get_object of its result, and prints a Markdown table.

    PYTHONPATH=build/python build-tools/conda/bin/python benchmarks/python_memoize.py

It starts a local cluster. A cell is the median of three rounds' medians, and then the worst round.
"""

import argparse
import statistics
import time
from typing import Any

from runner import format_median_and_worst, format_table, start_cluster

import stripecache

HEADER = """
import dataclasses, logging, pathlib, tempfile, threading
import numpy as np, pandas as pd
logger, lock, RATE = logging.getLogger("job"), threading.Lock(), 2
"""


def generate_helpers(count: int) -> str:
    helpers = "".join(f"def step_{x}(day): return np.abs(day) * RATE\n" for x in range(count))
    calls = ", ".join(f"step_{index}(day)" for index in range(count))
    return f"{helpers}def compute(day): return int(sum([{calls}]))"


def generate_reader(expression: str) -> str:
    return f"data = {expression}\ndef compute(day): return len(data) + day"


def generate_file_reader(count: int) -> str:
    return (
        "directory = tempfile.TemporaryDirectory()\nROOT = directory.name\n"
        f"for index in range({count}): pathlib.Path(ROOT, str(index)).write_bytes(bytes(1000))\n"
        "def compute(day):\n"
        f" return sum(len(open(f'{{ROOT}}/{{x}}', 'rb').read()) for x in range({count}))"
    )


PROGRAMS = {
    "only its argument": "def compute(day): return day + 1",
    "a logger, a lock, NumPy and a constant": (
        "def compute(day):\n with lock: logger.debug('day')\n return int(np.abs(day) * RATE)"
    ),
    "a dataclass": (
        "@dataclasses.dataclass\nclass Options:\n day: int\n region: str = 'north'\n"
        "def compute(day): return Options(day).day"
    ),
    "an object with a logger, a list and a dict": (
        "class Report:\n"
        " def __init__(self): self.log, self.days, self.rates = logger, [1], {'a': 2}\n"
        " def scale(self, day): return day * self.rates['a']\n"
        "report = Report()\ndef compute(day): return report.scale(day)"
    ),
    "10 helper functions": generate_helpers(10),
    "100 helper functions": generate_helpers(100),
    "1 file": generate_file_reader(1),
    "1,000 files": generate_file_reader(1000),
    "a dict of 100,000 strings": generate_reader("{str(x): x for x in range(100_000)}"),
    "a frame of 1 MiB": generate_reader("pd.DataFrame({x: np.ones(2**14) for x in range(8)})"),
    "a frame of 64 MiB": generate_reader("pd.DataFrame({x: np.ones(2**20) for x in range(8)})"),
}


def time_program(cache: stripecache.Client, source: str, duration: float) -> tuple[float, float]:
    """Returns the median milliseconds of a get and of a hit, which alternate."""
    namespace: dict[str, Any] = {"__name__": "__main__"}
    exec(HEADER + source, namespace)
    function = cache.memoize(ttl=600, prefix="benchmark/")(namespace["compute"])
    expected, key = function.refresh(7), function.get_key(7)
    # A result that depends on files has a key of its own.
    (result_key,) = cache.list_keys(f"{key}/") or [key]
    get_times, hit_times = [], []
    deadline = time.monotonic() + duration
    while time.monotonic() < deadline:
        start_time = time.perf_counter()
        stored = cache.get_object(result_key)
        middle_time = time.perf_counter()
        result = function(7)
        hit_times.append(time.perf_counter() - middle_time)
        get_times.append(middle_time - start_time)
        assert stored == result == expected, (stored, result, expected)
    assert function.get_key(7) == key, "the key changed, so the calls were not hits"
    return 1000 * statistics.median(get_times), 1000 * statistics.median(hit_times)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--duration", type=float, default=2, help="seconds for each program")
    options = parser.parse_args()
    rows = []
    with start_cluster("--nodes=16", "--memory=64MB") as cluster:
        cache = stripecache.Client(cluster.address)
        for name, source in PROGRAMS.items():
            rounds = [time_program(cache, source, options.duration) for _ in range(3)]
            columns = (
                [get_ms for get_ms, _ in rounds],
                [hit_ms - get_ms for get_ms, hit_ms in rounds],
            )
            rows.append([name, *map(format_median_and_worst, columns)])
    print(format_table(["the function references", "get, ms", "added by a hit, ms"], rows))


if __name__ == "__main__":
    main()
