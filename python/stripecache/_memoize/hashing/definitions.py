"""Reads the parts of functions and classes that determine their behavior."""

import contextlib
import dataclasses
import functools
import inspect
import re
import sys
import types
from collections.abc import Iterator
from importlib import import_module
from types import FunctionType, SimpleNamespace
from typing import Any

from stripecache._memoize.hashing.packages import identify_module

UNBOUND = object()  # The value of a variable that is not assigned.
PLAIN_ATTRIBUTE_GETTERS: tuple[object, ...] = (
    object.__getattribute__,
    SimpleNamespace.__getattribute__,
)
# Users register accessors and namespaces on these classes, or assign methods to them.
EXTENSIBLE_CLASSES = {
    "pandas": ("DataFrame", "Series", "Index"),
    "polars": ("DataFrame", "LazyFrame", "Series", "Expr"),
    "xarray": ("Dataset", "DataArray", "DataTree"),
    "dask.dataframe": ("DataFrame", "Series", "Index"),
}
# Caches, source positions, and what the interpreter or a library derives from other attributes.
DERIVED_CLASS_ATTRIBUTE_PATTERN = re.compile(
    r"_abc_impl|__(dict|weakref|module|firstlineno|static_attributes|slotnames|abstractmethods"
    r"|annotations|annotate|annotate_func|annotations_cache|classdictcell|signature"
    r"|pydantic_(?!config__|fields__|decorators)\w+)__"
)


@functools.lru_cache(maxsize=4096)
def is_derived_attribute(name: str) -> bool:
    return DERIVED_CLASS_ATTRIBUTE_PATTERN.fullmatch(name) is not None


def get_annotations(definition: Any) -> dict[str, object]:
    try:
        return inspect.get_annotations(definition)
    except ValueError:  # Cython's function type has a descriptor of that name.
        return {}
    except NameError:  # Since Python 3.14, an annotation may contain an undefined name.
        library = import_module("annotationlib")
        return dict(library.get_annotations(definition, format=library.Format.STRING))


def resolve_forward_references(cls: Any) -> None:
    """Pydantic would do so at the first use of a model, and change the key during that call."""
    if vars(cls).get("__pydantic_complete__") is False and hasattr(cls, "model_rebuild"):
        with contextlib.suppress(Exception):  # The function gets the same one if it uses `cls`.
            cls.model_rebuild(raise_errors=False, _parent_namespace_depth=0)


def is_generated_by_enum(name: str, value: object) -> bool:
    if type(value) in (FunctionType, classmethod, staticmethod):
        return False
    is_native = isinstance(value, types.WrapperDescriptorType | types.MethodDescriptorType)
    return is_native or re.fullmatch(r"_[^_]\w*_|__doc__", name) is not None


def list_class_attributes(cls: Any) -> list[str]:
    """Returns the same names, in the same order, for a copy that cloudpickle made."""
    attributes = {
        name: value
        for name, value in sorted(vars(cls).items())
        if not is_derived_attribute(name) and type(value) is not types.MemberDescriptorType
    }
    # A generated docstring contains the addresses of default values.
    if f"{cls.__doc__}".startswith(f"{cls.__name__}(") and dataclasses.is_dataclass(cls):
        attributes.pop("__doc__", None)
    if "__attrs_attrs__" in attributes:  # Its code has a constant that depends on the hash seed.
        attributes.pop("__hash__", None)
    if "_is_protocol" in attributes:
        attributes.pop("__subclasshook__", None)
    if members := attributes.get("_member_map_"):
        attributes = {
            name: value
            for name, value in attributes.items()
            if name not in members and not is_generated_by_enum(name, value)
        }
        attributes["_member_map_"] = members
    return list(attributes)


def has_plain_attribute(value: Any, name: str) -> bool:
    """Returns whether reading the attribute runs no code that could read other attributes."""
    cls = type(value)
    is_plain = cls.__getattribute__ in PLAIN_ATTRIBUTE_GETTERS and cls.__dictoffset__ != 0
    return is_plain and name in vars(value) and not hasattr(type(find_member(cls, name)), "__get__")


def find_member(cls: type, name: str) -> object:
    return next((vars(base)[name] for base in cls.__mro__ if name in vars(base)), None)


def read_cell(cell: types.CellType) -> object:
    try:
        return cell.cell_contents
    except ValueError:
        return UNBOUND


def list_closure_readers(function: FunctionType) -> dict[str, functools.partial[Any]]:
    cells = zip(function.__code__.co_freevars, function.__closure__ or (), strict=True)
    return {name: functools.partial(read_cell, cell) for name, cell in cells}


def read_defaults(function: FunctionType) -> dict[str, Any]:
    names = function.__code__.co_varnames[: function.__code__.co_argcount]
    defaults = zip(reversed(names), reversed(function.__defaults__ or ()), strict=False)
    return dict(defaults) | (function.__kwdefaults__ or {})


def find_user_extensions(names: set[str]) -> Iterator[tuple[str, object]]:
    """Yields the user's functions and classes that EXTENSIBLE_CLASSES have under `names`."""
    if "pandas.get_calendar" in names:  # It finds each subclass by its name.
        for name, calendar in sorted(
            import_module("pandas.tseries.holiday").holiday_calendars.items()
        ):
            if identify_module(calendar.__module__) is None:
                yield name, calendar
    for module, class_names in EXTENSIBLE_CLASSES.items():
        for class_name in class_names if module in sys.modules else ():
            members = vars(getattr(sys.modules[module], class_name, object))
            for name in sorted(members.keys() & names):
                member = members[name]
                # The descriptors of Polars, and of pandas and xarray, have the class in these.
                member = getattr(member, "_ns", None) or getattr(member, "_accessor", member)
                member = member.fget if isinstance(member, property) else member
                is_definition = isinstance(member, (type, FunctionType))
                if is_definition and identify_module(member.__module__) is None:
                    yield f"{class_name}.{name}", member
