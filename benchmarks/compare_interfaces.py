"""Times one get and one set through every interface, and the same Redis clients against Valkey.

Run it after `make build-all`, with NumPy, pandas, PyArrow, fsspec and redis-py installed:

    PYTHONPATH=build/python python3 benchmarks/compare_interfaces.py --server valkey-server

The interfaces alternate within each round. A cell of the first table is the median over the rounds
of each round's median time, followed by the worst round. The second has the ratios of two
interfaces that alternate call by call, so that a change in load affects both.
"""

import argparse
import asyncio
import contextlib
import http.client
import os
import socket
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

import fsspec
import numpy as np
import pandas as pd
import pyarrow as pa
import redis
from runner import EXECUTABLE, format_median_and_worst, format_table, start_cluster

import stripecache

# The size in bytes, and the number of calls in one round.
SIZES = {"3 kB": (3_136, 300), "1.3 MB": (1_300_032, 100), "47 MB": (47_000_000, 7)}
MAX_CLI_CALL_COUNT = 20
ALTERNATION_COUNT = 15

# The name of an interface, and the median times of its set and its get in milliseconds.
Timing = tuple[str, float, float]
# Makes the given number of calls, and returns their median time in milliseconds.
Timer = Callable[[int], float]


@dataclass
class Servers:
    directory: Path
    address: str
    s3_address: str
    redis_ports: dict[str, int]


@contextlib.contextmanager
def start_servers(redis_server: str) -> Iterator[Servers]:
    with contextlib.ExitStack() as stack:
        # The files of the command line are in memory, so that no disk is timed.
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
        with socket.create_server(("127.0.0.1", 0)) as probe:
            port = probe.getsockname()[1]
        command = [redis_server, "--bind", "127.0.0.1", "--port", str(port), "--save", ""]
        server = subprocess.Popen(command, cwd=directory, stdout=subprocess.DEVNULL)
        stack.enter_context(server)
        stack.callback(server.terminate)

        cluster = stack.enter_context(
            start_cluster("--nodes=16", "--memory=1GB", "--gateway", "--s3")
        )
        gateway_port = int(cluster.read_description()["gateway_address"].split(":")[1])
        yield Servers(
            directory,
            cluster.address,
            cluster.read_description()["s3_address"],
            {"gateway": gateway_port, "Valkey": port},
        )


def time_calls(
    call: Callable[[], Any], count: int, is_correct: Callable[[Any], bool] | None = None
) -> float:
    """Returns the median in milliseconds. Checking and freeing a result are not timed."""
    durations = []
    for _ in range(count):
        start_time = time.perf_counter()
        result = call()
        durations.append(time.perf_counter() - start_time)
        if is_correct is not None and not is_correct(result):
            raise AssertionError("a get returned a wrong value")
        del result
    return 1000 * statistics.median(durations)


def time_cpp_client(servers: Servers, value: bytes, count: int) -> Timing:
    command = [str(EXECUTABLE.with_name("time_client")), servers.address, str(count)]
    set_time, get_time = map(float, subprocess.check_output(command, input=value).split())
    return "C++", set_time, get_time


def time_python_client(cache: stripecache.Client, value: bytes, count: int) -> Iterator[Timing]:
    def time_object(name: str, expected: Any, is_equal: Callable[[Any], bool]) -> Timing:
        set_time = time_calls(lambda: cache.set_object("key", expected), count)
        get_time = time_calls(lambda: cache.get_object("key"), count, is_equal)
        return f"Python, {name}", set_time, get_time

    set_time = time_calls(lambda: cache.set("key", value), count)
    yield "Python, bytes", set_time, time_calls(lambda: cache.get("key"), count, value.__eq__)
    buffer = bytearray(len(value))
    get_time = time_calls(lambda: cache.get_into("key", buffer), count, lambda _: buffer == value)
    yield "Python, get_into", set_time, get_time

    array = np.frombuffer(value, np.int64).reshape(8, -1)
    columns = {str(index): column for index, column in enumerate(array)}
    table, frame = pa.table(columns), pd.DataFrame(columns)
    yield time_object("NumPy array", array, lambda actual: np.array_equal(actual, array))
    yield time_object("Arrow table", table, table.equals)
    yield time_object("pandas frame", frame, frame.equals)


