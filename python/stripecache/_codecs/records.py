"""Dataclasses and named tuples, stored as the name of their class and their attributes.

The writer chooses the class, so decoding imports no module and calls no method of the class.
"""

import abc
import contextlib
import functools
import sys
from collections.abc import Iterable
from types import FunctionType, GetSetDescriptorType, MemberDescriptorType
from typing import Any

HEAP_TYPE_FLAG = 1 << 9
# The file name of the methods that the dataclasses module generates.
GENERATED_FILE_NAME = "<string>"


def merge_class_attributes(record_class: type) -> dict[str, Any]:
    return {name: x for base in reversed(record_class.__mro__) for name, x in vars(base).items()}


def is_record_class(candidate: type) -> bool:
    attributes = merge_class_attributes(candidate)
    return ("_fields" if issubclass(candidate, tuple) else "__dataclass_fields__") in attributes


def find_loaded_class(module_name: str, qualified_name: str) -> type | None:
    """Reads only dictionaries, because an attribute of a lazy module can import another."""
    found: Any = sys.modules.get(module_name)
    for name in qualified_name.split("."):
        try:
            found = object.__getattribute__(found, "__dict__").get(name)
        except AttributeError:
            return None
    return found if type(found) in (type, abc.ABCMeta) else None


def is_user_method(method: object) -> bool:
    if isinstance(method, FunctionType):
        return method.__code__.co_filename != GENERATED_FILE_NAME
    return type(method) is not type(object.__hash__)


class RecordLayout:
    """Raises TypeError unless instances of `record_class` can be built without running its code."""

    def __init__(self, record_class: type) -> None:
        self.record_class = record_class
        self.is_tuple = issubclass(record_class, tuple)
        self.attributes = merge_class_attributes(record_class)
        self.fields = list(self.attributes["_fields" if self.is_tuple else "__dataclass_fields__"])
        self.slots = {
            name: x for name, x in self.attributes.items() if type(x) is MemberDescriptorType
        }
        if problem := self.find_problem():
            raise TypeError(f"the class {record_class.__qualname__} {problem}")

    def find_problem(self) -> str | None:
        attributes = self.attributes
        bases = set(self.record_class.__mro__) - {object, tuple}
        if not all(base.__flags__ & HEAP_TYPE_FLAG for base in bases):
            return "has a built-in base class with state of its own"
        if "__del__" in attributes:
            return "defines __del__, which a reader would run on the writer's data"
        if "__call__" in attributes:
            return "defines __call__, so a writer could store it where a reader expects a function"
        # A set or the keys of a dict call these during decoding.
        is_hashable = attributes["__hash__"] is not None
        names = ("__hash__", "__eq__", "__getattr__") if is_hashable else ()
        for name in "__getattribute__", *names:
            if name in attributes and is_user_method(attributes[name]):
                return f"defines {name}, which a reader would run on the writer's data"
        fields = attributes.get("__dataclass_fields__", {}).values()
        if is_hashable and any(x.compare and x.hash is False for x in fields):
            return "compares a field that it does not hash, which can have its own __eq__"
        descriptor_types = GetSetDescriptorType, MemberDescriptorType
        for name in "__dict__", *(() if self.is_tuple else self.fields):
            attribute_type = type(attributes.get(name))
            if hasattr(attribute_type, "__get__") and attribute_type not in descriptor_types:
                return f"computes {name} with a descriptor"
        return None

    def check_attribute_name(self, name: object) -> None:
        if type(name) is not str:
            raise TypeError(f"an attribute name has the type {type(name).__name__}")
        attribute_type = type(self.attributes.get(name))
        is_state = attribute_type in (functools.cached_property, MemberDescriptorType)
        if hasattr(attribute_type, "__get__") and not is_state:
            raise TypeError(f"an attribute hides the method {self.record_class.__name__}.{name}")

    def read_state(self, record: Any) -> object:
        state = dict(getattr(record, "__dict__", {}))
        state.pop("__orig_class__", None)  # From a call such as Box[int](1).
        if self.is_tuple:
            if state:
                raise TypeError(
                    f"the {type(record).__qualname__} has attributes besides its fields"
                )
            return tuple(tuple.__iter__(record))
        for name in state:
            self.check_attribute_name(name)
        for name, slot in self.slots.items():
            with contextlib.suppress(AttributeError):  # The slot is empty.
                state[name] = slot.__get__(record)
        return state

    def build_record(self, state: Any) -> object:
        if self.is_tuple:
            if type(state) is not tuple or len(state) != len(self.fields):
                raise ValueError(f"a stored value does not have the fields {self.fields}")
            return tuple.__new__(self.record_class, state)
        record: object = object.__new__(self.record_class)
        for name, value in dict.items(state):
            self.check_attribute_name(name)
            if name in self.slots:
                self.slots[name].__set__(record, value)
            else:
                vars(record)[name] = value
        return record


def encode_records(records: list[Any]) -> tuple[list[object], Iterable[object]]:
    """Returns the description of their common class, and the state of each."""
    record_class = type(records[0])
    module_name, name = record_class.__module__, record_class.__qualname__
    if find_loaded_class(module_name, name) is not record_class:
        raise TypeError(
            f"objects of type {name} are not supported, because a reader cannot find the class as "
            f"{module_name}.{name}: define it at the top level of a module, without a metaclass"
        )
    layout = RecordLayout(record_class)
    # A child of multiprocessing has the main module under both names.
    module_name = "__main__" if module_name == "__mp_main__" else module_name
    return [module_name, name, layout.fields], map(layout.read_state, records)


def decode_records(description: list[Any], states: Iterable[object]) -> list[object]:
    module_name, name, fields = description
    record_class = find_loaded_class(module_name, name)
    if record_class is None or not is_record_class(record_class):
        raise ValueError(
            f"this process has not loaded the dataclass or named tuple {module_name}.{name}: "
            "import or define it before the read"
        )
    layout = RecordLayout(record_class)
    if layout.fields != fields:
        raise ValueError(
            f"{module_name}.{name} was stored with the fields {fields}, but has {layout.fields}"
        )
    return list(map(layout.build_record, states))
