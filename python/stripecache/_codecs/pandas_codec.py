"""pandas frames and series as a description followed by the raw buffers of their columns.

Columns that pandas holds as Arrow arrays are stored by Arrow. For the others, a round trip through
Arrow would copy them or return read-only ones, and would change labels, frequencies and objects.
"""

import contextlib
import sys
from collections.abc import Iterator
from itertools import chain, pairwise
from typing import Any

import numpy as np
import pandas as pd

from stripecache._codecs import numpy_codec
from stripecache._codecs.arrow_ipc import read_strings
from stripecache._codecs.columns import ByteRanges, ColumnError, Columns, find_columns
from stripecache._codecs.described import get_regions_offset, prepend_description, split_description
from stripecache._codecs.numpy_codec import describe_dtype, get_element_bytes, parse_dtype
from stripecache._codecs.packed_values import (
    BATCH_SIZE,
    PACKED_VALUES_TAG,
    ValueDecoder,
    ValueEncoder,
)
from stripecache._codecs.pandas_versions import (
    HAS_PYARROW,
    convert_time_unit,
    create_frame,
    get_string_dtype,
    has_dtype,
    localize_times,
    parse_period_dtype,
    set_frequency,
)
from stripecache._codecs.parts import AlignedParts, get_padding_size, get_region
from stripecache._codecs.tagged_json import (
    JSON_SCALAR_TYPES,
    decode_json,
    decode_json_lines,
    encode_json,
    encode_json_lines,
)
from stripecache._codecs.time_zones import describe_time_zone, parse_time_zone

# Release 0.1 reads an object column only as JSON, which is slow for cells that need a tag.
MAX_TAGGED_JSON_CELL_COUNT = 1024
MAX_TAGGED_JSON_SIZE = 128 * 1024
TRANSPOSED_BLOCK_ROW_COUNT = 256
# pandas is slow, and warns, with more separate blocks than this. A wider frame with one dtype is
# therefore stored as one matrix.
MAX_BLOCK_COUNT = 100
MASKED_ARRAY_TYPES = (pd.arrays.IntegerArray, pd.arrays.FloatingArray, pd.arrays.BooleanArray)


def get_dtype_name(dtype: Any) -> str:
    """Returns the name from which pandas constructs an equal dtype, or raises TypeError."""
    if pd.api.types.pandas_dtype(str(dtype)) != dtype:
        raise TypeError(f"dtype {dtype!r} cannot be restored from its name")
    return str(dtype)


def is_suited_to_json(cells: Any) -> bool:
    if (
        len(cells) <= MAX_TAGGED_JSON_CELL_COUNT
        and sum(map(sys.getsizeof, cells)) <= MAX_TAGGED_JSON_SIZE
    ):
        return True
    batches = (cells[start : start + BATCH_SIZE] for start in range(0, len(cells), BATCH_SIZE))
    return all(JSON_SCALAR_TYPES.issuperset(map(type, batch)) for batch in batches)


def make_columns_contiguous(matrix: Any) -> Any:
    """Like numpy.asfortranarray, but copies blocks that fit in the CPU cache."""
    if matrix.flags.f_contiguous:
        return matrix
    result = np.empty_like(matrix, order="F")
    for start in range(0, len(matrix), TRANSPOSED_BLOCK_ROW_COUNT):
        rows = slice(start, start + TRANSPOSED_BLOCK_ROW_COUNT)
        result[rows] = matrix[rows]
    return result


def convert_strings(strings: Any, dtype: Any) -> Any:
    if isinstance(dtype, pd.StringDtype):
        return pd.array(strings, dtype, copy=False)
    return np.where(pd.isna(strings), np.nan, strings)


def is_wide_matrix(frame: pd.DataFrame) -> bool:
    if len(frame.columns) < MAX_BLOCK_COUNT:
        return False
    dtype, *other_dtypes = set(frame.dtypes)
    return not other_dtypes and isinstance(dtype, np.dtype) and dtype.kind in "biufc"


def choose_column_order(dtypes: list[Any]) -> list[int] | None:
    """Returns the positions sorted by dtype, or None if the reader gets few blocks without that."""
    names = [dtype.str if isinstance(dtype, np.dtype) else "" for dtype in dtypes]
    if sum(left != right for left, right in pairwise(names)) < MAX_BLOCK_COUNT // 2:
        return None
    return sorted(range(len(names)), key=names.__getitem__)


