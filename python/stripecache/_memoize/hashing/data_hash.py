"""Converts containers and objects to tokens that do not depend on the process."""

import copyreg
import datetime
import decimal
import enum
import functools
import marshal
import pathlib
import types
import uuid
from collections.abc import Collection, Iterator, Mapping
from itertools import chain, compress, count, repeat
from typing import Any, NamedTuple

from stripecache import _native
from stripecache._memoize.hashing.buffer_hash import hash_buffers
from stripecache._memoize.hashing.hash_descriptions import find_describer
from stripecache._memoize.hashing.packages import STANDARD_LIBRARY, identify_export, identify_module

SCALAR_TYPES = frozenset({type(None), bool, int, float, complex, str, bytes})
# The repr of these contains their whole state.
REPR_TYPES = frozenset(
    {datetime.date, datetime.timedelta, decimal.Decimal, uuid.UUID, pathlib.PosixPath, range}
)
# From this length, the elements of a container are processed by type, with built-in functions.
MIN_GROUPED_COUNT = 64
# Later versions encode whether a string is interned or has several references.
MARSHAL_VERSION = 2
# An unpickled SciPy distribution has a copy of the global generator, which only `rvs` reads.
OMITTED_STATE = {
    "scipy": ["_random_state"],
    "pandas": ["_cache"],
    "pyarrow": ["_stripecache_footer_guard"],
    "networkx": ["__networkx_cache__"],
    "sklearn": ["_stop_words_id"],
    "dask": [
        "_all_external_keys",
        "_cached_dict",
        "_dims",
        "_to_dict",
        "has_legacy_tasks",
        "key_dependencies",
    ],
}


class UnhashableError(TypeError):
    """`name` is the innermost variable or attribute that contains the value, for `ignore`."""

    def __init__(self, reason: str) -> None:
        super().__init__(reason)
        self.name = ""
        self.function_name = ""  # Of the function that references the value, if any.


class SetOrder(NamedTuple):
    token_index: int
    is_nested: bool  # In the value of its innermost variable or attribute.
    elements: Collection[object]
    sorted_elements: list[object]


def hash_scalars(values: list[Any]) -> bytes:
    return hash_buffers(marshal.dumps(values, MARSHAL_VERSION))


def hash_strings(values: list[str]) -> bytes:
    """One joined string is several times faster to encode, if its separators are unambiguous."""
    text = "\0".join(values)
    return hash_scalars([None, text] if text.count("\0") == len(values) - 1 else values)


def get_instance_attributes(value: object) -> dict[str, object]:
    """Returns __dict__ and the slots. A class's own __getstate__ could omit some of them."""
    state: Any = object.__getstate__(value)
    return {**(state[0] or {}), **state[1]} if isinstance(state, tuple) else dict(state or {})


@functools.lru_cache(maxsize=1024)
def has_native_state(cls: type) -> bool:
    if str(cls.__module__).startswith("_cython_"):  # Cython's function types have no __new__.
        return True
    constructors = (vars(base).get("__new__") for base in cls.__mro__[:-1])
    return any(isinstance(function, types.BuiltinFunctionType) for function in constructors)


def is_enum_internal(attribute_name: str) -> bool:
    return attribute_name.startswith("_") and attribute_name.endswith("_")


def is_omitted_state(cls: type, name: object) -> bool:
    package = cls.__module__.partition(".")[0]
    if name in OMITTED_STATE.get(package, ()):
        return True
    is_derived = package == "networkx" or (isinstance(name, str) and name.startswith("_"))
    return is_derived and isinstance(getattr(cls, str(name), None), functools.cached_property)


