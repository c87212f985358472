"""Round trips through the object formats. These tests need no cluster."""

import datetime
import decimal
import io
import uuid
import zoneinfo

import numpy as np
import pandas as pd
import pytest

from stripecache._objects import decode_object, encode_object


def copy_to_aligned_view(parts):
    data = np.frombuffer(b"".join(parts), np.uint8)
    storage = np.empty(data.size + 64, np.uint8)
    aligned = storage[-storage.ctypes.data % 64 :][: data.size]
    aligned[:] = data
    return aligned.data


def run_round_trip(value, allow_pickle=False):
    content_type, parts = encode_object(value, allow_pickle)
    return decode_object(content_type, copy_to_aligned_view(parts), allow_pickle)


def contains_memory_of(parts, array):
    return any(np.shares_memory(np.frombuffer(part, np.uint8), array) for part in parts)


MATRIX = np.arange(60.0).reshape(3, 4, 5)
ARRAYS = {
    "c_order": MATRIX,
    "fortran_order": np.asfortranarray(MATRIX),
    "permuted_axes": MATRIX.transpose(1, 0, 2),
    "strided": MATRIX[::2, ::-1, 1:3],
    "broadcast": np.broadcast_to(np.arange(3), (4, 3)),
    "zero_dimensional": np.array(7.5),
    "empty": np.empty((0, 3), np.float32),
    "big_endian": np.arange(5, dtype=">i4"),
    "boolean": np.array([True, False]),
    "complex": np.array([1 + 2j]),
    "datetime": np.array(["2027-01-07", "NaT"], "datetime64[ns]"),
    "timedelta": np.array([1, 2], "timedelta64[15m]"),
    "text": np.array(["a", "naïve"]),
    "structured": np.array([(1, (2, 3), 4)], [("O", "i1"), ("価格", "f8", 2), ("t", "M8[s]")]),
    "padded_structure": np.ones(3, np.dtype([("a", "i1"), ("b", "f8")], align=True)),
}


@pytest.mark.parametrize("name", ARRAYS)
def test_array_round_trips_writable_and_aligned(name):
    expected = ARRAYS[name]
    actual = run_round_trip(expected)
    assert type(actual) is np.ndarray
    assert (actual.dtype, actual.shape) == (expected.dtype, expected.shape)
    np.testing.assert_array_equal(actual, expected)
    assert actual.flags.writeable
    assert actual.ctypes.data % 64 == 0


@pytest.mark.parametrize("name", ARRAYS)
def test_stored_array_is_an_npy_file(name):
    _, parts = encode_object(ARRAYS[name], False)
    np.testing.assert_array_equal(np.load(io.BytesIO(b"".join(parts))), ARRAYS[name])


@pytest.mark.parametrize("name", ["c_order", "fortran_order", "datetime", "structured"])
def test_contiguous_array_is_not_copied(name):
    content_type, parts = encode_object(ARRAYS[name], False)
    assert contains_memory_of(parts, ARRAYS[name])
    data = copy_to_aligned_view(parts)
    assert contains_memory_of([data], decode_object(content_type, data, False))


def test_stored_pointer_dtype_is_rejected():
    content_type, parts = encode_object(np.zeros(1, "<i8"), False)
    data = copy_to_aligned_view([b"".join(parts).replace(b"'<i8'", b" '|O'")])
    with pytest.raises(ValueError, match="pointers"):
        decode_object(content_type, data, False)


@pytest.mark.parametrize(
    ("value", "cause"),
    [
        (np.array([{}, 1], object), "pointers"),
        (np.zeros(1, [("a", "O")]), "pointers"),
        (np.zeros(1, [("a", "i4"), ("b", "i4")])[["b", "a"]], "no NPY representation"),
        (np.ma.masked_array([1, 2], [True, False]), "MaskedArray"),
        (pd.DataFrame({"tags": [{1, 2}]}), "column 'tags'.*type set"),
        (pd.DataFrame({"x": pd.arrays.SparseArray([0, 1])}), "column 'x'.*Sparse"),
        (
            pd.Series(1, pd.bdate_range("2027-01-04", periods=3, freq="C", weekmask="Mon Tue")),
            "frequency",
        ),
        ("text", "type str"),
        ({"a": 1}, "type dict"),
    ],
)
def test_inexact_value_needs_pickle(value, cause):
    with pytest.raises(TypeError, match=f"{cause}.*allow_pickle=True"):
        encode_object(value, False)
    assert repr(run_round_trip(value, allow_pickle=True)) == repr(value)


def test_reader_must_also_allow_pickle():
    content_type, parts = encode_object({"a": 1}, True)
    with pytest.raises(ValueError, match="allow_pickle=True"):
        decode_object(content_type, copy_to_aligned_view(parts), False)


