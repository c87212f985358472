"""Selects the format of an object from its type, and the decoder from the stored content type."""

import contextlib
import pickle
from collections.abc import Iterator
from typing import Any

from stripecache._codecs.columns import ByteRanges, ColumnError, Columns, find_columns
from stripecache._codecs.conversions import Types
from stripecache._codecs.described import prepend_description, split_description
from stripecache._codecs.formats import (
    CONDITIONS_PARAMETER,
    DESCRIBED_CONTENT_TYPE,
    FORMATS,
    NUMPY_CONTENT_TYPE,
    RESULT_INDEX_CONTENT_TYPE,
    find_content_type,
    load_codec,
)
from stripecache._codecs.packed_values import PACKED_VALUES_TAG, ValueDecoder, ValueEncoder
from stripecache._codecs.parts import AlignedParts
from stripecache._codecs.query_results import fetch_query_result
from stripecache._concurrency.fork_guard import get_conversion_lock
from stripecache._errors import DecodeError

PICKLE_CONTENT_TYPE = "application/x-python-pickle"

# Release 0.1 returns the raw bytes of an unknown content type as if they were the value. Packed
# values therefore have a content type that it knows, and a header that it rejects.
PACKED_VALUE_HEADER = b"".join(
    prepend_description({"is_series": False, "data": PACKED_VALUES_TAG}, AlignedParts())
)


def encode_without_pickle(value: Any, *, allows_records: bool = False) -> tuple[str, list[Any]]:
    if isinstance(value, (bytes, bytearray, memoryview)):
        return "", [value]
    value_type: type = type(value)
    content_type = find_content_type(value_type)
    if content_type and not (content_type == NUMPY_CONTENT_TYPE and value.dtype.kind == "O"):
        return content_type, load_codec(content_type).encode_value(value)
    regions = AlignedParts()
    description = ValueEncoder(regions, allows_records=allows_records).encode_values([value])
    return DESCRIBED_CONTENT_TYPE, [PACKED_VALUE_HEADER, *prepend_description(description, regions)]


def encode_object(value: object, allow_pickle: bool) -> tuple[str, list[Any]]:
    """Returns the content type and the buffers to store, which may share memory with `value`."""
    value = fetch_query_result(value)
    try:
        with get_conversion_lock():
            # A pickled dataclass stays readable for release 0.3.1, and imports its module.
            return encode_without_pickle(value, allows_records=not allow_pickle)
    except TypeError as error:
        reason = str(error)
    except RecursionError:
        reason = "the value contains itself or is nested too deeply"
    if not allow_pickle:
        raise TypeError(f"{reason}; convert it, or pass allow_pickle=True")
    with get_conversion_lock():
        return PICKLE_CONTENT_TYPE, [pickle.dumps(value, protocol=5)]


@contextlib.contextmanager
def convert_decoder_errors(content_type: str) -> Iterator[None]:
    try:
        yield
    except (MemoryError, ColumnError):
        raise
    except Exception as error:
        raise DecodeError(f"cannot decode the {content_type} value: {error!r}") from error


def remove_conditions(content_type: str) -> str:
    return content_type.partition(CONDITIONS_PARAMETER)[0]


def is_packed_value(content_type: str, data: bytes | memoryview) -> bool:
    header = data[: len(PACKED_VALUE_HEADER)]
    return content_type == DESCRIBED_CONTENT_TYPE and header == PACKED_VALUE_HEADER


def is_table(content_type: str, data: bytes | memoryview) -> bool:
    has_table_type = content_type in FORMATS and content_type != NUMPY_CONTENT_TYPE
    return has_table_type and not is_packed_value(content_type, data)


def decode_object(content_type: str, data: bytes | memoryview, allow_pickle: bool) -> Any:
    """Returns an object that may share memory with `data`."""
    content_type = remove_conditions(content_type)
    if content_type == PICKLE_CONTENT_TYPE and not allow_pickle:
        raise DecodeError("the value is pickled; pass allow_pickle=True if you trust all writers")
    if content_type == RESULT_INDEX_CONTENT_TYPE:
        raise DecodeError(
            "the value lists memoized results that depend on files; call the function"
        )
    if content_type.startswith("application/x-stripecache") and content_type not in FORMATS:
        raise DecodeError(f"content type {content_type} requires a later stripecache package")
    with convert_decoder_errors(content_type), get_conversion_lock():
        if content_type == PICKLE_CONTENT_TYPE:
            return pickle.loads(data)
        if is_packed_value(content_type, data):
            description, regions = split_description(memoryview(data)[len(PACKED_VALUE_HEADER) :])
            (value,) = ValueDecoder(regions, allows_records=True).decode_values(description)
            return value
        if content_type in FORMATS:
            return load_codec(content_type).decode_value(data)
    return bytes(data)


def plan_column_read(content_type: str, data: memoryview, columns: Columns) -> Iterator[ByteRanges]:
    """Yields the ranges that decode_columns needs. `data` initially has only its first bytes.

    The caller fills each list of ranges into `data` before it requests the next.
    """
    content_type = remove_conditions(content_type)
    with convert_decoder_errors(content_type):
        if not is_table(content_type, data):
            yield [(0, len(data))]
            return
        plan = load_codec(content_type).plan_column_read(data, columns)
        while True:
            # A step may import modules. The next one may run on another thread.
            with get_conversion_lock():
                ranges = next(plan, None)
            if ranges is None:
                return
            yield ranges


def decode_columns(
    content_type: str, data: bytes | memoryview, allow_pickle: bool, columns: Columns
) -> object:
    content_type = remove_conditions(content_type)
    if is_table(content_type, data):
        with convert_decoder_errors(content_type), get_conversion_lock():
            return load_codec(content_type).decode_value(data, columns)
    value = decode_object(content_type, data, allow_pickle)
    if Types("pyarrow", "RecordBatch Table").contains_type(type(value)):
        return value.select(find_columns(value.schema.names, columns))
    if any(
        Types(name, "DataFrame", True).contains_type(type(value)) for name in ("pandas", "polars")
    ):
        find_columns(value.columns, columns)
        return value[columns]
    raise ColumnError(f"columns requires a table, but the value has type {type(value).__name__}")
