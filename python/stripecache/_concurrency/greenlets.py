"""Waits for a lease without blocking the thread's other greenlets, one of which may hold it."""

import importlib
import sys
from collections.abc import Callable
from typing import Any

from stripecache import _native

# By package: the module whose `select` switches to other greenlets, with or without patching.
SELECT_MODULES = {"gevent": "gevent.select", "eventlet": "eventlet.green.select"}


def find_green_select() -> Callable[..., object] | None:
    names = (name for package, name in SELECT_MODULES.items() if package in sys.modules)
    return next((importlib.import_module(name).select for name in names), None)


def call_cooperatively(native_client: _native.Client, method: str, *arguments: object) -> Any:
    """Returns the result of a blocking method. An exception in the wait cancels the call."""
    if (select := find_green_select()) is None:
        return getattr(native_client, method)(*arguments)
    queue, outcomes = _native.CompletionQueue(), list[object]()
    try:
        getattr(native_client, f"start_{method}")(queue, outcomes.append, *arguments)
        while not outcomes:
            select([queue.fileno()], [], [])
            queue.run_callbacks()
        if isinstance(outcomes[0], BaseException):
            raise outcomes[0]
        return outcomes[0]
    finally:
        queue.cancel_all_calls()
        outcomes.clear()  # A traceback would keep the lease.