def get_frequency_name(index: pd.Index) -> str | None:
    if not isinstance(index, (pd.DatetimeIndex, pd.TimedeltaIndex)) or index.freq is None:
        return None
    # Comparing a frequency with a string parses the string, and ignores the calendar.
    calendar = getattr(index.freq, "calendar", None)
    has_custom_calendar = calendar is not None and (
        calendar.holidays.size or (calendar.weekmask != np.busdaycalendar().weekmask).any()
    )
    if has_custom_calendar or index.freq != index.freqstr:
        raise TypeError(f"index frequency {index.freq!r} cannot be restored from its name")
    return str(index.freqstr)


def remove_unused_labels(level: pd.Index, codes: Any) -> tuple[pd.Index, Any]:
    """Unlike MultiIndex.remove_unused_levels, keeps the order on which label slicing depends."""
    # The extra element is for the code -1 of a missing label.
    is_used = np.zeros(len(level) + 1, bool)
    is_used[codes] = True
    if is_used[:-1].all():
        return level, codes
    new_codes = np.append(is_used[:-1].cumsum() - 1, -1).astype(codes.dtype)
    return level[is_used[:-1]], new_codes[codes]


class FrameEncoder:
    """Collects regions. Each encode method returns a description for FrameDecoder."""

    def __init__(self) -> None:
        self.regions = AlignedParts()
        self.add_region = self.regions.add_region
        # The offset of each column's first region, and the end of the last column.
        # A matrix counts as one column.
        self.column_bounds: list[int] = []
        self.column_order: list[int] | None = None

    def encode_objects(self, cells: Any) -> list[object]:
        if is_suited_to_json(cells):
            with contextlib.suppress(TypeError, ValueError):
                return ["objects", self.add_region(*encode_json_lines(cells))]
        description = ValueEncoder(self.regions).encode_values(cells)
        return [PACKED_VALUES_TAG, self.add_region(encode_json(description))]

    def encode_numpy_array(self, array: Any) -> list[object]:
        if array.dtype == object:
            return self.encode_objects(array)
        return ["raw", describe_dtype(array.dtype), self.add_region(get_element_bytes(array))]

    def add_arrow_region(self, array: Any) -> list[int]:
        import pyarrow as pa

        from stripecache._codecs import pyarrow_codec

        return self.add_region(*pyarrow_codec.encode_value(pa.table({"": pa.array(array)})))

    def encode_column(self, column: pd.Series | pd.Index) -> list[object]:
        dtype = column.dtype
        if isinstance(dtype, np.dtype):
            return self.encode_numpy_array(column.to_numpy())
        array = column.array
        if isinstance(dtype, pd.CategoricalDtype):
            codes = self.encode_numpy_array(array.codes)
            return ["categorical", codes, self.encode_index(dtype.categories), dtype.ordered]
        if isinstance(array, MASKED_ARRAY_TYPES):
            values = array.to_numpy(dtype.numpy_dtype, na_value=dtype.type(0))
            mask = self.encode_numpy_array(array.isna())
            return ["masked", get_dtype_name(dtype), self.encode_numpy_array(values), mask]
        if isinstance(dtype, pd.DatetimeTZDtype):
            ticks = self.encode_numpy_array(array.view("i8"))
            return ["datetime_tz", dtype.unit, describe_time_zone(dtype.tz), ticks]
        if isinstance(dtype, pd.PeriodDtype):
            return ["period", get_dtype_name(dtype), self.encode_numpy_array(array.view("i8"))]
        if isinstance(dtype, pd.IntervalDtype):
            left, right = self.encode_column(array.left), self.encode_column(array.right)
            return ["interval", left, right, array.closed]
        if isinstance(dtype, pd.StringDtype):
            # Older pandas has no na_value parameter, and always uses NA.
            arguments = [dtype.storage] + ([] if dtype.na_value is pd.NA else [dtype.na_value])
            if dtype.storage == "python":
                return ["python_string", arguments, self.encode_numpy_array(np.asarray(array))]
            return ["arrow_string", arguments, self.add_arrow_region(array)]
        if isinstance(dtype, pd.ArrowDtype):
            return ["arrow", self.add_arrow_region(array)]
        raise TypeError(f"dtype {dtype} is not supported")

    def encode_columns(self, frame: pd.DataFrame) -> list[object]:
        if is_wide_matrix(frame):
            matrix = make_columns_contiguous(frame.to_numpy())
            location = self.add_region(*numpy_codec.encode_value(matrix))
            self.column_bounds = [sum(location) - matrix.nbytes, sum(location)]
            return ["matrix", location]
        # Before pandas 3, items() looks up each label, which may match several columns.
        numbered = frame.copy(deep=False)
        numbered.columns = pd.RangeIndex(len(frame.columns))
        series = [column for _, column in numbered.items()]
        self.column_order = choose_column_order([column.dtype for column in series])
        columns: list[object] = [None] * len(series)
        self.column_bounds = [self.regions.size]
        for position in self.column_order or range(len(series)):
            try:
                columns[position] = self.encode_column(series[position])
            except TypeError as error:
                raise TypeError(f"column {frame.columns[position]!r}: {error}") from None
            self.column_bounds.append(self.regions.size)
        return ["separate", len(frame), columns]

    def encode_index(self, index: pd.Index) -> list[object]:
        if isinstance(index, pd.RangeIndex):
            return ["range", index.name, index.start, index.stop, index.step]
        if isinstance(index, pd.MultiIndex):
            used = list(map(remove_unused_labels, index.levels, index.codes))
            levels = [self.encode_index(level) for level, _ in used]
            codes = [self.encode_numpy_array(level_codes) for _, level_codes in used]
            return ["multi", list(index.names), levels, codes]
        return ["flat", index.name, self.encode_column(index), get_frequency_name(index)]


