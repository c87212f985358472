"""Polars frames as Arrow tables. Polars' own IPC reader and writer would copy the columns."""

from typing import cast

import polars as pl
import pyarrow as pa

from stripecache import _pyarrow_codec


def encode_value(frame: pl.DataFrame) -> list[memoryview]:
    for name, dtype in frame.schema.items():
        if dtype == pl.Object:
            raise TypeError(f"column {name!r} holds pointers to Python objects")
    try:
        table = frame.to_arrow(compat_level=pl.CompatLevel.newest())
    except pa.ArrowInvalid as error:
        raise TypeError(f"{frame.schema} has no Arrow representation: {error}") from None
    return _pyarrow_codec.encode_value(table)


def decode_value(data: memoryview) -> pl.DataFrame:
    table = _pyarrow_codec.decode_value(data)
    # from_arrow would rename a column whose name is empty.
    numbered_table = table.rename_columns([str(index) for index in range(table.num_columns)])
    frame = cast(pl.DataFrame, pl.from_arrow(numbered_table, rechunk=False))
    frame.columns = table.column_names
    return frame
