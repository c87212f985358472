"""Fetches the rows of lazy and single-use results.

DuckDB ends or replaces a result, without an error, when its connection runs another query. The
rows must therefore be fetched on the thread that received the result, before it runs other code.
"""

import weakref
from typing import Any

from stripecache._conversions import Types
from stripecache._fork_guard import get_conversion_lock

RELATION_TYPES = Types("duckdb", "DuckDBPyRelation")
CONNECTION_TYPES = Types("duckdb", "DuckDBPyConnection")
READER_TYPES = Types("pyarrow", "RecordBatchReader", includes_subclasses=True)

# A reader that has ended looks like one without rows.
consumed_readers = weakref.WeakSet[Any]()


def is_changed_by_export(array: Any, duckdb_type_name: str) -> bool:
    import pyarrow as pa
    import pyarrow.compute as pc

    if pa.types.is_time(array.type):
        return "TIME WITH TIME ZONE" in duckdb_type_name
    if pa.types.is_decimal(array.type) and "UHUGEINT" in duckdb_type_name:
        return bool((pc.min(array).as_py() or 0) < 0)
    if pa.types.is_interval(array.type) and len(array := array.drop_null()):
        # DuckDB has microseconds, so a remainder shows that its conversion overflowed.
        nanoseconds = memoryview(array.buffers()[1]).cast("q")[1::2][array.offset :][: len(array)]
        return any(count % 1000 for count in nanoseconds)
    return False


def validate_duckdb_export(table: Any, duckdb_types: list[Any]) -> Any:
    """Returns `table`, or raises TypeError if DuckDB's export to Arrow changed a value."""
    with get_conversion_lock():
        from stripecache._arrow_compaction import walk_array

    for name, column, duckdb_type in zip(
        table.column_names, table.columns, map(str, duckdb_types), strict=True
    ):
        arrays = (array for chunk in column.chunks for array in walk_array(chunk))
        if any(is_changed_by_export(array, duckdb_type) for array in arrays):
            raise TypeError(
                f"column {name!r}: DuckDB changes values of type {duckdb_type} when it exports "
                "them to Arrow; cast them to VARCHAR in the query"
            )
    return table


def fetch_query_result(value: Any) -> Any:
    """Returns the rows of a lazy or single-use result as a pyarrow.Table, or else `value`."""
    if RELATION_TYPES.contains_type(type(value)):
        # Without execute, the rows that the caller has fetched would be missing.
        return validate_duckdb_export(value.execute().to_arrow_table(), value.types)
    if CONNECTION_TYPES.contains_type(type(value)):
        duckdb_types = [column[1] for column in value.description or []]
        # arrow returns a table before DuckDB 1.4, and then a reader.
        return validate_duckdb_export(fetch_query_result(value.arrow()), duckdb_types)
    if READER_TYPES.contains_type(type(value)):
        if value in consumed_readers:
            raise ValueError(
                "an earlier call consumed this RecordBatchReader; pass the table from its "
                "read_all() to a call that may be repeated"
            )
        consumed_readers.add(value)
        return value.read_all()
    return value
