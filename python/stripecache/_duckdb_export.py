"""Detects the values that DuckDB changes when it exports them to Arrow."""

from collections.abc import Callable, Iterator
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc

from stripecache._arrow_compaction import walk_array


def list_leaf_types(duckdb_type: Any) -> Iterator[str]:
    """Yields the names of the types without children, in the order of walk_array."""
    type_id = getattr(duckdb_type, "id", None)  # Before DuckDB 1.4, a description has strings.
    if type_id not in ("array", "list", "map", "struct", "union"):
        yield str(duckdb_type)
        return
    children = [child for _, child in duckdb_type.children]
    # An array also lists its size, and a union its tag.
    for child in {"array": children[:1], "union": children[1:]}.get(type_id, children):
        yield from list_leaf_types(child)


def find_lossy_type_name(array: pa.Array) -> str | None:
    """Returns the DuckDB type whose export would have had to change a value to give `array`."""
    if pa.types.is_time(array.type):
        return "TIME WITH TIME ZONE"
    if array.type == pa.decimal128(38, 0) and (pc.min(array).as_py() or 0) < 0:
        return "UHUGEINT"
    return None


def has_overflowed_interval(array: pa.Array) -> bool:
    if not pa.types.is_interval(array.type) or not len(array := array.drop_null()):
        return False
    # DuckDB has microseconds, so a remainder shows that its conversion overflowed.
    nanoseconds = memoryview(array.buffers()[1]).cast("q")[1::2][array.offset :][: len(array)]
    return any(count % 1000 for count in nanoseconds)


def find_changed_columns(table: pa.Table, get_types: Callable[[], list[Any]]) -> list[int]:
    """Calls `get_types` for the DuckDB types of the columns only if their values do not suffice."""

    def is_chunk_changed(column_index: int, chunk: pa.Array) -> bool:
        leaves = [array for array in walk_array(chunk) if not array.type.num_fields]
        names = list(map(find_lossy_type_name, leaves))
        if any(names):
            duckdb_type = get_types()[column_index]
            leaf_types = list(list_leaf_types(duckdb_type))
            if len(leaf_types) != len(leaves):
                leaf_types = [str(duckdb_type)] * len(leaves)
            if any(name and name in leaf for name, leaf in zip(names, leaf_types, strict=True)):
                return True
        return any(map(has_overflowed_interval, leaves))

    return [
        index
        for index, column in enumerate(table.columns)
        if any(is_chunk_changed(index, chunk) for chunk in column.chunks)
    ]
