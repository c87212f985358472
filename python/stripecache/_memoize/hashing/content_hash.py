"""Digests of values together with the running code and the variables that they can reach."""

import bisect
import functools
import os
import re
import sys
from types import CodeType
from typing import Any, Self

from stripecache._codecs.conversions import Types
from stripecache._codecs.query_results import RELATION_TYPES
from stripecache._memoize.hashing.array_layout import can_read_layout, get_strides
from stripecache._memoize.hashing.bytecode import OrderUse, Reference
from stripecache._memoize.hashing.code_summary import (
    CodeSummary,
    DefinitionKey,
    SummaryCache,
    UserFunction,
    Variable,
)
from stripecache._memoize.hashing.data_hash import (
    UnhashableError,
    get_instance_attributes,
    hash_scalars,
)
from stripecache._memoize.hashing.definitions import (
    find_member,
    find_user_extensions,
    get_annotations,
    list_closure_readers,
)
from stripecache._memoize.hashing.hash_descriptions import (
    describe_polars_plan,
    describe_xarray,
    find_describer,
)
from stripecache._memoize.hashing.polars_functions import has_encoded_function
from stripecache._memoize.hashing.reference_hash import MODULE_VALUE_PREFIX, ReferenceHasher
from stripecache._memoize.inference.library_patches import (
    Patch,
    get_current_scan,
    is_user_code,
    is_user_module,
)
from stripecache._memoize.inference.text_references import (
    EVALUATING_FUNCTIONS,
    SQL_FUNCTIONS,
    QueryText,
    analyze_queries,
    find_environment_variables,
    find_text_references,
    list_caller_variables,
)

ANNOTATION_READERS = frozenset(
    {"__annotations__", "get_annotations", "get_type_hints", "signature"}
    | {"beartype", "create_function", "getfullargspec", "typechecked"}
    | {"singledispatch", "validate_arguments", "validate_call"}
)
ATTRIBUTE_READERS = frozenset(
    {"__dict__", "asdict", "astuple", "attrgetter", "getattr", "model_dump", "vars"}
)
ATTRIBUTE_LOOKUPS = frozenset({"attrgetter", "getattr", "methodcaller"})
NAMESPACE_LOOKUPS = frozenset({"__globals__", "inspect.getmodule"})
FORMAT_METHODS = "__format__", "__repr__", "__str__"
POLARS_SQL_NAMES = "polars.sql", "polars.SQLContext"
# These pickle only a name, which stays the same when their content changes.
REMOTE_VALUE_TYPES = Types("distributed", "Actor Future Queue Variable", True)
MAX_SUCCESSOR_COUNT = 16


@functools.lru_cache(maxsize=1024)
def is_remote_value_type(cls: Any) -> bool:
    return REMOTE_VALUE_TYPES.contains_type(cls)


