#!/usr/bin/python3
"""Measures the memory of local clusters as the operating system counts it. See docs/memory.md."""

import argparse
import array
import contextlib
import heapq
import itertools
import json
import mmap
import multiprocessing
import os
import random
import re
import signal
import sys
import threading
import time
from collections import Counter, OrderedDict, deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from runner import BUILD_DIRECTORY, Cluster, start_cluster, wait_until

sys.path.append(str(BUILD_DIRECTORY / "python"))
import stripecache

MIB = 2**20
WORKER_COUNT = min(16, 2 * len(os.sched_getaffinity(0)))

# An operation ("set", "get" or "delete"), a key and a size.
Request = tuple[str, str, int]
Figures = dict[str, Any]


def read_process_bytes(pid: int, file_name: str, field: str) -> int:
    text = Path(f"/proc/{pid}/{file_name}").read_text()
    return 1024 * int(re.findall(rf"^{field}:\s*(\d+)", text, re.MULTILINE)[0])


def read_physical_bytes(pid: int) -> int:
    """Returns the resident size with each anonymous huge page in full. Requires root.

    The unmapped part of a huge page of a file, such as the program, is reclaimable page cache.
    """
    page_bytes = mmap.PAGESIZE
    huge_page_frames = 2 * MIB // page_bytes
    present_bit, frame_mask, transparent_huge_page_bit = 1 << 63, (1 << 55) - 1, 1 << 22
    anonymous_bit, compound_tail_bit = 1 << 12, 1 << 16
    frames: set[int] = set()
    with Path(f"/proc/{pid}/pagemap").open("rb") as page_map:
        for line in Path(f"/proc/{pid}/maps").read_text().splitlines():
            start, end = (int(text, 16) // page_bytes for text in line.split()[0].split("-"))
            entries = array.array("Q", os.pread(page_map.fileno(), 8 * (end - start), 8 * start))
            frames.update(entry & frame_mask for entry in entries if entry & present_bit)
    frame_count = 0
    with Path("/proc/kpageflags").open("rb") as page_flags:
        for block, count in Counter(frame // huge_page_frames for frame in frames).items():
            data = os.pread(page_flags.fileno(), 8 * huge_page_frames, 8 * block * huge_page_frames)
            flags = array.array("Q", data)
            is_huge_page = flags[0] & transparent_huge_page_bit and all(
                flag & compound_tail_bit for flag in flags[1:]
            )
            frame_count += huge_page_frames if is_huge_page and flags[0] & anonymous_bit else count
    return frame_count * page_bytes


def sample_physical_bytes(pid: int) -> int:
    """Pauses the process, because a page that moves during the scan would count twice."""
    os.kill(pid, signal.SIGSTOP)
    try:
        while "State:\tT" not in Path(f"/proc/{pid}/status").read_text():
            time.sleep(0.001)
        return read_physical_bytes(pid)
    finally:
        os.kill(pid, signal.SIGCONT)


def apply_requests(address: str, requests: list[Request], thread_count: int = 1) -> Counter[str]:
    """Counts "failure" and "miss". A miss is followed by a set. A key's requests stay in order."""
    data = memoryview(os.urandom(max((size for _, _, size in requests), default=0)))
    events: list[str] = []
    key_locks = [threading.Lock() for _ in range(1024)]
    queue_lock = threading.Lock()
    queue = deque(requests)

    def run_thread(_: int) -> None:
        buffer = bytearray(len(data))
        while True:
            with contextlib.ExitStack() as stack:
                with queue_lock:
                    if not queue:
                        return
                    operation, key, size = queue.popleft()
                    stack.enter_context(key_locks[hash(key) % len(key_locks)])
                if operation == "delete":
                    cache.delete(key)
                elif operation == "set" or cache.get_into(key, buffer) is None:
                    if operation == "get":
                        events.append("miss")
                    try:
                        cache.set(key, data[:size])
                    except stripecache.Error:
                        events.append("failure")

    with stripecache.Client(address) as cache, ThreadPoolExecutor(thread_count) as executor:
        list(executor.map(run_thread, range(thread_count)))
    return Counter(events)


class MeasuredCluster(Cluster):
    """A running local cluster, and a generator of objects for it."""

    def __init__(self, directory: Path, scale_divisor: int = 1, seed: int = 1) -> None:
        super().__init__(directory)
        self.pids: list[int] = [node["pid"] for node in self.read_description()["nodes"]]
        self.memory_bytes: int = self.get_status()["nodes"][0]["memory_bytes"]
        # In logical bytes, at the coding overhead of the widest stripe with m = 3.
        width = min(len(self.pids), 13)
        self.capacity = self.memory_bytes * len(self.pids) * (width - 3) / width
        self.min_size = MIB / scale_divisor
        self.random = random.Random(seed)
        self.keys = (f"features/{index:09}" for index in itertools.count())

    def generate_sets(self, total: float, low: float = 1, high: float = 64) -> list[Request]:
        """Returns sets of `total` bytes, log-uniform from `low` to `high` times the minimum."""
        requests = []
        while total > 0:
            size = int(self.min_size * low * (high / low) ** self.random.random())
            requests.append(("set", next(self.keys), size))
            total -= size
        return requests

    def apply_requests(self, requests: list[Request]) -> Counter[str]:
        """Runs `requests` on several processes. Those of one key stay in order."""
        shares: list[list[Request]] = [[] for _ in range(WORKER_COUNT)]
        for request in requests:
            shares[hash(request[1]) % WORKER_COUNT].append(request)
        with multiprocessing.Pool(WORKER_COUNT) as pool:
            counts = pool.starmap(apply_requests, [(self.address, share) for share in shares])
        return sum(counts, Counter())

    def measure_memory(self) -> Figures:
        status = self.get_status()
        pss = sum(read_process_bytes(pid, "smaps_rollup", "Pss") for pid in self.pids)
        resident = sum(read_process_bytes(pid, "status", "VmRSS") for pid in self.pids)
        peak = max(read_process_bytes(pid, "status", "VmHWM") for pid in self.pids)
        names = ["object_count", "logical_bytes", "coded_bytes", "evicted_object_count"]
        return {name: status[name] for name in names} | {
            "pss_bytes": pss,
            "pss_per_coded_byte": pss / max(status["coded_bytes"], 1),
            "pss_share_of_limit": pss / self.memory_bytes / len(self.pids),
            "resident_share_of_limit": resident / self.memory_bytes / len(self.pids),
            "highest_peak_share_of_limit": peak / self.memory_bytes,
            # Zero if every stripe is whole and no chunk is left over.
            "surplus_chunk_bytes": sum(node["chunk_bytes"] for node in status["nodes"])
            - status["coded_bytes"],
        }

    def measure_settled_memory(self, timeout: float = 120) -> Figures:
        """Waits until no chunk is left over and Pss has stopped falling."""
        start = time.monotonic()
        previous = self.measure_memory()
        while True:
            time.sleep(3)
            figures = self.measure_memory() | {"settling_seconds": time.monotonic() - start}
            is_falling = figures["pss_bytes"] < 0.999 * previous["pss_bytes"]
            is_settled = figures["surplus_chunk_bytes"] == 0 and not is_falling
            if is_settled or figures["settling_seconds"] > timeout:
                return figures
            previous = figures


def measure_fill(cluster: MeasuredCluster) -> Figures:
    """Stores 47 logical bytes for each 75 bytes of memory, as the scaled profile does."""
    sets = cluster.generate_sets(47 / 75 * cluster.memory_bytes * len(cluster.pids))
    return {
        "failed_sets": cluster.apply_requests(sets)["failure"]
    } | cluster.measure_settled_memory()


def measure_churn(cluster: MeasuredCluster) -> Figures:
    """Writes five times the capacity with a shifting size mix, and then deletes half."""
    sets = []
    for low, high in [(1, 64), (32, 64), (1, 16), (8.01, 8.02), (1, 64)]:
        sets += cluster.generate_sets(cluster.capacity, low, high)
    figures: Figures = {"sets": len(sets), "failed_sets": cluster.apply_requests(sets)["failure"]}
    figures["at_last_write"] = cluster.measure_memory()
    figures["after_churn"] = cluster.measure_settled_memory()
    with stripecache.Client(cluster.address) as cache:
        cluster.apply_requests([("delete", key, 0) for key in cache.list_keys()[::2]])
    return figures | {"after_deleting_half": cluster.measure_settled_memory()}


def measure_small_values(cluster: MeasuredCluster) -> Figures:
    """Returns the growth of Pss per logical byte, by value size."""
    figures = {}
    previous = cluster.measure_settled_memory()
    for size in [1_000_000, 100_000, 10_000, 1000, 100]:
        count = min(30_000, int(cluster.capacity / 10 / size))
        cluster.apply_requests([("set", next(cluster.keys), size) for _ in range(count)])
        current = cluster.measure_settled_memory()
        figures[str(size)] = {
            name: (current[name] - previous[name]) / (count * size)
            for name in ["coded_bytes", "pss_bytes"]
        }
        previous = current
    return figures


def measure_single_gets(cluster: MeasuredCluster) -> Figures:
    """Writes three times the capacity. A new process gets each object once, and then exits."""

    def get_and_exit(key: str) -> None:
        reader = stripecache.Client(cluster.address)
        reader.get(key)
        os._exit(0)  # Unlike close(), does not confirm the last bytes.

    peak_bytes = 0
    with stripecache.Client(cluster.address) as cache:
        for _ in range(6):
            for _, key, size in cluster.generate_sets(cluster.capacity / 2, 1, 8):
                cache.set(key, os.urandom(size))
                process = multiprocessing.Process(target=get_and_exit, args=(key,))
                process.start()
                process.join()
            peak_bytes = max(peak_bytes, *map(sample_physical_bytes, cluster.pids))
    return {"highest_physical_share_of_limit": peak_bytes / cluster.memory_bytes}


def signal_processes(pids: Iterable[int], signal_number: int) -> None:
    for pid in pids:
        os.kill(pid, signal_number)


@contextlib.contextmanager
def start_threads(
    function: Callable[[int], object], process_count: int, thread_count: int
) -> Iterator[list[int]]:
    """Runs function(index) on threads of new processes. Yields their pids, and then kills them."""

    def run_process(first_index: int) -> None:
        for index in range(first_index, first_index + thread_count):
            threading.Thread(target=function, args=(index,)).start()
        signal.pause()

    processes = [
        multiprocessing.Process(target=run_process, args=(index * thread_count,))
        for index in range(process_count)
    ]
    with contextlib.ExitStack() as stack:
        for process in processes:
            process.start()
            stack.callback(process.join)
            stack.callback(process.kill)
        yield [process.pid for process in processes if process.pid]


def measure_pressure(
    cluster: MeasuredCluster, upload_count: int = 200, reader_count: int = 1000
) -> Figures:
    """Stalls readers of a full cache, starts uploads at once, and kills a fifth of those."""
    size = int(64 * cluster.min_size)
    cluster.apply_requests(cluster.generate_sets(1.1 * cluster.capacity, 64, 64))
    figures: Figures = {"before": cluster.measure_settled_memory()}
    cache = stripecache.Client(cluster.address, timeout=60)
    keys = cache.list_keys()
    data = os.urandom(size)
    # The state of each reader: 1 when it has connected, and 2 when it starts its get.
    reader_states = multiprocessing.RawArray("b", reader_count)
    are_nodes_paused = multiprocessing.RawArray("b", 1)
    # Not a barrier, because a killed process could keep its lock.
    may_upload = multiprocessing.RawArray("b", 1)
    outcomes = multiprocessing.RawArray("b", upload_count)

    def read_object(index: int) -> None:
        reader = stripecache.Client(cluster.address, timeout=60)
        reader.stat(keys[index % len(keys)])  # Opens the connections.
        reader_states[index] = 1
        wait_until(lambda: are_nodes_paused[0])
        reader_states[index] = 2
        reader.get_into(keys[index % len(keys)], mmap.mmap(-1, size))

    def upload_object(index: int) -> None:
        while not may_upload[0]:
            time.sleep(0.01)
        try:
            cache.set(f"upload/{index}", data)
            outcomes[index] = 1
        except stripecache.Error:
            outcomes[index] = -1

    with (
        start_threads(read_object, reader_count // 20, 20) as readers,
        start_threads(upload_object, 10, upload_count // 10) as writers,
    ):
        # The nodes are paused while the requests arrive, so that no reader receives a byte.
        wait_until(lambda: min(reader_states) == 1)
        signal_processes(cluster.pids, signal.SIGSTOP)
        are_nodes_paused[0] = True
        wait_until(lambda: min(reader_states) == 2)
        time.sleep(0.5)
        signal_processes(readers, signal.SIGSTOP)
        signal_processes(cluster.pids, signal.SIGCONT)

        may_upload[0] = True
        start = time.monotonic()
        while not any(outcomes):
            time.sleep(0.001)
        signal_processes(writers[:2], signal.SIGKILL)
        killed_count = upload_count // 5
        wait_until(lambda: all(outcomes[killed_count:]))
        figures |= {
            "upload_seconds": time.monotonic() - start,
            "killed_sets": outcomes[:killed_count].count(0),
            "failed_sets": outcomes[killed_count:].count(-1),
            "bytes_offered_to_readers": sum(
                node["sent_bytes"] for node in cluster.get_status()["nodes"]
            ),
            "after": cluster.measure_settled_memory(),
        }
    return figures


def count_lru_misses(requests: list[Request], capacity: float) -> int:
    sizes: OrderedDict[str, int] = OrderedDict()
    used = miss_count = 0
    for operation, key, size in requests:
        if key not in sizes:
            miss_count += operation == "get"
            sizes[key] = size
            used += size
        sizes.move_to_end(key)
        while used > capacity:
            used -= sizes.popitem(last=False)[1]
    return miss_count


def compare_with_lru(cluster: MeasuredCluster, requests: list[Request]) -> Figures:
    """The simulated LRU has the cluster's memory and no overhead but that of coding."""
    return {
        "gets": sum(operation == "get" for operation, _, _ in requests),
        "misses": apply_requests(cluster.address, requests, thread_count=4)["miss"],
        "lru_misses": count_lru_misses(requests, cluster.capacity),
    }


def measure_zipf_with_scans(cluster: MeasuredCluster) -> Figures:
    """Gets four times the capacity with Zipf 0.9 popularity, between scans of one capacity."""
    gets = [("get", key, size) for _, key, size in cluster.generate_sets(4 * cluster.capacity)]
    weights = [rank**-0.9 for rank in range(1, len(gets) + 1)]
    requests = []
    for _ in range(4):
        requests += cluster.generate_sets(cluster.capacity)
        requests += cluster.random.choices(gets, weights, k=5 * len(gets) // 2)
    return compare_with_lru(cluster, requests)


def measure_read_after_write(cluster: MeasuredCluster) -> Figures:
    """Gets each new object 1 to 4 times, while half a capacity of later ones is written."""
    sets = cluster.generate_sets(5 * cluster.capacity)
    gets = sorted(
        (index + cluster.random.uniform(0, len(sets) / 10), ("get", key, size))
        for index, (_, key, size) in enumerate(sets)
        for _ in range(cluster.random.randint(1, 4))
    )
    timed_sets = [(float(index), request) for index, request in enumerate(sets)]
    return compare_with_lru(cluster, [request for _, request in heapq.merge(timed_sets, gets)])


SCENARIOS: dict[str, Callable[[MeasuredCluster], Figures]] = {
    "fill": measure_fill,
    "churn": measure_churn,
    "small-values": measure_small_values,
    "single-gets": measure_single_gets,
    "pressure": measure_pressure,
    "zipf-with-scans": measure_zipf_with_scans,
    "read-after-write": measure_read_after_write,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("--nodes", type=int, default=32)
    parser.add_argument("--memory", default="375MB")
    parser.add_argument("--scale-divisor", type=int, default=1)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    options = [
        f"--nodes={arguments.nodes}",
        f"--memory={arguments.memory}",
        f"--scale-divisor={arguments.scale_divisor}",
    ]
    with start_cluster(*options) as cluster:
        measured = MeasuredCluster(cluster.directory, arguments.scale_divisor, arguments.seed)
        print(json.dumps(SCENARIOS[arguments.scenario](measured), indent=2))


if __name__ == "__main__":
    main()
