"""Records the reads of a traversal, so that repeating only them shows whether it is up to date."""

import dataclasses
import enum
import functools
import operator
import types
from collections.abc import Callable, Collection, Iterable
from functools import partial
from typing import Any

from stripecache._memoize.hashing.data_hash import REPR_TYPES, SCALAR_TYPES, is_enum_internal
from stripecache._memoize.hashing.definitions import UNBOUND
from stripecache._memoize.hashing.hash_descriptions import CONSTANT_DESCRIBERS, find_describer
from stripecache._memoize.hashing.packages import identify_module, identify_namespace

# A guard keeps its value in memory after the program has replaced it.
MAX_TEXT_LENGTH = 16 * 1024
MAX_ELEMENT_COUNT = 256

IMMUTABLE_TYPE_NAMES = {
    ("builtins", "NotImplementedType"),
    ("builtins", "ellipsis"),
    ("collections", "_tuplegetter"),
    ("_collections", "_tuplegetter"),
    ("dataclasses", "_FIELD_BASE"),
    ("dataclasses", "_HAS_DEFAULT_FACTORY_CLASS"),
    ("dataclasses", "_MISSING_TYPE"),
    ("numpy", "_ArrayFunctionDispatcher"),
    ("numpy", "ufunc"),
    ("typing", "_SpecialForm"),
}
ALIAS_TYPE_NAMES = {
    ("types", "GenericAlias"),
    ("types", "UnionType"),
    ("typing", "_GenericAlias"),
    ("typing", "_LiteralGenericAlias"),
    ("typing", "_UnionGenericAlias"),
}

Reader = partial[Any]


def are_constant(values: Iterable[object]) -> bool:
    return all(map(is_constant, values))


@functools.lru_cache(maxsize=1024)
def find_constant_test(cls: Any) -> Callable[[Any], object] | bool:
    name = cls.__module__, cls.__name__
    if cls in (str, bytes):
        return lambda value: len(value) <= MAX_TEXT_LENGTH
    if cls is tuple:
        return lambda value: len(value) <= MAX_ELEMENT_COUNT and are_constant(value)
    if cls is object:
        return lambda value: value is UNBOUND
    if cls is types.ModuleType:
        return lambda value: identify_namespace(vars(value))
    if cls is types.BuiltinFunctionType:
        return lambda value: is_constant(value.__self__)
    if cls in (staticmethod, classmethod):
        return lambda value: is_constant(value.__func__)
    if cls is property:
        return lambda value: are_constant((value.fget, value.fset, value.fdel))
    if name in ALIAS_TYPE_NAMES:
        return lambda value: is_constant(value.__args__)
    if find_describer(cls)[0] in CONSTANT_DESCRIBERS:
        return identify_module(cls.__module__) is not None
    is_definition = cls is types.FunctionType or issubclass(cls, type)
    return is_definition or cls in SCALAR_TYPES | REPR_TYPES or name in IMMUTABLE_TYPE_NAMES


def is_constant(value: object) -> bool:
    """Returns whether `value` is small, and can change only through functions and classes."""
    cls: Any = type(value)
    test = find_constant_test(cls)
    return test if isinstance(test, bool) else bool(test(value))


class Guards:
    def __init__(self) -> None:
        self.collections: list[Collection[object]] = []
        self.keys: list[list[object]] = []
        self.owners: list[object] = []
        self.attribute_names: list[str] = []
        self.attribute_values: list[object] = []
        self.readers: list[Reader] = []
        self.values: list[object] = []
        self.reader_identities: set[object] = set()

    def is_unchanged(self) -> bool:
        """Runs no bytecode for a reader whose function is built in."""
        attributes = map(getattr, self.owners, self.attribute_names)
        return (
            list(map(list, self.collections)) == self.keys
            and all(map(operator.is_, attributes, self.attribute_values))
            and all(map(operator.is_, map(operator.call, self.readers), self.values))
        )

    def watch_value(self, reader: Reader, value: Any) -> Any:
        identity = reader.func, *map(id, reader.args), id(value)
        if identity not in self.reader_identities:
            self.reader_identities.add(identity)
            self.readers.append(reader)
            self.values.append(value)
        return value

    def watch_keys(self, collection: Collection[Any]) -> list[Any]:
        self.collections.append(collection)
        self.keys.append(list(collection))
        return self.keys[-1]

    def read_attribute(self, owner: object, name: str) -> Any:
        self.owners.append(owner)
        self.attribute_names.append(name)
        self.attribute_values.append(getattr(owner, name))
        return self.attribute_values[-1]

    def read_item(self, mapping: Any, key: object) -> Any:
        return self.watch_value(partial(mapping.get, key), mapping.get(key))

    def watch_metadata(self, value: Any, max_depth: int = 4) -> bool:
        """Returns whether guards now cover these annotations, dataclass fields or enum members."""
        parts: Iterable[object]
        if type(value) in (dict, types.MappingProxyType) and len(value) <= MAX_ELEMENT_COUNT:
            keys = self.watch_keys(value)
            parts = *keys, *(self.read_item(value, key) for key in keys)
        elif issubclass(type(value), enum.Enum):
            names = [x for x in self.watch_keys(vars(value)) if not is_enum_internal(x)]
            members = (x for cls in type(value).__mro__ for x in list(vars(cls).values()))
            if any(x[0] == "_" for x in names) or functools.cached_property in map(type, members):
                return False  # Such attributes can be initialized lazily.
            parts = (self.read_attribute(value, x) for x in ("_name_", "_value_", *names))
        elif type(value) in (dataclasses.Field, vars(dataclasses)["_DataclassParams"]):
            parts = (self.read_attribute(value, name) for name in value.__slots__)
        else:
            return is_constant(value)
        return max_depth > 0 and all(self.watch_metadata(x, max_depth - 1) for x in parts)
