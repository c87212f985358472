#!/usr/bin/python3
"""Measures the reload of large nodes that hold compressed tables. See docs/reload.md.

Each of three nodes gets the chunks that one of 200 nodes would hold if values were log-uniform
from 1 to 64 MiB before compression. A tiny value stands for each record whose chunks would be on
other nodes. All three reload at once, so the gets that run meanwhile must wait for the pause.
Needs PYTHONPATH=build/python, and three times --gigabytes of memory.
"""

import argparse
import json
import os
import random
import re
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from runner import Cluster, Report, start_cluster

import stripecache

MIB = 1 << 20
GROUP_SIZE = 16
PARITY_CHUNK_COUNT = 3
RELOAD_TIMEOUT_SECONDS = 600
THREAD_COUNT = 16


def draw_chunk_sizes(total_bytes: float, compression_ratio: float) -> list[int]:
    generator = random.Random(1)
    sizes = []
    while total_bytes > 0:
        stored_bytes = int(MIB * 64 ** generator.random() / compression_ratio)
        data_chunk_count = min(10, max(4, stored_bytes // (MIB // 2)))
        is_holder = generator.randrange(GROUP_SIZE) < data_chunk_count + PARITY_CHUNK_COUNT
        sizes.append(stored_bytes // data_chunk_count if is_holder else 1)
        total_bytes -= sizes[-1]
    return sizes


def create_values(total_bytes: float, compression_ratio: float) -> dict[str, memoryview]:
    """The keys have 70 bytes, like a name with a digest."""
    # Three nodes have k = 2.
    sizes = [2 * size for size in draw_chunk_sizes(total_bytes, compression_ratio)]
    generator = random.Random(2)
    source = memoryview(generator.randbytes(max(sizes) + len(sizes)))
    return {
        f"table/{generator.getrandbits(256):064x}": source[index : index + size]
        for index, size in enumerate(sizes)
    }


def measure_reload(
    cluster: Cluster, client: stripecache.Client, values: dict[str, memoryview]
) -> Report:
    """Reloads every node, and gets random keys until the memory has moved."""
    log_paths = sorted(cluster.directory.glob("logs/node-*.log"))
    for path in log_paths:
        path.write_text("")
    keys = list(values)
    get_seconds = []
    failure_count = 0
    start_time = time.monotonic()
    for node in cluster.read_description()["nodes"]:
        os.kill(node["pid"], signal.SIGHUP)
    while not all("previous process has moved" in path.read_text() for path in log_paths):
        key = random.choice(keys)
        get_start_time = time.monotonic()
        if get_start_time - start_time > RELOAD_TIMEOUT_SECONDS:
            raise TimeoutError(f"the memory has not moved after {RELOAD_TIMEOUT_SECONDS} s")
        value = client.get(key)
        get_seconds.append(time.monotonic() - get_start_time)
        failure_count += value != values[key].tobytes()
    logs = "".join(path.read_text() for path in log_paths)
    return {
        "pause_ms": list(map(int, re.findall(r"pause of (\d+) ms", logs))),
        "longest_get_ms": round(1000 * max(get_seconds)),
        "move_seconds": round(time.monotonic() - start_time, 1),
        "get_count": len(get_seconds),
        "wrong_or_missing_count": failure_count,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gigabytes", type=float, default=32, help="of chunks on each node")
    parser.add_argument("--compression-ratio", type=float, default=13)
    parser.add_argument("--reloads", type=int, default=3)
    options = parser.parse_args()
    values = create_values(options.gigabytes * 1e9, options.compression_ratio)
    memory_bytes = int(options.gigabytes * 1.1e9) + 400 * len(values) + 100 * MIB
    with (
        start_cluster("--nodes=3", "--groups=82", f"--memory={memory_bytes}") as cluster,
        stripecache.Client(cluster.address) as client,
        ThreadPoolExecutor(THREAD_COUNT) as executor,
    ):
        start_time = time.monotonic()
        list(executor.map(lambda key: client.set(key, values[key], compression="none"), values))
        node = cluster.get_status()["nodes"][0]
        contents = {name: node[name] for name in ("chunk_bytes", "chunk_count", "record_count")}
        contents["preload_seconds"] = round(time.monotonic() - start_time)
        print(json.dumps(contents), flush=True)
        for _ in range(options.reloads):
            print(json.dumps(measure_reload(cluster, client, values)), flush=True)
        failures = executor.map(lambda key: client.get(key) != values[key].tobytes(), values)
        print(json.dumps({"get_count": len(values), "wrong_or_missing_count": sum(failures)}))


if __name__ == "__main__":
    main()
