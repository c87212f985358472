"""Compares gets through the S3 gateway with MinIO, which has erasure coding and drives on tmpfs.

Run it with boto3 and MinIO's `minio` installed, in a network namespace of its own:

    sudo unshare --net python3 benchmarks/s3_gateway.py

Each system has 16 servers or drives and 3 parity chunks. Its processes share one half of the cores,
and the clients the other. A client sends presigned requests, and compares every byte as it arrives.
The systems alternate. A cell is the median of the rounds, followed by the worst round.
"""

import argparse
import concurrent.futures
import contextlib
import http.client
import itertools
import multiprocessing
import os
import random
import signal
import socket
import statistics
import subprocess
import tempfile
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import partial
from typing import Any
from urllib.parse import urlsplit

import boto3
import botocore.config
from runner import EXECUTABLE, format_median_and_worst, format_table, start_cluster, wait_until

MIB = 2**20
SERVER_COUNT = 16
SIZES = [MIB, 4 * MIB, 16 * MIB, 64 * MIB]
BYTES_PER_SIZE = 256 * MIB
PAUSE_SECONDS = 1
KEYS = ("local-access-key", "local-secret-key")
# Each value is a different slice.
RANDOM_BYTES = os.urandom(BYTES_PER_SIZE)
CORES = sorted(os.sched_getaffinity(0))
SERVER_CORES, CLIENT_CORES = CORES[: len(CORES) // 2], CORES[len(CORES) // 2 :]
# In a container, a distributed MinIO refuses addresses in 127.0.0.0/8.
MINIO_HOST = "192.0.2.1"
MINIO_ENVIRONMENT = {
    "MINIO_ROOT_USER": KEYS[0],
    "MINIO_ROOT_PASSWORD": KEYS[1],
    "MINIO_STORAGE_CLASS_STANDARD": "EC:3",
    "MINIO_BROWSER": "off",
    "MINIO_UPDATE": "off",
    "MINIO_CI_CD": "1",  # Allows several drives on one file system.
}
os.environ.update(AWS_CONFIG_FILE=os.devnull, AWS_EC2_METADATA_DISABLED="true", no_proxy="*")


@dataclass
class System:
    addresses: list[str]
    paused_pid: int | None  # That of a server which has none of `addresses`.


@dataclass
class StoredObject:
    urls: list[str]  # One for each address.
    offset: int
    size: int


def find_free_addresses(host: str, count: int) -> list[str]:
    with contextlib.ExitStack() as stack:
        listeners = [stack.enter_context(socket.create_server((host, 0))) for _ in range(count)]
        return [f"{host}:{listener.getsockname()[1]}" for listener in listeners]


def start_server(
    stack: contextlib.ExitStack, command: list[str], environment: dict[str, str]
) -> int:
    """Returns the process id."""
    process = subprocess.Popen(
        command, env=os.environ | environment, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    )
    stack.enter_context(process)
    stack.callback(process.kill)
    return process.pid


def is_ready(path: str, address: str) -> bool:
    with contextlib.suppress(OSError), contextlib.closing(http.client.HTTPConnection(address)) as x:
        x.request("GET", path)
        return x.getresponse().status == 200
    return False


@contextlib.contextmanager
def start_stripecache(gateway_count: int, host_cache_size: str) -> Iterator[System]:
    with start_cluster(f"--nodes={SERVER_COUNT}") as cluster, contextlib.ExitStack() as stack:
        addresses = find_free_addresses("127.0.0.1", gateway_count)
        for address in addresses:
            command = [
                str(EXECUTABLE),
                "s3-gateway",
                f"--listen={address}",
                f"--address={cluster.address}",
            ]
            start_server(stack, command, {"STRIPECACHE_HOST_CACHE_SIZE": host_cache_size})
        wait_until(lambda: all(is_ready("/", address) for address in addresses), 120)
        yield System(addresses, cluster.read_description()["nodes"][-1]["pid"])


@contextlib.contextmanager
def start_minio(process_count: int) -> Iterator[System]:
    with contextlib.ExitStack() as stack:
        addresses = find_free_addresses(MINIO_HOST, process_count)
        directory = stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))
        drives = [f"{directory}/{index}" for index in range(SERVER_COUNT)]
        if process_count > 1:
            drives = [f"http://{x}{drive}" for x, drive in zip(addresses, drives, strict=True)]
        for address in addresses:
            command = ["minio", "server", "--quiet", f"--certs-dir={directory}/certificates"]
            pid = start_server(
                stack, [*command, f"--address={address}", *drives], MINIO_ENVIRONMENT
            )
        wait_until(lambda: all(is_ready("/minio/health/cluster", x) for x in addresses), 120)
        yield System(addresses[:-1], pid) if addresses[1:] else System(addresses, None)


def create_client(address: str) -> Any:
    config = botocore.config.Config(signature_version="s3v4")
    session = boto3.Session(*KEYS, region_name="us-east-1")
    return session.client("s3", endpoint_url=f"http://{address}", config=config)


def store_objects(system: System) -> dict[int, list[StoredObject]]:
    clients = list(map(create_client, system.addresses))
    clients[0].create_bucket(Bucket="benchmark")
    objects = defaultdict(list)
    for size in SIZES:
        for offset in range(0, BYTES_PER_SIZE, size):
            target = {"Bucket": "benchmark", "Key": f"{size}/{offset}"}
            clients[0].put_object(**target, Body=RANDOM_BYTES[offset : offset + size])
            urls = [client.generate_presigned_url("get_object", target) for client in clients]
            objects[size].append(StoredObject(urls, offset, size))
    return objects


