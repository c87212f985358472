"""Detects calls whose result depends on the state of DuckDB's default connection."""

import re
import sys

# These functions of the module use its default connection.
DUCKDB_QUERY_FUNCTIONS = frozenset(
    f"duckdb.{name}" for name in ("execute", "from_query", "query", "sql", "table", "view")
)
TABLE_CREATION_NAMES = frozenset({"create", "create_view", "register", "to_table", "to_view"})
TABLE_CREATION_PATTERN = re.compile(r'\bcreate\s[\w\s]*?\b(?:table|view)\s+"?(\w+)')


def find_external_duckdb_table(strings: list[str], used_names: set[str]) -> str | None:
    """Returns a table of the default connection that the code names, but does not create."""
    text = "\0".join(strings).lower()
    names = set(re.findall(r"\w+", text)).difference(TABLE_CREATION_PATTERN.findall(text))
    if not used_names.isdisjoint(TABLE_CREATION_NAMES):
        names.difference_update(map(str.lower, strings))
    tables = sys.modules["duckdb"].sql("show tables").fetchall()
    return next((name for (name,) in tables if name.lower() in names), None)
