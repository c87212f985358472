#!/usr/bin/python3
"""Prints the counters of this machine and of its stripecache processes as CSV, once a second.

time_breakdown.py reads the output. Times are in seconds since boot, summed over cores or threads.
"""

import contextlib
import csv
import os
import sys
import time
from pathlib import Path

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
CPU_FIELDS = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")


class ProcessCounters:
    """Keeps the last counters of processes that have ended, so that the sums never fall."""

    def __init__(self) -> None:
        self.times_by_pid: dict[str, tuple[float, float]] = {}

    def read_times(self) -> dict[str, float]:
        for path in Path("/proc").glob("[0-9]*/stat"):
            with contextlib.suppress(OSError):
                head, tail = path.read_text().rsplit(")", 1)
                if "(stripecache" in head:
                    user, system = (int(field) / TICKS_PER_SECOND for field in tail.split()[11:13])
                    self.times_by_pid[path.parent.name] = (user, system)
        times = self.times_by_pid.values()
        return {
            "product_user": sum(user for user, _ in times),
            "product_system": sum(system for _, system in times),
        }


def read_machine_counters() -> dict[str, float]:
    ticks = Path("/proc/stat").read_text().split()[1 : 1 + len(CPU_FIELDS)]
    counters = {
        name: int(tick) / TICKS_PER_SECOND for name, tick in zip(CPU_FIELDS, ticks, strict=True)
    }
    names, values = (
        line.split()
        for line in Path("/proc/net/snmp").read_text().splitlines()
        if line.startswith("Tcp:")
    )
    counters["retransmitted_segments"] = int(values[names.index("RetransSegs")])
    return counters


def main() -> None:
    processes = ProcessCounters()
    writer = None
    while True:
        row = {"time": time.time(), **read_machine_counters(), **processes.read_times()}
        if writer is None:
            writer = csv.DictWriter(sys.stdout, list(row))
            writer.writeheader()
        writer.writerow({name: round(value, 2) for name, value in row.items()})
        sys.stdout.flush()
        time.sleep(1 - time.time() % 1)


if __name__ == "__main__":
    main()