def test_supported_type_is_never_pickled():
    assert encode_object(MATRIX, True)[0] == "application/x-npy"


DAYS = pd.date_range("2027-03-27", periods=3, tz="Europe/Berlin", name="day")
COLUMNS = {
    "integer": pd.Series([1, 2, 3], dtype="int16"),
    "float": pd.Series([1.5, np.nan, -np.inf]),
    "boolean": pd.Series([True, False, True]),
    "complex": pd.Series([1j, 2, 3]),
    "text": pd.Series(["a", None, "naïve\0"]),
    "object_text": pd.Series(["\udc80", None, np.nan], dtype=object),
    "string": pd.Series(["a", None, ""], dtype="string"),
    "python_string": pd.Series(["a", None, ""], dtype="string[python]"),
    "nullable_integer": pd.Series([2**63 - 1, None, 3], dtype="Int64"),
    "nullable_float": pd.Series([1.5, None, 3], dtype="Float32"),
    "nullable_boolean": pd.Series([True, None, False], dtype="boolean"),
    "categorical": pd.Series(pd.Categorical(["b", None, "a"], ["c", "b", "a"], ordered=True)),
    "bins": pd.cut(pd.Series([1, 5, 9]), 2),
    "datetime": pd.Series(pd.to_datetime(["2027-01-07", None, "1969-01-01"])),
    "time_zone": pd.Series(DAYS).shift(),
    "zoneinfo": pd.Series(DAYS.tz_convert(zoneinfo.ZoneInfo("Asia/Tokyo"))),
    "fixed_offset": pd.Series(pd.to_datetime(["2027-01-07T00:00-02:30"] * 3)),
    "utc": pd.Series(DAYS.tz_convert("UTC")),
    "timedelta": pd.Series(pd.to_timedelta([1, None, 3], unit="s")),
    "period": pd.Series(pd.period_range("2027-01", periods=3, freq="M")).shift(),
    "date": pd.Series([datetime.date(2027, 1, 7), pd.NaT, datetime.time(1, 2)]),
    "object_timestamp": pd.Series([pd.Timestamp(1), datetime.datetime.min, pd.NA], dtype=object),
    "mixed": pd.Series([decimal.Decimal("1.10"), b"\xff", uuid.UUID(int=5)]),
    "object_number": pd.Series([2**70, np.float32(1.5), True], dtype=object),
    "tuple": pd.Series([(1, "a"), (2, "b"), (3, None)]),
}
FRAME = pd.DataFrame(COLUMNS)
FRAMES = {
    "all_dtypes": FRAME,
    "no_rows": FRAME.iloc[:0],
    "no_columns": FRAME.iloc[:, :0],
    "nothing": pd.DataFrame(),
    "reversed": FRAME.iloc[::-2],
    "matrix": pd.DataFrame(MATRIX[0]),
    "wide": pd.DataFrame(np.arange(600).reshape(3, 200), DAYS).add_prefix("x"),
    "frequency": pd.DataFrame({"a": [1, 2, 3]}, DAYS),
    "multi_index": FRAME.set_index(["text", "integer", "categorical"]),
    "multi_index_labels": FRAME.groupby("boolean").agg({"float": ["min", "max"]}),
    "duplicate_labels": pd.DataFrame([[1, 2, 3]] * 2, ["r", "r"], ["a", "a", 7]),
    "nested": pd.DataFrame({"a": [[1, [2]], {"date": 1, 2: (3,)}, np.arange(3)]}),
} | {
    f"{name}_index": pd.DataFrame({"a": 1}, pd.Index(COLUMNS[name], COLUMNS[name].dtype))
    for name in COLUMNS
}


@pytest.mark.parametrize("name", FRAMES)
def test_frame_round_trips(name):
    actual = run_round_trip(FRAMES[name])
    pd.testing.assert_frame_equal(
        actual, FRAMES[name], check_exact=True, check_index_type=True, check_column_type=True
    )


@pytest.mark.parametrize("name", COLUMNS)
def test_series_keeps_element_types_and_is_writable(name):
    expected = FRAME[name]
    actual = run_round_trip(expected)
    pd.testing.assert_series_equal(actual, expected, check_exact=True)
    assert list(map(type, actual)) == list(map(type, expected))
    actual.iloc[:2] = expected.array[[2, 2]]
    assert actual.iloc[:1].equals(expected.iloc[2:].reset_index(drop=True))


