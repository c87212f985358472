"""Hashes installed functions, classes and modules by name, and resolves references to variables."""

import abc
import collections
import os
import sys
from functools import partial
from types import BuiltinFunctionType, CodeType, FunctionType, MethodType, ModuleType
from typing import Any

from stripecache._memoize.hashing.bytecode import (
    FLATTENING_METHODS,
    FORMATTED_VALUE,
    ORDER_ARGUMENT,
    Access,
    Reference,
    analyze_code,
)
from stripecache._memoize.hashing.data_hash import SCALAR_TYPES, DataHasher, UnhashableError
from stripecache._memoize.hashing.definitions import UNBOUND, find_member, has_plain_attribute
from stripecache._memoize.hashing.guards import Reader
from stripecache._memoize.hashing.packages import (
    IMMUTABLE_TYPE_FLAG,
    identify_export,
    identify_module,
    identify_namespace,
)
from stripecache._memoize.inference.duckdb_state import (
    DEFAULT_CONNECTION_NAME,
    DEFAULT_CONNECTION_USE,
    DEFAULT_SESSION_USE,
)
from stripecache._memoize.inference.text_references import RENAMED_SQL_FUNCTION, SQL_PACKAGES

# In used_names, this precedes "module:name" for each variable that is read through a user's module.
MODULE_REFERENCE_PREFIX = "<module reference>"
# There, this precedes the name of each installed module that the code uses as a value.
MODULE_VALUE_PREFIX = "<module value>"
# Through these, code reaches variables and modules that its bytecode does not name.
DYNAMIC_LOOKUPS = frozenset(
    {f"builtins.{name}" for name in ("__import__", "eval", "exec", "globals")}
    | {"importlib.import_module", "pkgutil.resolve_name", "pydoc.locate", "runpy.run_module"}
)
DICT_TYPES = dict, collections.Counter, collections.defaultdict
INSERTION_METHODS = frozenset({"append", "extend", "insert", "add", "update"})


def normalize_module_name(name: object) -> str:
    """multiprocessing imports the main module of a spawned process under another name."""
    return "__main__" if name == "__mp_main__" else str(name)


def is_write_only(value: Any, attributes: tuple[str, ...], access: Access) -> bool:
    """Returns whether the expression updates a log or a counter, and yields none of its content."""
    if attributes and issubclass(type(value), type):
        return is_write_only(find_member(value, attributes[0]), attributes[1:], access)
    if attributes:
        is_container = type(value) in (list, set, collections.deque, *DICT_TYPES)
        return is_container and attributes[0] in INSERTION_METHODS
    if access is Access.INCREMENT:
        return type(value) in (int, float)
    if access is Access.ITEM_APPEND:
        return type(value) is collections.defaultdict and value.default_factory is list
    return access is Access.ITEM_UPDATE and type(value) in (list, *DICT_TYPES)


def find_variable_path(module: ModuleType, attributes: tuple[str, ...]) -> str:
    """Returns the leading `attributes` that can be read without running a descriptor."""
    value, count = getattr(module, attributes[0], None), 1
    while count < len(attributes) and (
        type(value) is ModuleType or has_plain_attribute(value, attributes[count])
    ):
        value, count = getattr(value, attributes[count], None), count + 1
    return ".".join(attributes[:count])


def read_assigned_member(cls: type, name: str) -> object:
    """A program can assign to an attribute of an installed class."""
    member = find_member(cls, name)
    return member if type(member) in (*SCALAR_TYPES, tuple, list, set, dict, FunctionType) else None


