"""Times fan-out and hits on one host under `stripecache bench --run`, and prints JSON.

Every result is compared with the stored value, outside the timed interval. With $RAY_PYTHON, an
interpreter that has Ray, it also times `ray.get` of the same array.
"""

import argparse
import json
import multiprocessing
import os
import statistics
import subprocess
import time
from collections.abc import Callable
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any

import numpy as np
from network_probe import read_received_bytes
from python_open_loop import Parameters, StripecacheClient
from ray_get import read_each_page
from runner import Report

import stripecache

# Packet headers take the rest of a link.
PAYLOAD_FRACTION = 0.956
START_DELAY_SECONDS = 0.1
FAN_OUT_COUNT = 5
HIT_COUNT = 15
RANGE_BYTES = 2**20


def read_host_cache_bytes(pid: int) -> int:
    sizes = [
        path.stat().st_blocks * 512
        for path in Path(f"/proc/{pid}/fd").iterdir()
        if os.readlink(path).startswith("/memfd:stripecache-host-cache")
    ]
    return max(sizes, default=0)


def read_memory_bytes(pids: list[int]) -> int:
    """Returns the processes' anonymous memory, plus the host cache whether it is mapped or not."""
    texts = [Path(f"/proc/{pid}/smaps_rollup").read_text() for pid in pids]
    anonymous_kib = sum(int(text.partition("Pss_Anon:")[2].split()[0]) for text in texts)
    return 1024 * anonymous_kib + max(map(read_host_cache_bytes, pids))


def run_reader(pipe: Connection, parameters: Parameters, expected: Any) -> None:
    client = StripecacheClient(parameters.node_count).client
    client.get_object("warm-up")
    pipe.send(os.getpid())
    for key, start_time in iter(pipe.recv, None):
        time.sleep(max(start_time - time.monotonic(), 0))
        array: Any = client.get_object(key)
        read_each_page(array)
        pipe.send(time.monotonic() - start_time)
        pipe.recv()  # The comparison would take CPU time from slower processes.
        is_correct = np.array_equal(array.view(np.uint64), expected.view(np.uint64))
        del array
        pipe.send(is_correct)


class Readers:
    def __init__(self, parameters: Parameters, expected: Any) -> None:
        context = multiprocessing.get_context("fork")
        self.size_bytes = expected.nbytes
        self.pipes = []
        for _ in range(parameters.process_count):
            pipe, child_pipe = context.Pipe()
            with child_pipe:
                arguments = (child_pipe, parameters, expected)
                context.Process(target=run_reader, args=arguments, daemon=True).start()
            self.pipes.append(pipe)
        self.pids = [pipe.recv() for pipe in self.pipes]

    def measure_get(self, key: str, pipes: list[Connection]) -> dict[str, float]:
        initial_memory_bytes, initial_link_bytes = (
            read_memory_bytes(self.pids),
            read_received_bytes(),
        )
        start_time = time.monotonic() + START_DELAY_SECONDS
        for pipe in pipes:
            pipe.send((key, start_time))
        result = {
            "last_ms": 1e3 * max([pipe.recv() for pipe in pipes]),
            "link_copies": (read_received_bytes() - initial_link_bytes) / self.size_bytes,
            "memory_copies": (read_memory_bytes(self.pids) - initial_memory_bytes)
            / self.size_bytes,
        }
        for pipe in pipes:
            pipe.send("compare")
        if not all(pipe.recv() for pipe in pipes):
            raise RuntimeError(f"a get of {key} returned a wrong array")
        return result


def measure_fan_out(client: stripecache.Client, readers: Readers, array: Any) -> Report:
    """Only the first fan-out needs new memory, so it is also reported by itself."""
    fan_outs, lone_gets = [], []
    for i in range(FAN_OUT_COUNT):
        for key in f"fan-out/{i}", f"lone/{i}":
            client.set_object(key, array)
        fan_outs.append(readers.measure_get(f"fan-out/{i}", readers.pipes))
        lone_gets.append(readers.measure_get(f"lone/{i}", readers.pipes[:1]))
    last_ms = statistics.median(result["last_ms"] for result in fan_outs)
    lone_ms = statistics.median(result["last_ms"] for result in lone_gets)
    return {
        "last_ms": last_ms,
        "lone_ms": lone_ms,
        "last_over_lone": last_ms / lone_ms,
        "first_over_lone": fan_outs[0]["last_ms"] / lone_ms,
        "link_copies": statistics.median(result["link_copies"] for result in fan_outs),
        "memory_copies": max(result["memory_copies"] for result in fan_outs),
    }


def measure_median_ms(get_value: Callable[[], Any], is_correct: Callable[[Any], bool]) -> float:
    """The time includes the release of the value."""
    durations = []
    for _ in range(HIT_COUNT):
        start_time = time.perf_counter()
        value = get_value()
        duration = time.perf_counter() - start_time
        if not is_correct(value):
            raise RuntimeError("a repeated get returned a wrong value")
        start_time = time.perf_counter()
        del value
        durations.append(duration + time.perf_counter() - start_time)
    return 1e3 * statistics.median(durations)


def measure_hits(client: stripecache.Client, parameters: Parameters, array: Any) -> Report:
    data = array.tobytes()
    client.set("bytes", data)
    client.set_object("array", array)
    link_ms = 8e3 * len(data) / parameters.link_bits_per_second / PAYLOAD_FRACTION
    offset = len(data) // 3
    report = {
        "get_object_ms": measure_median_ms(
            lambda: read_each_page(client.get_object("array")),
            lambda value: np.array_equal(value, array),
        ),
        "get_ms": measure_median_ms(lambda: client.get("bytes"), data.__eq__),
        "range_ms": measure_median_ms(
            lambda: client.get_range("bytes", offset, RANGE_BYTES),
            data[offset : offset + RANGE_BYTES].__eq__,
        ),
        "round_trip_ms": measure_median_ms(
            lambda: client.stat("bytes"), lambda info: info.size == len(data)
        ),
    }
    report["get_object_speedup"] = link_ms / report["get_object_ms"]
    report["get_speedup"] = link_ms / report["get_ms"]
    if python := os.environ.get("RAY_PYTHON"):
        command = [python, str(Path(__file__).with_name("ray_get.py")), str(len(data))]
        report["ray_ms"] = float(subprocess.check_output(command).split()[-1])
        report["over_ray"] = report["get_object_ms"] / (report["ray_ms"] + report["round_trip_ms"])
    return report


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measurement", choices=["fan-out", "hit"])
    parser.add_argument("--compressible", action="store_true", help="use only 16 byte values")
    arguments = parser.parse_args()
    parameters = Parameters(**json.loads(os.environ["BENCH_PARAMETERS"]))
    generator = np.random.default_rng(parameters.seed)
    limit = 16 if arguments.compressible else 256
    array = generator.integers(limit, size=parameters.max_size_bytes // 8 * 8, dtype=np.uint8)
    client = StripecacheClient(parameters.node_count).client
    if arguments.measurement == "hit":
        report = measure_hits(client, parameters, array)
    else:
        client.set_object("warm-up", array[:1000])
        report = measure_fan_out(client, Readers(parameters, array), array)
    print(json.dumps({arguments.measurement: report}))


if __name__ == "__main__":
    main()
