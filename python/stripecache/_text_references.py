"""Finds the variables that libraries look up by a name in a string.

DuckDB and Polars resolve table names in SQL among the caller's variables, as pandas does for
`@limit` in a query, and numexpr and Patsy for any name in an expression.
"""

import functools
import os
import re
import sys
import traceback
from collections.abc import Iterator, Mapping
from typing import Any, cast

from stripecache._bytecode import Reference
from stripecache._conversions import Types

SQL_FUNCTIONS = frozenset({"sql", "execute", "executemany", "from_query", "SQLContext"})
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
DOTTED_NAME = r"[^\W\d]\w*(?:\.\w+)*"


@functools.lru_cache(maxsize=1024)
def is_table_type(value_type: type) -> bool:
    return any(candidates.contains_type(value_type) for candidates in TABLE_TYPES)


def find_table_prefixes(text: str) -> tuple[str, ...]:
    """Returns the constant part of each name such as f"sales_{year}"."""
    return tuple(map("".join, re.findall(r"(?:from|join)\s+(\w+)[\0{%]|\b(\w+_)[\0{%]", text)))


def find_table_names(text: str, names: set[str], variables: Mapping[str, object]) -> list[str]:
    """`text` is in lower case, and a NUL ends each of its strings."""
    words = set(re.findall(r"\w+", text))
    prefixes = find_table_prefixes(text)
    has_duckdb, runs_sql = "duckdb" in sys.modules, not names.isdisjoint(SQL_FUNCTIONS)
    if not (runs_sql or "from" in words or (has_duckdb and "table" in names)):
        return []
    tables = [name for name, value in variables.items() if is_table_type(cast(Any, type(value)))]
    matches = [
        name for name in tables if name.lower() in words or name.lower().startswith(prefixes)
    ]
    has_unknown_name = "from" not in words or re.search(r"\b(from|join)\s+[\0{%]", text)
    if not matches and has_unknown_name and runs_sql and (has_duckdb or "sql" in names):
        # The name comes from elsewhere, such as a file. IPython keeps its outputs in _1, _2, ...
        return [name for name in tables if not name.startswith("_")]
    return matches


def find_text_references(
    strings: list[str], names: set[str], variables: Mapping[str, object]
) -> Iterator[Reference]:
    """`names` are the globals and attributes that a function uses, and `variables` its scope."""
    text = "\0".join(strings) + "\0"
    expressions = set(find_table_names(text.lower(), names, variables))
    has_bare_names = not names.isdisjoint(EXPRESSION_FUNCTIONS | FORMULA_FUNCTIONS)
    expressions.update(re.findall(DOTTED_NAME if has_bare_names else f"@({DOTTED_NAME})", text))
    for expression in sorted(expressions):
        variable, *attributes = expression.split(".")
        if variable in variables:
            yield Reference(variable, tuple(attributes))


def find_caller_tables(strings: list[str], names: set[str]) -> Iterator[tuple[str, object]]:
    """Polars also searches the local variables of every calling frame."""
    text = "\0".join(strings).lower() + "\0"
    for frame, _ in traceback.walk_stack(sys._getframe()):
        if frame.f_globals.get("__package__") != __package__:
            variables = dict(frame.f_locals)
            yield from (
                (name, variables[name]) for name in find_table_names(text, names, variables)
            )


def find_environment_variables(strings: list[str], names: set[str]) -> list[str]:
    """Returns the variables that are set and whose name, prefix or suffix is among `strings`."""
    if "environ.items" in names and "startswith" not in names:
        return sorted(os.environ)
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
        for name in os.environ
        if name in candidates
        or name.startswith(prefixes)
        or name.endswith(suffixes)
        or (name.startswith(heads) and is_joined_from_parts(name))
    )
