"""Digests that depend on a value's types and contents, not on the process or memory layout."""

import dataclasses
import enum
import hashlib
import pathlib
from collections.abc import Iterable
from importlib import import_module
from itertools import islice
from typing import Any

from stripecache._conversions import CONVERSIONS, Types, find_conversion_tag
from stripecache._formats import FORMATS, NUMPY_CONTENT_TYPE, find_content_type, load_codec
from stripecache._objects import encode_without_pickle
from stripecache._packed_values import BATCH_SIZE, ValueEncoder
from stripecache._parts import AlignedParts

PRIMITIVE_TYPES = frozenset({type(None), bool, int, float, str, bytes})


def replace_categoricals(dtype: Any) -> Any:
    """The codes of a Polars Categorical depend on what else the process has computed."""
    pl = import_module("polars")
    if isinstance(dtype, pl.List):
        return pl.List(replace_categoricals(dtype.inner))
    if isinstance(dtype, pl.Array):
        return pl.Array(replace_categoricals(dtype.inner), dtype.size)
    if isinstance(dtype, pl.Struct):
        return pl.Struct({field.name: replace_categoricals(field.dtype) for field in dtype.fields})
    return pl.String if dtype == pl.Categorical else dtype


class ContentHasher:
    """Labels and delimits every item, so that different values give different hash input."""

    def __init__(self) -> None:
        self.state = hashlib.sha256()

    def add_buffers(self, label: object, *buffers: Any) -> None:
        size = sum(memoryview(buffer).nbytes for buffer in buffers)
        self.state.update(ascii((label, size)).encode())
        for buffer in buffers:
            self.state.update(buffer)

    def add_values(self, label: str, values: Iterable[object]) -> None:
        self.add_buffers(label)
        iterator = iter(values)
        while batch := list(islice(iterator, BATCH_SIZE)):
            if PRIMITIVE_TYPES.issuperset(map(type, batch)):
                self.add_primitives(batch)
            else:
                for value in batch:
                    self.add_value(value)
        self.add_buffers(None)

    def add_primitives(self, values: list[object]) -> None:
        regions = AlignedParts()
        self.add_buffers(ValueEncoder(regions).encode_batch(values), *regions.parts)

    def add_value(self, value: Any) -> None:
        value_type: type = type(value)
        name = value_type.__qualname__
        if value_type in PRIMITIVE_TYPES:
            self.add_primitives([value])
        elif value_type in (list, tuple):
            self.add_values(name, value)
        elif value_type in (set, frozenset):
            self.add_values(name, sorted(map(compute_digest, value)))
        elif value_type is dict:
            has_text_keys = {str}.issuperset(map(type, value))
            keys = sorted(value, key=None if has_text_keys else compute_digest)
            self.add_values(name, [*keys, *map(value.get, keys)])
        elif isinstance(value, enum.Enum):
            self.add_values("enum", [name, value.name, value.value])
        elif isinstance(value, (pathlib.PurePath, range)):
            self.add_values(name, [str(value)])
        elif isinstance(value, tuple) and hasattr(value, "_asdict"):
            self.add_values("namedtuple", [name, value._asdict()])
        elif dataclasses.is_dataclass(value_type):
            fields = {field.name: getattr(value, field.name) for field in dataclasses.fields(value)}
            self.add_values("dataclass", [name, getattr(value, "__dict__", {}) | fields])
        elif Types("pandas", "Index", includes_subclasses=True).contains_type(value_type):
            self.add_values("index", [*value.names, getattr(value, "freqstr", None)])
            for level in range(value.nlevels):
                self.add_pandas_column(value.get_level_values(level))
        elif content_type := find_content_type(value_type):
            getattr(self, f"add_{FORMATS[content_type].module}_value")(value)
        else:
            tag = find_conversion_tag(value_type)
            if tag == "sparse":
                value = value.tocsr(copy=True)
                value.sum_duplicates()
                value.eliminate_zeros()
            self.add_values(
                tag, [name if tag == "sparse" else "", CONVERSIONS[tag].encode_payload(value)]
            )

    def add_numpy_value(self, array: Any) -> None:
        np = import_module("numpy")
        if array.dtype.kind == "O":
            self.add_values(f"objects {array.shape}", array.flat)
            return
        # Operations produce NaN with either sign.
        if array.dtype.kind == "f" and (is_nan := np.isnan(array)).any():
            array = array.copy()
            array[is_nan] = np.nan
        codec = load_codec(NUMPY_CONTENT_TYPE)
        label = codec.describe_dtype(array.dtype), array.shape
        self.add_buffers(label, codec.get_element_bytes(array))

    def add_pyarrow_value(self, table: Any) -> None:
        self.add_buffers("table", *encode_without_pickle(table)[1])

    def add_polars_value(self, frame: Any) -> None:
        columns = [column.cast(replace_categoricals(column.dtype)) for column in frame]
        self.add_buffers(str(frame.schema), *encode_without_pickle(frame.with_columns(columns))[1])

    def add_pandas_value(self, value: Any) -> None:
        is_series = value.ndim == 1
        labels = value.name if is_series else value.columns
        self.add_values(type(value).__name__, [labels, value.index, value.attrs])
        for _, column in [(None, value)] if is_series else value.items():
            self.add_pandas_column(column)

    def add_pandas_column(self, column: Any) -> None:
        if isinstance(column.dtype, import_module("numpy").dtype):
            self.add_numpy_value(column.to_numpy())
        else:
            series = import_module("pandas").Series(column.array, copy=False)
            self.add_buffers("extension", *encode_without_pickle(series)[1])


def compute_digest(value: object) -> bytes:
    """Raises TypeError if `value` contains an object whose content is not known."""
    hasher = ContentHasher()
    try:
        hasher.add_value(value)
    except RecursionError:
        raise TypeError("the value contains itself or is nested too deeply") from None
    return hasher.state.digest()
