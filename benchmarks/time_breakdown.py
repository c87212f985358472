#!/usr/bin/python3
"""Merges a run on several machines into one table of where the time of its gets went.

DIRECTORY has a subdirectory for each machine, with these files, each optionally gzipped:
  machine.csv   the output of machine_monitor.py
  RUN-*.csv     on a client host, the files of `bench --sample-file`
  tcp.txt       on a client host, the output of `tcp_probe.py read`
"""

import argparse
import csv
import gzip
import heapq
import math
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path

PHASES = (
    "start_delay",
    "record",
    "link",
    "reply",
    "payload",
    "decode",
    "quorum",
    "host_cache",
    "check",
)
CPU_SHARES = ("computing", "system calls", "kernel and other programs", "stolen", "idle")


@dataclass
class Get:
    host: str
    start_seconds: float
    size_bytes: int
    outcome: str
    latency_ms: float
    phase_ms: dict[str, float]
    has_replaced_request: bool
    limit_ms: float = math.nan


def read_rows(path: Path) -> list[dict[str, str]]:
    with gzip.open(path, "rt") if path.suffix == ".gz" else path.open() as file:
        return list(csv.DictReader(file))


def parse_get(host: str, row: dict[str, str]) -> Get:
    total_ms = sum(int(row[f"{part}_us"]) for part in ("start_delay", "call", "check")) / 1e3
    phase_ms = {phase: int(row.get(f"{phase}_us", 0)) / 1e3 for phase in PHASES}
    phase_ms["other"] = total_ms - sum(phase_ms.values())
    return Get(
        host,
        int(row["time_us"]) / 1e6,
        int(row["size"]),
        row["outcome"],
        total_ms if row["outcome"] == "ok" else math.inf,
        phase_ms,
        row["replaced_requests"] != "0",
    )


def compute_limits(gets: list[Get], bytes_per_second: float, round_trip_ms: float) -> None:
    """Sets each limit_ms to the latency on an ideal link that serves the shortest rest first."""
    gets.sort(key=lambda get: get.start_seconds)
    queue: list[tuple[float, int]] = []
    now = 0.0
    for index, start_seconds in enumerate([get.start_seconds for get in gets] + [math.inf]):
        while queue and now < start_seconds:
            seconds, queued_index = heapq.heappop(queue)
            if now + seconds > start_seconds:
                heapq.heappush(queue, (now + seconds - start_seconds, queued_index))
                break
            now += seconds
            get = gets[queued_index]
            get.limit_ms = (now - get.start_seconds) * 1e3 + round_trip_ms
        now = start_seconds
        if index < len(gets):
            heapq.heappush(queue, (gets[index].size_bytes / bytes_per_second, index))


def get_quantile(values: Iterable[float], quantile: float) -> float:
    ordered = sorted(values)
    return ordered[max(math.ceil(quantile * len(ordered)) - 1, 0)]


def format_quantiles(values: Sequence[float], quantiles: Iterable[float]) -> str:
    return ", ".join(f"{get_quantile(values, quantile):,.0f}" for quantile in quantiles)


def format_phases(gets: Sequence[Get]) -> str:
    means = {
        phase: statistics.fmean(get.phase_ms[phase] for get in gets) for phase in gets[0].phase_ms
    }
    return ", ".join(f"{phase} {mean:,.1f}" for phase, mean in means.items())


def compute_cpu_shares(machine: Path, start: float, end: float) -> dict[str, float]:
    rows = read_rows(next(machine.glob("machine.csv*")))
    rows = [row for row in rows if start <= float(row["time"]) <= end]
    change = {name: float(rows[-1][name]) - float(rows[0][name]) for name in rows[0]}
    product = [change["product_user"], change["product_system"]]
    busy = sum(change[name] for name in ("user", "nice", "system", "irq", "softirq"))
    times = [*product, busy - sum(product), change["steal"], change["idle"] + change["iowait"]]
    return {name: 100 * time / sum(times) for name, time in zip(CPU_SHARES, times, strict=True)}


def format_cpu_shares(shares: Sequence[dict[str, float]]) -> str:
    return ", ".join(
        f"{name} {statistics.fmean(share[name] for share in shares):.0f}" for name in CPU_SHARES
    )


