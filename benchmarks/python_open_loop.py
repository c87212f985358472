"""Runs scheduled calls in Python processes on the client hosts of `stripecache bench --run`."""

import ctypes
import multiprocessing
import os
import signal
import sys
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, nullcontext
from dataclasses import dataclass, field
from multiprocessing.connection import Connection
from typing import Any

from host_workloads import Call
from python_memcached import MemcachedClient
from runner import BUILD_DIRECTORY

sys.path.append(str(BUILD_DIRECTORY / "python"))
import stripecache

LIBC = ctypes.CDLL(None, use_errno=True)
PR_SET_PDEATHSIG = 1
PR_SET_TIMERSLACK = 29
START_DELAY_SECONDS = 0.1
VALUE_ID_BYTES = 8


@dataclass
class Parameters:
    """The fields of $BENCH_PARAMETERS."""

    host_namespaces: list[str]
    node_count: int
    process_count: int
    thread_count: int
    link_bits_per_second: int
    link_load: float
    min_size_bytes: int
    max_size_bytes: int
    warm_up_seconds: float
    duration_seconds: float
    seed: int
    # Version 0.3.1 omits these.
    ipc_namespaces: list[str] = field(default_factory=list)
    mount_namespaces: list[str] = field(default_factory=list)

    def enter_host(self, host_index: int) -> None:
        """Moves this process, which must have no other thread, to a client host."""
        working_directory = os.getcwd()
        for paths in filter(
            None, [self.host_namespaces, self.ipc_namespaces, self.mount_namespaces]
        ):
            with open(paths[host_index]) as namespace:
                if LIBC.setns(namespace.fileno(), 0) != 0:
                    raise OSError(ctypes.get_errno(), f"cannot enter {paths[host_index]}")
        os.chdir(working_directory)


@dataclass
class ScheduledSignal:
    """Without `pid`, the receiver is the client process with these indexes."""

    time: float
    number: signal.Signals
    pid: int = 0
    host_index: int = 0
    process_index: int = 0


@dataclass
class LoadResult:
    """Omits the calls and the counters of killed processes."""

    calls_by_host: list[list[Call]]
    # The clients' counters, and "cpu_microseconds".
    counters: Counter[str] = field(default_factory=Counter)


class ValuePattern:
    """Each value is a different range of one random sequence, and starts with its id."""

    def __init__(self, value_count: int, max_size_bytes: int) -> None:
        ids = b"".join(index.to_bytes(VALUE_ID_BYTES) for index in range(value_count))
        self.sequence = memoryview(bytearray(ids + os.urandom(max_size_bytes)))

    def get_value(self, value_id: int, size_bytes: int) -> memoryview:
        return self.sequence[value_id * VALUE_ID_BYTES :][:size_bytes]

    def check_value(self, value: bytes | memoryview, size_bytes: int) -> int:
        """Returns the id, or -1 for a corrupt value. Unlike `==`, memcmp releases the GIL."""
        value_id = int.from_bytes(value[:VALUE_ID_BYTES])
        expected = self.get_value(value_id, size_bytes)
        if not len(value) == len(expected) == size_bytes:
            return -1
        pointers = [
            item if isinstance(item, bytes) else ctypes.byref(ctypes.c_char.from_buffer(item))
            for item in (value, expected)
        ]
        return value_id if LIBC.memcmp(*pointers, ctypes.c_size_t(size_bytes)) == 0 else -1