def test_frame_is_not_copied_and_can_be_edited_in_place():
    frame = pd.DataFrame({"a": np.arange(5, dtype="int8"), "b": np.arange(5.0)})
    frame.attrs["source"] = {"query": 42}
    content_type, parts = encode_object(frame, False)
    data = copy_to_aligned_view(parts)
    actual = decode_object(content_type, data, False)
    for label in frame:
        assert contains_memory_of(parts, frame[label].to_numpy())
        assert contains_memory_of([data], actual[label].to_numpy())
        assert actual[label].to_numpy().ctypes.data % 64 == 0
    assert actual.attrs == frame.attrs
    actual.loc[1, "b"] = -1
    assert actual["b"].tolist() == [0, -1, 2, 3, 4]


@pytest.mark.filterwarnings("error")
def test_wide_frame_is_not_fragmented():
    frame = run_round_trip(FRAMES["wide"])
    frame.iloc[0, 0] = -1
    frame["new"] = frame["x0"]
    assert frame["new"].tolist() == [-1, 200, 400]


def test_arrow_backed_frame_round_trips():
    pa = pytest.importorskip("pyarrow")
    frame = pa.table({"a": [[1], None], "b": ["x", None]}).to_pandas(types_mapper=pd.ArrowDtype)
    pd.testing.assert_frame_equal(run_round_trip(frame), frame)


@pytest.mark.parametrize("variant", ["whole", "sliced", "chunked", "no_rows", "no_columns"])
def test_arrow_table_round_trips_aligned(variant):
    pa = pytest.importorskip("pyarrow")
    table = pa.table(
        {
            "integer": pa.array([1, None, 3], pa.int8()),
            "text": ["a", None, "naïve"],
            "view": pa.array(["longer than twelve bytes", None, ""], pa.string_view()),
            "nested": [[{"x": 1.5}], [], None],
            "dictionary": pa.array(["x", "y", "x"]).dictionary_encode(),
            "null": pa.nulls(3),
        },
        metadata={"source": "query"},
    )
    other = table.set_column(4, "dictionary", pa.array(["p", "q", None]).dictionary_encode())
    expected = {
        "whole": table,
        "sliced": table.slice(1),
        "chunked": pa.concat_tables([table, other.slice(1)]),
        "no_rows": table.slice(0, 0),
        "no_columns": table.select([]),
    }[variant]
    actual = run_round_trip(expected)
    actual.validate(full=True)
    assert actual.equals(expected, check_metadata=True)
    assert actual.shape == expected.shape
    buffers = [b for column in actual.columns for chunk in column.chunks for b in chunk.buffers()]
    assert all(buffer.address % 64 == 0 for buffer in buffers if buffer)


def test_arrow_table_is_not_copied():
    pa = pytest.importorskip("pyarrow")
    array = np.arange(1001)
    content_type, parts = encode_object(pa.table({"a": array}), False)
    assert contains_memory_of(parts, array)
    data = copy_to_aligned_view(parts)
    assert contains_memory_of([data], decode_object(content_type, data, False)["a"].to_numpy())


@pytest.mark.parametrize("row_count", [0, 2])
def test_polars_frame_round_trips(row_count):
    pl = pytest.importorskip("polars")
    testing = pytest.importorskip("polars.testing")
    columns = [
        pl.Series([1, None], dtype=pl.UInt8),
        pl.Series([float("nan"), None]),
        pl.Series(["longer than twelve bytes", None]),
        pl.Series([b"\xff", None]),
        pl.Series(["b", "a"], dtype=pl.Categorical),
        pl.Series(["b", None], dtype=pl.Enum(["c", "b"])),
        pl.Series([["b"], None], dtype=pl.List(pl.Enum(["c", "b"]))),
        pl.Series([decimal.Decimal("1.10"), None]),
        pl.Series([1, None], dtype=pl.Datetime("ms", "Europe/Berlin")),
        pl.Series([datetime.time(1, 2), None]),
        pl.Series([[1, 2], None], dtype=pl.Array(pl.Int32, 2)),
        pl.Series([{"x": [1]}, None]),
        pl.Series([None, None]),
    ]
    frame = pl.DataFrame(columns).rename({"column_1": ""}).head(row_count)
    testing.assert_frame_equal(run_round_trip(frame), frame, check_exact=True)


def test_polars_frame_can_be_edited_in_place():
    pl = pytest.importorskip("polars")
    actual = run_round_trip(pl.DataFrame({"a": [1, 2]}))
    actual[0, "a"] = 5
    assert actual["a"].to_list() == [5, 2]


def test_polars_types_that_arrow_lacks_are_refused():
    pl = pytest.importorskip("polars")
    for column in pl.Series([object()], dtype=pl.Object), pl.Series([1], dtype=pl.Int128):
        with pytest.raises(TypeError, match="allow_pickle"):
            encode_object(column.to_frame(), False)
