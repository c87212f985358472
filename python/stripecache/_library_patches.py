"""Finds the user's code that is assigned to an installed module or class, or registered there."""

import atexit
import functools
import operator
import sys
from collections.abc import Iterator, Mapping
from itertools import chain
from types import FunctionType, MethodType
from typing import Any

from stripecache._packages import IMMUTABLE_TYPE_FLAG, identify_module

# Interactive shells and test runners assign to these, and a key has the built-ins that it names.
OMITTED_MODULES = frozenset({"builtins", "sys", __package__})
MAX_REGISTRY_SIZE = 1024


def is_user_module(name: object) -> bool:
    """Code that a library generates has no module, and Cython's runtime has no file."""
    has_file = type(name) is str and "__file__" in getattr(sys.modules.get(name), "__dict__", ())
    return name == "__main__" or (has_file and identify_module(name) is None)


def is_user_code(value: Any) -> bool:
    cls = type(value)
    if cls is FunctionType:
        return is_user_module(value.__globals__.get("__name__"))
    if cls in (MethodType, classmethod, staticmethod):
        return is_user_code(value.__func__)
    if cls in (functools.partial, functools.partialmethod, functools.cached_property):
        return is_user_code(value.func)
    if cls is property:
        return is_user_code(value.fget)
    return is_user_module((value if issubclass(cls, type) else cls).__module__)


def find_namespaces(module_names: frozenset[str]) -> Iterator[tuple[str, Mapping[Any, object]]]:
    """Yields those of the modules and of their classes, and the public dicts in the classes."""
    classes: dict[int, type] = {}
    for name in sorted(module_names):
        namespace = getattr(sys.modules.get(name), "__dict__", {})
        yield name, namespace
        for value in list(namespace.values()):
            if issubclass(type(value), type):
                classes |= {id(cls): cls for cls in value.__mro__}
    for cls in classes.values():
        if not cls.__flags__ & IMMUTABLE_TYPE_FLAG and identify_module(cls.__module__):
            yield cls.__name__, vars(cls)
            for name, value in list(vars(cls).items()):
                is_registry = type(value) is dict and len(value) <= MAX_REGISTRY_SIZE
                if is_registry and not name.startswith("_"):
                    yield f"{cls.__name__}.{name}", value


class PatchScan:
    """The patches of some modules, and a snapshot that shows when to search them again."""

    def __init__(self, module_names: frozenset[str]) -> None:
        namespaces = list(find_namespaces(module_names))
        self.views = [namespace.values() for _, namespace in namespaces]
        self.snapshot = self.read_values()
        self.patches = [
            (f"{owner}.{getattr(key, '__name__', key)}", value)
            for owner, namespace in namespaces
            for key, value in list(namespace.items())
            if is_user_code(value)
        ]

    def read_values(self) -> list[object]:
        return list(chain.from_iterable(self.views))

    def is_unchanged(self) -> bool:
        values = self.read_values()
        return len(values) == len(self.snapshot) and all(map(operator.is_, values, self.snapshot))


@functools.lru_cache(maxsize=256)
def get_last_scan(module_names: frozenset[str]) -> list[PatchScan]:
    return [PatchScan(module_names)]


# DuckDB crashes at exit if the variables of its module outlive the interpreter.
atexit.register(get_last_scan.cache_clear)


def find_library_patches(used_names: set[str]) -> list[tuple[str, object]]:
    """`used_names` has "module." for each installed module that the code references."""
    module_names = frozenset(
        name[:-1]
        for name in used_names
        if name.endswith(".") and name.partition(".")[0] not in OMITTED_MODULES
    )
    if not module_names:
        return []
    scans = get_last_scan(module_names)
    if not scans[0].is_unchanged():
        scans[0] = PatchScan(module_names)
    return scans[0].patches
