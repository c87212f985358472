"""The experiments of compare.py, with their targets. See docs/internals/benchmark-scripts.md."""

import os
import shlex
import shutil
import statistics
import sys
import time
from collections.abc import Callable
from contextlib import ExitStack
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from experiment import Experiment, Metric, Target, Variant, Variants
from runner import (
    BUILD_DIRECTORY,
    EXECUTABLE,
    Report,
    run_bench,
    run_json_program,
    start_cluster,
    wait_until,
)

GET_P50 = Metric("p50 ms", "get.p50_ms")
GET_P99 = Metric("p99", "get.p99_ms")
GET_P999 = Metric("p99.9", "get.p999_ms")
GET_MAX = Metric("max", "get.max_ms")
WORST_P99 = Metric("worst 1 s p99", "get.worst_window_p99_ms")
EVENT_P99 = Metric("p99 after event", "get.after_event.p99_ms")
RECOVERY_TIME = Metric("healthy at second", "recovery.seconds")
SET_P99 = Metric("set p99", "set.p99_ms")
GET_CALL = Metric("get ms", "get.call.p50_ms")
SET_CALL = Metric("set ms", "set.call.p50_ms")
READ_BYTES = Metric("bytes read", "get.received_over_value_bytes")
GET_RATE = Metric("get GB/s", "get.bytes_per_second", 1e-9, is_higher_better=True)
SET_RATE = Metric("set GB/s", "set.bytes_per_second", 1e-9, is_higher_better=True)
CPU_PER_GB = Metric("CPU s/GB", "cpu.seconds_per_gb")
CPU_PER_CALL = Metric("CPU us/call", "cpu.us_per_operation")
NODE_PSS = Metric("Pss GB", "memory.node_pss_bytes", 1e-9)
PEAK_RSS = Metric("peak node GB", "memory.max_node_peak_resident_bytes", 1e-9)
STEAL = Metric("stolen cores", "stolen_cores")
WRONG = Metric("wrong", "get.wrong")
FAILED_GETS = Metric("failed gets", "get.misses+get.errors")
FAILED_SETS = Metric("failed sets", "set.refused+set.errors")
FAILURES = [WRONG, FAILED_GETS, FAILED_SETS]
TAIL_METRICS = [
    GET_P50,
    GET_P99,
    GET_P999,
    GET_MAX,
    WORST_P99,
    SET_P99,
    READ_BYTES,
    *FAILURES,
    STEAL,
]

FAULT_TARGETS = [
    Target(metric, "faults", ["healthy"], ratio)
    for metric, ratio in [(GET_P99, 1.25), (GET_P999, 2), (WORST_P99, 2), (SET_P99, 2)]
]

FAULTS = "--paused-fraction=0.01 --kill=1"
FULL_SIZE = "--profile=full-size"
PEERS = ["valkey", "memcached"]


@dataclass
class BenchVariant:
    """A run of `stripecache bench` on its own temporary servers."""

    arguments: str
    executable: Path = EXECUTABLE

    def is_peer(self) -> bool:
        return any(peer in self.arguments for peer in PEERS)

    def __call__(self, seed: int) -> Report:
        return run_bench(*shlex.split(self.arguments), f"--seed={seed}", executable=self.executable)


def compare_backends(arguments: str, _: ExitStack) -> Variants:
    return {
        backend: BenchVariant(f"{FULL_SIZE} --backend={backend} {arguments}")
        for backend in ["stripecache", *PEERS]
    }


def start_scaled_cluster(stack: ExitStack, logical_bytes: str) -> Callable[[str], Variant]:
    """Preloads one cluster for all variants, and returns a function that creates a variant.

    A variant ends when its repair or rebalancing does. A killed node stays dead.
    """
    cluster = stack.enter_context(
        start_cluster(
            "--nodes=200", "--memory=375MB", "--scale-divisor=256", "--network-delay=500us"
        )
    )
    cluster.run_bench(f"--logical-bytes={logical_bytes}", "--duration=15s")

    def is_healthy() -> bool:
        time.sleep(1)  # Each status call surveys the degraded groups.
        return cluster.is_healthy()

    def run_variant(arguments: str, seed: int) -> Report:
        common = ["--skip-preload", f"--logical-bytes={logical_bytes}", f"--seed={seed}"]
        report = cluster.run_bench(*common, *shlex.split(arguments))
        seconds = report["elapsed_seconds"] + wait_until(is_healthy)
        sizes = [node["used_bytes"] for node in cluster.get_status()["nodes"] if node["slot_count"]]
        imbalance = max(sizes) / statistics.mean(sizes)
        return report | {"recovery": {"seconds": seconds, "used_max_over_mean": imbalance}}

    return lambda arguments: partial(run_variant, arguments)