class FrameDecoder:
    """Builds arrays that share memory with `regions`."""

    def __init__(self, regions: memoryview) -> None:
        self.regions = regions

    def decode_arrow_region(self, location: list[int]) -> Any:
        from stripecache._codecs import pyarrow_codec

        return pyarrow_codec.decode_value(get_region(self.regions, location)).column(0)

    def decode_arrow_strings(self, location: list[int], dtype: Any) -> Any:
        if not HAS_PYARROW:
            strings = np.fromiter(read_strings(get_region(self.regions, location)), object)
        elif isinstance(dtype, pd.StringDtype):
            return dtype.__from_arrow__(self.decode_arrow_region(location))
        else:
            strings = self.decode_arrow_region(location).to_numpy()
        return convert_strings(strings, dtype)

    def decode_column(self, description: Any) -> Any:
        match description:
            case ["raw", dtype, location]:
                return convert_time_unit(
                    np.frombuffer(get_region(self.regions, location), parse_dtype(dtype))
                )
            case ["objects", location]:
                lines = decode_json_lines(get_region(self.regions, location))
                return np.fromiter(chain.from_iterable(lines), object)
            case [tag, location] if tag == PACKED_VALUES_TAG:
                batches = decode_json(get_region(self.regions, location))
                return np.fromiter(ValueDecoder(self.regions).decode_values(batches), object)
            case ["categorical", codes, categories, is_ordered]:
                dtype = pd.CategoricalDtype(self.decode_index(categories), is_ordered)
                return pd.Categorical.from_codes(self.decode_column(codes), dtype=dtype)
            case ["masked", name, values, mask]:
                array_type = pd.api.types.pandas_dtype(name).construct_array_type()
                return array_type(self.decode_column(values), self.decode_column(mask))
            case ["datetime_tz", unit, zone, ticks]:
                times = self.decode_column(ticks).view(f"M8[{unit}]")
                return localize_times(times, parse_time_zone(*zone))
            case ["period", name, ordinals]:
                dtype = parse_period_dtype(name)
                return pd.arrays.PeriodArray(self.decode_column(ordinals), dtype=dtype)
            case ["interval", left, right, closed]:
                bounds = self.decode_column(left), self.decode_column(right)
                return pd.arrays.IntervalArray.from_arrays(*bounds, closed=closed)
            case ["python_string", arguments, objects]:
                return convert_strings(self.decode_column(objects), get_string_dtype(*arguments))
            case ["arrow_string", arguments, location]:
                return self.decode_arrow_strings(location, get_string_dtype(*arguments))
            case ["arrow", location]:
                return pd.arrays.ArrowExtensionArray(self.decode_arrow_region(location))
        raise ValueError(f"the stored column description {description!r} is not supported")

    def decode_index(self, description: Any) -> pd.Index:
        match description:
            case ["range", name, start, stop, step]:
                return pd.RangeIndex(start, stop, step, name=name)
            case ["multi", names, levels, codes]:
                levels = [self.decode_index(level) for level in levels]
                codes = [self.decode_column(level_codes) for level_codes in codes]
                if any(
                    ((x < -1) | (x >= len(y))).any() for x, y in zip(codes, levels, strict=True)
                ):
                    raise ValueError("a stored MultiIndex code is out of range for its level")
                # pandas produces repeated and missing labels, which its check rejects or changes.
                return pd.MultiIndex(levels, codes, names=names, verify_integrity=False)
            case ["flat", name, column, frequency]:
                array = self.decode_column(column)
                index = pd.Index(array, array.dtype, copy=False, name=name, tupleize_cols=False)
                if frequency is not None:
                    set_frequency(index, frequency)
                return index
        raise ValueError(f"the stored index description {description!r} is not supported")

    def decode_series(self, description: Any) -> pd.Series:
        array = self.decode_column(description)
        # Without the dtype, pandas would infer strings or datetimes from an object column.
        return pd.Series(array, dtype=array.dtype, copy=False)

    def decode_blocks(self, columns: list[Any], row_count: int) -> Iterator[tuple[Any, Any]]:
        """Yields the blocks for create_frame. Adjacent regions of one dtype become one matrix."""
        runs: dict[tuple[str, int], tuple[int, list[int]]] = {}  # By dtype and end offset.
        for position, column in enumerate(columns):
            if column[0] == "raw" and isinstance(column[1], str) and has_dtype(column[1]):
                _, dtype, (offset, size) = column
                run = runs.pop((dtype, offset), None) or (offset, [])
                run[1].append(position)
                runs[dtype, offset + size + get_padding_size(size)] = run
            else:
                array = self.decode_column(column)
                yield array[None] if isinstance(array, np.ndarray) else array, np.array([position])
        for (name, end), (start, positions) in runs.items():
            dtype, region = parse_dtype(name), get_region(self.regions, [start, end - start])
            strides = len(region) // len(positions), dtype.itemsize
            matrix = np.ndarray((len(positions), row_count), dtype, region, strides=strides)
            yield matrix, np.array(positions)

    def decode_frame(
        self, description: Any, index: pd.Index, labels: pd.Index, positions: list[int] | None
    ) -> pd.DataFrame:
        """Returns the columns at `positions`, or all."""
        labels = labels if positions is None else labels.take(positions)
        match description:
            case ["matrix", location]:
                matrix = numpy_codec.decode_value(get_region(self.regions, location))
                matrix = matrix if positions is None else matrix.T[positions].T
                return pd.DataFrame(matrix, index, labels, copy=False)
            case ["separate", row_count, columns]:
                selected = columns if positions is None else [columns[x] for x in positions]
                return create_frame(list(self.decode_blocks(selected, row_count)), index, labels)
        raise ValueError(f"the stored frame description {description!r} is not supported")

    def decode_labels(self, description: Any) -> pd.Index:
        if description["is_series"]:
            raise ColumnError("columns requires a table, but the value has type Series")
        return self.decode_index(description["labels"])


