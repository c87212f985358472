#!/usr/bin/env python3
"""Generates the calls of client hosts with many processes, as a trace for `stripecache bench`.

A workload is a name, or shares of the gets' bytes such as `read-once=2,fan-out=1`.
"""

import argparse
import csv
import math
import random
import statistics
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

SIZE_COUNT = 32
GETS_PER_SET = 8
ZIPF_EXPONENT = 0.9
GOLDEN_RATIO = (1 + math.sqrt(5)) / 2
FAN_OUT_SECONDS = 0.002
OVERWRITTEN_KEY_COUNT = 64
OVERWRITE_DELAY_SECONDS = 0.3

KINDS = ["read-once", "repeated", "reread", "fan-out", "overwritten"]
# With 8 processes, 7/8 of a fan-out is reusable, so `mixed` has a sixth of its bytes reusable by
# fan-out and a sixth by repetition. Half of `reread` is reusable.
NAMED_MIXES = {
    "mixed": "read-once=27,repeated=7,fan-out=8",
    "mixed-reread": "read-once=20,reread=14,fan-out=8",
}


@dataclass
class Call:
    """Times are in seconds since the start of the schedule."""

    scheduled_time: float
    key: str
    size_bytes: int
    is_set: bool = False
    process_index: int | None = None  # Within the host. None is any process.
    value_id: int = -1  # Of the value that a set writes, or that a get returned.
    start_time: float = 0
    end_time: float = 0
    outcome: str = "ok"  # Otherwise "miss", "wrong" or "error".


@dataclass
class WorkloadOptions:
    host_count: int = 4
    processes_per_host: int = 8
    # The bytes of each host's gets, as if none were shared.
    bytes_per_second: float = 0.4 * 10e9 / 8
    duration_seconds: float = 12
    min_size_bytes: int = 2**20
    max_size_bytes: int = 2**26
    popular_key_count: int = 16
    seed: int = 1


def list_sizes(min_size_bytes: int, max_size_bytes: int) -> list[int]:
    """Returns evenly spaced quantiles of the log-uniform distribution."""
    ratio = max_size_bytes / min_size_bytes
    return [round(min_size_bytes * ratio ** ((i + 0.5) / SIZE_COUNT)) for i in range(SIZE_COUNT)]


def parse_shares(workload: str) -> dict[str, float]:
    weights = {}
    for part in NAMED_MIXES.get(workload, workload).split(","):
        kind, _, weight = part.partition("=")
        if kind not in KINDS:
            raise ValueError(f"workload has {kind!r}; expected one of {[*KINDS, *NAMED_MIXES]}")
        weights[kind] = float(weight or 1)
        if not 0 < weights[kind] < math.inf:
            raise ValueError(f"the share of {kind} is {weight}; expected a positive number")
    return {kind: weight / sum(weights.values()) for kind, weight in weights.items()}


class HostWorkload:
    """The gets of one host. Hosts use the same keys, at different times."""

    def __init__(self, options: WorkloadOptions, host_index: int) -> None:
        self.options = options
        self.generator = random.Random(f"{options.seed}/{host_index}")
        self.sizes = list_sizes(options.min_size_bytes, options.max_size_bytes)

    def generate_times(self, share: float, mean_bytes: float) -> Iterator[float]:
        """Poisson arrivals, given their number, so that every seed has the same load."""
        duration = self.options.duration_seconds
        count = round(share * self.options.bytes_per_second * duration / mean_bytes)
        return iter(sorted(self.generator.uniform(0, duration) for _ in range(count)))

    def get_size(self, key_index: int) -> int:
        """Every run of consecutive keys covers the sizes evenly."""
        return self.sizes[int((0.5 + key_index * GOLDEN_RATIO) % 1 * SIZE_COUNT)]

    def create_get(self, time: float, kind: str, key_index: int) -> Call:
        process_index = self.generator.randrange(self.options.processes_per_host)
        return Call(time, f"{kind}/{key_index}", self.get_size(key_index), False, process_index)

    def generate_first_gets(self, kind: str, share: float) -> list[Call]:
        times = list(self.generate_times(share, statistics.mean(self.sizes)))
        indexes = self.generator.sample(range(len(times)), len(times))
        return [self.create_get(time, kind, i) for time, i in zip(times, indexes, strict=True)]

    def generate_gets(self, kind: str, share: float) -> list[Call]:
        options, generator = self.options, self.generator
        if kind == "read-once":
            return self.generate_first_gets(kind, share)
        if kind == "fan-out":
            return [
                Call(
                    first.scheduled_time + generator.uniform(0, FAN_OUT_SECONDS),
                    first.key,
                    first.size_bytes,
                    False,
                    index,
                )
                for first in self.generate_first_gets(kind, share / options.processes_per_host)
                for index in range(options.processes_per_host)
            ]
        if kind == "reread":
            # The second get comes from any process, within a tenth of the run.
            calls = self.generate_first_gets(kind, share / 2)
            duration = options.duration_seconds
            return calls + [
                self.create_get(
                    (first.scheduled_time + generator.uniform(0, duration / 10)) % duration,
                    kind,
                    int(first.key.rpartition("/")[2]),
                )
                for first in calls
            ]
        if kind == "overwritten":
            times = self.generate_times(share, statistics.mean(self.sizes))
            indexes = enumerate(times, generator.randrange(OVERWRITTEN_KEY_COUNT))
            return [self.create_get(time, kind, i % OVERWRITTEN_KEY_COUNT) for i, time in indexes]
        ranks = range(options.popular_key_count)
        weights = [(rank + 1) ** -ZIPF_EXPONENT for rank in ranks]
        mean_bytes = statistics.fmean(map(self.get_size, ranks), weights)
        return [
            self.create_get(time, kind, generator.choices(ranks, weights)[0])
            for time in self.generate_times(share, mean_bytes)
        ]