class StripecacheClient:
    def __init__(self, node_count: int) -> None:
        self.client = stripecache.Client()
        # Opens the connections: each call asks 16 nodes.
        for index in range(node_count // 2 + 1):
            self.client.stat(f"connect/{index}")

    def get_value(self, key: str) -> AbstractContextManager[bytes | None]:
        return nullcontext(self.client.get(key))

    def set_value(self, key: str, value: memoryview) -> None:
        self.client.set(key, value)

    def get_counters(self) -> Counter[str]:
        # The clients that older_servers.py selects have no counters.
        return Counter(getattr(self.client._get_native(), "get_counters", dict)())


@dataclass
class CallQueue:
    """The next call goes to the thread, of any process of the queue, that has been idle longest."""

    parameters: Parameters
    pattern: ValuePattern
    host_index: int
    calls: list[Call]
    next_index: Any  # A multiprocessing.Value.

    def run_process(self, thread_count: int, pipe: Connection) -> None:
        LIBC.prctl(PR_SET_PDEATHSIG, signal.SIGKILL)
        LIBC.prctl(PR_SET_TIMERSLACK, 1)
        os.setsid()  # The kernel shares CPU time between sessions, and each server has its own.
        self.parameters.enter_host(self.host_index)
        client = (
            MemcachedClient(addresses.split(","), thread_count, self.parameters.max_size_bytes)
            if (addresses := os.environ.get("PEER_ADDRESS"))
            else StripecacheClient(self.parameters.node_count)
        )
        pipe.send("connected")
        origin = pipe.recv()
        initial_cpu_seconds = time.process_time()
        with ThreadPoolExecutor(thread_count) as pool:
            results = [pool.submit(self.run_thread, client, origin) for _ in range(thread_count)]
        counters = client.get_counters() if isinstance(client, StripecacheClient) else Counter()
        counters["cpu_microseconds"] = round(1e6 * (time.process_time() - initial_cpu_seconds))
        # Sending the results would take CPU time from the last calls of other processes.
        pipe.send("finished")
        pipe.recv()
        pipe.send(([call for result in results for call in result.result()], counters))

    def run_thread(self, client: MemcachedClient | StripecacheClient, origin: float) -> list[Call]:
        finished: list[Call] = []
        while True:
            with self.next_index.get_lock():
                index = self.next_index.value
                self.next_index.value += 1
            if index >= len(self.calls):
                return finished
            call = self.calls[index]
            time.sleep(max(origin + call.scheduled_time - time.monotonic(), 0))
            self.execute_call(client, call, origin)
            finished.append(call)

    def execute_call(
        self, client: MemcachedClient | StripecacheClient, call: Call, origin: float
    ) -> None:
        call.start_time = time.monotonic() - origin
        try:
            if call.is_set:
                client.set_value(call.key, self.pattern.get_value(call.value_id, call.size_bytes))
            else:
                with client.get_value(call.key) as value:
                    if value is None:
                        call.outcome = "miss"
                    else:
                        call.value_id = self.pattern.check_value(value, call.size_bytes)
        except (OSError, stripecache.Error) as error:
            print(f"call for {call.key} failed: {error}", file=sys.stderr)
            call.outcome = "error"
        call.end_time = time.monotonic() - origin


def send_signals(
    signals: Sequence[ScheduledSignal], origin: float, client_pids: dict[tuple[int, int], int]
) -> None:
    for item in sorted(signals, key=lambda item: item.time):
        time.sleep(max(origin + item.time - time.monotonic(), 0))
        os.kill(item.pid or client_pids[item.host_index, item.process_index], item.number)


def run_processes(
    parameters: Parameters,
    pattern: ValuePattern,
    calls_by_host: list[list[Call]],
    processes_per_host: int,
    threads_per_process: int,
    signals: Sequence[ScheduledSignal] = (),
    on_start: Callable[[float], object] | None = None,
) -> LoadResult:
    """A call that names a process beyond `processes_per_host` adds that process."""
    context = multiprocessing.get_context("fork")
    # A destroyed multiprocessing.Value would give its memory to the next one.
    queues: dict[tuple[int, int], CallQueue] = {}
    for host_index, calls in enumerate(calls_by_host):
        named_indexes = {call.process_index for call in calls if call.process_index is not None}
        queue = CallQueue(parameters, pattern, host_index, calls, context.Value("q"))
        for index in sorted(named_indexes.union(range(processes_per_host))):
            if named_indexes:
                own_calls = [call for call in calls if call.process_index == index]
                queue = CallQueue(parameters, pattern, host_index, own_calls, context.Value("q"))
            queues[host_index, index] = queue
    pipes, processes = {}, {}
    for indexes, queue in queues.items():
        pipes[indexes], child_pipe = context.Pipe()
        with child_pipe:
            arguments = (threads_per_process, child_pipe)
            processes[indexes] = context.Process(
                target=queue.run_process, args=arguments, daemon=True
            )
            processes[indexes].start()
    for pipe in pipes.values():
        pipe.recv()
    origin = time.monotonic() + START_DELAY_SECONDS
    for pipe in pipes.values():
        pipe.send(origin)
    if on_start:
        on_start(origin)
    send_signals(signals, origin, {key: process.pid or 0 for key, process in processes.items()})
    for item in signals:
        if item.number == signal.SIGKILL and not item.pid:
            del pipes[item.host_index, item.process_index]
    for pipe in pipes.values():
        pipe.recv()
    result = LoadResult([[] for _ in calls_by_host])
    for (host_index, _), pipe in pipes.items():
        pipe.send("report")
        calls, counters = pipe.recv()
        result.calls_by_host[host_index] += calls
        result.counters += counters
    for process in processes.values():
        process.join()
    return result


def mark_wrong_gets(calls: list[Call]) -> None:
    """A hit must be from a set of its key that no set had replaced when the get started."""
    sets_by_key: defaultdict[str, dict[int, Call]] = defaultdict(dict)
    for call in calls:
        if call.is_set:
            sets_by_key[call.key][call.value_id] = call
    for call in calls:
        if call.is_set or call.outcome != "ok":
            continue
        sets = sets_by_key[call.key]
        source = sets.get(call.value_id)
        if source is None or any(
            source.outcome == other.outcome == "ok"
            and source.end_time < other.start_time
            and other.end_time < call.start_time
            for other in sets.values()
        ):
            call.outcome = "wrong"


def run_calls(
    parameters: Parameters,
    calls_by_host: list[list[Call]],
    signals: Sequence[ScheduledSignal] = (),
    on_start: Callable[[float], object] | None = None,
) -> LoadResult:
    """Preloads every key from separate processes, runs the calls, and returns their results.

    `on_start` receives the `time.monotonic` from which the calls are scheduled.
    """
    host_count = len(calls_by_host)
    calls = [call for host_calls in calls_by_host for call in host_calls]
    sizes = {call.key: call.size_bytes for call in calls}
    preload = [Call(0, key, size_bytes, is_set=True) for key, size_bytes in sizes.items()]
    sets = [call for call in preload + calls if call.is_set]
    for value_id, call in enumerate(sets):
        call.value_id = value_id
    pattern = ValuePattern(len(sets), parameters.max_size_bytes)
    preload_by_host = [preload[index::host_count] for index in range(host_count)]
    run_processes(parameters, pattern, preload_by_host, processes_per_host=1, threads_per_process=4)
    result = run_processes(
        parameters,
        pattern,
        calls_by_host,
        parameters.process_count // host_count,
        max(parameters.thread_count // parameters.process_count, 1),
        signals,
        on_start,
    )
    mark_wrong_gets(preload + [call for host_calls in result.calls_by_host for call in host_calls])
    return result