def group_latencies(keys: Iterable[object], gets: Sequence[Get]) -> dict[object, list[float]]:
    groups = defaultdict(list)
    for key, get in zip(keys, gets, strict=True):
        groups[key].append(get.latency_ms)
    return groups


def describe_gets(gets: list[Get], seconds: float) -> dict[str, str]:
    gets.sort(key=lambda get: get.latency_ms)
    hits = [get for get in gets if get.outcome == "ok"]
    typical, slowest = (
        hits[len(hits) * 45 // 100 : len(hits) * 55 // 100],
        hits[-len(hits) // 100 :],
    )
    windows = group_latencies((int(get.start_seconds) for get in gets), gets)
    worst_window_ms = max(get_quantile(window, 0.99) for window in windows.values())
    small = [get.latency_ms for get in gets if get.size_bytes <= 4 << 20]
    return {
        "gets; GB/s": f"{len(gets):,}; {sum(get.size_bytes for get in gets) / seconds / 1e9:.1f}",
        "outcomes": ", ".join(
            f"{n:,} {name}" for name, n in Counter(g.outcome for g in gets).items()
        ),
        "p50, p90, p99, p99.9, maximum, ms": format_quantiles(
            [get.latency_ms for get in gets], (0.5, 0.9, 0.99, 0.999, 1)
        ),
        "the limit: p50, p90, p99, ms": format_quantiles(
            [get.limit_ms for get in gets], (0.5, 0.9, 0.99)
        ),
        "p99 of the worst second, ms": f"{worst_window_ms:,.0f}",
        "p50, p99 up to 4 MiB, ms": format_quantiles(small, (0.5, 0.99)),
        "a typical get, ms": format_phases(typical),
        "the slowest 1% of hits, ms": format_phases(slowest),
        "with a replaced request: typical, slowest, %": ", ".join(
            f"{100 * statistics.fmean(get.has_replaced_request for get in group):.0f}"
            for group in (typical, slowest)
        ),
    }


def describe_machines(
    gets: list[Get], machines: Sequence[Path], start: float, end: float
) -> dict[str, str]:
    host_p99 = {
        host: get_quantile(latencies, 0.99)
        for host, latencies in group_latencies((get.host for get in gets), gets).items()
    }
    shares = {machine.name: compute_cpu_shares(machine, start, end) for machine in machines}
    hosts = [shares[str(host)] for host in sorted(host_p99, key=host_p99.__getitem__)]
    tail_index = len(hosts) * 9 // 10
    nodes = [shares[machine.name] for machine in machines if not any(machine.glob("tcp.txt*"))]
    return {
        "p99 of the median, the 90% and the last host, ms": format_quantiles(
            list(host_p99.values()), (0.5, 0.9, 1)
        ),
        "cores of the first 90% of hosts, %": format_cpu_shares(hosts[:tail_index]),
        "cores of the last 10% of hosts, %": format_cpu_shares(hosts[tail_index:]),
        "cores of the servers, %": format_cpu_shares(nodes),
        "stolen from the median, the 90% and the last server, %": format_quantiles(
            [share["stolen"] for share in nodes], (0.5, 0.9, 1)
        ),
    }


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("directory", type=Path)
    parser.add_argument("run")
    parser.add_argument("--start", type=float, required=True, help="seconds since the epoch")
    parser.add_argument("--seconds", type=float, required=True)
    parser.add_argument("--round-trip-ms", type=float, default=2)
    arguments = parser.parse_args()
    start, end = arguments.start, arguments.start + arguments.seconds
    machines = sorted(arguments.directory.iterdir())
    gets = []
    for machine in machines:
        rows = [row for path in machine.glob(f"{arguments.run}-*.csv*") for row in read_rows(path)]
        if host_gets := [parse_get(machine.name, row) for row in rows if row["op"] == "get"]:
            bytes_per_second = float((machine / "tcp.txt").read_text())
            compute_limits(host_gets, bytes_per_second, arguments.round_trip_ms)
            gets += [get for get in host_gets if start <= get.start_seconds < end]
    table = describe_gets(gets, arguments.seconds) | describe_machines(gets, machines, start, end)
    for name, value in table.items():
        print(f"| {name} | {value} |")


if __name__ == "__main__":
    main()