def encode_value(value: pd.DataFrame | pd.Series) -> list[memoryview]:
    encoder = FrameEncoder()
    is_series = isinstance(value, pd.Series)
    description = {
        "is_series": is_series,
        "labels": value.name if is_series else encoder.encode_index(value.columns),
        "labels_end": encoder.regions.size,
        "index": encoder.encode_index(value.index),
        "data": encoder.encode_column(value) if is_series else encoder.encode_columns(value),
        "column_bounds": encoder.column_bounds,
        "attrs": value.attrs,
        "allows_duplicate_labels": value.flags.allows_duplicate_labels,
    }
    if encoder.column_order:
        # Without "column_bounds", release 0.2 reads the whole value.
        description["sorted_columns"] = [encoder.column_order, description.pop("column_bounds")]
    return prepend_description(description, encoder.regions)


def plan_column_read(data: memoryview, columns: Columns) -> Iterator[ByteRanges]:
    offset = get_regions_offset(data)
    yield [(0, offset)]
    description, regions = split_description(data)
    order, bounds = description.get("sorted_columns", (None, description.get("column_bounds")))
    if bounds is None:  # Release 0.1 wrote the value.
        yield [(0, len(data))]
        return
    yield [(0, offset + description["labels_end"])]
    labels = FrameDecoder(regions).decode_labels(description)
    bounds = [offset + bound for bound in bounds]
    if description["data"][0] == "matrix":
        column_size = (bounds[1] - bounds[0]) // len(labels)
        bounds = [bounds[0] + index * column_size for index in range(len(labels) + 1)]
    indexes = find_columns(labels.tolist(), columns)
    if order:
        indexes = np.argsort(order)[indexes].tolist()
    yield [(0, bounds[0]), *(bounds[index : index + 2] for index in indexes)]


def decode_value(data: memoryview, columns: Columns | None = None) -> pd.DataFrame | pd.Series:
    description, regions = split_description(data)
    decoder = FrameDecoder(regions)
    index = decoder.decode_index(description["index"])
    if description["is_series"] and columns is None:
        value = decoder.decode_series(description["data"])
        value.name, value.index = description["labels"], index
    else:
        labels = decoder.decode_labels(description)
        positions = None if columns is None else find_columns(labels.tolist(), columns)
        value = decoder.decode_frame(description["data"], index, labels, positions)
    value.attrs = description["attrs"]
    value.flags.allows_duplicate_labels = description["allows_duplicate_labels"]
    return value