async def time_async_client(address: str, value: bytes, count: int) -> Timing:
    times: list[list[float]] = [[], []]
    async with stripecache.AsyncClient(address) as cache:
        calls: list[tuple[Callable[[], Any], bytes | None]] = [
            (partial(cache.set, "key", value), None),
            (partial(cache.get, "key"), value),
        ]
        for durations, (call, expected) in zip(times, calls, strict=True):
            for _ in range(count):
                start_time = time.perf_counter()
                result = await call()
                durations.append(1000 * (time.perf_counter() - start_time))
                assert result == expected
                del result
    return "asyncio, bytes", statistics.median(times[0]), statistics.median(times[1])


def time_filesystem(address: str, value: bytes, count: int) -> Timing:
    filesystem = fsspec.filesystem("stripecache", address=address)

    def access_file(mode: str) -> object:
        with filesystem.open("directory/key", mode) as file:
            return file.write(value) if mode == "wb" else file.read()

    set_time = time_calls(lambda: access_file("wb"), count)
    return "fsspec, open file", set_time, time_calls(lambda: access_file("rb"), count, value.__eq__)


def time_s3_gateway(address: str, value: bytes, count: int) -> Timing:
    with contextlib.closing(http.client.HTTPConnection(address)) as connection:

        def send_request(method: str, body: bytes | None = None) -> bytes:
            connection.request(method, "/bucket/key", body)
            return connection.getresponse().read()

        set_time = time_calls(lambda: send_request("PUT", value), count, b"".__eq__)
        get_time = time_calls(lambda: send_request("GET"), count, value.__eq__)
    return "http.client, S3 gateway", set_time, get_time


def time_command_line(servers: Servers, value: bytes, count: int) -> Iterator[Timing]:
    def time_program(*command: Any, is_correct: Callable[[Any], bool] | None = None) -> float:
        return time_calls(lambda: subprocess.check_call(command), count, is_correct)

    def check_output(_: object) -> bool:
        is_correct = output_path.read_bytes() == value
        output_path.unlink()
        return is_correct

    input_path, output_path = servers.directory / "input", servers.directory / "output"
    input_path.write_bytes(value)
    address = f"--address={servers.address}"
    set_time = time_program(EXECUTABLE, "set", "key", address, input_path)
    get_time = time_program(
        EXECUTABLE, "get", "key", address, "--output", output_path, is_correct=check_output
    )
    yield "Command line, file", set_time, get_time
    copy_time = time_program("cp", input_path, output_path, is_correct=check_output)
    yield "`cp` of that file", copy_time, copy_time

    set_time, get_time = (
        time_program("sh", "-c", script, EXECUTABLE, address, input_path)
        for script in ('cat "$2" | "$0" set key "$1"', '"$0" get key "$1" | cmp - "$2"')
    )
    yield "Command line, from `cat` or to `cmp`", set_time, get_time


@contextlib.contextmanager
def connect_redis_py(port: int, value: bytes) -> Iterator[tuple[Timer, Timer]]:
    """Yields the timers of a set and a get."""
    with redis.Redis("127.0.0.1", port) as client:
        yield (
            lambda count: time_calls(lambda: client.set("key", value), count),
            lambda count: time_calls(lambda: client.get("key"), count, value.__eq__),
        )


@contextlib.contextmanager
def connect_raw_socket(port: int, value: bytes) -> Iterator[tuple[Timer, Timer]]:
    """The fastest possible client: it parses nothing, and receives into one reused buffer."""

    def make_timer(request: bytes, expected: bytes) -> Timer:
        reply = bytearray(len(expected))

        def exchange_bytes() -> None:
            connection.sendall(request)
            connection.recv_into(reply, 0, socket.MSG_WAITALL)

        return lambda count: time_calls(exchange_bytes, count, lambda _: reply == expected)

    bulk_string = b"$%d\r\n%s\r\n" % (len(value), value)
    with socket.create_connection(("127.0.0.1", port)) as connection:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        yield (
            make_timer(b"*3\r\n$3\r\nSET\r\n$3\r\nkey\r\n" + bulk_string, b"+OK\r\n"),
            make_timer(b"GET key\r\n", bulk_string),
        )


