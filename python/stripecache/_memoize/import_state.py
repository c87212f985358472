"""What memoize must know of the process at the import of stripecache. Changes nothing."""

import os
import random
import time
from pathlib import Path


def get_process_start_time() -> float:
    """Returns a Unix time, rounded up to a clock tick."""
    start_ticks = int(Path("/proc/self/stat").read_bytes().rpartition(b")")[2].split()[19]) + 1
    boot_time = time.time() - time.clock_gettime(time.CLOCK_BOOTTIME)
    return boot_time + start_ticks / os.sysconf("SC_CLK_TCK")


# A forked process has the modules that its parent loaded.
PROCESS_START_TIME = get_process_start_time()
# A state shows that it has no seed only before its first draw.
INITIAL_RANDOM_STATE = random.getstate()