class ContentHasher(ReferenceHasher):
    """Hashes the user's functions, classes and modules by content, and installed ones by name.

    With `previous`, which hashed the same values before a call, the variables and attributes that
    the call has initialized lazily count as still uninitialized.
    """

    def __init__(self, previous: Self | None = None, cache: SummaryCache | None = None) -> None:
        super().__init__()
        self.previous = previous
        self.cache = cache  # For the next summary.
        self.lazy_globals = previous.find_lazy_globals() if previous else ()
        self.attributes_by_id: dict[int, dict[str, object]] = {}
        self.ignored_defaults: dict[object, frozenset[str]] = {}  # By function.
        self.summaries: dict[int, CodeSummary] = {}  # By token index.
        self.definition_indexes: dict[DefinitionKey, int] = {}
        # A queue, so that a long call chain needs no deep stack.
        self.pending_variables: list[tuple[Variable, object]] = []
        self.user_functions: list[UserFunction] = []
        self.user_classes: list[type] = []
        self.parameters_by_argument: dict[str, str] = {}  # They differ for *args and **kwargs.
        self.passes_arguments_to_library = False
        self.called_function: object = None  # The one whose arguments are hashed.
        self.query_text: QueryText | None = None  # If the code can run SQL.
        self.text_variables: set[tuple[int, str]] = set()  # The namespace id and the dotted name.
        self.environment_names: list[str] = []
        self.polars_plans: list[Any] = []  # Expressions and lazy frames.
        self.has_arrow_expression = False
        self.class_settings: list[tuple[str, object]] = []  # Of libraries. Not in the digest.
        self.incomplete_reason: str | None = None  # Why no result may be stored under the digest.

    def list_growing_collections(self) -> list[Any]:
        lists = self.pending_variables, self.user_functions, self.user_classes
        return [
            *super().list_growing_collections(),
            *lists,
            self.summaries,
            self.definition_indexes,
        ]

    def restore_checkpoint(self, checkpoint: list[int]) -> None:
        super().restore_checkpoint(checkpoint)
        last = next(reversed(self.summaries.values()), None)
        self.cache = last.successors if last else None

    def write_instance(self, value: Any) -> None:
        if type(value) is object and not self.pending_variables:
            raise UnhashableError("it is or contains an object() that the code does not reference")
        start = len(self.tokens)
        super().write_instance(value)
        describer = find_describer(type(value))[0]  # type: ignore[arg-type]
        if describer is describe_polars_plan:
            self.polars_plans.append(value)
            if any(has_encoded_function(x) for x in self.tokens[start:] if type(x) is bytes):
                self.incomplete_reason = (
                    "a Polars plan contains a Python function, whose code Polars does not expose; "
                    "collect it first, or add that function to the plan inside the call"
                )
        elif describer is describe_xarray:
            self.write_accessors(value)
        if type(value) is getattr(sys.modules.get("pyarrow.compute"), "Expression", None):
            self.has_arrow_expression = True
        # Reading `row_groups` would bind the caller's fragment to the file's present footer.
        if (
            type(value)
            is getattr(sys.modules.get("pyarrow._dataset_parquet"), "ParquetFileFragment", None)
            and value.__reduce__()[1][-1] is None
        ):
            self.incomplete_reason = (
                "it references an unread Parquet fragment, which PyArrow pickles like an empty "
                "subset; pass the path, and open the dataset inside the call"
            )
        if is_remote_value_type(type(value)):  # type: ignore[arg-type]
            self.incomplete_reason = (
                f"it references a distributed.{type(value).__name__}, whose content is in the Dask "
                "cluster; pass the data or a collection that is not persisted, or list the "
                "variable in memoize's `ignore` and identify it in `version`"
            )

    def write_accessors(self, owner: object) -> None:
        """xarray creates an object's accessors lazily, and keeps them with their attributes."""
        for name, accessor in sorted(getattr(owner, "_cache", {}).items()):
            is_new = self.previous and id(accessor) not in self.previous.attributes_by_id
            if is_new or not is_user_code(accessor):
                continue
            if any(
                x is not owner and x is not None for x in get_instance_attributes(accessor).values()
            ):
                self.write_named(name, accessor)

    def write_user_definition(self, definition: Any) -> None:
        key = id(definition), self.ignored_names
        if key in self.definition_indexes:
            self.tokens.append(("definition", self.definition_indexes[key]))
            return
        summary, variables = self.load_summary(definition)
        self.summaries[len(self.tokens)] = summary
        self.tokens.append(("summary", summary.digest))
        self.cache = summary.successors
        self.definition_indexes |= summary.indexes
        self.user_functions += summary.user_functions
        self.user_classes += summary.user_classes
        self.used_names |= summary.used_names
        is_outermost = not self.pending_variables
        self.pending_variables += variables
        if is_outermost and variables:
            self.write_pending_variables()

    def load_summary(self, definition: Any) -> tuple[CodeSummary, list[tuple[Variable, object]]]:
        key = id(definition), self.ignored_names, *self.ignored_defaults.items()
        summary = self.cache.get(key) if self.cache else None
        if summary and (variables := summary.read_if_unchanged()) is not None:
            return summary, variables
        summary = CodeSummary(
            definition,
            self.ignored_names,
            self.definition_indexes,
            self.ignored_defaults,
            self.lazy_globals,
        )
        # The cache must not keep an argument's lambda or local class, which can capture data.
        is_argument = self.summaries and not self.pending_variables
        if self.cache is not None and not (is_argument and "<" in definition.__qualname__):
            if len(self.cache) >= MAX_SUCCESSOR_COUNT:
                self.cache.clear()
            self.cache[key] = summary
        return summary, summary.read_variables()

    def write_pending_variables(self) -> None:
        outer_state = self.ignored_names, self.records_set_orders
        self.records_set_orders = True
        for variable, value in self.pending_variables:  # The list grows meanwhile.
            self.ignored_names = variable.ignored_names
            try:
                self.write_reference(variable.reference, value)
            except UnhashableError as error:
                error.function_name = error.function_name or variable.function_name
                raise
        self.pending_variables.clear()
        self.ignored_names, self.records_set_orders = outer_state

    def find_lazy_globals(self) -> set[tuple[int, str]]:
        candidates = set().union(*(x.uninitialized_globals for x in self.summaries.values()))
        return {entry for entry in candidates if self.is_assigned(entry[1])}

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

    def write_indirect_references(self) -> None:
        """Writes what the code can read through strings or introspection. Must be called last."""
        name_count = 0
        while name_count < len(self.used_names):
            name_count = len(self.used_names)
            for name, extension in find_user_extensions(self.list_attribute_names()):
                self.tokens.append(("extension", name))
                self.write_reference(Reference(name), extension)
            if not self.used_names.isdisjoint(NAMESPACE_LOOKUPS):
                self.write_named_globals()
            if scan := get_current_scan(self.used_names):
                self.class_settings = scan.class_settings
                for patch in scan.patches:
                    self.write_patch(patch)
        self.record_indirect_names()
        if "__subclasses__" in self.used_names:
            for cls in self.user_classes:  # This list and the next can grow.
                self.write_value(type.__subclasses__(cls))
        if not self.used_names.isdisjoint(EVALUATING_FUNCTIONS):
            for entry in self.user_functions:
                if not entry.names.isdisjoint(EVALUATING_FUNCTIONS):
                    self.write_text_references(entry)
        self.write_query_tables()
        if "rvs" in self.used_names:  # See OMITTED_STATE.
            for _, value in list(self.visited.values()):
                if str(type(value).__module__).startswith("scipy."):
                    self.write_value(getattr(value, "_random_state", None))
        if can_read_layout(self.used_names, self.collect_strings):
            self.write_value([get_strides(value) for _, value in list(self.visited.values())])
        if "environ" in self.used_names:
            strings = self.collect_strings()
            self.environment_names = find_environment_variables(strings, self.used_names)
            for name in self.environment_names:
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

    def write_named_globals(self) -> None:
        """Writes those that an attribute or a string names, in the module of each definition."""
        names = self.used_names.union(self.collect_strings())
        scopes = [(x.function.__globals__, x.ignored_names) for x in self.user_functions]
        modules = (x.__module__ for x in self.user_classes if is_user_module(x.__module__))
        scopes += ((vars(sys.modules[module]), self.ignored_names) for module in modules)
        # The code's own references have the rules for lazy and write-only variables.
        written = {
            (id(entry.function.__globals__), reference.variable)
            for entry in self.user_functions
            for reference in entry.analysis.global_references
        }
        for namespace, ignored_names in scopes:
            for name in sorted(names.intersection(namespace) - ignored_names):
                if (id(namespace), name) not in written and not name.startswith("__"):
                    written.add((id(namespace), name))
                    self.write_patch(Patch(name, None, None, namespace.get(name)))

    def list_attribute_names(self) -> set[str]:
        """Includes those in the text of a pandas expression or of a lookup."""
        names = self.used_names
        if not names.isdisjoint(("eval", "query", *ATTRIBUTE_LOOKUPS)):
            dotted_text = " ".join(x for x in self.collect_strings() if "." in x)
            names = names.union(re.findall(r"\w+", dotted_text))
        if not self.used_names.isdisjoint(ATTRIBUTE_LOOKUPS):
            names = names.union(self.collect_strings())
        return names

    def record_indirect_names(self) -> None:
        """Adds the attributes that strings name, and those of modules in local variables."""
        names = self.used_names
        modules = [x.partition(">")[2] for x in names if x.startswith(MODULE_VALUE_PREFIX)]
        if not names.isdisjoint(ATTRIBUTE_LOOKUPS):
            names.update(filter(str.isidentifier, self.collect_strings()))
        for module in modules:
            members = names.intersection(getattr(sys.modules.get(module), "__dict__", ()))
            names.update(f"{module.partition('.')[0]}.{name}" for name in ("", *members))

    def write_patch(self, patch: Patch) -> None:
        self.tokens.append(("patch", patch.name))
        checkpoint = self.get_checkpoint()
        outer_state = self.ignored_names, self.records_set_orders
        names, strings = self.used_names.copy(), set(self.collect_strings())
        try:
            self.write_reference(Reference(patch.name), patch.value)
        except UnhashableError as error:
            if patch.key in names:
                raise
            self.restore_checkpoint(checkpoint)
            self.ignored_names, self.records_set_orders = outer_state
            self.used_names = names
            self.write_value(getattr(patch.value, "__code__", None))
            if patch.key in strings or patch.is_known_to_library():
                self.incomplete_reason = (
                    f"the call can reach {patch.name}, whose {error.name!r} cannot be hashed by "
                    f"content: {error}; if the result does not depend on it, pass "
                    f"ignore=[{error.name!r}] to memoize"
                )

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

    def write_text_references(self, entry: UserFunction) -> None:
        function, _, names, ignored_names = entry
        closure = {
            name: read_value() for name, read_value in list_closure_readers(function).items()
        }
        variables = function.__globals__ | closure
        code = function.__code__
        for name in code.co_varnames[: code.co_argcount + code.co_kwonlyargcount]:
            variables.pop(name, None)
        outer_ignored_names, self.ignored_names = self.ignored_names, ignored_names
        for reference in find_text_references(self.collect_strings(), names, variables):
            self.tokens.append(("text", reference.variable, reference.attributes))
            self.write_reference(reference, variables[reference.variable])
            name = ".".join((reference.variable, *reference.attributes))
            self.text_variables.add((id(function.__globals__), name))
        self.ignored_names = outer_ignored_names

    def write_query_tables(self) -> None:
        """DuckDB, Polars and pandasql resolve the tables in SQL among their caller's variables."""
        uses_polars = not self.used_names.isdisjoint(POLARS_SQL_NAMES)
        uses_engine = uses_polars or not self.used_names.isdisjoint(("duckdb.", "pandasql."))
        if not uses_engine and self.used_names.isdisjoint(EVALUATING_FUNCTIONS):
            return
        functions = [entry.function for entry in self.user_functions]
        # A recursive call has other arguments.
        is_recursive = getattr(self.called_function, "__name__", "") in self.used_names
        owner = None if is_recursive else self.called_function
        formats = (vars(cls).get(name) for cls in self.user_classes for name in FORMAT_METHODS)
        text = analyze_queries(
            functions,
            self.collect_strings(),
            self.used_names,
            owner,
            any(map(is_user_code, formats)),
            self.has_duckdb_relation(),
        )
        # An ignored value, or the result of a library's function, can be a DuckDB connection.
        can_use_duckdb = "duckdb" in sys.modules and not self.used_names.isdisjoint(SQL_FUNCTIONS)
        if not uses_engine and not can_use_duckdb:
            if "from" not in text.words:
                return
            text = text._replace(is_known=True)
        self.query_text = text
        scopes = {
            (id(x.function.__globals__), x.ignored_names): x.function.__globals__
            for x in self.user_functions
        }
        outer_ignored_names = self.ignored_names
        for (_, self.ignored_names), namespace in scopes.items():
            self.write_tables(text, namespace, self.list_shadowed_names(namespace))
        self.ignored_names = outer_ignored_names
        for variables in list_caller_variables() if uses_polars else ():
            self.write_tables(text, variables, set())

    def list_referenced_values(self) -> list[Any]:
        hashers = self, *self.summaries.values()
        return [value for hasher in hashers for _, value in hasher.visited.values()]

    def has_duckdb_relation(self) -> bool:
        classes = set(map(type, self.list_referenced_values()))
        return any(map(RELATION_TYPES.contains_type, classes))

    def list_shadowed_names(self, namespace: dict[str, Any]) -> set[str]:
        """Returns the parameters that all code with this namespace has."""
        codes = [x.function.__code__ for x in self.user_functions if x[0].__globals__ is namespace]
        codes += [x for code in codes for x in code.co_consts if type(x) is CodeType]
        parameters = [set(x.co_varnames[: x.co_argcount + x.co_kwonlyargcount]) for x in codes]
        return parameters[0].intersection(*parameters)

    def write_tables(self, text: QueryText, variables: dict[str, Any], omitted: set[str]) -> None:
        for name, is_named in sorted(text.find_tables(variables)):
            if name in omitted or name in self.ignored_names:
                continue
            self.tokens.append(("table", name))
            checkpoint = self.get_checkpoint()
            try:
                self.write_reference(Reference(name), variables.get(name))
            except UnhashableError as error:
                if is_named:
                    raise
                self.restore_checkpoint(checkpoint)
                self.incomplete_reason = (
                    f"a query can read {name!r}, which cannot be hashed by content: {error}; if "
                    f"none does, pass ignore=[{name!r}] to memoize"
                )

    def list_used_packages(self) -> set[str]:
        return {name.partition(".")[0] for name in self.used_names if name.endswith(".")}

    def collect_strings(self) -> list[str]:
        strings = self.strings + [x for summary in self.summaries.values() for x in summary.strings]
        return strings + [x for entry in self.user_functions for x in entry.analysis.strings]


def compute_digest(value: object) -> bytes:
    """Raises TypeError if `value` reaches an object whose content is not known."""
    hasher = ContentHasher()
    hasher.write_value(value)
    hasher.write_indirect_references()
    return hasher.get_digest()
