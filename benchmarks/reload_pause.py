#!/usr/bin/python3
"""Measures the reload of one large node that holds compressed tables. See docs/reload.md.

Each of three nodes gets the chunks that one of 200 nodes would hold if values were log-uniform
from 1 to 64 MiB before compression. A tiny value stands for each record whose chunks would be on
other nodes. Needs PYTHONPATH=build/python, and three times --gigabytes of memory.
"""

import argparse
import json
import random
import re

from runner import start_cluster, wait_until

import stripecache

MIB = 1 << 20
GROUP_SIZE = 16
PARITY_CHUNK_COUNT = 3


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


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gigabytes", type=float, default=32, help="of chunks on each node")
    parser.add_argument("--compression-ratio", type=float, default=12)
    parser.add_argument("--reloads", type=int, default=3)
    options = parser.parse_args()
    chunk_sizes = draw_chunk_sizes(options.gigabytes * 1e9, options.compression_ratio)
    sizes = [2 * size for size in chunk_sizes]  # Three nodes have k = 2.
    source = random.Random(2).randbytes(max(sizes) + len(sizes))
    memory_bytes = int(options.gigabytes * 1.1e9) + 100 * MIB
    with (
        start_cluster("--nodes=3", "--groups=82", f"--memory={memory_bytes}") as cluster,
        stripecache.Client(cluster.address) as client,
    ):
        for index, size in enumerate(sizes):
            client.set(f"table/{index}", source[index : index + size])
        log_path = cluster.directory / "logs/node-0.log"
        for _ in range(options.reloads):
            log_path.write_text("")
            cluster.run_cluster_command("fault", "reload", "--node=0")
            seconds = wait_until(lambda: "previous process has moved" in log_path.read_text())
            figures = {
                "row_count": len(sizes),
                "pause_ms": int(re.findall(r"pause of (\d+) ms", log_path.read_text())[0]),
                "move_seconds": round(seconds, 1),
                "wrong_or_missing_count": sum(
                    client.get(f"table/{index}") != source[index : index + size]
                    for index, size in enumerate(sizes)
                ),
            }
            print(json.dumps(figures), flush=True)


if __name__ == "__main__":
    main()
