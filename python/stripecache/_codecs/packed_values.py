"""Sequences of Python objects, stored by type in contiguous regions.

Each batch is split into one group for each type. A group of containers becomes their lengths and
one sequence of all their elements. The work for each element is therefore done by built-in
functions, arrays and tables are not copied, and other threads can run between batches.
"""

import array
import math
from collections.abc import Iterable, Iterator, Sequence
from importlib import import_module
from itertools import accumulate, chain, compress, islice, pairwise, repeat
from typing import Any

from stripecache._codecs.conversions import CONVERSIONS, find_conversion_tag
from stripecache._codecs.formats import NUMPY_CONTENT_TYPE, find_content_type, load_codec
from stripecache._codecs.parts import AlignedParts, get_region
from stripecache._codecs.records import decode_records, encode_records, is_record_class

# Release 0.1 quotes a description that it does not support in its error message.
PACKED_VALUES_TAG = "requires stripecache 0.2 or later"
BATCH_SIZE = 16384
# Fewer numbers than this go into the description, and fewer arrays keep their own regions.
MIN_PACKED_COUNT = 64
# Longer bytes objects are sent from their own memory.
JOINED_PART_SIZE = 64 * 1024
CONTAINER_TYPES: dict[str, Any] = {kind.__name__: kind for kind in (list, tuple, set, frozenset)}
NUMBER_CODES: dict[type, str] = {int: "q", float: "d"}


class ValueEncoder:
    """Appends to `regions`. Each encode method returns a description for ValueDecoder."""

    def __init__(self, regions: AlignedParts, *, allows_records: bool = False) -> None:
        self.regions, self.allows_records = regions, allows_records

    def add_region(self, *buffers: Any) -> object:
        return self.regions.add_region(*buffers)

    def encode_values(self, values: Iterable[object]) -> list[object]:
        iterator = iter(values)
        batches = iter(lambda: list(islice(iterator, BATCH_SIZE)), [])
        return [self.encode_batch(batch) for batch in batches]

    def encode_batch(self, values: list[Any]) -> list[object]:
        types = list(map(type, values))
        if types.count(types[0]) == len(types):
            return self.encode_group(values)
        type_codes = {value_type: code for code, value_type in enumerate(dict.fromkeys(types))}
        codes = list(map(type_codes.__getitem__, types))
        groups = [
            self.encode_group(list(compress(values, map(code.__eq__, codes))))
            for code in type_codes.values()
        ]
        return ["mixed", self.add_region(bytes(codes)), groups]

    def encode_group(self, values: list[Any]) -> list[object]:
        """Requires that all `values` have the same type."""
        value_type: type = type(values[0])
        if values[0] is None:
            return ["none", len(values)]
        is_int64 = value_type is int and min(values) >= -(2**63) and max(values) < 2**63
        if is_int64 or value_type in (float, bool):
            return self.encode_numbers(values)
        if value_type in (str, bytes, dict, *CONTAINER_TYPES.values()):
            lengths = self.encode_numbers(list(map(len, values)))
            return [value_type.__name__, lengths, *self.encode_elements(values)]
        content_type = find_content_type(value_type)
        if content_type == NUMPY_CONTENT_TYPE:
            return self.encode_arrays(values)
        if content_type:
            return self.encode_separately(content_type, values)
        if self.allows_records and is_record_class(value_type):
            class_description, states = encode_records(values)
            return ["records", class_description, self.encode_values(states)]
        tag = find_conversion_tag(value_type)
        if tag == "numpy_scalar" and values[0].dtype.kind in "biufc":
            return ["scalars", self.encode_arrays([import_module("numpy").array(values)])]
        payloads = map(CONVERSIONS[tag].encode_payload, values)
        return ["converted", tag, ValueEncoder(self.regions).encode_values(payloads)]

    def encode_numbers(self, values: list[Any]) -> list[object]:
        if len(values) < MIN_PACKED_COUNT:
            return ["literal", values]
        if code := NUMBER_CODES.get(type(values[0])):
            return ["numbers", code, self.add_region(array.array(code, values))]
        return ["numbers", "?", self.add_region(bytes(values))]

    def encode_elements(self, values: list[Any]) -> list[object]:
        if isinstance(values[0], (str, bytes)):
            return [self.add_region(*join_strings(values))]
        elements = self.encode_values(chain.from_iterable(values))
        if isinstance(values[0], dict):
            return [elements, self.encode_values(chain.from_iterable(map(dict.values, values)))]
        return [elements]

    def encode_separately(self, content_type: str, values: list[Any]) -> list[object]:
        encode_value = load_codec(content_type).encode_value
        return ["separate", content_type, [self.add_region(*encode_value(x)) for x in values]]

    def encode_arrays(self, arrays: list[Any]) -> list[object]:
        dtype, *other_dtypes = {value.dtype for value in arrays}
        if other_dtypes:
            return ["chained", [self.encode_arrays([value]) for value in arrays]]
        if len(arrays) >= MIN_PACKED_COUNT and all(value.ndim == 1 for value in arrays):
            joined = import_module("numpy").concatenate(arrays, dtype=dtype)
            lengths = self.encode_numbers(list(map(len, arrays)))
            return ["vectors", lengths, ValueEncoder(self.regions).encode_arrays([joined])]
        if dtype.kind == "O":
            elements = self.encode_values(chain.from_iterable(value.flat for value in arrays))
            return ["object_arrays", self.encode_values(value.shape for value in arrays), elements]
        return self.encode_separately(NUMPY_CONTENT_TYPE, arrays)


