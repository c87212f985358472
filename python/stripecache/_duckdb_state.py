"""Reads the state of DuckDB's default connection on which a query can depend."""

import functools
import re
import sys

from stripecache._text_references import find_table_prefixes

# These functions of the module use its default connection.
DUCKDB_QUERY_FUNCTIONS = frozenset(
    f"duckdb.{name}"
    for name in (
        "cursor",
        "default_connection",
        "execute",
        "from_query",
        "query",
        "sql",
        "table",
        "view",
    )
)
RESULT_SETTINGS = (
    "Calendar",
    "TimeZone",
    "default_collation",
    "default_null_order",
    "default_order",
    "ieee_floating_point_ops",
    "integer_division",
    "preserve_identifier_case",
)
CREATION_NAMES = frozenset(
    {"create", "create_function", "create_view", "register", "to_table", "to_view"}
)
CREATION_PATTERN = re.compile(
    r'\bcreate\s[\w\s]*?\b(?:table|view|macro|function)\s+(?:\w+\.)*"?(\w+)'
)
TABLES_QUERY = "select table_name from information_schema.tables"
FUNCTIONS_QUERY = "select distinct function_name from duckdb_functions()"


def read_duckdb_settings(strings: list[str]) -> list[str]:
    """Includes the variables that `strings` read.

    Running a query would discard the connection's pending result, so this only binds one, whose
    column name contains the values.
    """
    text = "\0".join(strings)
    variables = sorted(set(re.findall(r"\w+", text))) if "getvariable" in text.lower() else []
    values = [f"current_setting('{name}')" for name in RESULT_SETTINGS]
    values += [f"getvariable('{name}')" for name in variables]
    query = f"from query('select 1 as x' || hex(row({', '.join(values)})::varchar))"
    return list(sys.modules["duckdb"].sql(query).columns)


@functools.cache
def list_duckdb_words() -> set[str]:
    """Returns the built-in functions, keywords and types."""
    others = "select keyword_name from duckdb_keywords() union select type_name from duckdb_types()"
    with sys.modules["duckdb"].connect() as connection:
        return {name for (name,) in connection.sql(f"{FUNCTIONS_QUERY} union {others}").fetchall()}


def find_external_duckdb_object(strings: list[str], used_names: set[str]) -> str | None:
    """Returns a table or a function that the code names, but does not create."""
    duckdb, text = sys.modules["duckdb"], "\0".join(strings).lower() + "\0"
    created_names = set(CREATION_PATTERN.findall(text))
    if not used_names.isdisjoint(CREATION_NAMES):
        created_names.update(map(str.lower, strings))
    names = set(re.findall(r"\w+", text)) - created_names
    prefixes = tuple(set(find_table_prefixes(text)) - created_names)
    for (table,) in duckdb.sql(TABLES_QUERY).fetchall():
        if table.lower() in names or table.lower().startswith(prefixes):
            return str(table)
    calls = names.intersection(re.findall(r"(\w+)\s*\(", text))
    if calls and (calls := calls - list_duckdb_words()):
        functions = duckdb.sql(FUNCTIONS_QUERY).fetchall()
        return next((name for (name,) in functions if name.lower() in calls), None)
    return None
