"""JSON that preserves the types of Python objects, for descriptions and pandas object columns.

A value of a type that JSON lacks becomes {"tag": payload}.
"""

import json
import re
from collections.abc import Iterator, Sequence
from typing import Any

from stripecache._codecs.conversions import JSON_CONVERSIONS, find_conversion_tag

JSON_SCALAR_TYPES = frozenset({str, int, float, bool, type(None)})
# The json module holds the GIL for a whole call, so a long list is split into lines of this size.
LINE_SIZE = 256 * 1024


def add_tags(value: Any) -> object:
    value_type: type = type(value)
    if value_type in JSON_SCALAR_TYPES:
        return value
    if value_type is list:
        has_only_scalars = JSON_SCALAR_TYPES.issuperset(map(type, value))
        return value if has_only_scalars else [add_tags(element) for element in value]
    tag = find_conversion_tag(value_type)
    if tag not in JSON_CONVERSIONS:
        raise TypeError(f"objects of type {value_type.__qualname__} are not supported here")
    return {tag: add_tags(JSON_CONVERSIONS[tag].encode_payload(value))}


def decode_tagged_value(tagged_value: dict[str, object]) -> object:
    ((tag, payload),) = tagged_value.items()
    return JSON_CONVERSIONS[tag].decode_payload(payload)


ENCODER = json.JSONEncoder(ensure_ascii=False, separators=(",", ":"))
# By default, every NaN is the same object, so a dict or a set would merge them.
DECODER = json.JSONDecoder(object_hook=decode_tagged_value, parse_constant=float)


def encode_json(value: object) -> bytes:
    return ENCODER.encode(add_tags(value)).encode("utf-8", "surrogatepass")


def decode_json(data: bytes | memoryview) -> Any:
    return DECODER.decode(str(data, "utf-8", "surrogatepass"))


def encode_json_lines(values: Sequence[object]) -> Iterator[bytes]:
    """Yields the parts of one JSON array."""
    yield b"["
    start, count = 0, 16
    while start < len(values):
        line = encode_json(list(values[start : start + count]))[1:-1]
        yield b",\n" + line if start else line
        start += count
        count = min(4 * count, count * LINE_SIZE // len(line) + 1)
    yield b"]"


def decode_json_lines(data: memoryview) -> Iterator[list[object]]:
    """Yields the elements of each line of the array."""
    for line in re.finditer(rb".+", data[1:]):
        yield decode_json(b"[%b]" % line[0][:-1])