def create_growth_variants(stack: ExitStack) -> Variants:
    create_variant = start_scaled_cluster(stack, "47GB")
    # The rebalancing takes about as long as the load.
    return {
        "steady": create_variant("--duration=30s --event-time=0"),
        "add 20": create_variant("--duration=150s --event-time=0 --add=20"),
        "drain 20": create_variant("--duration=150s --event-time=0 --drain=20"),
    }


def measure_saturation_rate() -> float:
    """Returns the gets per second of the full-size profile."""
    report = run_bench(FULL_SIZE, "--duration=5s")
    return float(report["get"]["hits"] / report["elapsed_seconds"])


def create_scaled_fault_variants(stack: ExitStack) -> Variants:
    create_variant = start_scaled_cluster(stack, "47GB")
    return {"healthy": create_variant(""), "faults": create_variant(FAULTS)}


def create_full_size_fault_variants(_: ExitStack) -> Variants:
    load = f"{FULL_SIZE} --warm-up=4s --duration=15s --rate={measure_saturation_rate() / 2:.0f}"
    peer = f"{load} {FAULTS} --copies=3"
    return {
        "healthy": BenchVariant(load),
        "faults": BenchVariant(f"{load} {FAULTS}"),
        "memcached": BenchVariant(f"{peer} --backend=memcached --hedge-delay=10ms"),
        "valkey": BenchVariant(f"{peer} --backend=valkey --valkey-cluster"),
    }


def create_read_variants(stack: ExitStack) -> Variants:
    probe = BUILD_DIRECTORY / "bin" / "roofline"
    return compare_backends("--duration=5s --ratio=1:0", stack) | {
        "probe": lambda _: run_json_program(probe),
        "probe with check": lambda _: run_json_program(probe, "--compare"),
    }


def create_mixed_variants(stack: ExitStack) -> Variants:
    replicated = compare_backends("--duration=5s --copies=3", stack)
    return compare_backends("--duration=5s", stack) | {
        f"{peer} x3": replicated[peer] for peer in PEERS
    }


def create_single_call_experiment(metric: Metric, size: str, ratio: float) -> Experiment:
    arguments = (
        f"--min-size={size} --max-size={size} --ratio={'1:0' if metric is GET_CALL else '0:1'} "
        "--threads=1 --logical-bytes=2GB --warm-up=1s --duration=2s"
    )
    return Experiment(
        partial(compare_backends, arguments),
        [metric, *FAILURES],
        [Target(metric, "stripecache", PEERS, ratio)],
    )


def create_python_variants(stack: ExitStack) -> Variants:
    # Only this experiment needs packages outside the standard library.
    sys.path.append(str(BUILD_DIRECTORY / "python"))
    import redis
    from compare_interfaces import start_servers, time_calls

    import stripecache

    servers = stack.enter_context(start_servers(shutil.which("valkey-server") or "redis-server"))
    value = os.urandom(64 * 2**20)

    def time_gets(client: stripecache.Client | redis.Redis, seed: int) -> Report:
        client.set(f"key-{seed}", value)
        median_ms = time_calls(lambda: client.get(f"key-{seed}"), 15, value.__eq__)
        return {"get": {"call": {"p50_ms": median_ms}}}

    return {
        "stripecache": partial(time_gets, stripecache.Client(servers.address)),
        "redis-py": partial(time_gets, redis.Redis("127.0.0.1", servers.redis_ports["Valkey"])),
    }


def create_degraded_variants(_: ExitStack) -> Variants:
    # At this rate the one object is not hot, so no replica can stand in for a dead holder.
    load = (
        f"{FULL_SIZE} --min-size=64MiB --logical-bytes=64MiB --ratio=1:0 --threads=1 --rate=10 "
        "--warm-up=1s --duration=5s"
    )
    return {
        "healthy": BenchVariant(load),
        "3 dead": BenchVariant(f"{load} --kill-holders=3 --event-time=0"),
    }


def create_overload_variants(_: ExitStack) -> Variants:
    load = f"{FULL_SIZE} --duration=6s"
    return {
        "peak": BenchVariant(load),
        "2x load": BenchVariant(f"{load} --rate={2 * measure_saturation_rate():.0f} --timeout=3s"),
    }


