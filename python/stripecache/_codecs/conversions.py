"""Reversible conversions from Python and library types to simpler values, each named by a tag.

Unlike unpickling, decoding calls only the functions listed here. A library is imported only to
decode one of its values.
"""

import base64
import datetime
import decimal
import functools
import sys
import uuid
from collections.abc import Callable
from importlib import import_module
from typing import Any, NamedTuple

from stripecache._codecs.time_zones import describe_time_zone, parse_time_zone

# Replaces the T of ISO 8601 in the second occurrence of a repeated local time.
FOLD_SEPARATOR = "F"
# The separator and the precision of the text of a pandas.Timestamp identify its unit.
TIMESTAMP_FORMATS = {
    "s": (" ", "seconds"),
    "ms": ("T", "milliseconds"),
    "us": ("T", "microseconds"),
    "ns": ("T", "nanoseconds"),
}


class Types(NamedTuple):
    """Classes of a module that may not be imported or installed."""

    module: str
    names: str  # Separated by spaces.
    # False by default because a subclass has more state: a masked array would lose its mask.
    includes_subclasses: bool = False

    def contains_type(self, value_type: type) -> bool:
        module = sys.modules.get(self.module)
        candidates = value_type.__mro__ if self.includes_subclasses else (value_type,)
        return any(getattr(module, name, None) in candidates for name in self.names.split())


class Conversion(NamedTuple):
    types: Types
    encode_payload: Callable[[Any], object]
    decode_payload: Callable[[Any], object]


def format_time(value: datetime.datetime | datetime.time) -> str:
    if not datetime.MINYEAR <= getattr(value, "year", 1) <= datetime.MAXYEAR:
        raise TypeError(f"the year of {value!r} is supported only in a datetime64 column")
    if type(value) is datetime.datetime and value.fold:
        return value.isoformat(FOLD_SEPARATOR)
    return value.isoformat(*TIMESTAMP_FORMATS.get(getattr(value, "unit", ""), ()))


def format_naive_time(value: datetime.datetime | datetime.time) -> str:
    if value.tzinfo is not None:
        raise TypeError(f"{value!r} has a time zone, which is not supported here")
    return format_time(value)


def parse_datetime(text: str) -> datetime.datetime:
    value = datetime.datetime.fromisoformat(text)
    return value.replace(fold=1) if FOLD_SEPARATOR in text else value


def encode_datetime(value: datetime.datetime) -> object:
    if value.tzinfo is None:
        return format_time(value)
    zone = describe_time_zone(value.tzinfo)
    if zone[0] == "pytz":
        # The decoder derives the local time from the instant.
        try:
            normalized = value.astimezone(datetime.UTC).astimezone(value.tzinfo)
        except OverflowError:
            raise TypeError(f"{value!r} is outside the years 1 to 9999 in UTC") from None
        if normalized.utcoffset() != value.utcoffset():
            raise TypeError(
                f"{value!r} has an offset that its pytz zone does not have at that time; "
                "call the zone's localize or normalize"
            )
    # pandas cannot parse an offset with seconds, which many zones had before 1972.
    is_timestamp = type(value) is not datetime.datetime
    return [
        format_time(value.astimezone(datetime.UTC) if is_timestamp else value),
        value.fold,
        zone,
    ]


def decode_datetime(parse_text: Callable[[str], Any], payload: Any) -> object:
    if isinstance(payload, str):
        return parse_text(payload)
    value, fold, zone = parse_text(payload[0]), payload[1], parse_time_zone(*payload[2])
    # astimezone would move a local time that daylight saving time skips.
    if parse_text is parse_datetime and payload[2][0] != "pytz":
        return value.replace(tzinfo=zone, fold=fold)
    return value.astimezone(zone)


def parse_timestamp(text: str) -> object:
    return import_module("stripecache._codecs.pandas_versions").parse_timestamp(text)


def encode_array(value: Any) -> bytes:
    array = import_module("numpy").asarray(value)
    return b"".join(import_module("stripecache._codecs.numpy_codec").encode_value(array))


def decode_array(data: bytes) -> Any:
    return import_module("stripecache._codecs.numpy_codec").decode_copy(data)


def decode_scalar(data: bytes) -> object:
    return (
        import_module("stripecache._codecs.numpy_codec").decode_value(memoryview(data)).copy()[()]
    )


def encode_masked_array(array: Any) -> object:
    zero = import_module("numpy").zeros((), array.dtype)
    return array.filled(zero), array.mask, array.fill_value, array.hardmask


def decode_masked_array(payload: Any) -> object:
    data, mask, fill_value, is_hard = payload
    ma = import_module("numpy.ma")
    # NumPy casts an explicit fill value to the dtype, but not its default, which may not fit.
    is_uncast = data.dtype.kind in "iufcSU" and fill_value.dtype != data.dtype
    if is_uncast and fill_value == ma.default_fill_value(data):
        fill_value = None
    return ma.array(data, mask=mask, fill_value=fill_value, hard_mask=is_hard)


def make_arrow_table(value: Any) -> object:
    return import_module("pyarrow").table([value], [""])


def decode_record_batch(table: Any) -> object:
    return next(iter(table.to_batches()), None) or import_module("pyarrow").record_batch(
        [column.chunk(0) for column in table.columns], schema=table.schema
    )


SPARSE_CLASS_NAMES = [
    f"{layout}_{interface}"
    for layout in ("bsr", "coo", "csc", "csr", "dia", "dok", "lil")
    for interface in ("array", "matrix")
]


