"""Runs a workload of host_workloads.py in Python under `stripecache bench --run`; prints JSON."""

import argparse
import json
import os
import random
import signal
from dataclasses import replace
from pathlib import Path

from host_workloads import Call, WorkloadOptions, generate_calls
from network_python_load import build_report, list_samples, select_gets
from python_open_loop import Parameters, ScheduledSignal, run_calls

PAUSED_NODE_FRACTION = 0.01
PAUSE_SECONDS = 0.5
# A victim starts its get this long before the other processes, and so is their fetcher.
VICTIM_LEAD_SECONDS = 0.002
MIN_VICTIM_SIZE_BYTES = 8 * 2**20


def create_pause(start: ScheduledSignal) -> list[ScheduledSignal]:
    return [start, replace(start, time=start.time + PAUSE_SECONDS, number=signal.SIGCONT)]


def create_node_faults(parameters: Parameters) -> list[ScheduledSignal]:
    """The faults of `bench --paused-fraction 0.01 --kill 1`."""
    cluster = json.loads((Path(os.environ["BENCH_DIRECTORY"]) / "cluster.json").read_text())
    pids = [node["pid"] for node in cluster["nodes"]]
    random.Random(parameters.seed).shuffle(pids)
    start_time, duration = parameters.warm_up_seconds, parameters.duration_seconds
    signals = [ScheduledSignal(start_time + duration / 2, signal.SIGKILL, pids.pop())]
    interval = PAUSE_SECONDS / (PAUSED_NODE_FRACTION * parameters.node_count)
    for i in range(int(duration / interval) + 1):
        pid = pids[i % len(pids)]
        signals += create_pause(ScheduledSignal(start_time + i * interval, signal.SIGSTOP, pid))
    return signals


def add_victims(
    parameters: Parameters, calls: list[Call], host_index: int, first_process_index: int
) -> list[ScheduledSignal]:
    """Adds a process that leads each large fan-out, and pauses or kills it during its transfer."""
    first_gets: dict[str, Call] = {}
    for call in calls:
        is_fan_out = call.key.startswith("fan-out/") and not call.is_set
        if is_fan_out and call.size_bytes >= MIN_VICTIM_SIZE_BYTES:
            first_gets.setdefault(call.key, call)
    signals = []
    for index, get in enumerate(first_gets.values(), first_process_index):
        start_time = get.scheduled_time - VICTIM_LEAD_SECONDS
        calls.append(replace(get, scheduled_time=start_time, process_index=index))
        link_seconds = 8 * get.size_bytes / parameters.link_bits_per_second
        kill = ScheduledSignal(start_time + link_seconds / 2, signal.SIGKILL, 0, host_index, index)
        is_killed = (index + host_index) % 2 == 0
        signals += [kill] if is_killed else create_pause(replace(kill, number=signal.SIGSTOP))
    return signals


def add_warm_up(calls: list[Call], warm_up_seconds: float) -> None:
    """Reads each popular key twice, as a host that has run for longer than this load would have."""
    gets = {
        call.key: call for call in calls if call.key.startswith("repeated/") and not call.is_set
    }
    for index, get in enumerate(2 * list(gets.values())):
        calls.append(replace(get, scheduled_time=0.4 * warm_up_seconds * index / len(gets)))
    calls.sort(key=lambda call: call.scheduled_time)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload")
    parser.add_argument("--popular-keys", type=int, default=WorkloadOptions.popular_key_count)
    parser.add_argument(
        "--faults",
        choices=["none", "clients", "nodes", "all"],
        help="adds the victim processes, whose calls are not measured, also for `none`",
    )
    arguments = parser.parse_args()
    parameters = Parameters(**json.loads(os.environ["BENCH_PARAMETERS"]))
    host_count = len(parameters.host_namespaces)
    options = WorkloadOptions(
        host_count=host_count,
        processes_per_host=parameters.process_count // host_count,
        bytes_per_second=parameters.link_load * parameters.link_bits_per_second / 8,
        duration_seconds=parameters.warm_up_seconds + parameters.duration_seconds,
        min_size_bytes=parameters.min_size_bytes,
        max_size_bytes=parameters.max_size_bytes,
        popular_key_count=arguments.popular_keys,
        seed=parameters.seed,
    )
    calls_by_host = generate_calls(arguments.workload, options)
    for calls in calls_by_host:
        add_warm_up(calls, parameters.warm_up_seconds)
    signals = create_node_faults(parameters) if arguments.faults in ("nodes", "all") else []
    for host_index, calls in enumerate(calls_by_host if arguments.faults else []):
        client_faults = add_victims(parameters, calls, host_index, options.processes_per_host)
        signals += client_faults if arguments.faults in ("clients", "all") else []

    result = run_calls(parameters, calls_by_host, signals)
    measured_calls = [
        [
            call
            for call in calls
            if (call.process_index or 0) < options.processes_per_host or call.outcome == "wrong"
        ]
        for calls in result.calls_by_host
    ]
    calls = [call for host_calls in measured_calls for call in host_calls]
    get_bytes = sum(call.size_bytes for call in calls if not call.is_set)
    total_bytes = sum(call.size_bytes for call in calls)
    report = build_report(parameters, measured_calls)
    report["get"]["received_over_value_bytes"] = result.counters["net.received_bytes"] / get_bytes
    report["cpu"] = {
        "client_seconds_per_gb": 1e3 * result.counters["cpu_microseconds"] / total_bytes
    }
    report["samples"] = list_samples(select_gets(calls, parameters.warm_up_seconds))
    print(json.dumps(report | {"counters": result.counters}))


if __name__ == "__main__":
    main()
