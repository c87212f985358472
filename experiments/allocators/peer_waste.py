#!/usr/bin/python3
"""Measures the memory that one real memcached or Valkey server wastes on whole values.

Usage: peer_waste.py scaled|full-size memcached|valkey-server

The phases are those of allocator_waste_main.cc. The server evicts by its own policy. Prints, after
each phase, Pss above the bytes of the values that are still stored, as a percentage of those.
"""

import itertools
import math
import os
import random
import re
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from io import BufferedRWPair
from pathlib import Path

# Each maps progress from 0 to 1 to log2 of a value size over the minimum.
PHASES: list[Callable[[float], float]] = [
    lambda progress: 5 * progress + random.random(),
    lambda _: math.floor(6 * random.random()) + 0.001,
    lambda _: 6 * random.random(),
]
# Longer than the time after which jemalloc returns freed pages.
SETTLING_SECONDS = 15


class Peer:
    def __init__(self, stream: BufferedRWPair, is_memcached: bool) -> None:
        self.stream = stream
        self.is_memcached = is_memcached

    def send_request(self, *parts: bytes | memoryview) -> bytes:
        self.stream.writelines([*parts, b"\r\n"])
        self.stream.flush()
        return self.stream.readline()

    def set_value(self, key: int, value: memoryview) -> None:
        resp_header = b"*3\r\n$3\r\nSET\r\n$9\r\n%09d\r\n$%d\r\n"
        header = b"ms %09d %d\r\n" if self.is_memcached else resp_header
        self.send_request(header % (key, len(value)), value)

    def has_key(self, key: int) -> bool:
        command = b"mg %09d" if self.is_memcached else b"EXISTS %09d"
        return self.send_request(command % key).startswith((b"HD", b":1"))

    def delete_key(self, key: int) -> None:
        self.send_request((b"md %09d" if self.is_memcached else b"DEL %09d") % key)


def run_phases(peer: Peer, pid: int, min_size: int, capacity: int) -> None:
    def print_waste() -> None:
        time.sleep(SETTLING_SECONDS)
        pss = int(re.findall(r"Pss:\s*(\d+)", Path(f"/proc/{pid}/smaps_rollup").read_text())[0])
        print(f" {100 * (1024 * pss / sum(sizes.values()) - 1):.1f} |", end="", flush=True)

    data = memoryview(os.urandom(64 * min_size))
    keys = itertools.count()
    sizes: dict[int, int] = {}
    for draw_exponent in PHASES:
        written = 0
        while written < 5 * capacity:
            key = next(keys)
            sizes[key] = int(min_size * 2 ** draw_exponent(written / (5 * capacity)))
            peer.set_value(key, data[: sizes[key]])
            written += sizes[key]
        sizes = {key: size for key, size in sizes.items() if peer.has_key(key)}
        print_waste()
    for key in list(sizes)[::2]:
        peer.delete_key(key)
        del sizes[key]
    print_waste()
    print()


def main() -> None:
    profile, program = sys.argv[1:]
    min_size, mebibytes = (4096, 300) if profile == "scaled" else (2**20, 2000)
    is_memcached = program.endswith("memcached")
    random.seed(1)
    options = (
        f"-s socket -u root -I 65m -m {mebibytes}"
        if is_memcached
        else f"--unixsocket socket --port 0 --maxmemory {mebibytes}mb "
        "--maxmemory-policy allkeys-lru --save"
    )
    with (
        tempfile.TemporaryDirectory() as directory,
        subprocess.Popen(
            [program, *options.split()], cwd=directory, stdout=subprocess.DEVNULL
        ) as server,
        socket.socket(socket.AF_UNIX) as connection,
    ):
        try:
            while connection.connect_ex(f"{directory}/socket") != 0 and server.poll() is None:
                time.sleep(0.1)
            peer = Peer(connection.makefile("rwb"), is_memcached)
            run_phases(peer, server.pid, min_size, mebibytes * 2**20)
        finally:
            server.kill()


if __name__ == "__main__":
    main()
