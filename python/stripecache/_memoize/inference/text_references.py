"""Finds the variables that libraries look up by a name in a string.

DuckDB and Polars resolve table names in SQL among the caller's variables, as pandas does for
`@limit` in a query, and numexpr and Patsy for any name in an expression. The latter compile their
text, so a call is also observed to find the names that are missing here.
"""

import functools
import os
import re
import sys
import traceback
from collections.abc import Collection, Iterable, Iterator, Mapping
from types import FunctionType, ModuleType
from typing import Any, NamedTuple

from stripecache._codecs.conversions import Types
from stripecache._memoize.hashing.bytecode import Reference, analyze_code
from stripecache._memoize.hashing.packages import identify_namespace, is_own_namespace
from stripecache._memoize.inference.query_arguments import analyze_calls, find_name_fragments

SQL_FUNCTIONS = frozenset({"sql", "execute", "executemany", "from_query", "SQLContext", "sqldf"})
# These functions of DuckDB take data or paths. All others may take SQL.
DATA_FUNCTION_PATTERN = re.compile(
    r"connect|(un)?register|read_\w+|write_\w+|(from|to)_(arrow|csv|df|parquet)"
)
# These methods of a DuckDB connection return a relation. See can_keep_relation for `values`.
RELATION_SOURCE_PATTERN = re.compile(r"(from|read)_\w+|query|sql|table(_function)?|view")
EXPRESSION_FUNCTIONS = frozenset({"eval", "exec", "globals", "f_globals", "evaluate"})
FORMULA_FUNCTIONS = frozenset(
    {"from_formula", "dmatrix", "dmatrices", "ols", "wls", "glm", "logit", "mixedlm"}
)
EVALUATING_FUNCTIONS = (
    SQL_FUNCTIONS
    | EXPRESSION_FUNCTIONS
    | FORMULA_FUNCTIONS
    | {"query", "table", "read_sql", "read_sql_query", "read_database"}
)
TABLE_TYPES = (
    Types("pandas", "DataFrame Series", True),
    Types("polars", "DataFrame LazyFrame Series", True),
    Types("pyarrow", "Table RecordBatch RecordBatchReader", True),
    Types("pyarrow.dataset", "Dataset Scanner", True),
    Types("duckdb", "DuckDBPyRelation"),
    Types("numpy", "ndarray"),
)
SQL_PACKAGES = "duckdb", "pandasql", "polars"
# In a hasher's used_names if code can call a function of these under another name.
RENAMED_SQL_FUNCTION = "<renamed SQL function>"
DOTTED_NAME = r"[^\W\d]\w*(?:\.\w+)*"


@functools.lru_cache(maxsize=1024)
def is_table_type(value_type: type) -> bool:
    is_arrow_source = hasattr(value_type, "__arrow_c_stream__")
    return is_arrow_source or any(x.contains_type(value_type) for x in TABLE_TYPES)


def is_table(value: Any) -> bool:
    """DuckDB also scans a dict or a list of arrays."""
    cls: Any = type(value)
    if cls not in (dict, list):
        return is_table_type(cls)
    numpy, columns = sys.modules.get("numpy"), value.values() if cls is dict else value
    return bool(numpy and value) and all(isinstance(x, numpy.ndarray) for x in columns)  # type: ignore[union-attr]


@functools.cache
def list_duckdb_functions() -> frozenset[str]:
    duckdb = sys.modules["duckdb"]
    owners = duckdb, duckdb.DuckDBPyConnection, duckdb.DuckDBPyRelation
    return frozenset(
        name
        for owner in owners
        for name in dir(owner)
        if callable(getattr(owner, name))
        and not name.startswith("_")
        and (name[0].islower() or name == "SQLExpression")
        and not DATA_FUNCTION_PATTERN.fullmatch(name)
    )


@functools.cache
def list_relation_sources() -> frozenset[str]:
    names = dir(sys.modules["duckdb"].DuckDBPyConnection)
    return frozenset(filter(RELATION_SOURCE_PATTERN.fullmatch, names))


def is_other_library(value: Any) -> bool:
    is_installed = type(value) is ModuleType and identify_namespace(vars(value))
    return bool(is_installed) and "duckdb" not in value.__name__


def can_keep_relation(function: FunctionType, sources: Collection[str]) -> bool:
    """Returns False if it only fetches the rows of each relation that it gets from `sources`."""
    calls = analyze_calls(function.__code__)
    # Unlike that of a connection, `values` of a dict or a frame has no arguments.
    return any(calls.known_calls.get("values", ())) or any(
        name in sources and not is_other_library(function.__globals__.get(receiver))
        for receiver, name in calls.escaping_loads
    )


def list_query_functions(
    functions: Collection[FunctionType], used_names: set[str], has_relation: bool
) -> frozenset[str]:
    """Returns DuckDB's that `functions` can call. Frames have many of a relation's methods."""
    names = list_duckdb_functions()
    module_functions = {x for x in names & used_names if f"duckdb.{x}" in used_names}
    sources = list_relation_sources() | (module_functions - {"cursor", "execute", "executemany"})
    if has_relation or any(can_keep_relation(x, sources) for x in functions):
        return names
    return names & sources