def join_strings(values: list[Any]) -> list[bytes]:
    """Returns the concatenation of str or bytes `values`, in parts of about JOINED_PART_SIZE."""
    count = len(values) * JOINED_PART_SIZE // (sum(map(len, values)) + 1) + 1
    parts = (
        values[0][:0].join(values[start : start + count]) for start in range(0, len(values), count)
    )
    return [x.encode("utf-8", "surrogatepass") if isinstance(x, str) else x for x in parts]


class ValueDecoder:
    """Builds arrays and tables that share memory with `regions`."""

    def __init__(self, regions: memoryview, *, allows_records: bool = False) -> None:
        self.regions, self.allows_records = regions, allows_records

    @property
    def operands(self) -> "ValueDecoder":
        """For values whose methods decoding calls. Those of a record are the writer's choice."""
        return ValueDecoder(self.regions) if self.allows_records else self

    def decode_values(self, batches: list[Any]) -> Iterator[Any]:
        # Resuming a generator lets other threads take the GIL, even inside a call such as list().
        return chain.from_iterable(self.decode_batch(batch) for batch in batches)

    def decode_bounds(self, lengths: Any) -> Iterator[tuple[int, int]]:
        return pairwise(accumulate(self.operands.decode_batch(lengths), initial=0))

    def split_sequence(self, sequence: Sequence[object], lengths: Any) -> list[Any]:
        return [sequence[start:end] for start, end in self.decode_bounds(lengths)]

    def decode_batch(self, description: Any) -> Iterable[Any]:
        match description:
            case ["literal", values]:
                return list(values)
            case ["none", count] if count <= BATCH_SIZE:
                return repeat(None, count)
            case ["numbers", code, location]:
                return get_region(self.regions, location).cast(code).tolist()
            case ["str", lengths, location]:
                text = str(get_region(self.regions, location), "utf-8", "surrogatepass")
                return self.split_sequence(text, lengths)
            case ["bytes", lengths, location]:
                data = get_region(self.regions, location)
                return [data[start:end].tobytes() for start, end in self.decode_bounds(lengths)]
            case ["dict", lengths, keys, values]:
                items = zip(self.decode_values(keys), self.decode_values(values), strict=True)
                return [dict(islice(items, x)) for x in self.operands.decode_batch(lengths)]
            case [name, lengths, elements] if name in CONTAINER_TYPES:
                kind, values = CONTAINER_TYPES[name], self.decode_values(elements)
                return [kind(islice(values, x)) for x in self.operands.decode_batch(lengths)]
            case ["mixed", location, groups]:
                iterators = [iter(self.decode_batch(group)) for group in groups]
                return [next(iterators[code]) for code in get_region(self.regions, location)]
            case ["converted", tag, payloads]:
                return map(CONVERSIONS[tag].decode_payload, self.operands.decode_values(payloads))
            case ["records", class_description, states] if self.allows_records:
                return decode_records(class_description, self.decode_values(states))
            case ["separate", content_type, locations]:
                decode_value = load_codec(content_type).decode_value
                return [decode_value(get_region(self.regions, location)) for location in locations]
            case ["chained", batches]:
                return self.decode_values(batches)
            case ["scalars", joined]:
                return chain.from_iterable(self.operands.decode_batch(joined))
            case ["vectors", lengths, joined]:
                (vector,) = self.operands.decode_batch(joined)
                vectors = self.split_sequence(vector, lengths)
                return list(load_codec(NUMPY_CONTENT_TYPE).align_vectors(vectors))
            case ["object_arrays", shapes, elements]:
                values, read_array = self.decode_values(elements), import_module("numpy").fromiter
                return [
                    read_array(values, object, math.prod(shape)).reshape(shape)
                    for shape in self.operands.decode_values(shapes)
                ]
        raise ValueError(f"the stored description {description!r:.200} is not supported")
