"""Digests of values together with the running code and the variables that they can reach."""

import bisect
import builtins
import collections
import functools
import importlib
import os
import re
import sys
from types import (
    BuiltinFunctionType,
    CodeType,
    FunctionType,
    MethodType,
    ModuleType,
)
from typing import Any, NamedTuple, Self

from stripecache._array_layout import can_read_layout, get_strides
from stripecache._bytecode import Access, CodeAnalysis, Import, OrderUse, Reference, analyze_code
from stripecache._data_hash import SCALAR_TYPES, DataHasher, UnhashableError, hash_scalars
from stripecache._definitions import (
    UNBOUND,
    find_member,
    find_user_extensions,
    get_annotations,
    get_class_attributes,
    has_plain_attribute,
    read_closure,
    read_defaults,
)
from stripecache._duckdb_state import DUCKDB_MODULES, DUCKDB_QUERY_FUNCTIONS
from stripecache._packages import (
    identify_export,
    identify_module,
    identify_namespace,
)
from stripecache._text_references import (
    EVALUATING_FUNCTIONS,
    find_caller_tables,
    find_environment_variables,
    find_text_references,
)

IMMUTABLE_TYPE_FLAG = 1 << 8
# Through these, code reaches variables and modules that its bytecode does not name.
DYNAMIC_LOOKUP_IDS = frozenset(map(id, (eval, exec, globals, __import__, importlib.import_module)))
ANNOTATION_READERS = frozenset(
    {"__annotations__", "get_annotations", "get_type_hints", "signature"}
)
ATTRIBUTE_READERS = frozenset(
    {"__dict__", "asdict", "astuple", "attrgetter", "getattr", "model_dump", "vars"}
)
FUNCTION_TYPES = FunctionType, BuiltinFunctionType
DICT_TYPES = dict, collections.Counter, collections.defaultdict
INSERTION_METHODS = frozenset({"append", "extend", "insert", "add", "update"})


def normalize_module_name(name: object) -> str:
    """multiprocessing imports the main module of a spawned process under another name."""
    return "__main__" if name == "__mp_main__" else str(name)


def is_write_only(value: object, attributes: tuple[str, ...], access: Access) -> bool:
    """Returns whether the expression updates a log or a counter, and yields none of its content."""
    if attributes:
        is_container = type(value) in (list, set, collections.deque, *DICT_TYPES)
        return is_container and attributes[0] in INSERTION_METHODS
    if access is Access.INCREMENT:
        return type(value) in (int, float)
    if access is Access.ITEM_APPEND:
        return type(value) is collections.defaultdict and value.default_factory is list
    return access is Access.ITEM_UPDATE and type(value) in (list, *DICT_TYPES)


class UserFunction(NamedTuple):
    function: FunctionType
    analysis: CodeAnalysis
    names: set[str]  # Those of `analysis`, and the original names of imported functions.
    ignored_names: frozenset[str]