class Reader(threading.local):
    """Has a connection for each thread."""

    server_indexes = itertools.count()

    def __init__(self) -> None:
        self.server_index = os.getpid() + next(self.server_indexes)
        self.connection: socket.socket | None = None
        self.buffer = memoryview(bytearray(MIB // 4))

    def get_object(self, stored: StoredObject, start_time: float | None = None) -> float:
        """Returns the seconds from `start_time` to the last verified byte."""
        url = urlsplit(stored.urls[self.server_index % len(stored.urls)])
        self.connection = self.connection or socket.create_connection((url.hostname, url.port or 0))
        request = f"GET {url.path}?{url.query} HTTP/1.1\r\nHost: {url.netloc}\r\n\r\n".encode()
        start_time = start_time or time.monotonic()
        self.connection.sendall(request)
        head = b""
        while b"\r\n\r\n" not in head:
            head += self.connection.recv(4096) or b"\r\n\r\n"
        head, _, body = head.partition(b"\r\n\r\n")
        assert head.startswith(b"HTTP/1.1 200") and RANDOM_BYTES.startswith(body, stored.offset), (
            head
        )
        offset = stored.offset + len(body)
        while offset < stored.offset + stored.size:
            size = self.connection.recv_into(self.buffer)
            assert size > 0 and RANDOM_BYTES.startswith(self.buffer[:size], offset)
            offset += size
        return time.monotonic() - start_time


def read_continuously(objects: list[list[StoredObject]], seconds: float, seed: int) -> float:
    """Returns the bytes per second."""
    reader, generator = Reader(), random.Random(seed)
    start_time, size = time.monotonic(), 0
    while time.monotonic() < start_time + seconds:
        stored = generator.choice(generator.choice(objects))
        reader.get_object(stored)
        size += stored.size
    return size / (time.monotonic() - start_time)


def read_on_schedule(
    objects: list[StoredObject], rate: float, count: int, seed: int
) -> list[float]:
    reader, generator = Reader(), random.Random(seed)
    start_time, futures = time.monotonic(), []
    with concurrent.futures.ThreadPoolExecutor(256) as executor:
        for _ in range(count):
            start_time += generator.expovariate(rate)
            time.sleep(max(start_time - time.monotonic(), 0))
            futures.append(
                executor.submit(reader.get_object, generator.choice(objects), start_time)
            )
    return [future.result() for future in futures]


def measure_paused_p99(objects: list[StoredObject], pid: int, rate: float, count: int) -> float:
    """The server is paused half of the time. Each size has the same share of the bytes."""
    client_count = len(CLIENT_CORES)
    read = partial(read_on_schedule, objects, rate / client_count, -(-count // client_count))
    with multiprocessing.Pool(client_count) as pool:
        results = pool.map_async(read, range(client_count), chunksize=1)
        while not results.ready():
            for number in (signal.SIGSTOP, signal.SIGCONT):
                results.wait(PAUSE_SECONDS)
                os.kill(pid, number)
        return statistics.quantiles(itertools.chain(*results.get()), n=100)[98]


def measure_system(system: System, options: argparse.Namespace) -> Iterator[tuple[str, float]]:
    objects = store_objects(system)
    reader = Reader()
    for size in SIZES:
        times = [reader.get_object(stored) for stored in objects[size] * max(2, size // MIB // 8)]
        yield f"p50 of {size // MIB} MiB, ms", 1e3 * statistics.median(times)
    client_count = 2 * len(CLIENT_CORES)
    read = partial(read_continuously, list(objects.values()), options.seconds)
    with multiprocessing.Pool(client_count) as pool:
        yield "all sizes, GB/s", sum(pool.map(read, range(client_count), chunksize=1)) / 1e9
    if system.paused_pid and options.paused_gets:
        p99 = measure_paused_p99(
            sum(objects.values(), []), system.paused_pid, options.rate, options.paused_gets
        )
        yield "p99 with a paused server, ms", 1e3 * p99


SYSTEMS: dict[str, Callable[[], contextlib.AbstractContextManager[System]]] = {
    "stripecache": partial(start_stripecache, 1, "0"),
    "four-gateways": partial(start_stripecache, 4, "0"),
    "host-cache": partial(start_stripecache, 1, "2GB"),
    "minio": partial(start_minio, SERVER_COUNT),
    "minio-one-process": partial(start_minio, 1),
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--systems", nargs="+", choices=SYSTEMS, default=list(SYSTEMS))
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--seconds", type=float, default=5, help="for the throughput")
    parser.add_argument("--paused-gets", type=int, default=10_000)
    parser.add_argument("--rate", type=float, default=500, help="of those gets, per second")
    options = parser.parse_args()
    if subprocess.check_output(["ip", "route"]):
        parser.error("run this script in a new network namespace, because it adds an address")
    commands = f"link set lo up\naddress replace {MINIO_HOST}/32 dev lo\n"
    subprocess.run(["ip", "-batch", "-"], input=commands, text=True, check=True)
    results: dict[str, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
    for _, name in itertools.product(range(options.rounds), options.systems):
        os.sched_setaffinity(0, SERVER_CORES)
        with SYSTEMS[name]() as system:
            os.sched_setaffinity(0, CLIENT_CORES)
            for measure, value in measure_system(system, options):
                results[measure][name].append(value)
    rows = [
        [measure]
        + [
            format_median_and_worst(values[x], "GB/s" in measure) if values[x] else ""
            for x in options.systems
        ]
        for measure, values in results.items()
    ]
    print(format_table(["", *options.systems], rows))


if __name__ == "__main__":
    main()
