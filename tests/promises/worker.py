"""A client process, which records its calls. Its argument is a JSON file of WorkerOptions."""

import itertools
import json
import math
import random
import signal
import sys
import time
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from interfaces import PythonInterface, S3Interface, classify_error
from record import TEAM_PREFIXES, Recorder
from values import MAX_SIZE, MIN_SIZE, Bytes, ValueGenerator

MUTABLE_KEY_COUNT = 8
CALL_INTERVAL = 0.08


@dataclass
class WorkerOptions:
    directory: str
    name: str
    team: str
    task: str
    """One of "mix", "load", "audit" and "write"."""
    seed: int
    address: str
    s3_url: str
    s3_keys: list[str]
    scale_divisor: int
    keys: list[str]
    """The keys that are never overwritten. For "write", one prefix."""
    bytes_per_second: float = math.inf


class Worker:
    def __init__(self, options: WorkerOptions) -> None:
        directory = Path(options.directory)
        self.options = options
        self.random = random.Random(f"{options.seed} {options.name}")
        self.recorder = Recorder(directory / "calls", options.name, options.team)
        self.values = ValueGenerator(directory / "pattern")
        self.python = PythonInterface(options.address, str(directory / f"{options.team}.token"))
        self.s3 = S3Interface(options.s3_url, options.s3_keys, str(directory / "gateway.crt"))
        self.retained_results: deque[tuple[str, int | None, Bytes]] = deque()
        self.is_stopping = False
        signal.signal(signal.SIGTERM, lambda *_: setattr(self, "is_stopping", True))

    def run_task(self) -> None:
        if self.options.task == "mix":
            while not self.is_stopping:
                end_time = time.monotonic() + self.random.expovariate(1 / CALL_INTERVAL)
                self.run_random_call()
                time.sleep(max(0, end_time - time.monotonic()))
        elif self.options.task == "write":
            self.write_new_keys(self.options.keys[0])
        else:
            for key in self.options.keys:
                if self.options.task == "load":
                    self.run_set(self.python, key)
                for _ in range(3 if self.options.task == "load" else 1):
                    self.run_read(self.python, "get", key)
        statistics = self.python.client.get_statistics()
        print(json.dumps({"host_cache_hits": statistics.host_cache_hits}))

    def write_new_keys(self, prefix: str) -> None:
        next_time = time.monotonic()
        for index in itertools.count():
            size = self.run_set(self.python, f"{prefix}{self.options.name}-{index}")
            next_time += size / self.options.bytes_per_second
            while time.monotonic() < next_time and not self.is_stopping:
                time.sleep(0.01)
            if self.is_stopping:
                return

    def run_random_call(self) -> None:
        team = self.options.team
        if self.random.random() < 0.04:
            team = self.random.choice([other for other in TEAM_PREFIXES if other != team])
        interface: PythonInterface | S3Interface = self.python
        if self.random.random() < 0.3:
            interface = self.s3
        weights = {"get": 30, "range": 35, "stat": 8, "list": 3, "set": 9, "delete": 2}
        kind = self.random.choices(["stable", "mutable", "array"], [30, 60, 10])[0]
        if kind == "stable":
            keys = [key for key in self.options.keys if key.startswith(f"{team}/")]
            keys = keys or [f"{team}/stable/0"]
            weights |= {"set": 0, "delete": 0}
        else:
            owner = self.random.choice([team, "shared"])
            keys = [f"{owner}/{kind}/{index}" for index in range(MUTABLE_KEY_COUNT)]
        if kind == "array":
            interface = self.python
            weights |= {"range": 0, "stat": 0, "list": 0, "set": 4, "delete": 1}
        key = self.random.choices(keys, [(rank + 1) ** -0.9 for rank in range(len(keys))])[0]
        operation = self.random.choices(list(weights), list(weights.values()))[0]
        if operation == "set":
            has_ttl = interface is self.python and self.random.random() < 0.25
            self.run_set(interface, key, self.random.uniform(0.2, 2) if has_ttl else None)
        elif operation == "delete":
            self.record_call(interface, operation, key, lambda: interface.delete_value(key))
        else:
            self.run_read(interface, operation, key)

    def draw_size(self, minimum: int) -> int:
        size = minimum * (MAX_SIZE / minimum) ** self.random.random()
        return max(1, int(size) // self.options.scale_divisor)

    def run_set(
        self, interface: PythonInterface | S3Interface, key: str, ttl: float | None = None
    ) -> int:
        size = self.draw_size(MIN_SIZE)
        value_id = self.random.getrandbits(63) * 2 + (self.random.random() < 0.25)
        data = self.values.generate_bytes(value_id, 0, size)
        arguments = {"value_id": value_id, "size": size, "ttl": ttl}
        self.record_call(
            interface, "set", key, lambda: interface.set_value(key, data, ttl), **arguments
        )
        return size

    def run_read(self, interface: PythonInterface | S3Interface, operation: str, key: str) -> None:
        if operation == "list":
            prefix = key[: key.rindex("/") + 1]
            self.record_call(interface, operation, prefix, lambda: interface.list_sizes(prefix))
        elif operation == "stat":
            self.record_call(interface, operation, key, lambda: interface.get_size(key))
        elif operation == "range":
            bounds = {"offset": self.draw_size(100), "length": self.draw_size(1000)}
            self.record_call(
                interface, operation, key, lambda: interface.get_range(key, **bounds), **bounds
            )
        else:
            self.record_call(interface, operation, key, lambda: interface.get_value(key))

    def record_call(
        self,
        interface: PythonInterface | S3Interface,
        operation: str,
        key: str,
        function: Callable[[], Any],
        **arguments: Any,
    ) -> None:
        index = self.recorder.start_call(
            interface=interface.name, operation=operation, key=key, **arguments
        )
        try:
            result = function()
        except Exception as error:
            failure = classify_error(error)
            self.recorder.update_call(
                index, end=time.monotonic(), outcome=failure.outcome, detail=failure.detail
            )
            return
        fields: dict[str, Any] = {"end": time.monotonic(), "outcome": "ok"}
        if operation in ("get", "range"):
            value_id, is_intact = self.values.identify_value(result, arguments.get("offset", 0))
            fields |= {"value_id": value_id, "is_intact": is_intact, "size": len(result)}
            if "/array/" in key:
                self.retained_results.append((key, value_id, result))
        elif operation in ("stat", "list"):
            fields["size" if operation == "stat" else "entries"] = result
        self.recorder.update_call(index, **fields)
        if len(self.retained_results) > 2:
            self.reverify_result(*self.retained_results.popleft())

    def reverify_result(self, key: str, value_id: int | None, data: Bytes) -> None:
        index = self.recorder.start_call(interface="python", operation="reverify", key=key)
        is_intact = self.values.identify_value(data, 0) == (value_id, True)
        self.recorder.update_call(index, end=time.monotonic(), outcome="ok", is_intact=is_intact)


if __name__ == "__main__":
    Worker(WorkerOptions(**json.loads(Path(sys.argv[1]).read_text()))).run_task()
