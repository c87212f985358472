"""Overloads the nodes' links under `stripecache bench --profile network --run`, and prints JSON.

One process on each client host offers gets and sets of 1 to 8 MiB in an open loop: a multiple of
the nodes' capacity, and then half of it. See docs/diagnosis.md for the command.
"""

import argparse
import asyncio
import json
import os
import random
import statistics
import subprocess
import sys
import time
from typing import NamedTuple

import stripecache

SIZES = [round(2**20 * 8 ** (index / 400)) for index in range(400)]
PAYLOAD = memoryview(random.Random(0).randbytes(2**23))
RECOVERY_LOAD = 0.5


class Call(NamedTuple):
    start_time: float
    end_time: float
    is_set: bool
    is_successful: bool
    size_bytes: int


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--capacity", type=float, required=True, help="of all nodes, in bytes/s")
    parser.add_argument("--load", type=float, default=2, help="the multiple of the capacity")
    parser.add_argument("--set-fraction", type=float, default=1 / 9)
    parser.add_argument("--deadline", type=float, help="in seconds; none by default")
    parser.add_argument("--seconds", type=float, default=20, help="of the overload")
    parser.add_argument("--recovery-seconds", type=float, default=8)
    parser.add_argument("--host", type=float, nargs=3, help=argparse.SUPPRESS)
    return parser.parse_args()


async def run_host(options: argparse.Namespace) -> None:
    host_index, host_count, start_time = options.host
    client = stripecache.AsyncClient(deadline=options.deadline)
    generator = random.Random(host_index)
    main_fraction = max(options.set_fraction, 1 - options.set_fraction)
    full_rate = options.capacity / host_count / statistics.mean(SIZES) / main_fraction

    async def run_call(offset: float, index: int, is_set: bool) -> Call:
        key, value, is_successful = f"key/{index}", PAYLOAD[: SIZES[index]], True
        try:
            if is_set:
                await client.set(key, value, compression="none")
            elif await client.get(key) != bytes(value):
                raise RuntimeError(f"{key} has missed or has a wrong value")
        except stripecache.Error:
            is_successful = False
        return Call(offset, time.time() - start_time, is_set, is_successful, len(value))

    tasks, offset = [], 0.0
    while offset < options.seconds + options.recovery_seconds:
        load = options.load if offset < options.seconds else RECOVERY_LOAD
        offset += generator.expovariate(load * full_rate)
        await asyncio.sleep(start_time + offset - time.time())
        is_set = generator.random() < options.set_fraction
        tasks.append(asyncio.create_task(run_call(offset, generator.randrange(len(SIZES)), is_set)))
    calls = await asyncio.gather(*tasks)
    print(json.dumps([calls, client._get_native().get_counters()["net.received_bytes"]]))


def summarize_calls(calls: list[Call], options: argparse.Namespace) -> dict[str, float]:
    """Goodput is that of the calls which end in the last three quarters of the overload."""
    start_time, end_time = options.seconds / 4, options.seconds
    successful = [call for call in calls if call.is_successful]
    useful_bytes = sum(c.size_bytes for c in successful if start_time <= c.end_time < end_time)
    latencies = sorted(c.end_time - c.start_time for c in successful if c.start_time < end_time)
    final_time = end_time + options.recovery_seconds / 2
    return {
        "calls": len(calls),
        "failed": len(calls) - len(successful),
        "goodput": useful_bytes / (end_time - start_time) / options.capacity,
        "p50_seconds": latencies[len(latencies) // 2],
        "p99_seconds": latencies[len(latencies) * 99 // 100],
        "max_seconds": max(call.end_time - call.start_time for call in calls),
        "recovered_max_seconds": max(
            call.end_time - call.start_time for call in calls if call.start_time >= final_time
        ),
    }


def run_all_hosts(options: argparse.Namespace) -> None:
    parameters = json.loads(os.environ["BENCH_PARAMETERS"])
    namespaces = next(value for name, value in parameters.items() if "namespace" in name)
    with stripecache.Client() as client:
        for index, size in enumerate(SIZES):
            client.set(f"key/{index}", PAYLOAD[:size], compression="none")
    start_time = time.time() + 3
    processes = [
        subprocess.Popen(
            [
                *("nsenter", f"--net={path}", sys.executable, *sys.argv),
                *map(str, ("--host", index, len(namespaces), start_time)),
            ],
            stdout=subprocess.PIPE,
        )
        for index, path in enumerate(namespaces)
    ]
    results = [json.loads(process.communicate()[0]) for process in processes]
    calls = [Call(*fields) for host_calls, _ in results for fields in host_calls]
    report: dict[str, object] = {}
    for name, is_set in ("get", False), ("set", True):
        if selected := [call for call in calls if call.is_set == is_set]:
            summary = summarize_calls(selected, options)
            report[name] = {field: round(value, 3) for field, value in summary.items()}
    if hit_bytes := sum(c.size_bytes for c in calls if c.is_successful and not c.is_set):
        report["received_over_hit_bytes"] = round(sum(size for _, size in results) / hit_bytes, 3)
    print(json.dumps(report))


if __name__ == "__main__":
    OPTIONS = parse_options()
    asyncio.run(run_host(OPTIONS)) if OPTIONS.host else run_all_hosts(OPTIONS)
