"""Delays a fork until the conversions of other threads have ended.

A first conversion imports modules, as do the libraries that it calls. A child that is forked
meanwhile inherits their import locks without the thread that would release them.
"""

from __future__ import annotations

import logging  # noqa: F401  Imports take its lock, so its fork handler must run after this one.
import os
import threading
import weakref

registry_lock = threading.RLock()
conversion_locks: weakref.WeakSet[threading.RLock] = weakref.WeakSet()
locks_held_for_fork: list[threading.RLock] = []


class ThreadState(threading.local):
    def __init__(self) -> None:
        self.conversion_lock = threading.RLock()
        with registry_lock:
            conversion_locks.add(self.conversion_lock)


thread_state = ThreadState()


def get_conversion_lock() -> threading.RLock:
    """Returns the calling thread's own lock, which only a fork contends for."""
    return thread_state.conversion_lock


def acquire_conversion_locks() -> None:
    registry_lock.acquire()
    for lock in list(conversion_locks):
        lock.acquire()
        locks_held_for_fork.append(lock)


def release_conversion_locks() -> None:
    while locks_held_for_fork:
        locks_held_for_fork.pop().release()
    registry_lock.release()


os.register_at_fork(
    before=acquire_conversion_locks,
    after_in_parent=release_conversion_locks,
    after_in_child=release_conversion_locks,
)