def encode_sparse(value: Any) -> object:
    if value.format in ("bsr", "csc", "csr"):
        count = value.indptr[-1]
        arrays: object = value.data[:count], value.indices[:count], value.indptr
    else:
        entries = value.tocoo()
        arrays = entries.data, (entries.row, entries.col) if value.ndim == 2 else entries.coords
    return type(value).__name__, tuple(map(int, value.shape)), arrays


def decode_sparse(payload: Any) -> object:
    class_name, shape, arrays = payload
    if class_name not in SPARSE_CLASS_NAMES:
        raise ValueError(f"{class_name!r} is not a sparse matrix class")
    sparse = import_module("scipy.sparse")
    if len(arrays) == 2:
        return getattr(sparse, class_name)(sparse.coo_array(arrays, shape))
    value = getattr(sparse, class_name)(arrays, shape)
    value.check_format()  # SciPy's operations do not check the bounds of indices.
    return value


# Release 0.1 decodes these in tagged JSON.
JSON_CONVERSIONS = {
    "tuple": Conversion(Types("builtins", "tuple"), list, tuple),
    "dict": Conversion(
        Types("builtins", "dict"), lambda value: list(map(list, value.items())), dict
    ),
    "bytes": Conversion(
        Types("builtins", "bytes"), lambda value: base64.b64encode(value).decode(), base64.b64decode
    ),
    "decimal": Conversion(Types("decimal", "Decimal"), str, decimal.Decimal),
    "uuid": Conversion(Types("uuid", "UUID"), str, uuid.UUID),
    "date": Conversion(Types("datetime", "date"), str, datetime.date.fromisoformat),
    "time": Conversion(Types("datetime", "time"), format_naive_time, datetime.time.fromisoformat),
    "datetime": Conversion(Types("datetime", "datetime"), format_naive_time, parse_datetime),
    "timestamp": Conversion(Types("pandas", "Timestamp"), format_naive_time, parse_timestamp),
    "timedelta": Conversion(
        Types("datetime", "timedelta"),
        lambda value: [value.days, value.seconds, value.microseconds],
        lambda fields: datetime.timedelta(*fields),
    ),
    "na": Conversion(
        Types("pandas._libs.missing", "NAType"),
        lambda _: None,
        lambda _: import_module("pandas").NA,
    ),
    "nat": Conversion(
        Types("pandas._libs", "NaTType"), lambda _: None, lambda _: import_module("pandas").NaT
    ),
    "numpy_string": Conversion(
        Types("numpy", "str_"), "".join, lambda text: import_module("numpy").str_(text)
    ),
    "ndarray": Conversion(Types("numpy", "ndarray"), encode_array, decode_array),
    "numpy_scalar": Conversion(
        Types("numpy", "generic", includes_subclasses=True),
        encode_array,
        decode_scalar,
    ),
}

# The first match applies.
CONVERSIONS = {
    # As an array, this scalar would lose its trailing zeros.
    "numpy_bytes": Conversion(
        Types("numpy", "bytes_"), bytes, lambda data: import_module("numpy").bytes_(data)
    ),
    **JSON_CONVERSIONS,
    **{
        tag: Conversion(
            JSON_CONVERSIONS[tag].types,
            encode_datetime,
            functools.partial(decode_datetime, JSON_CONVERSIONS[tag].decode_payload),
        )
        for tag in ("datetime", "timestamp")
    },
    "date": Conversion(
        Types("datetime", "date"), datetime.date.toordinal, datetime.date.fromordinal
    ),
    "int": Conversion(Types("builtins", "int"), hex, lambda text: int(text, 16)),
    "complex": Conversion(
        Types("builtins", "complex"), lambda value: (value.real, value.imag), lambda x: complex(*x)
    ),
    "bytearray": Conversion(Types("builtins", "bytearray"), bytes, bytearray),
    "pandas_timedelta": Conversion(
        Types("pandas", "Timedelta"),
        lambda value: value.to_timedelta64(),
        lambda value: import_module("pandas").Timedelta(value),
    ),
    "pandas_index": Conversion(
        Types("pandas", "Index", includes_subclasses=True),
        lambda index: import_module("pandas").DataFrame(index=index),
        lambda frame: frame.index,
    ),
    "masked_array": Conversion(
        Types("numpy.ma", "MaskedArray"), encode_masked_array, decode_masked_array
    ),
    "polars_series": Conversion(
        Types("polars", "Series"), lambda series: series.to_frame(), lambda frame: frame.to_series()
    ),
    "record_batch": Conversion(
        Types("pyarrow", "RecordBatch"),
        lambda batch: import_module("pyarrow").Table.from_batches([batch]),
        decode_record_batch,
    ),
    "arrow_array": Conversion(
        Types("pyarrow", "Array", includes_subclasses=True),
        make_arrow_table,
        lambda table: table[0].chunk(0),
    ),
    "chunked_array": Conversion(
        Types("pyarrow", "ChunkedArray"), make_arrow_table, lambda table: table[0]
    ),
    "sparse": Conversion(
        Types("scipy.sparse", " ".join(SPARSE_CLASS_NAMES)), encode_sparse, decode_sparse
    ),
}


@functools.lru_cache(maxsize=256)
def find_conversion_tag(value_type: type) -> str:
    for tag, conversion in CONVERSIONS.items():
        if conversion.types.contains_type(value_type):
            return tag
    raise TypeError(f"objects of type {value_type.__qualname__} are not supported")