class QueryText(NamedTuple):
    """What is known of the SQL that a call can run."""

    words: set[str]  # In lower case, like `fragments`.
    fragments: list[str]  # Of names that f-strings assemble.
    is_known: bool  # False if a query can name any table.

    def find_tables(self, variables: Mapping[str, object]) -> Iterator[tuple[str, bool]]:
        """Yields each table that a query can read, and whether the text names it."""
        for name, value in list(variables.items()):
            is_named = name.lower() in self.words
            # IPython keeps its outputs in _, __, _1, _oh and Out.
            can_match = not re.fullmatch(r"_+\d*|_oh|Out", name) and (
                not self.is_known or any(x in name.lower() for x in self.fragments)
            )
            if (is_named or can_match) and is_table(value):
                yield name, is_named


def analyze_queries(
    functions: Collection[FunctionType],
    strings: list[str],
    used_names: set[str],
    parameter_owner: object,
    has_custom_formats: bool,
    has_relation: bool,
) -> QueryText:
    """The key has the arguments of `parameter_owner`, but not those of other `functions`.

    If `has_custom_formats`, the text of a variable can come from the user's code.
    If `has_relation`, an argument or a variable is a DuckDB relation.
    """
    names, fragments = set(SQL_FUNCTIONS), list[str]()
    text = "\0".join(strings).lower()
    words = set(re.findall(r"\w+", text))
    if "duckdb." in used_names:
        names |= list_query_functions(functions, used_names, has_relation)
    analyses = [analyze_code(function.__code__) for function in functions]
    assigned_names = set().union(*(x.assigned_names for x in analyses))
    has_computed_name = re.search(r"\bquery(_table)?\s*\(", text)
    if has_computed_name or "getattr" in used_names or RENAMED_SQL_FUNCTION in used_names:
        return QueryText(words, [], is_known=False)
    for function, analysis in zip(functions, analyses, strict=True):
        unknown_variables = assigned_names.union(
            () if function is parameter_owner else function.__code__.co_varnames
        )
        for name in analysis.names & names:
            calls = analyze_calls(function.__code__)
            if name not in calls.attribute_names and name not in function.__globals__:
                continue  # A built-in function, such as max.
            arguments = calls.list_known_arguments(name)
            if arguments is None or any(
                x.variables if has_custom_formats else x.variables & unknown_variables
                for x in arguments
            ):
                return QueryText(words, [], is_known=False)
            fragments += (
                x for value in arguments for x in find_name_fragments(str(value.template))
            )
    return QueryText(words, fragments, is_known=True)


def find_text_references(
    strings: list[str], names: set[str], variables: Mapping[str, object]
) -> Iterator[Reference]:
    """`names` are the globals and attributes that a function uses, and `variables` its scope."""
    has_bare_names = not names.isdisjoint(EXPRESSION_FUNCTIONS | FORMULA_FUNCTIONS)
    pattern = DOTTED_NAME if has_bare_names else f"@({DOTTED_NAME})"
    for expression in sorted(set(re.findall(pattern, "\0".join(strings)))):
        variable, *attributes = expression.split(".")
        if variable in variables:
            yield Reference(variable, tuple(attributes))


def list_caller_variables() -> Iterable[dict[str, object]]:
    """Polars also searches the local variables of every calling frame."""
    frames = (frame for frame, _ in traceback.walk_stack(sys._getframe()))
    return [dict(x.f_locals) for x in frames if not is_own_namespace(x.f_globals)]


def find_environment_variables(
    strings: list[str], names: set[str], environment: Collection[str] = os.environ
) -> list[str]:
    """Returns the variables that are set and whose name, prefix or suffix is among `strings`."""
    if "environ.items" in names and "startswith" not in names:
        return sorted(environment)
    candidates = {*strings, *map(str.upper, strings if "upper" in names else ())} - {"_", ""}
    # Templates contain $NAME, {NAME} or %(NAME)s.
    candidates.update(re.findall(r"(?:[${]|%\()(\w\w+)", "\0".join(candidates)))
    prefixes = tuple(x for x in candidates if x.endswith("_") or "startswith" in names)
    suffixes = tuple(string for string in strings if string[:-1].startswith("_"))
    heads = tuple(f"{x}_" for x in candidates)

    def is_joined_from_parts(name: str) -> bool:
        tails = (name.removeprefix(head) for head in heads if name.startswith(head))
        return any(x in candidates or x.isdigit() or is_joined_from_parts(x) for x in tails)

    return sorted(
        name
        for name in environment
        if name in candidates
        or name.startswith(prefixes)
        or name.endswith(suffixes)
        or (name.startswith(heads) and is_joined_from_parts(name))
    )
