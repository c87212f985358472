"""Hashes the user's functions and classes in a form that later calls can check and reuse."""

import builtins
import functools
from collections.abc import Collection, Mapping
from functools import partial
from types import BuiltinFunctionType, FunctionType, ModuleType
from typing import Any, NamedTuple

from stripecache._memoize.hashing.bytecode import CodeAnalysis, Import, Reference, analyze_code
from stripecache._memoize.hashing.data_hash import UnhashableError
from stripecache._memoize.hashing.definitions import (
    UNBOUND,
    get_annotations,
    list_class_attributes,
    list_closure_readers,
    read_defaults,
    resolve_forward_references,
)
from stripecache._memoize.hashing.guards import Guards, Reader, is_constant
from stripecache._memoize.hashing.packages import identify_namespace, user_packages
from stripecache._memoize.hashing.reference_hash import ReferenceHasher, normalize_module_name
from stripecache._memoize.inference.text_references import EVALUATING_FUNCTIONS

FUNCTION_TYPES = FunctionType, BuiltinFunctionType
METADATA_NAMES = "__dataclass_fields__", "__dataclass_params__", "_member_map_"
CLICK_CONTEXT_READER = "click.get_current_context"
ANNOTATION_NAMES = "__annotations__", "__annotations_cache__"

DefinitionKey = tuple[int, frozenset[str]]  # The id of a function or class, and the ignored names.


class UserFunction(NamedTuple):
    function: Any  # A FunctionType, which mypy would bind as a method.
    analysis: CodeAnalysis
    names: set[str]  # Those of `analysis`, and the original names of imported functions.
    ignored_names: frozenset[str]


class Variable(NamedTuple):
    """Its value can change in place, so each call hashes it."""

    reference: Reference
    read_value: Reader
    ignored_names: frozenset[str]
    function_name: str


class SummaryCache(dict[object, "CodeSummary"]):
    """The summaries that have come next in earlier calls. A pickled copy is empty."""

    def __reduce__(self) -> tuple[type, tuple[()]]:
        return SummaryCache, ()


def can_summarize(reference: Reference, value: object) -> bool:
    return (type(value) is ModuleType and bool(reference.attributes)) or is_constant(value)


def run_import(namespace: dict[str, Any], statement: Import) -> object:
    _, module, from_names, level, attributes = statement
    try:
        imported = __import__(module, namespace, None, from_names, level)
        return functools.reduce(getattr, attributes, imported)
    except Exception as error:  # The function gets the same one if it runs the statement.
        return type(error)


