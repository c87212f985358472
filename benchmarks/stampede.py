"""Times get_or_compute when 100 processes miss one key at once.

Run it after `make build`: PYTHONPATH=build/python python3 benchmarks/stampede.py
"""

import multiprocessing
import os
import signal
import time

from runner import format_median_and_worst, format_table, start_cluster

import stripecache

PROCESS_COUNT = 100
ROUND_COUNT = 5
# Ends just after a renewal, which is the worst moment for the holder to die.
COMPUTE_SECONDS = 2.1


def run_stampede(cache: stripecache.Client, key: str, failure: str) -> list[float]:
    """Returns the number of computations, the takeover time and the last waiter's delay."""
    fork = multiprocessing.get_context("fork")
    barrier = fork.Barrier(PROCESS_COUNT)
    computation_count = fork.Value("i")
    start_times, return_times = fork.Array("d", PROCESS_COUNT), fork.Array("d", PROCESS_COUNT)

    def compute() -> bytes:
        with computation_count.get_lock():
            index = computation_count.value
            computation_count.value += 1
        start_times[index] = time.monotonic()
        time.sleep(COMPUTE_SECONDS)
        if index == 0 and failure == "kill":
            os.kill(os.getpid(), signal.SIGKILL)
        if index == 0 and failure == "exception":
            raise SystemExit
        return b"result"

    def request_value(index: int) -> None:
        barrier.wait()
        assert cache.get_or_compute(key, compute) == b"result"
        return_times[index] = time.monotonic()

    processes = [fork.Process(target=request_value, args=[index]) for index in range(PROCESS_COUNT)]
    for process in processes:
        process.start()
    for process in processes:
        process.join()
    assert return_times[:].count(0) == (failure != "none")
    last_start_time = max(start_times[:])
    takeover_time = max(0, last_start_time - start_times[0] - COMPUTE_SECONDS)
    waiter_delay = max(return_times[:]) - last_start_time - COMPUTE_SECONDS
    return [computation_count.value, takeover_time, waiter_delay]


def main() -> None:
    rows = []
    with start_cluster("--nodes=16") as cluster, stripecache.Client(cluster.address) as cache:
        for failure in "none", "exception", "kill":
            rounds = [
                run_stampede(cache, f"{failure}/{index}", failure) for index in range(ROUND_COUNT)
            ]
            rows.append([failure, *map(format_median_and_worst, zip(*rounds, strict=True))])
    print(format_table(["failure", "computations", "takeover, s", "last waiter, s"], rows))


if __name__ == "__main__":
    main()
