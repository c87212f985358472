"""Round trips of Python values, containers, and the library types that convert to them."""

import datetime
import io
from random import Random

import numpy as np
import pandas as pd
import pytest

from stripecache._codecs.conversions import SPARSE_CLASS_NAMES
from stripecache._codecs.objects import encode_object

from object_samples import FRAME, MATRIX, SCALARS, make_plain_value, run_round_trip


def test_nested_values_keep_their_types():
    for seed in range(1000):
        expected = make_plain_value(Random(seed))
        assert repr(run_round_trip(expected)) == repr(expected), seed
    for expected in 10**5000, [np.bytes_(b"a\0")]:
        assert run_round_trip(expected) == expected


@pytest.mark.parametrize(
    "make_cell",
    [
        lambda index: f"text\n{index}" if index % 5 else None,
        lambda index: b"%d" % index if index % 5 else float("nan"),
        lambda index: datetime.date.fromordinal(index + 1),
        lambda index: {"index": index, "values": [index / 2] * (index % 3)},
        lambda index: SCALARS[index % len(SCALARS)],
    ],
)
def test_sequences_longer_than_a_batch(make_cell):
    cells = list(map(make_cell, range(40_000)))
    for actual in run_round_trip(cells), run_round_trip(pd.Series(cells, dtype=object)):
        assert list(map(repr, actual)) == list(map(repr, cells))


def test_arrays_and_frames_in_containers_are_aligned_writable_and_not_copied():
    value = {"name": "x", "parts": (MATRIX, [FRAME])}
    assert any(np.shares_memory(part, MATRIX) for part in encode_object(value, False)[1])
    matrix, (frame,) = run_round_trip(value)["parts"]
    np.testing.assert_array_equal(matrix, MATRIX)
    assert matrix.flags.writeable and matrix.ctypes.data % 64 == 0
    pd.testing.assert_frame_equal(frame, FRAME)


@pytest.mark.parametrize(
    "expected",
    [
        [np.float32(1.5), np.int64(2), np.bool_(True), np.str_("a"), np.datetime64("2027-01")],
        [pd.NA, pd.NaT, pd.Timedelta(1), pd.Timestamp(1, tz="Africa/Cairo"), bytearray(b"a")],
        pd.Index([3, 1], name="id"),
        list(np.arange(100, dtype="u1")),
        np.array([["a", None], [1, 2.5]], object),
        np.ma.masked_array([1, 2], [True, False]),
        [np.arange(index % 4, dtype=">f4") for index in range(100)],
        [np.arange(2), np.ones((1, 2)), np.array(["a"], object)],
    ],
)
def test_numpy_and_pandas_values_keep_their_types(expected):
    actual = run_round_trip(expected)
    assert repr(actual) == repr(expected)
    assert list(map(type, actual)) == list(map(type, expected))


def test_value_that_contains_itself_is_refused():
    value = []
    value += [value, value]
    with pytest.raises(TypeError, match="contains itself"):
        encode_object(value, False)


@pytest.mark.parametrize("class_name", SPARSE_CLASS_NAMES)
@pytest.mark.parametrize("scale", [0, 1])
def test_sparse_matrix_round_trips(class_name, scale):
    dense = np.tril(MATRIX[0]).astype("f4") * scale
    expected = getattr(pytest.importorskip("scipy.sparse"), class_name)(dense)
    actual = run_round_trip(expected)
    assert (type(actual), actual.dtype) == (type(expected), expected.dtype)
    np.testing.assert_array_equal(actual.toarray(), dense)


@pytest.mark.parametrize("row_count", [0, 2])
def test_arrow_batches_and_arrays_and_polars_series_round_trip(row_count):
    pa, pl = pytest.importorskip("pyarrow"), pytest.importorskip("polars")
    array = pa.array([["a"], None, []])[1:][:row_count]
    batch = pa.record_batch({"x": array}, metadata={"source": "query"})
    for expected in array, pa.chunked_array([array, array]), batch, pl.Series("name", array):
        actual = run_round_trip(expected)
        assert type(actual) is type(expected) and actual.equals(expected)
    assert actual.name == "name"


def test_parquet_frame_with_nested_columns_round_trips():
    pytest.importorskip("pyarrow")
    columns = {"tags": [["a", None], [], None], "point": [{"x": [1.5], "y": ["b"]}, None, None]}
    expected = pd.read_parquet(io.BytesIO(pd.DataFrame(columns).to_parquet()))
    assert repr(run_round_trip(expected).to_dict()) == repr(expected.to_dict())


def test_fetched_duckdb_results_round_trip():
    relation = pytest.importorskip("duckdb").sql(
        "select nullif(range, 1) as a, 1.25 as b, [range::text] as c, date '2027-01-07' as d, "
        "{'x': range} as e from range(3)"
    )
    for expected in relation.fetchall(), relation.fetchnumpy(), relation.df(), relation.pl():
        assert repr(run_round_trip(expected)) == repr(expected)
    assert run_round_trip(relation)["a"].to_pylist() == [0, None, 2]


@pytest.mark.parametrize("count", [2, 10_000])
@pytest.mark.parametrize("make_container", [dict.fromkeys, set, lambda keys: set(zip(keys))])
def test_distinct_nan_keys_stay_distinct(make_container, count):
    assert len(run_round_trip(make_container(float("nan") for _ in range(count)))) == count
