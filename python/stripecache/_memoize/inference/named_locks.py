"""Finds the locks that code names, including those in the variables that a key ignores."""

import contextlib
import functools
import sys
import threading
from collections.abc import Iterable, Iterator
from types import (
    BuiltinFunctionType,
    FunctionType,
    MemberDescriptorType,
    ModuleType,
    SimpleNamespace,
)
from typing import Any

from stripecache._codecs.conversions import Types
from stripecache._memoize.hashing.code_summary import UserFunction
from stripecache._memoize.hashing.definitions import list_closure_readers, read_defaults
from stripecache._memoize.inference.held_locks import unwrap_condition
from stripecache._memoize.inference.library_patches import is_user_module

MUTEX_TYPES = type(threading.Lock()), type(threading.RLock())
LOCK_TYPES = *MUTEX_TYPES, threading.Semaphore
PROCESS_LOCK_TYPES = (
    Types("multiprocessing.synchronize", "SemLock", True),
    Types("multiprocessing.managers", "AcquirerProxy", True),
    Types("distributed", "Lock Semaphore"),
)
FILE_LOCK_PACKAGES = frozenset(
    {"fasteners", "filelock", "flufl", "locket", "lockfile", "portalocker"}
)
FILE_LOCK_FUNCTIONS = frozenset({"flock", "lockf"})
QUEUE_TYPES = (
    Types("queue", "Queue SimpleQueue", True),
    Types("multiprocessing.queues", "Queue SimpleQueue", True),
)
EXECUTOR_TYPES = Types("concurrent.futures.thread", "ThreadPoolExecutor", True)
WAITING_METHODS = frozenset({"get", "get_nowait", "join", "result", "wait"})


@functools.lru_cache(maxsize=1024)
def is_process_lock_type(cls: type) -> bool:
    return any(types.contains_type(cls) for types in PROCESS_LOCK_TYPES)


def select_locks(values: Iterable[Any]) -> Iterator[Any]:
    """Yields the `values` that can exclude other threads, and the lock of each condition."""
    for value in map(unwrap_condition, values):
        cls: Any = type(value)
        if issubclass(cls, LOCK_TYPES) or (
            is_process_lock_type(cls) and threading.active_count() > 1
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


def find_named_values(roots: Iterable[object], names: set[str]) -> list[Any]:
    """Follows the attributes and the dict keys that are in `names`, starting from `roots`."""
    pending = list(roots)
    visited: dict[int, object] = {}
    while pending:
        if id(value := pending.pop()) not in visited:
            visited[id(value)] = value
            pending += read_named_members(value, names)
    return list(visited.values())


def list_reachable_functions(entries: list[UserFunction], called_name: str) -> list[UserFunction]:
    """A key has every method of a class. This omits those that no reachable code names."""
    names = {called_name}
    reachable: list[UserFunction] = []

    def is_reachable(entry: UserFunction) -> bool:
        scope, _, name = entry.function.__qualname__.rpartition(".")
        return not scope or scope.endswith(">") or name.startswith(("__", "<")) or name in names

    while len(reachable) < len(reachable := list(filter(is_reachable, entries))):
        names.update(*(x.names.union(x.analysis.strings) for x in reachable))
    return reachable


def find_unused_locks(owners: list[Any], entries: list[UserFunction], called_name: str) -> set[Any]:
    """Returns the locks that only unreachable methods load, such as a limit of pending tasks."""

    def find_loaded_locks(functions: list[UserFunction]) -> set[Any]:
        names = {name for x in functions for name in (*x.analysis.order_uses, *x.analysis.strings)}
        variables = (x for entry in functions for x in read_function_variables(entry))
        return set(select_locks(find_named_values([*owners, *variables], names)))

    return find_loaded_locks(entries) - find_loaded_locks(
        list_reachable_functions(entries, called_name)
    )


def is_file_lock(value: Any) -> bool:
    """Also returns True for a module, a class or a function that provides one."""
    cls = type(value)
    if cls is BuiltinFunctionType:
        return value.__name__ in FILE_LOCK_FUNCTIONS
    if cls is ModuleType:
        module = value.__name__
    else:
        definition = value if cls is FunctionType or issubclass(cls, type) else cls
        module = getattr(definition, "__module__", None)
    return str(module).partition(".")[0] in FILE_LOCK_PACKAGES


def has_unacquirable_lock(values: list[Any], entries: list[UserFunction], called_name: str) -> bool:
    """Returns whether the code can exclude threads with a file lock, a queue or a single worker."""
    entries = list_reachable_functions(entries, called_name)
    names = set[str]().union(*(entry.names for entry in entries))
    variables = [x for entry in entries for x in read_function_variables(entry)]
    if not names.isdisjoint(FILE_LOCK_FUNCTIONS) or any(map(is_file_lock, values + variables)):
        return True
    classes = set(map(type, values))
    can_wait = names & {"put", "put_nowait"} and names & WAITING_METHODS
    if can_wait and any(types.contains_type(cls) for types in QUEUE_TYPES for cls in classes):
        return True
    executor_classes = set(filter(EXECUTOR_TYPES.contains_type, classes))
    return any(type(x) in executor_classes and x._max_workers == 1 for x in values)