def generate_sets(gets: list[Call], options: WorkloadOptions) -> list[Call]:
    """Replaces an overwritten key soon after each get. Other keys are set uniformly."""
    generator = random.Random(options.seed)
    sets = []
    set_times: dict[str, float] = {}
    other_sizes = {}
    other_count = 0
    for get in sorted(gets, key=lambda call: call.scheduled_time):
        if not get.key.startswith("overwritten/"):
            other_sizes[get.key] = get.size_bytes
            other_count += 1
        elif set_times.get(get.key, -1) < get.scheduled_time:
            set_times[get.key] = get.scheduled_time + OVERWRITE_DELAY_SECONDS
            sets.append(Call(set_times[get.key], get.key, get.size_bytes, is_set=True))
    keys = list(other_sizes)
    for _ in range(other_count // GETS_PER_SET):
        key = generator.choice(keys)
        time = generator.uniform(0, options.duration_seconds)
        sets.append(Call(time, key, other_sizes[key], is_set=True))
    for call in sets:
        call.process_index = generator.randrange(options.processes_per_host)
    return sets


def generate_calls(workload: str, options: WorkloadOptions) -> list[list[Call]]:
    """Returns the calls of each host, in order of time. Every key needs a value beforehand."""
    shares = parse_shares(workload)
    hosts = [HostWorkload(options, index) for index in range(options.host_count)]
    calls_by_host = [
        [call for kind, share in shares.items() for call in host.generate_gets(kind, share)]
        for host in hosts
    ]
    sets = generate_sets([call for calls in calls_by_host for call in calls], options)
    return [
        sorted(calls + sets[index :: options.host_count], key=lambda call: call.scheduled_time)
        for index, calls in enumerate(calls_by_host)
    ]


def write_trace(calls_by_host: list[list[Call]], output_directory: Path) -> None:
    output_directory.mkdir(parents=True, exist_ok=True)
    header = ["time_us", "op", "key", "size"]
    sizes = {call.key: call.size_bytes for calls in calls_by_host for call in calls}
    with open(output_directory / "preload.csv", "w", newline="") as file:
        csv.writer(file).writerows([header, *([0, "set", *item] for item in sizes.items())])
    rows = sorted(
        (
            round(call.scheduled_time * 1e6),
            "set" if call.is_set else "get",
            call.key,
            call.size_bytes,
            host_index,
            call.process_index,
        )
        for host_index, calls in enumerate(calls_by_host)
        for call in calls
    )
    with open(output_directory / "trace.csv", "w", newline="") as file:
        csv.writer(file).writerows([[*header, "host_index", "process_index"], *rows])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", help=", ".join([*KINDS, *NAMED_MIXES]))
    parser.add_argument("output_directory", type=Path)
    for name, default in vars(WorkloadOptions()).items():
        parser.add_argument(
            f"--{name.replace('_', '-')}",
            type=WorkloadOptions.__annotations__[name],
            default=default,
            metavar="N",
            help="default: %(default)s",
        )
    arguments = vars(parser.parse_args())
    workload, output_directory = arguments.pop("workload"), arguments.pop("output_directory")
    for name, value in arguments.items():
        if not 0 < value < math.inf:
            parser.error(f"--{name.replace('_', '-')} is {value}; expected a positive number")
    try:
        calls_by_host = generate_calls(workload, WorkloadOptions(**arguments))
    except ValueError as error:
        parser.error(str(error))
    write_trace(calls_by_host, output_directory)


if __name__ == "__main__":
    main()
