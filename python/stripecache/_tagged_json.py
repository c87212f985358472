"""JSON that preserves the types of the Python objects in pandas labels and object columns.

A value of a type that JSON lacks becomes {"tag": payload}. Unlike unpickling, decoding calls only
the constructors listed here.
"""

import base64
import datetime
import decimal
import json
import uuid
from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np
import pandas as pd

from stripecache import _numpy_codec

JSON_SCALAR_TYPES = frozenset({str, int, float, bool, type(None)})


class Conversion(NamedTuple):
    value_type: type
    encode_payload: Callable[[Any], object]
    decode_payload: Callable[[Any], object]


def format_naive_time(value: datetime.datetime | datetime.time) -> str:
    if value.tzinfo is not None:
        raise TypeError(f"{value!r} has a time zone, so it needs a datetime64 column")
    return value.isoformat()


def encode_array(value: Any) -> bytes:
    return b"".join(_numpy_codec.encode_value(np.asarray(value)))


def decode_array(data: bytes) -> Any:
    return _numpy_codec.decode_value(memoryview(data)).copy(order="K")


CONVERSIONS = {
    "tuple": Conversion(tuple, list, tuple),
    "dict": Conversion(dict, lambda value: [list(item) for item in value.items()], dict),
    "bytes": Conversion(bytes, lambda value: base64.b64encode(value).decode(), base64.b64decode),
    "decimal": Conversion(decimal.Decimal, str, decimal.Decimal),
    "uuid": Conversion(uuid.UUID, str, uuid.UUID),
    "date": Conversion(datetime.date, str, datetime.date.fromisoformat),
    "time": Conversion(datetime.time, format_naive_time, datetime.time.fromisoformat),
    "datetime": Conversion(datetime.datetime, format_naive_time, datetime.datetime.fromisoformat),
    "timestamp": Conversion(pd.Timestamp, format_naive_time, pd.Timestamp),
    "timedelta": Conversion(
        datetime.timedelta,
        lambda value: [value.days, value.seconds, value.microseconds],
        lambda fields: datetime.timedelta(*fields),
    ),
    "na": Conversion(type(pd.NA), lambda _: None, lambda _: pd.NA),
    "nat": Conversion(type(pd.NaT), lambda _: None, lambda _: pd.NaT),
    "numpy_string": Conversion(np.str_, "".join, np.str_),
    "ndarray": Conversion(np.ndarray, encode_array, decode_array),
    "numpy_scalar": Conversion(np.generic, encode_array, lambda data: decode_array(data)[()]),
}
TAGS = {conversion.value_type: tag for tag, conversion in CONVERSIONS.items()}


def add_tags(value: Any) -> object:
    if type(value) in JSON_SCALAR_TYPES:
        return value
    if type(value) is list:
        has_only_scalars = JSON_SCALAR_TYPES.issuperset(map(type, value))
        return value if has_only_scalars else [add_tags(element) for element in value]
    tag = TAGS.get(type(value), TAGS[np.generic] if isinstance(value, np.generic) else None)
    if tag is None:
        raise TypeError(f"objects of type {type(value).__qualname__} are not supported")
    return {tag: add_tags(CONVERSIONS[tag].encode_payload(value))}


def decode_tagged_value(tagged_value: dict[str, object]) -> object:
    ((tag, payload),) = tagged_value.items()
    return CONVERSIONS[tag].decode_payload(payload)


def encode_json(value: object) -> bytes:
    text = json.dumps(add_tags(value), ensure_ascii=False, separators=(",", ":"))
    return text.encode("utf-8", "surrogatepass")


def decode_json(data: memoryview) -> Any:
    return json.loads(str(data, "utf-8", "surrogatepass"), object_hook=decode_tagged_value)
