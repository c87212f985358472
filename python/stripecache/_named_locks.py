"""Finds the locks that code names, including those in the variables that a key ignores."""

import contextlib
import sys
import threading
from collections.abc import Iterable, Iterator
from types import MemberDescriptorType, ModuleType, SimpleNamespace
from typing import Any

from stripecache._code_summary import UserFunction
from stripecache._conversions import Types
from stripecache._definitions import list_closure_readers, read_defaults
from stripecache._held_locks import unwrap_condition
from stripecache._library_patches import is_user_module

LOCK_TYPES = type(threading.Lock()), type(threading.RLock()), threading.Semaphore
PROCESS_LOCK_TYPES = Types("multiprocessing.synchronize", "SemLock", True)


def select_locks(values: Iterable[Any]) -> Iterator[Any]:
    """Yields the `values` that can exclude other threads, and the lock of each condition."""
    for value in map(unwrap_condition, values):
        cls = type(value)
        if issubclass(cls, LOCK_TYPES) or (
            PROCESS_LOCK_TYPES.contains_type(cls) and threading.active_count() > 1
        ):
            yield value


def read_function_variables(entry: UserFunction) -> Iterator[object]:
    function, analysis = entry.function, entry.analysis
    yield from (function.__globals__.get(x.variable) for x in analysis.global_references)
    yield from (read_value() for read_value in list_closure_readers(function).values())
    yield from read_defaults(function).values()
    yield from (sys.modules.get(statement.module) for statement in analysis.imports)


def read_named_members(value: Any, names: set[str]) -> Iterator[object]:
    """Runs no code of `value`. Omits the attributes of libraries, whose locks are their own."""
    cls = type(value)
    if cls is dict:
        yield from (value.get(name) for name in value.keys() & names)
    elif cls is SimpleNamespace or (
        cls is ModuleType and is_user_module(vars(value).get("__name__"))
    ):
        yield from read_named_members(vars(value), names)
    elif issubclass(cls, type):
        for base in value.__mro__:
            if is_user_module(vars(base).get("__module__")):
                yield from read_named_members(dict(vars(base)), names)
    elif is_user_module(vars(cls).get("__module__")):
        with contextlib.suppress(AttributeError):
            yield from read_named_members(object.__getattribute__(value, "__dict__"), names)
        for member in read_named_members(cls, names):
            with contextlib.suppress(AttributeError, TypeError):  # A slot can be unassigned.
                yield member.__get__(value) if type(member) is MemberDescriptorType else member


def find_named_locks(roots: Iterable[object], names: set[str]) -> set[Any]:
    """Follows the attributes and the dict keys that are in `names`, starting from `roots`."""
    pending = list(roots)
    visited: dict[int, object] = {}
    while pending:
        if id(value := pending.pop()) not in visited:
            visited[id(value)] = value
            pending += read_named_members(value, names)
    return set(select_locks(visited.values()))
