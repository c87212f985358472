"""Measures open loops of Python clients under `stripecache bench --run`, and prints JSON."""

import argparse
import itertools
import json
import math
import os
import random
import statistics
from collections import Counter
from dataclasses import replace

from host_workloads import Call, list_sizes
from pooled_latencies import MAX_SMALL_SIZE_BYTES, Samples, select_quantile
from python_open_loop import Parameters, run_calls
from runner import Report

KEYS_PER_SIZE = 8
SET_FRACTION = 1 / 9
OVERLOAD = 2
# A call that waits this long for a thread belongs to the backlog.
MIN_BACKLOG_DELAY_SECONDS = 0.2
MAX_NORMAL_P99_RATIO = 1.5


class HostSchedule:
    """Poisson arrivals with log-uniform sizes."""

    def __init__(self, parameters: Parameters, host_index: int) -> None:
        self.generator = random.Random(f"{parameters.seed}/{host_index}")
        self.sizes = list_sizes(parameters.min_size_bytes, parameters.max_size_bytes)
        self.full_rate = parameters.link_bits_per_second / 8 / statistics.mean(self.sizes)

    def generate_calls(self, load: float, start_time: float, end_time: float) -> list[Call]:
        rate = load * self.full_rate / (1 - SET_FRACTION)
        calls = []
        while (start_time := start_time + self.generator.expovariate(rate)) < end_time:
            is_set = self.generator.random() < SET_FRACTION
            calls.append(Call(start_time, "", self.generator.choice(self.sizes), is_set))
        return calls

    def assign_keys(self, calls: list[Call]) -> list[Call]:
        """Rotates through the keys of each size, so that concurrent gets share no transfer."""
        counters = {
            size: itertools.count(self.generator.randrange(KEYS_PER_SIZE)) for size in self.sizes
        }
        return [
            replace(
                call, key=f"{call.size_bytes}/{next(counters[call.size_bytes]) % KEYS_PER_SIZE}"
            )
            for call in calls
        ]


def select_gets(calls: list[Call], start_time: float, end_time: float = math.inf) -> list[Call]:
    return [
        call for call in calls if not call.is_set and start_time <= call.scheduled_time < end_time
    ]


def list_samples(calls: list[Call]) -> Samples:
    return [
        (
            call.size_bytes,
            math.inf if call.outcome == "error" else 1000 * (call.end_time - call.scheduled_time),
        )
        for call in calls
    ]


def compute_quantile_ms(calls: list[Call], quantile: float) -> float:
    return select_quantile([latency for _, latency in list_samples(calls)], quantile)


def summarize_latencies(calls: list[Call]) -> Report:
    quantiles = {"p50_ms": 0.5, "p99_ms": 0.99, "p999_ms": 0.999, "max_ms": 1}
    summary = {name: compute_quantile_ms(calls, quantile) for name, quantile in quantiles.items()}
    return summary | {"count": len(calls)}


def build_report(parameters: Parameters, calls_by_host: list[list[Call]]) -> Report:
    """Uses the field names of `stripecache bench --json`. Failures include the warm-up."""
    calls = list(itertools.chain(*calls_by_host))
    gets = select_gets(calls, parameters.warm_up_seconds)
    outcomes = Counter(call.outcome for call in calls if not call.is_set)
    failures = {"wrong": outcomes["wrong"], "misses": outcomes["miss"], "errors": outcomes["error"]}
    small_gets = [call for call in gets if call.size_bytes <= MAX_SMALL_SIZE_BYTES]
    set_error_count = sum(call.is_set and call.outcome == "error" for call in calls)
    return {
        "get": summarize_latencies(gets) | failures,
        "small_get": summarize_latencies(small_gets),
        "set": {"refused": 0, "errors": set_error_count},
    }


def measure_load(parameters: Parameters, schedules: list[HostSchedule]) -> Report:
    end_time = parameters.warm_up_seconds + parameters.duration_seconds
    calls_by_host = [
        schedule.assign_keys(schedule.generate_calls(parameters.link_load, 0, end_time))
        for schedule in schedules
    ]
    return build_report(parameters, run_calls(parameters, calls_by_host).calls_by_host)


class OverloadTimeline:
    """The calls of a reference period before the overload repeat after it.

    A window has few gets, so its p99 is comparable only with that of the same gets.
    """

    REPETITION_COUNT = 6

    def __init__(self, parameters: Parameters) -> None:
        self.load = parameters.link_load
        self.window_seconds = parameters.duration_seconds / 10
        self.period_seconds = 4 * self.window_seconds
        self.reference_start = parameters.warm_up_seconds
        self.overload_start = self.reference_start + self.period_seconds
        self.overload_end = self.overload_start + parameters.duration_seconds
        self.end_time = self.overload_end + self.REPETITION_COUNT * self.period_seconds

    def generate_calls(self, schedule: HostSchedule) -> list[Call]:
        calls = schedule.generate_calls(self.load, 0, self.overload_start)
        reference = [call for call in calls if call.scheduled_time >= self.reference_start]
        calls += schedule.generate_calls(OVERLOAD, self.overload_start, self.overload_end)
        for index in range(self.REPETITION_COUNT):
            offset = self.overload_end + index * self.period_seconds - self.reference_start
            calls += [
                replace(call, scheduled_time=call.scheduled_time + offset) for call in reference
            ]
        return schedule.assign_keys(calls)

    def find_backlog_end(self, calls: list[Call]) -> float:
        return max(
            call.end_time
            for call in calls
            if call.scheduled_time < self.overload_end
            or call.start_time - call.scheduled_time >= MIN_BACKLOG_DELAY_SECONDS
        )

    def compute_recovery_seconds(self, calls: list[Call]) -> float:
        """Returns the time from the backlog's end to the start of the first normal window."""
        calls = sorted(calls, key=lambda call: call.scheduled_time)
        reference = select_gets(calls, self.reference_start, self.overload_start)
        pairs = list(zip(select_gets(calls, self.overload_end), itertools.cycle(reference)))
        start_time = backlog_end = self.find_backlog_end(calls)
        while (end_time := start_time + self.window_seconds) <= self.end_time:
            window = [pair for pair in pairs if start_time <= pair[0].scheduled_time < end_time]
            p99 = compute_quantile_ms([call for call, _ in window], 0.99)
            normal_p99 = compute_quantile_ms([call for _, call in window], 0.99)
            if window and p99 <= MAX_NORMAL_P99_RATIO * normal_p99:
                return start_time - backlog_end
            start_time += self.window_seconds / 10
        return math.inf


def measure_recovery(parameters: Parameters, schedules: list[HostSchedule]) -> Report:
    """Each time is that of the slowest host."""
    timeline = OverloadTimeline(parameters)
    results = run_calls(parameters, list(map(timeline.generate_calls, schedules))).calls_by_host
    return build_report(parameters, results) | {
        "recovery s": max(map(timeline.compute_recovery_seconds, results)),
        "backlog s": max(map(timeline.find_backlog_end, results)) - timeline.overload_end,
    }


MEASUREMENTS = {"load": measure_load, "recovery": measure_recovery}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measurement", choices=MEASUREMENTS)
    measure_calls = MEASUREMENTS[parser.parse_args().measurement]
    parameters = Parameters(**json.loads(os.environ["BENCH_PARAMETERS"]))
    schedules = [
        HostSchedule(parameters, index) for index in range(len(parameters.host_namespaces))
    ]
    print(json.dumps(measure_calls(parameters, schedules)))


if __name__ == "__main__":
    main()