class ContentHasher(DataHasher):
    """Hashes the user's functions, classes and modules by content, and installed ones by name.

    With `previous`, which hashed the same values before a call, the variables and attributes that
    the call has initialized lazily count as still uninitialized.
    """

    def __init__(self, previous: Self | None = None) -> None:
        super().__init__()
        self.previous = previous
        self.uninitialized_globals: set[tuple[int, str]] = set()
        self.attributes_by_id: dict[int, dict[str, object]] = {}
        self.ignored_defaults: dict[object, frozenset[str]] = {}  # By function.
        # A queue, with the ignored names of each, so that a long call chain needs no deep stack.
        self.pending_definitions: list[tuple[Any, frozenset[str]]] = []
        self.user_functions: list[UserFunction] = []
        self.user_classes: list[type] = []
        self.used_names: set[str] = set()
        self.uses_polars_sql = False
        self.uses_default_duckdb_connection = False
        self.parameters_by_argument: dict[str, str] = {}  # They differ for *args and **kwargs.
        self.passes_arguments_to_library = False

    def get_checkpoint(self) -> tuple[int, ...]:
        lists = self.pending_definitions, self.user_functions, self.user_classes
        return *super().get_checkpoint(), *(len(entries) for entries in lists)

    def restore_checkpoint(self, checkpoint: tuple[int, ...]) -> None:
        super().restore_checkpoint(checkpoint)
        del self.pending_definitions[checkpoint[-3] :]
        del self.user_functions[checkpoint[-2] :], self.user_classes[checkpoint[-1] :]

    def write_object(self, value: Any) -> None:
        cls = type(value)
        if id(value) in DYNAMIC_LOOKUP_IDS:
            raise UnhashableError("it gives access to any variable or module")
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
        elif cls is object and not self.pending_definitions and id(value) not in self.visited:
            raise UnhashableError("it is or contains an object() that the code does not reference")
        else:
            super().write_object(value)

    def write_dict(self, mapping: dict[Any, Any]) -> None:
        if mapping is sys.modules:
            raise UnhashableError("it gives access to any module")
        super().write_dict(mapping)

    def write_export(self, package: str, module: str, name: str) -> None:
        self.tokens.append(("export", package, module, name))
        if module.startswith("polars.sql"):
            self.uses_polars_sql = True
        elif module.startswith("pydantic_settings"):  # It reads each field from the environment.
            self.used_names |= {"environ", "upper"}
        elif name == "expandvars":
            self.used_names.add("environ")
        elif module in DUCKDB_MODULES and name in DUCKDB_QUERY_FUNCTIONS:
            self.uses_default_duckdb_connection = True

    def write_method(self, method: Any) -> None:
        owner, name = method.__self__, getattr(method, "__name__", "")
        # A function such as random.random is a method of a hidden instance.
        for module in getattr(method, "__module__", None), type(owner).__module__:
            if package := identify_export(method, module, name):
                self.write_export(package, str(module), name)
                return
        self.write_elements(
            "method", (getattr(method, "__func__", None) or method.__qualname__, owner)
        )

    def write_module(self, module: ModuleType) -> None:
        if package := identify_namespace(vars(module)):
            self.tokens.append(("module", package, module.__name__))
        elif self.visit_object((id(module), self.ignored_names), module):
            attributes = {
                name: value
                for name, value in vars(module).copy().items()
                if name not in self.ignored_names
                and (not name.startswith("__") or name in ("__getattr__", "__version__", "__all__"))
            }
            name = normalize_module_name(module.__name__)
            self.tokens.append(("module", name))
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
        elif self.visit_object((id(definition), self.ignored_names), definition):
            self.tokens.append(("name", normalize_module_name(module), name, definition.__name__))
            self.pending_definitions.append((definition, self.ignored_names))
            if len(self.pending_definitions) == 1:
                self.write_pending_definitions()

    def write_pending_definitions(self) -> None:
        outer_ignored_names = self.ignored_names
        for definition, ignored_names in self.pending_definitions:  # The list grows meanwhile.
            self.ignored_names = ignored_names
            try:
                if type(definition) is FunctionType:
                    self.write_function(definition)
                else:
                    self.user_classes.append(definition)
                    self.write_elements("class", (type(definition), *definition.__bases__))
                    self.write_attributes([definition.__name__], get_class_attributes(definition))
            except UnhashableError as error:
                error.function_name = definition.__qualname__
                raise
        self.pending_definitions.clear()
        self.ignored_names = outer_ignored_names

    def write_function(self, function: FunctionType) -> None:
        code, attributes = function.__code__, vars(function)
        analysis, package = analyze_code(code), identify_namespace(function.__globals__)
        self.tokens.append(("function", package, analysis.digest))
        if package and code.co_qualname == "singledispatch.<locals>.wrapper":
            self.write_value(dict(attributes["registry"]))  # Its closure also has a cache.
            return
        if package:  # The names of its variables must not match those that the user ignores.
            self.write_attributes([code.co_name], read_defaults(function) | read_closure(function))
            return
        if function.__defaults__ or function.__kwdefaults__:
            ignored_names = self.ignored_names.union(self.ignored_defaults.get(function, ()))
            for name, value in read_defaults(function).items():
                if name not in ignored_names:
                    self.tokens.append(("default", name))
                    self.write_named(name, value)
        if function.__closure__:
            for name, value in read_closure(function).items():
                for reference in analysis.get_local_references(name):
                    self.write_reference(reference, value)
        names = analysis.names
        for reference in analysis.global_references:
            value = self.read_global(function, reference.variable)
            self.write_reference(reference, value)
            if type(value) in FUNCTION_TYPES and value.__name__ in EVALUATING_FUNCTIONS:
                names = names | {value.__name__}
        self.user_functions.append(UserFunction(function, analysis, names, self.ignored_names))
        self.used_names |= names
        for statement in analysis.imports:
            self.write_import(function, analysis, statement)
        self.write_value(function.__doc__)
        self.write_attributes([function.__name__], attributes.copy())

    def read_global(self, function: FunctionType, name: str) -> Any:
        namespace = function.__globals__
        if name == "__name__" or self.ignored_names:
            module = normalize_module_name(namespace.get("__name__"))
            if name == "__name__" or f"{module}.{name}" in self.ignored_names:
                return module
        value = namespace[name] if name in namespace else getattr(builtins, name, UNBOUND)
        if value is None:
            self.uninitialized_globals.add((id(namespace), name))
        elif self.previous and (id(namespace), name) in self.previous.uninitialized_globals:
            return None if self.previous.is_assigned(name) else value
        return value

    def is_assigned(self, name: str) -> bool:
        return any(
            name in analysis.assigned_names and function.__name__ != "__init__"
            for function, analysis, *_ in self.user_functions
        )

    def read_attributes(self, value: object) -> dict[str, object]:
        attributes = self.attributes_by_id[id(value)] = super().read_attributes(value)
        if self.previous and id(value) in self.previous.attributes_by_id:
            initial = self.previous.attributes_by_id[id(value)]
            for name in list(attributes):
                if name not in initial:
                    if isinstance(find_member(type(value), name), functools.cached_property):
                        del attributes[name]
                elif initial[name] is None and name[0] == "_" and self.previous.is_assigned(name):
                    attributes[name] = None
        return attributes

    def write_reference(self, reference: Reference, value: Any) -> None:
        """Writes the part of a variable's `value` that `reference` can read."""
        name, attributes, access = reference
        while attributes and name not in self.ignored_names:
            if issubclass(type(value), ModuleType):
                if package := identify_namespace(vars(value)):
                    self.tokens.append(("attribute", package, value.__name__))
                elif not self.ignored_names.isdisjoint(
                    (attributes[0], f"{value.__name__}.{attributes[0]}")
                ):
                    value, attributes = None, ()
                    break
            elif not has_plain_attribute(value, attributes[0]):
                break
            value = getattr(value, attributes[0], UNBOUND)
            name, attributes = f"{name}.{attributes[0]}", attributes[1:]
        is_ignored = name in self.ignored_names or value is sys.path
        if is_ignored or is_write_only(value, attributes, access):
            self.tokens.append(("ignored",))
            return
        self.write_named(name, value)
        if attributes and issubclass(type(value), type) and identify_module(value.__module__):
            # A program can assign to an attribute of an installed class.
            member = find_member(value, attributes[0])
            if type(member) in (*SCALAR_TYPES, tuple, list, set, dict, FunctionType):
                self.write_reference(Reference(f"{name}.{attributes[0]}"), member)

    def write_import(
        self, function: FunctionType, analysis: CodeAnalysis, statement: Import
    ) -> None:
        variable, module, from_names, level, attributes = statement
        if variable in self.ignored_names:
            return
        try:
            imported = __import__(module, function.__globals__, None, from_names, level)
            value = functools.reduce(getattr, attributes, imported)
        except Exception as error:  # The function gets the same one if it runs the statement.
            self.named_ranges.append((len(self.tokens), len(self.tokens) + 1, variable))
            self.tokens.append(("import error", type(error).__name__))
            return
        for reference in analysis.get_local_references(variable):
            self.write_reference(reference, value)

    def write_indirect_references(self) -> None:
        """Writes what the code can read through strings or introspection. Must be called last."""
        name_count = 0
        while name_count < len(self.used_names):
            name_count = len(self.used_names)
            for name, extension in find_user_extensions(self.used_names):
                self.tokens.append(("extension", name))
                self.write_reference(Reference(name), extension)
        if "__subclasses__" in self.used_names:
            for cls in self.user_classes:  # This list and the next can grow.
                self.write_value(type.__subclasses__(cls))
        for function, _, names, ignored_names in self.user_functions:
            if not names.isdisjoint(EVALUATING_FUNCTIONS):
                self.write_text_references(function, names, ignored_names)
        if "rvs" in self.used_names:  # See OMITTED_STATE.
            for _, value in list(self.visited.values()):
                if str(type(value).__module__).startswith("scipy."):
                    self.write_value(getattr(value, "_random_state", None))
        if can_read_layout(self.used_names, self.collect_strings):
            self.write_value([get_strides(value) for _, value in list(self.visited.values())])
        if "environ" in self.used_names:
            for name in find_environment_variables(self.collect_strings(), self.used_names):
                self.tokens.append(("environment variable", name))
                self.write_reference(Reference(name), os.environ.get(name))
        if "vars" in self.used_names or "__dict__" in self.used_names:
            for cls in self.user_classes:
                fields = [x for x, value in vars(cls).items() if not hasattr(value, "__get__")]
                self.write_value(tuple(name for name in fields if not name.startswith("_")))
        if not self.used_names.isdisjoint(ANNOTATION_READERS):
            self.write_value([get_annotations(entry.function) for entry in self.user_functions])
        if self.set_orders:
            self.write_set_orders()

    def write_set_orders(self) -> None:
        """Writes the iteration order of each set whose innermost name the code can iterate over."""
        remaining = self.set_orders.copy()
        for *bounds, name in self.named_ranges:
            start, end = (bisect.bisect_left(remaining, (bound,)) for bound in bounds)
            use = self.find_order_use(name) if start < end else OrderUse.NONE
            for token_index, is_nested, elements, sorted_elements in remaining[start:end]:
                if use >= (OrderUse.NESTED if is_nested else OrderUse.ALL):
                    ranks = {id(element): rank for rank, element in enumerate(sorted_elements)}
                    order = hash_scalars([ranks[id(element)] for element in elements])
                    self.tokens.append(("set order", token_index, order))
            del remaining[start:end]

    def find_order_use(self, path: str) -> OrderUse:
        """`path` is a name such as `self.options['columns']`."""
        owner, _, name = re.sub(r"\[.*?\]|\(\)", "", path).rpartition(".")
        if name.startswith("__"):  # Libraries such as Pydantic keep their own sets in these.
            return OrderUse.NONE
        if not self.used_names.isdisjoint(ATTRIBUTE_READERS if owner else ("locals", "vars")):
            return OrderUse.ALL
        if name in self.parameters_by_argument and self.passes_arguments_to_library:
            return OrderUse.ALL
        analyses = [entry.analysis for entry in self.user_functions]
        names = name, self.parameters_by_argument.get(name, name)
        uses = (x.order_uses.get(name, OrderUse.NONE) for x in analyses for name in names)
        return max(uses, default=OrderUse.NONE)

    def write_text_references(
        self, function: FunctionType, names: set[str], ignored_names: frozenset[str]
    ) -> None:
        variables = function.__globals__ | read_closure(function)
        code = function.__code__
        for name in code.co_varnames[: code.co_argcount + code.co_kwonlyargcount]:
            variables.pop(name, None)
        outer_ignored_names, self.ignored_names = self.ignored_names, ignored_names
        for reference in find_text_references(self.collect_strings(), names, variables):
            self.tokens.append(("text", reference.variable, reference.attributes))
            self.write_reference(reference, variables[reference.variable])
        if self.uses_polars_sql and not names.isdisjoint(("sql", "SQLContext")):
            for name, table in find_caller_tables(self.collect_strings(), names):
                self.tokens.append(("caller's table", name))
                self.write_reference(Reference(name), table)
        self.ignored_names = outer_ignored_names

    def collect_strings(self) -> list[str]:
        return self.strings + [x for entry in self.user_functions for x in entry.analysis.strings]


def compute_digest(value: object) -> bytes:
    """Raises TypeError if `value` reaches an object whose content is not known."""
    hasher = ContentHasher()
    hasher.write_value(value)
    hasher.write_indirect_references()
    return hasher.get_digest()
