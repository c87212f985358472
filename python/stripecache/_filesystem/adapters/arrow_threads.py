"""Lets PyArrow's threads release a Python file system's objects before the interpreter exits.

A scan returns while its threads still hold files and buffers, whose destructors take the GIL. If
finalization begins meanwhile, CPython ends such a thread inside a destructor, which aborts the
process. PyArrow has no call that waits for its threads. See journal/bugs/abort-at-exit.md.
"""

import contextlib
import sys
import threading
import time
from pathlib import Path

MAX_WAIT_SECONDS = 1.0
POLL_INTERVAL_SECONDS = 0.001
# One poll is not atomic, so it can miss a task that passes from one thread to another.
IDLE_POLL_COUNT = 2


def has_other_runnable_thread() -> bool:
    """Includes a thread that waits for the GIL, since each read of a file releases that."""
    for directory in Path("/proc/self/task").glob("*"):
        with contextlib.suppress(OSError):  # The thread has ended.
            state = (directory / "stat").read_bytes().rpartition(b") ")[2][:1]
            if state in (b"R", b"D") and int(directory.name) != threading.get_native_id():
                return True
    return False


def wait_for_arrow_threads() -> None:
    if "pyarrow._fs" not in sys.modules:
        return
    deadline = time.monotonic() + MAX_WAIT_SECONDS
    idle_count = 0
    while idle_count < IDLE_POLL_COUNT and time.monotonic() < deadline:
        time.sleep(POLL_INTERVAL_SECONDS)
        idle_count = 0 if has_other_runnable_thread() else idle_count + 1