class ReferenceHasher(DataHasher, abc.ABC):
    def __init__(self) -> None:
        super().__init__()
        # The globals and attributes that the user's code names. For each installed function or
        # class, also "package.", "package.module.", "package.name" and "name".
        self.used_names: set[str] = set()

    @abc.abstractmethod
    def write_user_definition(self, definition: Any) -> None: ...

    def write_object(self, value: Any) -> None:
        cls = type(value)
        if value is os.environ or value is os.getenv:
            self.used_names.add("environ")
            self.tokens.append(("environment", value is os.environ))
        elif cls is FunctionType or issubclass(cls, type):
            self.write_definition(value)
        elif cls is MethodType or issubclass(cls, BuiltinFunctionType):
            self.write_method(value)
        elif issubclass(cls, ModuleType):
            self.write_module(value)
        elif cls is CodeType:
            self.tokens.append(("code", analyze_code(value).digest))
        elif value is UNBOUND:
            self.tokens.append(("unbound",))
        elif value is sys.stdout or value is sys.stderr:  # Notebooks replace their classes.
            self.tokens.append(("output",))
        else:
            super().write_object(value)

    def write_dict(self, mapping: dict[Any, Any]) -> None:
        if mapping is sys.modules:
            raise UnhashableError("it gives access to any module")
        super().write_dict(mapping)

    def record_original_name(self, name: str) -> None:
        """The code can reach a function through an alias, an argument or a container."""
        # As a value, str is mostly an annotation or a data type, and needs only a condition.
        self.used_names.add(FORMATTED_VALUE if name == "str" else name)
        if name in FLATTENING_METHODS:
            self.used_names.add(ORDER_ARGUMENT)

    def write_member(self, owner: object, name: str) -> None:
        super().write_member(owner, name)
        self.record_original_name(name)

    def write_export(self, package: str, module: str, name: str) -> None:
        if f"{module}.{name}" in DYNAMIC_LOOKUPS:
            raise UnhashableError("it gives access to any variable or module")
        super().write_export(package, module, name)
        if (module, name) != ("numpy", "absolute"):  # numpy.abs is unrelated to Path.absolute.
            self.record_original_name(name.rpartition(".")[2])
        top_name = module.partition(".")[0].lstrip("_")
        self.used_names.update((f"{top_name}.", f"{module}.", f"{top_name}.{name}"))
        # DuckDB's classes have capitalized names, and connect opens another connection.
        if top_name == "duckdb" and name[:1].islower() and name != "connect":
            self.record_default_connection_use(uses_session=name != "cursor")
        is_renamed = self.last_named[0].rpartition(".")[2] != name
        if is_renamed and top_name in SQL_PACKAGES and name[:1].islower():
            self.used_names.add(RENAMED_SQL_FUNCTION)
        if top_name == "pydantic_settings":  # It reads each field from the environment.
            self.used_names |= {"environ", "upper"}
        elif name == "expandvars":
            self.used_names.add("environ")

    def record_default_connection_use(self, uses_session: bool = True) -> None:
        if DEFAULT_CONNECTION_NAME not in self.ignored_names:
            self.used_names.add(DEFAULT_CONNECTION_USE)
            if uses_session:
                self.used_names.add(DEFAULT_SESSION_USE)

    def write_method(self, method: Any) -> None:
        owner, name = method.__self__, getattr(method, "__name__", "")
        # A function such as random.random is a method of a hidden instance.
        for module in getattr(method, "__module__", None), type(owner).__module__:
            if package := identify_export(method, module, name):
                self.write_export(package, str(module), name)
                return
        self.record_original_name(name)
        function = getattr(method, "__func__", None)
        # A decorated method of Cython has no global name, but is a member of an installed class.
        is_cython = type(function).__name__ == "cython_function_or_method"
        if (
            is_cython
            and identify_module(function.__module__)
            and find_member(type(owner), name) is function
        ):
            self.write_member(owner, name)
        else:
            self.write_elements("method", (function or method.__qualname__, owner))

    def write_module(self, module: ModuleType) -> None:
        if package := identify_namespace(vars(module)):
            self.tokens.append(("module", package, module.__name__))
            self.used_names |= {f"{module.__name__}.", MODULE_VALUE_PREFIX + module.__name__}
            if module.__name__ == "duckdb":
                self.record_default_connection_use()
        elif self.visit_object(module):
            attributes = {
                name: value
                for name, value in vars(module).copy().items()
                if name not in self.ignored_names
                and (not name.startswith("__") or name in ("__getattr__", "__version__", "__all__"))
            }
            name = normalize_module_name(module.__name__)
            self.tokens.append(("module", name))
            self.used_names.add(f"{MODULE_REFERENCE_PREFIX}{name}:")
            self.write_attributes([name], attributes)

    def write_definition(self, definition: Any) -> None:
        """Writes a function or a class."""
        module, name = str(definition.__module__), definition.__qualname__
        if type(definition) is FunctionType:
            # functools.wraps gives a user's function the name of the one that it replaces.
            is_installed = identify_namespace(definition.__globals__)
            package = is_installed and identify_export(definition, module, name)
        elif definition.__flags__ & IMMUTABLE_TYPE_FLAG:
            package = identify_module(module) or "extension"
        else:
            package = identify_export(definition, module, name)
        if package:
            self.write_export(package, module, name)
        else:
            self.write_user_definition(definition)

    def write_variable(self, reference: Reference, read_value: Reader) -> None:
        self.write_reference(reference, read_value())

    def write_reference(self, reference: Reference, value: Any) -> None:
        """Writes the part of a variable's `value` that `reference` can read."""
        name, attributes, access = reference
        is_ignored = name in self.ignored_names or value is sys.path
        if attributes and not is_ignored:
            if is_module := issubclass(type(value), ModuleType):
                if package := identify_namespace(vars(value)):
                    self.tokens.append(("attribute", package, value.__name__))
                else:
                    names = attributes[0], f"{value.__name__}.{attributes[0]}"
                    is_ignored = not self.ignored_names.isdisjoint(names)
                    if not is_ignored and not is_write_only(
                        getattr(value, attributes[0], None), attributes[1:], access
                    ):
                        path = find_variable_path(value, attributes)
                        module = normalize_module_name(value.__name__)
                        self.used_names.add(f"{MODULE_REFERENCE_PREFIX}{module}:{path}")
            if not is_ignored and (is_module or has_plain_attribute(value, attributes[0])):
                part = Reference(f"{name}.{attributes[0]}", attributes[1:], access)
                self.write_variable(part, partial(getattr, value, attributes[0], UNBOUND))
                return
        if is_ignored or is_write_only(value, attributes, access):
            self.tokens.append(("ignored",))
            return
        if value is os.environ and attributes[:1] in (("items",), ("keys",), ("values",)):
            self.used_names.add("environ.items")
        self.write_named(name, value)
        if attributes and issubclass(type(value), type) and identify_module(value.__module__):
            member = Reference(f"{name}.{attributes[0]}")
            self.write_variable(member, partial(read_assigned_member, value, attributes[0]))