REDIS_CLIENTS = {"redis-py": connect_redis_py, "Raw socket": connect_raw_socket}


def time_interfaces(servers: Servers, size: int, count: int) -> Iterator[Timing]:
    value = os.urandom(size)
    yield time_cpp_client(servers, value, count)
    with stripecache.Client(servers.address) as cache:
        yield from time_python_client(cache, value, count)
    yield asyncio.run(time_async_client(servers.address, value, count))
    yield time_filesystem(servers.address, value, count)
    yield time_s3_gateway(servers.s3_address, value, count)
    yield from time_command_line(servers, value, min(count, MAX_CLI_CALL_COUNT))
    for server_name, port in servers.redis_ports.items():
        for client_name, connect_client in REDIS_CLIENTS.items():
            with connect_client(port, value) as (time_sets, time_gets):
                yield f"{client_name}, {server_name}", time_sets(count), time_gets(count)


def measure_ratio(timer: Timer, reference_timer: Timer) -> float:
    times = np.median([(timer(1), reference_timer(1)) for _ in range(ALTERNATION_COUNT)], axis=0)
    return float(times[0] / times[1])


def compare_large_gets(servers: Servers) -> Iterator[tuple[str, float, float]]:
    """Yields the name of each comparison, its target, and the measured ratio."""
    value = os.urandom(2**26)
    array = np.frombuffer(value, np.int64)
    table = pa.table({"column": array})
    with stripecache.Client(servers.address) as cache:
        cache.set("bytes", value)
        time_bytes = partial(time_calls, lambda: cache.get("bytes"), is_correct=value.__eq__)
        for name, expected, is_equal in (
            ("NumPy array", array, partial(np.array_equal, array)),
            ("Arrow table", table, table.equals),
        ):
            cache.set_object("key", expected)
            time_objects = partial(time_calls, lambda: cache.get_object("key"), is_correct=is_equal)
            yield f"Python, {name} / bytes", 1.2, measure_ratio(time_objects, time_bytes)

    for name, connect_client in REDIS_CLIENTS.items():
        with (
            connect_client(servers.redis_ports["gateway"], value) as (set_gateway, get_gateway),
            connect_client(servers.redis_ports["Valkey"], value) as (set_valkey, get_valkey),
        ):
            set_gateway(1)
            set_valkey(1)
            yield f"{name}, gateway / Valkey", 1.0, measure_ratio(get_gateway, get_valkey)


def main() -> None:
    parser = argparse.ArgumentParser(description="Time every interface at three value sizes.")
    parser.add_argument("--server", default="valkey-server", help="the Valkey executable")
    parser.add_argument("--rounds", type=int, default=3)
    arguments = parser.parse_args()

    times: dict[str, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
    ratios: dict[tuple[str, float], list[float]] = defaultdict(list)
    with start_servers(arguments.server) as servers:
        for round_index in range(arguments.rounds):
            print(f"round {round_index + 1}, load {os.getloadavg()[0]:.1f}", file=sys.stderr)
            for size_name, (size, count) in SIZES.items():
                for name, set_time, get_time in time_interfaces(servers, size, count):
                    times[name][f"set {size_name}"].append(set_time)
                    times[name][f"get {size_name}"].append(get_time)
            for name, target, ratio in compare_large_gets(servers):
                ratios[name, target].append(ratio)

    columns = [f"{operation} {size_name}" for operation in ("get", "set") for size_name in SIZES]
    rows = (
        [name, *(format_median_and_worst(row[key]) for key in columns)]
        for name, row in times.items()
    )
    print(format_table(["ms: median (worst)", *columns], rows))
    rows = (
        [name, format_median_and_worst(values), f"at most {target}"]
        for (name, target), values in ratios.items()
    )
    print("\n" + format_table(["time of a 64 MiB get", "ratio: median (worst)", "target"], rows))


if __name__ == "__main__":
    main()
