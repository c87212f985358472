"""Fills a cluster, and injects faults under load. No stripe has over m lasting faults at a time."""

import contextlib
import itertools
import random
import signal
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from deployment import HOST_COUNT, Deployment
from record import IN_USE_PREFIX, RESERVED_PREFIX, TEAM_PREFIXES, load_calls

PARITY_COUNT = 3
MEAN_STORED_SIZE = 13e6
MIXED_WORKER_COUNT = 12
REPAIR_TIMEOUT = 90


class Scenario:
    def __init__(
        self, deployment: Deployment, node_count: int, memory_bytes: int, in_use_share: float
    ) -> None:
        self.deployment, self.node_count, self.memory_bytes = deployment, node_count, memory_bytes
        self.random = random.Random(deployment.seed)
        # The stored bytes of a full cache, before coding.
        self.capacity = self.node_count * (memory_bytes - 25e6) / 1.4
        object_count = self.capacity * deployment.scale_divisor / MEAN_STORED_SIZE
        self.stable_keys = {
            "finance": [f"{RESERVED_PREFIX}stable/{i}" for i in range(int(object_count * 0.05))],
            "analytics": [f"{IN_USE_PREFIX}{i}" for i in range(int(object_count * in_use_share))],
        }
        self.quota = int(self.capacity * 0.08)
        self.backfill_rate = self.quota / 5
        self.running_nodes = list(range(self.node_count))
        self.mixed_workers: list[str] = []
        self.counts: Counter[str] = Counter()
        self.failures: list[str] = []
        self.events: list[tuple[float, str]] = [(time.monotonic(), "start")]

    def log_event(self, text: str) -> None:
        self.events.append((time.monotonic(), text))
        print(f"{self.events[-1][0] - self.events[0][0]:6.1f} s  {text}", flush=True)

    def run_phases(self, phases: list[str]) -> None:
        deployment = self.deployment
        deployment.start_cluster(self.node_count, self.memory_bytes)
        reserve = int(self.capacity * 0.2)
        deployment.run_command("namespace", "create", RESERVED_PREFIX, f"--reserve={reserve}")
        deployment.run_command("namespace", "create", "backfill/", f"--quota={self.quota}")
        self.run_task_on_keys("load", self.stable_keys)
        self.mixed_workers = [self.start_mixed_worker(i) for i in range(MIXED_WORKER_COUNT)]
        self.fill_cache()
        writer = deployment.start_worker(
            "write", "analytics", 0, ["scratch/"], bytes_per_second=self.capacity / 600
        )
        with repeat_in_background(self.inject_client_fault):
            for phase in phases:
                self.log_event(f"phase {phase}")
                getattr(self, f"run_{phase}")()
        deployment.wait_for_workers([writer, *self.mixed_workers], signal.SIGTERM)
        self.log_event("audit")
        keys_by_team: dict[str, set[str]] = {team: set() for team in TEAM_PREFIXES}
        for call in load_calls(deployment.directory / "calls", deployment.exit_times):
            if call.operation == "set" and call.key.startswith(TEAM_PREFIXES[call.team]):
                keys_by_team[call.team].add(call.key)
        self.run_task_on_keys("audit", {team: sorted(keys) for team, keys in keys_by_team.items()})
        self.check_stripes()
        self.check_memory()

    def run_task_on_keys(self, task: str, keys_by_team: dict[str, list[str]]) -> None:
        names = [
            self.deployment.start_worker(task, team, host_index, keys[host_index::HOST_COUNT])
            for team, keys in keys_by_team.items()
            for host_index in range(HOST_COUNT)
        ]
        self.deployment.wait_for_workers(names)

    def start_mixed_worker(self, index: int) -> str:
        keys = [key for keys in self.stable_keys.values() for key in keys]
        return self.deployment.start_worker("mix", ["finance", "analytics"][index % 2], index, keys)

    def fill_cache(self) -> None:
        self.log_event("fill")
        names = [
            self.deployment.start_worker("write", "analytics", i, ["scratch/"]) for i in range(4)
        ]
        deadline = time.monotonic() + 120
        while self.fetch_status()["evictions_by_cause"]["writes"] < 20:
            if time.monotonic() > deadline:
                raise TimeoutError("the cache does not evict after 120 s of writes")
            time.sleep(0.5)
        self.deployment.wait_for_workers(names, signal.SIGTERM)

    def fetch_status(self) -> Any:
        status = self.deployment.fetch_json("status")
        if status["lost_object_count"]:
            self.failures.append(f"status counts {status['lost_object_count']} lost objects")
        for node in status["nodes"]:
            if node["resident_bytes"] > self.memory_bytes:
                self.failures.append(f"{node['id']} has {node['resident_bytes']} resident bytes")
        return status

    def wait_for_redundancy(self) -> None:
        start_time = time.monotonic()
        while True:
            status = self.fetch_status()
            elapsed = time.monotonic() - start_time
            is_complete = status["degraded_object_count"] + status["unknown_group_count"] == 0
            if is_complete or elapsed > REPAIR_TIMEOUT:
                break
            time.sleep(1)
        self.log_event(
            f"{status['degraded_object_count']} of {status['object_count']} objects degraded after"
            f" {elapsed:.0f} s; evictions: {status['evictions_by_cause']}"
        )
        if not is_complete:
            self.failures.append(f"no full redundancy after {REPAIR_TIMEOUT} s")

    def choose_holders(self) -> list[int]:
        """Returns m running nodes that hold chunks of one of the most popular keys."""
        key = self.random.choice(list(self.stable_keys.values()))[self.random.randrange(2)]
        ids = {chunk["node_id"] for chunk in self.deployment.inspect_key(key).get("chunks", [])}
        nodes = self.deployment.read_description()["nodes"]
        holders = [index for index in self.running_nodes if nodes[index]["id"] in ids]
        return self.random.sample(holders or self.running_nodes, PARITY_COUNT)

    def inject_fault(self, action: str, indexes: list[int], role: str = "node") -> None:
        if action == "kill" and role == "node":
            self.running_nodes = [index for index in self.running_nodes if index not in indexes]
        self.events.append((time.monotonic(), f"{action} {role} {indexes}"))
        self.deployment.inject_fault(action, indexes, role)
        self.counts[f"{role} {action}"] += len(indexes)

    def suspend_nodes(self, action: str, indexes: list[int], duration: float) -> None:
        self.inject_fault(action, indexes)
        time.sleep(duration)
        self.inject_fault({"pause": "resume", "isolate": "heal"}[action], indexes)

    def inject_client_fault(self) -> None:
        time.sleep(self.random.uniform(0.2, 1))
        index = self.random.randrange(MIXED_WORKER_COUNT)
        name = self.mixed_workers[index]
        if self.random.random() < 0.3:
            self.deployment.wait_for_workers([name], signal.SIGKILL)
            self.mixed_workers[index] = self.start_mixed_worker(index)
            self.counts["client kill"] += 1
        else:
            self.deployment.workers[name].send_signal(signal.SIGSTOP)
            time.sleep(self.random.choice([0.02, 0.3, 2]))
            self.deployment.workers[name].send_signal(signal.SIGCONT)
            self.counts["client pause"] += 1

    def reload_nodes(self) -> None:
        for index in self.random.sample(self.running_nodes, len(self.running_nodes)):
            self.inject_fault("reload", [index])
            time.sleep(0.3)

    def add_nodes(self) -> None:
        first_index = len(self.deployment.read_description()["nodes"])
        self.deployment.run_cluster_command("add", f"--nodes={self.node_count // 10}")
        self.running_nodes += range(first_index, first_index + self.node_count // 10)
        self.counts["node join"] += self.node_count // 10

    def kill_rack(self) -> None:
        nodes = self.deployment.read_description()["nodes"]
        rack = nodes[self.choose_holders()[0]]["rack"]
        self.inject_fault("kill", [i for i in self.running_nodes if nodes[i]["rack"] == rack])

    @contextlib.contextmanager
    def write_backfill(self) -> Iterator[None]:
        name = self.deployment.start_worker(
            "write", "backfill", 1, ["backfill/"], bytes_per_second=self.backfill_rate
        )
        yield
        self.deployment.wait_for_workers([name], signal.SIGTERM)

    def run_idle(self) -> None:
        time.sleep(10)

    def run_pauses(self) -> None:
        for action, duration in ("pause", 0.3), ("pause", 3), ("isolate", 3), ("pause", 11):
            self.suspend_nodes(action, self.choose_holders(), duration)
            time.sleep(1)
        self.inject_fault("crash", self.choose_holders())
        self.wait_for_redundancy()

    def run_reloads(self) -> None:
        self.reload_nodes()

    def run_controller(self) -> None:
        self.inject_fault("kill", [0], "controller")
        self.suspend_nodes("pause", self.choose_holders(), 3)
        self.inject_fault("restart", [0], "controller")
        time.sleep(2)

    def run_kills(self) -> None:
        holders = self.choose_holders()
        self.inject_fault("kill", holders[:2])
        self.inject_fault("restart", holders[2:])
        self.wait_for_redundancy()

    def run_backfill(self) -> None:
        with self.write_backfill():
            time.sleep(12)
        self.check_quota()

    def run_joins(self) -> None:
        self.add_nodes()
        time.sleep(10)

    def run_rack(self) -> None:
        self.kill_rack()
        self.wait_for_redundancy()

    def run_combined(self) -> None:
        """Pauses and reloads exceed m in some stripes, but are too short to justify a miss."""

        def pause_node() -> None:
            self.suspend_nodes("pause", [self.random.choice(self.running_nodes)], 0.3)
            time.sleep(0.4)

        with self.write_backfill(), ThreadPoolExecutor() as executor:
            self.kill_rack()
            with repeat_in_background(pause_node):
                reloads = executor.submit(self.reload_nodes)
                self.add_nodes()
                time.sleep(self.random.uniform(2, 6))
                self.inject_fault("kill", [0], "controller")
                time.sleep(4)
                self.inject_fault("restart", [0], "controller")
                reloads.result()
                time.sleep(5)
        self.wait_for_redundancy()
        self.check_quota()

    def check_quota(self) -> None:
        time.sleep(3)
        used_bytes = self.deployment.fetch_json("usage", "backfill/")["used_bytes"]
        self.log_event(f"the backfill uses {used_bytes / self.quota:.2f} of its quota")
        # docs/namespaces.md permits an excess of the writes of 3 s.
        if used_bytes > self.quota + 3 * self.backfill_rate:
            self.failures.append(f"the backfill uses {used_bytes} bytes of {self.quota}")

    def check_stripes(self) -> None:
        """`inspect` omits a chunk that a former member holds until a full member has room."""
        nodes = self.deployment.read_description()["nodes"]
        running_ids = {nodes[index]["id"] for index in self.running_nodes}

        def lacks_chunks(key: str) -> bool:
            stripe = self.deployment.inspect_key(key)
            chunks = [c for c in stripe.get("chunks", []) if c["node_id"] in running_ids]
            count = min(len({chunk[name] for chunk in chunks}) for name in ("index", "node_id"))
            return "k" in stripe and count < stripe["k"] + stripe["m"]

        keys = [key for keys in self.stable_keys.values() for key in keys[:100]]
        self.counts["inspected stripes"] = len(keys)
        for _ in range(4):
            status = self.fetch_status()
            with ThreadPoolExecutor(4) as executor:
                keys = list(itertools.compress(keys, executor.map(lacks_chunks, keys)))
            if not keys:
                return
            time.sleep(4)
        message = f"{len(keys)} stripes lack chunks, such as {self.deployment.inspect_key(keys[0])}"
        self.log_event(f"{message}; {status['move_backlog_bytes']} bytes wait for a move")
        if not status["move_backlog_bytes"] or status["degraded_object_count"]:
            self.failures.append(message)

    def check_memory(self) -> None:
        """P5. Chunks that a rebalance is moving exist twice, so this waits for up to 20 s."""
        nodes = self.deployment.read_description()["nodes"]
        paths = [Path(f"/proc/{nodes[index]['pid']}/smaps_rollup") for index in self.running_nodes]
        for _ in range(20):
            pss_kib = sum(int(path.read_text().split("Pss:")[1].split()[0]) for path in paths)
            ratio = pss_kib * 1024 / self.fetch_status()["coded_bytes"]
            if ratio <= 1.1:
                break
            time.sleep(1)
        self.log_event(f"the nodes' Pss is {ratio:.3f} times the coded bytes")
        if ratio > 1.1:
            self.failures.append(f"the nodes' Pss is {ratio:.3f} times the coded bytes")


@contextlib.contextmanager
def repeat_in_background(function: Callable[[], None]) -> Iterator[None]:
    is_stopping = threading.Event()

    def repeat_function() -> None:
        while not is_stopping.is_set():
            function()

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(repeat_function)
        try:
            yield
        finally:
            is_stopping.set()
        future.result()