def compare_arguments(common: str, arguments: dict[str, str]) -> Callable[[ExitStack], Variants]:
    return lambda _: {name: BenchVariant(f"{common} {text}") for name, text in arguments.items()}


HEADLINE_EXPERIMENTS = {
    "scaled-faults": Experiment(
        create_scaled_fault_variants, [*TAIL_METRICS, RECOVERY_TIME], FAULT_TARGETS
    ),
    "full-size-faults": Experiment(
        create_full_size_fault_variants,
        [GET_RATE, *TAIL_METRICS],
        [
            *FAULT_TARGETS,
            Target(GET_P99, "faults", ["memcached"], 0.5),
            Target(GET_P999, "faults", ["valkey"], 0.1),
        ],
    ),
    "reads": Experiment(
        create_read_variants,
        [GET_RATE, CPU_PER_GB, READ_BYTES, WRONG, FAILED_GETS, STEAL],
        [
            Target(GET_RATE, "stripecache", PEERS, 2),
            Target(GET_RATE, "stripecache", ["probe"], 0.8),
            Target(GET_RATE, "stripecache", ["probe with check"], 0.8),
        ],
    ),
    "mixed": Experiment(
        create_mixed_variants,
        [GET_RATE, SET_RATE, CPU_PER_GB, NODE_PSS, *FAILURES, STEAL],
        [
            Target(GET_RATE, "stripecache", [f"{peer} x3" for peer in PEERS], 2),
            Target(GET_RATE, "stripecache", PEERS, 1.5),
        ],
    ),
    "get-64mib": create_single_call_experiment(GET_CALL, "64MiB", 0.25),
    "set-64mib": create_single_call_experiment(SET_CALL, "64MiB", 0.5),
    "get-1mib": create_single_call_experiment(GET_CALL, "1MiB", 1),
    "python": Experiment(
        create_python_variants, [GET_CALL], [Target(GET_CALL, "stripecache", ["redis-py"], 0.1)]
    ),
    "degraded": Experiment(
        create_degraded_variants,
        [
            GET_CALL,
            Metric("gets", "get.count"),
            Metric("decodes", "counters.get.decode"),
            *FAILURES,
        ],
        [Target(GET_CALL, "3 dead", ["healthy"], 1.5)],
    ),
    "overload": Experiment(
        create_overload_variants,
        [GET_RATE, SET_RATE, READ_BYTES, PEAK_RSS, *FAILURES],
        [Target(GET_RATE, "2x load", ["peak"], 0.9)],
    ),
}

EXPERIMENTS = HEADLINE_EXPERIMENTS | {
    "reads-sparse-check": Experiment(
        partial(compare_backends, "--duration=5s --ratio=1:0 --sparse-check"),
        [GET_RATE, CPU_PER_GB, WRONG, FAILED_GETS],
        [Target(GET_RATE, "stripecache", PEERS, 2)],
    ),
    "growth": Experiment(
        create_growth_variants,
        [
            EVENT_P99,
            GET_P999,
            WORST_P99,
            Metric("max/mean", "recovery.used_max_over_mean"),
            RECOVERY_TIME,
            *FAILURES,
        ],
        [Target(EVENT_P99, name, ["steady"], 1.25) for name in ["add 20", "drain 20"]],
    ),
    "clients": Experiment(
        compare_arguments(
            "--clients=3000", {"3000 clients": "--reconnect --duration=60s --event-time=10s"}
        ),
        [
            Metric("p99 before event", "get.before_event.p99_ms"),
            WORST_P99,
            Metric("first get max", "reconnect.max_ms"),
            Metric("failed first gets", "reconnect.errors"),
            NODE_PSS,
            *FAILURES,
        ],
    ),
    "large": Experiment(
        compare_arguments(
            f"--profile=large {FAULTS}",
            {
                "200 nodes, same total load": "--nodes=200 --rate=5000 --logical-bytes=1GB",
                "200 nodes": "--nodes=200 --rate=1000 --logical-bytes=1GB",
                "1000 nodes": "--rate=5000 --logical-bytes=5GB",
            },
        ),
        [CPU_PER_CALL, Metric("controller CPU s", "cpu.controller_seconds"), *TAIL_METRICS],
        [Target(CPU_PER_CALL, "1000 nodes", ["200 nodes", "200 nodes, same total load"], 1.2)],
    ),
}