class DataHasher:
    """Appends to `tokens`: a scalar as itself, and other values as a tuple and then their parts.

    A subclass extends write_object for functions, classes and modules. An instance is used once.
    """

    def __init__(self) -> None:
        self.tokens: list[object] = []
        self.ignored_names: frozenset[str] = frozenset()
        self.strings: list[str] = []  # All that are not in an array or a table.
        # The position of each object's first token. The reference prevents the reuse of its id.
        self.visited: dict[object, tuple[object, object]] = {}
        self.named_ranges: list[tuple[int, int, str]] = []  # Of tokens; inner ones come first.
        self.last_named: tuple[str, object] = ("", None)
        self.set_orders: list[SetOrder] = []
        self.records_set_orders = True  # False inside the objects of libraries.

    def get_digest(self) -> bytes:
        return hash_scalars(self.tokens)

    def write_named(self, name: str, value: object) -> None:
        """Writes a variable or an attribute, whose `name` is for messages and for `ignore`."""
        start = len(self.tokens)
        self.last_named = name, value
        try:
            self.write_value(value)
        except UnhashableError as error:
            error.name = error.name or name
            raise
        self.named_ranges.append((start, len(self.tokens), name))

    def write_value(self, value: Any) -> None:
        value_type = type(value)
        if value_type in SCALAR_TYPES:
            self.tokens.append(value)
            if value_type is str:
                self.strings.append(value)
        elif value_type is tuple:
            self.write_elements("tuple", value)
        elif value_type in REPR_TYPES:
            self.tokens.append(("repr", repr(value)))
            if value_type is pathlib.PosixPath:
                self.strings.append(str(value))
            elif value_type is decimal.Decimal:
                self.write_value(value_type)  # Its arithmetic depends on the context.
        elif value_type is frozenset:
            self.write_set(value)
        elif value_type not in (list, dict, set):
            self.write_object(value)
        elif self.visit_object(value):
            if value_type is dict:
                self.write_dict(value)
            elif value_type is set:
                self.write_set(value)
            else:
                self.write_elements("list", value)

    def get_visit_key(self, value: object) -> object:
        """A visit that omitted ignored names does not stand for one that needs them."""
        return (id(value), self.ignored_names) if self.ignored_names else id(value)

    def visit_object(self, value: object) -> bool:
        """Returns True on the first visit. Later ones write a reference to it."""
        key = self.get_visit_key(value)
        if key in self.visited:
            self.tokens.append(("reference", self.visited[key][0]))
            return False
        self.visited[key] = len(self.tokens), value
        self.tokens.append(("object",))
        return True

    def get_name(self, value: object) -> str:
        """Returns "" unless `value` is the one that write_named has just received."""
        return self.last_named[0] if self.last_named[1] is value else ""

    def write_dict(self, mapping: dict[Any, Any]) -> None:
        owner = self.get_name(mapping)
        mapping = mapping.copy()  # Another thread may modify it.
        self.write_elements("keys", mapping)
        if not owner or len(mapping) >= MIN_GROUPED_COUNT or set(map(type, mapping)) != {str}:
            self.write_elements("values", mapping.values())
            return
        self.tokens.append(("values", len(mapping)))
        for key, value in mapping.items():
            name = f"{owner}[{key!r}]"
            self.write_named(name, None if name in self.ignored_names else value)

    def write_set(self, value: Collection[object]) -> None:
        elements, is_nested = list(value), not self.get_name(value)
        sorted_elements = self.sort_elements(elements)
        if len(elements) > 1 and self.records_set_orders:
            self.set_orders.append(SetOrder(len(self.tokens), is_nested, elements, sorted_elements))
        self.write_elements(type(value).__name__, sorted_elements)

    def write_elements(self, tag: str, values: Collection[Any]) -> None:
        elements = list(values)
        self.tokens.append((tag, len(elements)))
        if len(elements) < MIN_GROUPED_COUNT:
            for element in elements:
                self.write_value(element)
            return
        if _native.has_one_type(elements):
            self.write_group(elements)
            return
        element_types = list(map(type, elements))
        type_codes = dict(zip(dict.fromkeys(element_types), count()))
        codes = list(map(type_codes.__getitem__, element_types))
        self.tokens.append(("types", hash_scalars(codes)))
        for code in type_codes.values():
            self.write_group(list(compress(elements, map(code.__eq__, codes))))

    def write_group(self, values: list[Any]) -> None:
        """Requires that all `values` have the same type."""
        value_type = type(values[0])
        if value_type is str:
            self.tokens.append(("strings", hash_strings(values)))
            self.strings += values
        elif value_type in SCALAR_TYPES:
            self.tokens.append(("scalars", hash_scalars(values)))
        elif value_type in REPR_TYPES:
            self.tokens.append(("reprs", hash_scalars(list(map(repr, values)))))
            if value_type is pathlib.PosixPath:
                self.strings += map(str, values)
            elif value_type is decimal.Decimal:
                self.write_value(value_type)
        elif value_type is datetime.datetime:
            self.write_elements("datetimes", [value.__reduce_ex__(4)[1] for value in values])
        elif value_type is tuple or (value_type in (list, dict) and self.visit_distinct(values)):
            self.tokens.append(("sizes", value_type.__name__, hash_scalars(list(map(len, values)))))
            self.write_elements("elements", list(chain.from_iterable(values)))
            if value_type is dict:
                self.write_elements("values", list(chain.from_iterable(map(dict.values, values))))
        else:
            for value in values:
                self.write_value(value)

    def visit_distinct(self, values: list[Any]) -> bool:
        """Visits all `values` and returns True, unless that would visit an object twice."""
        positions = zip(repeat(len(self.tokens)), count())
        keys = map(self.get_visit_key if self.ignored_names else id, values)
        entries = dict(zip(keys, zip(positions, values, strict=False), strict=True))
        if len(entries) < len(values) or not self.visited.keys().isdisjoint(entries):
            return False
        self.visited.update(entries.items())
        return True

    def list_growing_collections(self) -> list[Any]:
        return [self.tokens, self.named_ranges, self.visited, self.set_orders]

    def get_checkpoint(self) -> list[int]:
        return list(map(len, self.list_growing_collections()))

    def restore_checkpoint(self, checkpoint: list[int]) -> None:
        for entries, length in zip(self.list_growing_collections(), checkpoint, strict=True):
            if type(entries) is list:
                del entries[length:]
            while len(entries) > length:
                entries.popitem()

    def sort_elements(self, values: Collection[Any]) -> list[Any]:
        element_types = set(map(type, values))
        if len(values) < 2 or element_types in ({str}, {int}, {bytes}):
            return sorted(values)
        # Otherwise each element would hash the code of its class.
        self.write_elements("classes", sorted(element_types, key=repr))
        checkpoint = self.get_checkpoint()

        def hash_element(value: object) -> bytes:
            self.write_value(value)
            digest = hash_scalars(self.tokens[checkpoint[0] :])
            self.restore_checkpoint(checkpoint)
            return digest

        return sorted(values, key=hash_element)

    def write_attributes(self, owners: list[str], attributes: Mapping[str, object]) -> None:
        """`owners` are the names under which `ignore` can refer to the object."""
        for attribute, value in attributes.items():
            if not self.ignored_names or self.ignored_names.isdisjoint(
                f"{owner}.{attribute}" for owner in owners
            ):
                name = f"{owners[0]}.{attribute}"
                self.named_ranges.append((len(self.tokens), len(self.tokens) + 1, name))
                self.write_value(attribute)
                self.write_named(name, value)
        self.tokens.append(("end",))

    def write_object(self, value: Any) -> None:
        if not self.visit_object(value):
            return
        cls: Any = type(value)
        try:
            self.write_instance(value)
        except (UnhashableError, RecursionError, MemoryError):
            raise
        except Exception as error:  # __reduce__ and __getstate__ can raise any exception.
            reason = f"it is or contains a {cls.__module__}.{cls.__qualname__} ({error})"
            raise UnhashableError(reason) from error
        if cls.__hash__ is not None and cls.__eq__ is not object.__eq__:
            # The identity of an immutable value does not matter.
            del self.visited[self.get_visit_key(value)]

    def write_instance(self, value: Any) -> None:
        cls: Any = type(value)
        name = self.get_name(value)
        if issubclass(cls, str):
            self.strings.append(str.__str__(value))
        describe_value, is_array = find_describer(cls)
        # joblib passes a large array to its workers as a memmap.
        is_memmap = is_array and cls.__name__ == "memmap"
        self.write_value(cls.__base__ if is_memmap else cls)
        package = identify_module(cls.__module__)
        is_user_object = package is None
        if describe_value:
            string_count = len(self.strings)
            self.write_value(describe_value(value))
            if is_array:
                del self.strings[string_count:]
        elif issubclass(cls, enum.Enum):
            self.write_value((value._name_, value._value_))
        elif not is_user_object or has_native_state(cls):
            outer_records_set_orders = self.records_set_orders
            self.records_set_orders &= package in (None, STANDARD_LIBRARY)
            self.write_reduced(value, is_user_object)
            self.records_set_orders = outer_records_set_orders
        if is_user_object:
            attributes = self.read_attributes(value)
            if issubclass(cls, enum.Enum):
                attributes = {key: x for key, x in attributes.items() if not is_enum_internal(key)}
            elif describe_value:  # Omits the base class's internals.
                attributes = {key: x for key, x in attributes.items() if not key.startswith("_")}
            owners = [name or cls.__name__, *(base.__name__ for base in cls.__mro__)]
            self.write_attributes(owners, attributes)

    def read_attributes(self, value: object) -> dict[str, object]:
        return get_instance_attributes(value)

    def write_reduced(self, value: Any, is_user_object: bool) -> None:
        """Writes what pickle would store, without the attributes of a user's object."""
        cls = type(value)
        if issubclass(cls, Iterator):
            raise TypeError("reading an iterator would consume it")
        attributes = getattr(value, "__dict__", {})  # Reading it creates it, and changes the state.
        reduce_value = copyreg.dispatch_table.get(cls)
        reduced: Any = reduce_value(value) if reduce_value else value.__reduce_ex__(4)
        if isinstance(reduced, str):
            self.write_global(value, reduced)
            return
        if reduced[0] is getattr and len(reduced) == len(reduced[1]) == 2:
            self.write_member(*reduced[1])
            return
        constructor, arguments, state, elements, items = (*reduced, None, None, None)[:5]
        if type(state) is dict:
            state = {name: x for name, x in state.items() if not is_omitted_state(cls, name)}
            if state.keys() <= attributes.keys():
                state = None if is_user_object else state or None
        self.write_value((constructor, arguments, state, tuple(elements or ()), tuple(items or ())))
        # A decorator's object can pickle its function by name.
        self.write_value(attributes.get("__wrapped__"))

    def write_member(self, owner: object, name: str) -> None:
        self.write_elements("member", (owner, name))

    def write_export(self, package: str, module: str, name: str) -> None:
        self.tokens.append(("export", package, module, name))

    def write_global(self, value: Any, name: str) -> None:
        """Writes an object that pickle would store as `name`."""
        # SciPy's ufuncs do not record their module.
        for module in getattr(value, "__module__", None), type(value).__module__, "scipy.special":
            if package := identify_export(value, module, name):
                self.write_export(package, str(module), name)
                return
        if not hasattr(value, "__wrapped__"):
            raise TypeError(f"no installed package exports {name!r}")
        self.write_value((name, value.__wrapped__))
