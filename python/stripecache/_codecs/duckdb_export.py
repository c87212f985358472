"""Detects the values that DuckDB changes when it exports them to Arrow."""

from collections.abc import Callable, Iterator
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc

from stripecache._codecs.arrow_compaction import walk_array

MAX_EXPORTED_HOURS = 2**63 // (3600 * 10**9)


def format_overflow_test(expression: str, duckdb_type: Any, depth: int = 0) -> str:
    """Returns SQL that is true if the value contains an interval of over MAX_EXPORTED_HOURS."""
    if "INTERVAL" not in list_leaf_types(duckdb_type):
        return "false"
    if duckdb_type.id == "interval":
        return f"abs(date_part('hour', {expression})) > {MAX_EXPORTED_HOURS}"
    tests = []
    for index, (name, child) in enumerate(list_children(duckdb_type)):
        if duckdb_type.id in ("struct", "union"):
            key = "'" + name.replace("'", "''") + "'" if name else index + 1
            member = f"{duckdb_type.id}_extract({expression}, {key})"
            tests.append(format_overflow_test(member, child, depth))
        else:
            elements = f"map_{name}s({expression})" if duckdb_type.id == "map" else expression
            variable = f"stripecache_element_{depth}"
            test = format_overflow_test(variable, child, depth + 1)
            tests.append(f"list_contains([{test} for {variable} in {elements}], true)")
    return " or ".join(tests)


def list_children(duckdb_type: Any) -> list[tuple[str, Any]]:
    children = list(duckdb_type.children)
    # An array also lists its size, and a union its tag.
    return {"array": children[:1], "union": children[1:]}.get(duckdb_type.id, children)


def list_leaf_types(duckdb_type: Any) -> Iterator[str]:
    """Yields the names of the types without children, in the order of walk_array."""
    if duckdb_type.id not in ("array", "list", "map", "struct", "union"):
        yield str(duckdb_type)
        return
    for _, child in list_children(duckdb_type):
        yield from list_leaf_types(child)


def find_lossy_type_name(array: pa.Array) -> str | None:
    """Returns the DuckDB type whose export would have had to change a value to give `array`."""
    if pa.types.is_time(array.type):
        return "TIME WITH TIME ZONE"
    if array.type == pa.decimal128(38, 0) and (pc.min(array).as_py() or 0) < 0:
        return "UHUGEINT"
    return None


def export_relation(
    relation: Any, get_types: Callable[[], list[Any]]
) -> tuple[pa.Table, list[int]]:
    """Also returns the indices of the columns in which an interval has overflowed."""
    names = relation.columns
    if "INTERVAL" not in str(relation.types) or get_types() != relation.types:
        # Without execute, the rows that the caller has fetched from a relation would be missing.
        table = relation.execute().to_arrow_table()
        if "interval" not in str(table.schema.types):  # A table may have been altered.
            return table, []
        names = table.column_names
    types = get_types()
    indices = [index for index, x in enumerate(types) if "INTERVAL" in list_leaf_types(x)]
    tests = (
        f"({format_overflow_test(f'#{index + 1}', types[index])})::tinyint" for index in indices
    )
    # In a join by name, #2 can be the second copy of the key. A projection omits that.
    table = relation.select("*").select(", ".join(["*", *tests])).to_arrow_table()
    results = zip(indices, table.columns[len(types) :], strict=True)
    return (
        table.select(range(len(types))).rename_columns(names),
        [index for index, column in results if pc.max(column).as_py()],
    )


def find_changed_columns(table: pa.Table, get_types: Callable[[], list[Any]]) -> list[int]:
    """Calls `get_types` for the DuckDB types of the columns only if their values do not suffice."""

    def is_chunk_changed(column_index: int, chunk: pa.Array) -> bool:
        leaves = [array for array in walk_array(chunk) if not array.type.num_fields]
        names = list(map(find_lossy_type_name, leaves))
        if not any(names):
            return False
        duckdb_type = get_types()[column_index]
        leaf_types = list(list_leaf_types(duckdb_type))
        if len(leaf_types) != len(leaves):
            leaf_types = [str(duckdb_type)] * len(leaves)
        return any(name and name in leaf for name, leaf in zip(names, leaf_types, strict=True))

    return [
        index
        for index, column in enumerate(table.columns)
        if any(is_chunk_changed(index, chunk) for chunk in column.chunks)
    ]
