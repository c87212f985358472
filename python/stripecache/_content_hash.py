"""Digests that depend on a value's types and contents, not on the process or memory layout."""

import dataclasses
import enum
import hashlib
import pathlib
from collections.abc import Callable
from importlib import import_module
from typing import Any

from stripecache._conversions import CONVERSIONS, encode_sparse
from stripecache._formats import FORMATS
from stripecache._objects import encode_without_pickle
from stripecache._packed_values import ValueEncoder
from stripecache._parts import AlignedParts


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


def sort_elements(values: Any) -> list[object]:
    is_comparable = set(map(type, values)) in ({str}, {int}, {bytes})
    return sorted(values, key=None if is_comparable else compute_digest)


def describe_dataclass(value: Any) -> object:
    fields = {field.name: getattr(value, field.name) for field in dataclasses.fields(value)}
    return getattr(value, "__dict__", {}) | fields


def describe_sparse(value: Any) -> object:
    matrix = value.tocsr(copy=True)
    matrix.sum_duplicates()
    matrix.eliminate_zeros()
    return encode_sparse(matrix)


class ContentHasher(ValueEncoder):
    """Describes values in a canonical form, with a digest in place of each region."""

    def add_region(self, *buffers: Any) -> object:
        state = hashlib.sha256()
        for buffer in buffers:
            state.update(buffer)
        return state.hexdigest()

    def encode_group(self, values: list[Any]) -> list[object]:
        value_type: type = type(values[0])
        if value_type is dict:
            values = [{key: value[key] for key in sort_elements(value)} for value in values]
        elif describe_value := self.find_describer(value_type):
            return [
                "class",
                value_type.__qualname__,
                self.encode_values(map(describe_value, values)),
            ]
        elif CONVERSIONS["pandas_index"].types.contains_type(value_type):
            return ["index", list(map(self.describe_index, values))]
        return super().encode_group(values)

    def find_describer(self, value_type: type) -> Callable[[Any], object] | None:
        if value_type in (set, frozenset):
            return sort_elements
        if issubclass(value_type, enum.Enum):
            return lambda value: (value.name, value.value)
        if issubclass(value_type, (pathlib.PurePath, range)):
            return str
        if issubclass(value_type, tuple) and hasattr(value_type, "_asdict"):
            return lambda value: list(value._asdict().items())
        if dataclasses.is_dataclass(value_type):
            return describe_dataclass
        return describe_sparse if CONVERSIONS["sparse"].types.contains_type(value_type) else None

    def encode_separately(self, content_type: str, values: list[Any]) -> list[object]:
        describe_value = getattr(self, f"describe_{FORMATS[content_type].module}_value")
        return [content_type, list(map(describe_value, values))]

    def hash_stored_bytes(self, value: object) -> object:
        return self.add_region(*encode_without_pickle(value)[1])

    describe_pyarrow_value = hash_stored_bytes

    def describe_numpy_value(self, array: Any) -> object:
        np = import_module("numpy")
        # Operations produce NaN with either sign.
        if array.dtype.kind == "f" and (is_nan := np.isnan(array)).any():
            array = array.copy()
            array[is_nan] = np.nan
        return self.hash_stored_bytes(np.asarray(array, order="C"))

    def describe_polars_value(self, frame: Any) -> object:
        columns = [column.cast(replace_categoricals(column.dtype)) for column in frame]
        return str(frame.schema), self.hash_stored_bytes(frame.with_columns(columns))

    def describe_pandas_value(self, value: Any) -> object:
        is_series = value.ndim == 1
        labels = (
            self.encode_values([value.name]) if is_series else self.describe_index(value.columns)
        )
        columns = [value] if is_series else [column for _, column in value.items()]
        axes = (
            is_series,
            labels,
            self.describe_index(value.index),
            self.encode_values([value.attrs]),
        )
        return axes, list(map(self.describe_column, columns))

    def describe_index(self, index: Any) -> object:
        levels = map(index.get_level_values, range(index.nlevels))
        frequency = getattr(index, "freqstr", None)
        return self.encode_values(index.names), frequency, list(map(self.describe_column, levels))

    def describe_column(self, column: Any) -> object:
        if isinstance(column.dtype, import_module("numpy").dtype):
            return self.encode_arrays([column.to_numpy()])
        return self.hash_stored_bytes(import_module("pandas").Series(column.array, copy=False))


def compute_digest(value: object) -> bytes:
    """Raises TypeError if `value` contains an object whose content is not known."""
    try:
        description = ascii(ContentHasher(AlignedParts()).encode_values([value]))
    except RecursionError:
        raise TypeError("the value contains itself or is nested too deeply") from None
    return hashlib.sha256(description.encode()).digest()
