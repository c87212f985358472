"""Round trips through the object formats. These tests need no cluster."""

import collections
import datetime
import io
import zoneinfo

import dateutil.tz
import numpy as np
import pandas as pd
import pytest

from stripecache._codecs.objects import decode_object, encode_object

from object_samples import (
    ARRAYS,
    COLUMNS,
    FRAME,
    FRAMES,
    MATRIX,
    copy_to_aligned_view,
    run_round_trip,
)


def contains_memory_of(parts, array):
    return any(np.shares_memory(np.frombuffer(part, np.uint8), array) for part in parts)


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
        (np.array([slice(1), 1], object), "type slice"),
        (np.zeros(1, [("a", "O")]), "pointers"),
        (np.zeros(1, [("a", "i4"), ("b", "i4")])[["b", "a"]], "no NPY representation"),
        (np.rec.array([(1, 2)]), "recarray"),
        (pd.DataFrame({"tags": [slice(1)]}), "column 'tags'.*type slice"),
        (pd.DataFrame({"x": pd.arrays.SparseArray([0, 1])}), "column 'x'.*Sparse"),
        (
            pd.Series(1, pd.bdate_range("2027-01-04", periods=3, freq="C", weekmask="Mon Tue")),
            "frequency",
        ),
        (pd.Series(pd.date_range("2027", periods=2, tz=dateutil.tz.tzlocal())), "tzlocal"),
        (datetime.datetime(2027, 1, 7, tzinfo=dateutil.tz.tzlocal()), "tzlocal"),
        (np.zeros(1, [((int, "titled"), "i4")]), "no NPY representation"),
        ([{"a": range(2)}], "type range"),
        (collections.OrderedDict(a=1), "type OrderedDict"),
    ],
)
def test_inexact_value_needs_pickle(value, cause):
    with pytest.raises(TypeError, match=f"{cause}.*allow_pickle=True"):
        encode_object(value, False)
    assert repr(run_round_trip(value, allow_pickle=True)) == repr(value)


@pytest.mark.parametrize(
    "zone",
    [
        dateutil.tz.UTC,
        dateutil.tz.tzoffset(None, -3600),
        dateutil.tz.tzoffset("CET", 3600),
        datetime.timezone(datetime.timedelta(hours=1), "CET"),
        datetime.timezone(datetime.timedelta(seconds=61)),
        zoneinfo.ZoneInfo("Europe/Berlin"),
    ],
)
def test_time_zone_keeps_its_class_and_name(zone):
    time = datetime.datetime(1880, 1, 7, tzinfo=zone)
    for expected in time, pd.Timestamp(time), pd.DatetimeIndex([time]):
        actual = run_round_trip(expected)
        assert np.all(actual == expected) and repr(actual.tzinfo) == repr(zone)


def test_repeated_local_time_keeps_its_fold():
    time = datetime.datetime(2027, 10, 31, 2, 30, fold=1)
    for cells in [time], pd.Series([time], dtype=object):
        assert repr(run_round_trip(cells)[0]) == repr(time)


def test_field_names_may_be_numpy_strings():
    expected = np.ones(2, [(name, "i4") for name in np.array(["a", "b"])])
    np.testing.assert_array_equal(run_round_trip(expected), expected)


def test_reader_must_also_allow_pickle():
    content_type, parts = encode_object(slice(1), True)
    with pytest.raises(ValueError, match="allow_pickle=True"):
        decode_object(content_type, copy_to_aligned_view(parts), False)


def test_supported_type_is_never_pickled():
    assert encode_object(MATRIX, True)[0] == "application/x-npy"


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
            "nested": [[{"x": 1.5}], [], None],
            "dictionary": pa.array(["x", "y", "x"]).dictionary_encode(),
            "null": pa.nulls(3),
        },
        metadata={"source": "query"},
    )
    other = table.set_column(3, "dictionary", pa.array(["q", "q", None]).dictionary_encode())
    expected = {
        "whole": table,
        "sliced": table.slice(1),
        "chunked": pa.concat_tables([table, other.slice(1)]),
        "no_rows": table.schema.empty_table(),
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


def test_polars_frame_without_columns_keeps_its_height():
    frame = pytest.importorskip("polars").DataFrame({"a": [1, 2]}).drop("a")
    assert run_round_trip(frame).shape == frame.shape


def test_polars_frame_can_be_edited_in_place():
    pl = pytest.importorskip("polars")
    actual = run_round_trip(pl.DataFrame({"a": [1, 2]}))
    actual[0, "a"] = 5
    assert actual["a"].to_list() == [5, 2]


def test_polars_types_that_arrow_lacks_are_refused():
    pl = pytest.importorskip("polars", minversion="1.18")
    for column in pl.Series([object()], dtype=pl.Object), pl.Series([1], dtype=pl.Int128):
        with pytest.raises(TypeError, match="allow_pickle"):
            encode_object(column.to_frame(), False)


def test_polars_array_of_size_zero_is_refused():
    pl = pytest.importorskip("polars")
    with pytest.raises(TypeError, match=r"column 'a'.*Array"):
        encode_object(pl.Series("a", [[]], pl.Array(pl.Int8, 0)), False)


def test_arrow_type_that_older_readers_lack_is_refused():
    pa = pytest.importorskip("pyarrow", minversion="19")
    with pytest.raises(TypeError, match=r"column 'a'.*PyArrow 16.*decimal32"):
        encode_object(pa.table({"a": pa.array([[1]], pa.list_(pa.decimal32(5, 2)))}), False)
