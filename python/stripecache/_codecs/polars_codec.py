"""Polars frames as Arrow tables. Polars' own IPC reader and writer would copy the columns."""

import json
from typing import Any, cast

import polars as pl
import pyarrow as pa

from stripecache._codecs import pyarrow_codec
from stripecache._codecs.columns import Columns

# Polars versions mark Enum and Categorical columns differently in Arrow, and some not at all.
DTYPES_METADATA_KEY = b"stripecache.polars_dtypes"
OTHER_PLAIN_DTYPES = (pl.Binary, pl.Boolean, pl.Null, pl.String)


def describe_dtype(dtype: Any) -> object:
    """Returns the parameters of `dtype` that restore_dtype needs, or None if there are none."""
    if dtype == pl.Object:
        raise TypeError("dtype Object holds pointers to Python objects")
    if isinstance(dtype, pl.Enum):
        return {"enum": dtype.categories.to_list()}
    if isinstance(dtype, pl.Categorical):
        return dtype.ordering
    if isinstance(dtype, pl.Struct):
        return [describe_dtype(field.dtype) for field in dtype.fields]
    if isinstance(dtype, pl.List) or (isinstance(dtype, pl.Array) and dtype.size > 0):
        return describe_dtype(dtype.inner)
    if dtype.is_numeric() or dtype.is_temporal() or dtype in OTHER_PLAIN_DTYPES:
        return None
    raise TypeError(f"Polars does not restore the dtype {dtype} from Arrow")


def restore_dtype(dtype: Any, description: Any) -> Any:
    if description is None:
        return dtype
    if isinstance(dtype, pl.List):
        return pl.List(restore_dtype(dtype.inner, description))
    if isinstance(dtype, pl.Array):
        return pl.Array(restore_dtype(dtype.inner, description), dtype.size)
    if isinstance(dtype, pl.Struct):
        fields = zip(dtype.fields, description, strict=True)
        return pl.Struct({field.name: restore_dtype(field.dtype, inner) for field, inner in fields})
    if isinstance(description, dict):
        return pl.Enum(description["enum"])
    is_ordering_lost = description == "lexical" and dtype.ordering != "lexical"
    return pl.Categorical("lexical") if is_ordering_lost else dtype


def replace_labels_with_strings(dtype: Any) -> Any:
    if isinstance(dtype, pl.List):
        return pl.List(replace_labels_with_strings(dtype.inner))
    if isinstance(dtype, pl.Array):
        return pl.Array(replace_labels_with_strings(dtype.inner), dtype.size)
    if isinstance(dtype, pl.Struct):
        return pl.Struct({x.name: replace_labels_with_strings(x.dtype) for x in dtype.fields})
    return pl.String if isinstance(dtype, (pl.Enum, pl.Categorical)) else dtype


def has_labels_in_array(dtype: Any) -> bool:
    if isinstance(dtype, pl.Struct):
        return any(has_labels_in_array(field.dtype) for field in dtype.fields)
    if isinstance(dtype, pl.List):
        return has_labels_in_array(dtype.inner)
    return isinstance(dtype, pl.Array) and replace_labels_with_strings(dtype) != dtype


def needs_copy_for_export(column: pl.Series) -> bool:
    """Polars exports an invalid array for a slice of some columns."""
    if column.dtype == pl.Struct and any(map(needs_copy_for_export, column.struct.unnest())):
        return True
    return column.dtype in (pl.Struct, pl.Array, pl.Null) and column.has_nulls()


def export_frame(frame: pl.DataFrame) -> pa.Table:
    names, row_count = frame.columns, frame.height
    frame = frame.rechunk()
    # Polars interprets some names as patterns.
    frame.columns = [str(index) for index in range(frame.width)]
    # DataFrame.rechunk of Polars 1.17 keeps the empty chunks of a frame with one row, and to_arrow
    # then exports only the first chunk.
    if any(column.n_chunks() > 1 for column in frame.get_columns()):
        frame = pl.DataFrame([column.rechunk() for column in frame.get_columns()])
    for column in filter(needs_copy_for_export, frame.get_columns()):
        frame = frame.with_columns(column.gather(pl.int_range(len(column), eager=True)))
    # This level has no string views, whose buffers are shared with other frames.
    table = frame.to_arrow(compat_level=pl.CompatLevel.oldest()).rename_columns(names)
    table.validate()
    if table.num_rows != row_count:
        raise TypeError(f"Polars exported {table.num_rows} of the {row_count} rows to Arrow")
    return table


def encode_value(frame: pl.DataFrame) -> list[memoryview]:
    descriptions = {}
    for name, dtype in frame.schema.items():
        try:
            if description := describe_dtype(dtype):
                descriptions[name] = description
        except TypeError as error:
            raise TypeError(f"column {name!r}: {error}") from None
    try:
        table = export_frame(frame)
        # Polars 1.17 builds some nested columns with indices beyond their categories.
        for name, dtype in frame.schema.items():
            if replace_labels_with_strings(dtype) != dtype:
                table[name].validate(full=True)
    except (pa.ArrowInvalid, pl.exceptions.PanicException) as error:
        raise TypeError(f"{frame.schema} has no Arrow representation: {error}") from None
    metadata = {DTYPES_METADATA_KEY: json.dumps(descriptions)}
    return pyarrow_codec.encode_value(table.replace_schema_metadata(metadata))


plan_column_read = pyarrow_codec.plan_column_read


def validate_column(column: pl.Series) -> pl.Series:
    """Versions without Categories build some Arrays of labels that panic only when read."""
    if not hasattr(pl, "Categories"):
        column.to_list()
    return column


def cast_array_of_labels(column: pl.Series, dtype: Any) -> pl.Series:
    try:
        return validate_column(column if dtype == column.dtype else column.cast(dtype))
    except (pl.exceptions.PolarsError, pl.exceptions.PanicException):
        # Polars casts most of them only from strings.
        return validate_column(column.cast(replace_labels_with_strings(dtype)).cast(dtype))


def import_frame(table: pa.Table) -> pl.DataFrame:
    descriptions = json.loads((table.schema.metadata or {}).get(DTYPES_METADATA_KEY, "{}"))
    # from_arrow would rename a column whose name is empty.
    numbered_table = table.rename_columns([str(index) for index in range(table.num_columns)])
    frame = cast(pl.DataFrame, pl.from_arrow(numbered_table, rechunk=False))
    for index, name in enumerate(table.column_names):
        if name in descriptions:
            column = frame.to_series(index)
            dtype = restore_dtype(column.dtype, descriptions[name])
            if has_labels_in_array(dtype):
                frame.replace_column(index, cast_array_of_labels(column, dtype))
            elif dtype != column.dtype:
                frame.replace_column(index, column.cast(dtype))
    frame.columns = table.column_names
    return frame


def decode_value(data: memoryview, columns: Columns | None = None) -> pl.DataFrame:
    try:
        return import_frame(pyarrow_codec.decode_value(data, columns))
    except pl.exceptions.PanicException as error:  # It does not derive from Exception.
        raise ValueError(f"Polars panicked: {error}") from error