class CodeSummary(ReferenceHasher):
    """The definitions and constants that a definition reaches, and no earlier summary contains.

    Each read of mutable state must have a guard, or be in `variables`.
    """

    def __init__(
        self,
        definition: Any,
        ignored_names: frozenset[str],
        earlier_indexes: Mapping[DefinitionKey, int],
        ignored_defaults: Mapping[object, frozenset[str]],
        lazy_globals: Collection[tuple[int, str]],
    ) -> None:
        """`lazy_globals` are the namespace id and the name of variables that count as None."""
        super().__init__()
        self.ignored_names = ignored_names
        self.earlier_indexes = earlier_indexes
        self.ignored_defaults = ignored_defaults
        self.lazy_globals = lazy_globals
        self.indexes: dict[DefinitionKey, int] = {}
        self.variables: list[Variable] = []
        self.user_functions: list[UserFunction] = []
        self.user_classes: list[type] = []
        self.uninitialized_globals: set[tuple[int, str]] = set()
        self.successors = SummaryCache()
        self.guards = Guards()
        self.guards.watch_keys(user_packages)
        # A queue, with the ignored names of each, so that a long call chain needs no deep stack.
        self.definitions: list[tuple[Any, frozenset[str]]] = []
        self.function_name = ""
        self.write_user_definition(definition)
        self.write_queued_definitions()
        self.digest = self.get_digest()
        self.earlier_indexes, self.ignored_defaults = {}, {}

    def read_variables(self) -> list[tuple[Variable, object]]:
        return [(variable, variable.read_value()) for variable in self.variables]

    def read_if_unchanged(self) -> list[tuple[Variable, object]] | None:
        """Returns the result of read_variables, or None if a new summary could differ."""
        if not self.guards.is_unchanged():
            return None
        entries = self.read_variables()
        for variable, value in entries:
            if can_summarize(variable.reference, value):
                return None
        return entries

    def write_user_definition(self, definition: Any) -> None:
        key = id(definition), self.ignored_names
        index = self.earlier_indexes.get(key, self.indexes.get(key))
        if index is None:
            index = self.indexes[key] = len(self.earlier_indexes) + len(self.indexes)
            self.definitions.append((definition, self.ignored_names))
        self.tokens.append(("definition", index))

    def write_queued_definitions(self) -> None:
        for definition, ignored_names in self.definitions:  # The list grows meanwhile.
            self.ignored_names = ignored_names
            module, self.function_name, name = (
                self.guards.read_attribute(definition, x)
                for x in ("__module__", "__qualname__", "__name__")
            )
            self.tokens.append(("name", normalize_module_name(module), self.function_name, name))
            try:
                if type(definition) is FunctionType:
                    self.write_function(definition)
                else:
                    self.write_class(definition)
            except UnhashableError as error:
                error.function_name = self.function_name
                raise

    def write_variable(self, reference: Reference, read_value: Reader) -> None:
        if reference.variable in self.ignored_names:
            self.write_reference(reference, None)
        elif can_summarize(reference, value := read_value()):
            self.write_reference(reference, self.guards.watch_value(read_value, value))
        else:
            self.named_ranges.append((len(self.tokens), len(self.tokens) + 1, reference.variable))
            self.tokens.append(("variable",))
            self.variables.append(
                Variable(reference, read_value, self.ignored_names, self.function_name)
            )

    def write_members(self, owner: str, readers: Mapping[str, Reader]) -> None:
        for attribute, read_value in readers.items():
            if (name := f"{owner}.{attribute}") in self.ignored_names:
                continue
            self.write_named(name, attribute)
            value = read_value() if attribute in METADATA_NAMES else None
            if value and self.guards.watch_metadata(self.guards.watch_value(read_value, value)):
                self.write_named(name, value)
            else:
                self.write_variable(Reference(name), read_value)
        self.tokens.append(("end",))

    def write_class(self, cls: type) -> None:
        resolve_forward_references(cls)
        self.user_classes.append(cls)
        self.write_elements("class", (type(cls), *self.guards.read_attribute(cls, "__bases__")))
        annotations, members = get_annotations(cls), vars(cls)
        all_names, names = self.guards.watch_keys(members), list_class_attributes(cls)
        for name in set(all_names).difference(names):
            self.guards.read_item(members, name)
        self.write_members(cls.__name__, {name: partial(members.get, name) for name in names})
        reference = Reference(f"{cls.__name__}.__annotations__")
        sources = (self.guards.read_item(members, name) for name in ANNOTATION_NAMES)
        if all(map(self.guards.watch_metadata, sources)):
            self.write_reference(reference, annotations)
        else:
            self.write_variable(reference, partial(get_annotations, cls))

    def write_function(self, function: FunctionType) -> None:
        code, attributes, keyword_defaults, _ = (
            self.guards.read_attribute(function, name)
            for name in ("__code__", "__dict__", "__kwdefaults__", "__defaults__")
        )
        for name in (
            self.guards.watch_keys(keyword_defaults) if keyword_defaults is not None else ()
        ):
            self.guards.read_item(keyword_defaults, name)
        values = read_defaults(function)
        defaults: dict[str, Reader] = {name: partial(values.get, name) for name in values}
        analysis, package = analyze_code(code), identify_namespace(function.__globals__)
        self.tokens.append(("function", package, analysis.digest))
        if package and code.co_qualname == "singledispatch.<locals>.wrapper":
            # Its closure also has a cache.
            self.write_members(code.co_name, {"registry": partial(dict, attributes["registry"])})
        elif package:  # The names of its variables must not match those that the user ignores.
            self.write_members(code.co_name, defaults | list_closure_readers(function))
            if package.startswith("click ") and "get_current_context" in analysis.names:
                self.used_names.add(CLICK_CONTEXT_READER)  # A decorator such as click.pass_obj.
        else:
            ignored_names = self.ignored_names.union(self.ignored_defaults.get(function, ()))
            for name, read_value in defaults.items():
                if name not in ignored_names:
                    self.tokens.append(("default", name))
                    self.write_variable(Reference(name), read_value)
            self.write_code_references(function, analysis)
            self.write_variable(Reference("__doc__"), partial(getattr, function, "__doc__"))
            readers = {x: partial(attributes.get, x) for x in self.guards.watch_keys(attributes)}
            self.write_members(function.__name__, readers)

    def write_code_references(self, function: FunctionType, analysis: CodeAnalysis) -> None:
        namespace, names = function.__globals__, analysis.names
        for reference in analysis.global_references:
            read_value = self.find_global(namespace, reference.variable)
            self.write_variable(reference, read_value)
            value = read_value()
            if type(value) in FUNCTION_TYPES and value.__name__ in EVALUATING_FUNCTIONS:
                names = names | {value.__name__}
        self.user_functions.append(UserFunction(function, analysis, names, self.ignored_names))
        self.used_names |= names
        readers = list(list_closure_readers(function).items())
        readers += ((x.variable, partial(run_import, namespace, x)) for x in analysis.imports)
        for name, read_value in readers:
            for reference in analysis.get_local_references(name):
                self.write_variable(reference, read_value)

    def find_global(self, namespace: dict[str, Any], name: str) -> Reader:
        if name == "__name__" or self.ignored_names:
            module = normalize_module_name(self.guards.read_item(namespace, "__name__"))
            if name == "__name__" or f"{module}.{name}" in self.ignored_names:
                return partial(str, module)
        if (id(namespace), name) in self.lazy_globals:
            return partial(lambda: None)
        if name not in namespace:
            self.guards.watch_value(partial(namespace.__contains__, name), False)
            namespace = vars(builtins)
        elif namespace.get(name) is None:
            self.uninitialized_globals.add((id(namespace), name))
        return partial(namespace.get, name, UNBOUND)
