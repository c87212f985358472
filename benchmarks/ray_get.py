"""Prints the median time in ms of `ray.get` of a local array, with a read of each page.

The argument is the size in bytes. Ray runs in a network namespace that has only a loopback
interface, so this requires root.
"""

import os
import statistics
import subprocess
import sys
import time
from typing import Any

import numpy as np

PAGE_BYTES = 4096
GET_COUNT = 15


def read_each_page(array: Any) -> Any:
    array[::PAGE_BYTES].sum()
    return array


def main() -> None:
    if os.getpid() != 1:
        options = ["--net", "--ipc", "--pid", "--fork", "--kill-child", "--mount-proc"]
        os.execvp("unshare", ["unshare", *options, sys.executable, *sys.argv])
    subprocess.check_call(["ip", "link", "set", "lo", "up"])
    os.environ["RAY_USAGE_STATS_ENABLED"] = "0"
    import ray

    array = np.random.default_rng(1).integers(256, size=int(sys.argv[1]), dtype=np.uint8)
    ray.init(
        num_cpus=1,
        include_dashboard=False,
        object_store_memory=2 * array.nbytes + 2**27,
        logging_level="error",
        _node_ip_address="127.0.0.1",
    )
    reference = ray.put(array)
    durations = []
    for _ in range(GET_COUNT):
        start_time = time.perf_counter()
        read_each_page(ray.get(reference))
        durations.append(time.perf_counter() - start_time)
        if not np.array_equal(ray.get(reference), array):
            raise RuntimeError("ray.get returned a wrong array")
    print(1e3 * statistics.median(durations))


if __name__ == "__main__":
    main()
