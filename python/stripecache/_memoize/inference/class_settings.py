"""Finds the attributes of installed classes to which a program has assigned another scalar."""

import dis
import functools
import inspect
import itertools
import re
import sys
from collections.abc import Iterator
from types import CodeType
from typing import Any

LITERAL_TYPES = bool, bytes, float, int, str, type(None)
LITERAL_OPERATIONS = "LOAD_CONST", "LOAD_SMALL_INT"
COMPUTED_VALUE = object()


@functools.cache
def load_definitions(module_name: str) -> list[CodeType]:
    """Returns the code of the module's top-level class bodies, which Python has discarded."""
    try:
        spec: Any = sys.modules[module_name].__spec__
        constants = spec.loader.get_code(spec.name).co_consts
    except Exception:  # An extension has no code, and a loader can raise any exception.
        return []
    return [x for x in constants if type(x) is CodeType and not x.co_flags & inspect.CO_OPTIMIZED]


@functools.cache
def find_initial_values(module_name: str, class_name: str) -> dict[str, list[object]]:
    """Returns all values that the body of the class can assign to each name."""
    values: dict[str, list[object]] = {}
    for code in load_definitions(module_name):
        instructions = dis.get_instructions(code) if code.co_name == class_name else ()
        for load, store in itertools.pairwise(instructions):
            if store.opname == "STORE_NAME":
                is_literal = load.opname in LITERAL_OPERATIONS and not store.is_jump_target
                value = load.argval if is_literal else COMPUTED_VALUE
                values.setdefault(store.argval, []).append(value)
    return values


def is_assigned_by_library(cls: type, name: str) -> bool:
    """Such an attribute can be a counter or a flag of lazy initialization, or has no source."""
    try:
        source = inspect.getsource(sys.modules[cls.__module__])
    except (KeyError, OSError, TypeError):
        return True
    return re.search(rf"(?<!\bself)\.{re.escape(name)} *[-+|]?=(?!=)", source) is not None


def find_class_settings(cls: type) -> Iterator[tuple[str, object]]:
    """Yields each public scalar that differs from the literal in the body of `cls`."""
    for name, value in list(vars(cls).items()):
        if type(value) in LITERAL_TYPES and not name.startswith("_"):
            initial_values = find_initial_values(cls.__module__, cls.__qualname__).get(name)
            if (
                initial_values
                and value not in initial_values
                and COMPUTED_VALUE not in initial_values
                and not is_assigned_by_library(cls, name)
            ):
                yield f"{cls.__module__}.{cls.__qualname__}.{name}", value
