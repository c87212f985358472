"""Slices, filters and other views: each comes back equal, and is stored without foreign rows."""

from random import Random

import numpy as np
import pandas as pd
import pytest

from stripecache._codecs.objects import encode_object

from object_samples import (
    make_derived_pandas_frame,
    make_derived_polars_frame,
    make_grouped_pandas_frame,
    make_wide_pandas_frame,
    run_round_trip,
)

TEXTS = [f"confidential row {index}" for index in range(100_000)]
TEXTS[7] = "the selected row's text"


def get_stored_bytes(value):
    return b"".join(encode_object(value, False)[1])


def assert_contains_only_selected_row(value):
    stored = get_stored_bytes(value)
    assert TEXTS[7].encode() in stored
    assert b"conf" not in stored
    assert len(stored) < 4096


def test_arrow_table_round_trips_and_its_bytes_do_not_depend_on_hidden_rows():
    pytest.importorskip("pyarrow")
    from arrow_samples import get_cells, make_derived_arrow_table

    for seed in range(500):
        expected = make_derived_arrow_table(seed)
        actual = run_round_trip(expected)
        actual.validate(full=True)
        assert actual.schema == expected.schema, seed
        assert get_cells(actual) == get_cells(expected), seed
        assert get_stored_bytes(expected) == get_stored_bytes(make_derived_arrow_table(seed, 1)), (
            seed
        )


def test_layered_arrow_type_round_trips_or_is_refused():
    # PyArrow 16 aborts while it constructs some of these arrays.
    pa = pytest.importorskip("pyarrow", minversion="19")
    from arrow_samples import make_layered_array

    accepted_count = 0
    for seed in range(2000):
        table = pa.table({"a": make_layered_array(Random(seed)), "b": [1, 2, 3]})
        expected = pa.concat_tables([table, table[1:]]) if seed % 2 else table
        try:
            actual = run_round_trip(expected)
        except TypeError as error:
            assert "column 'a'" in str(error), seed
            continue
        accepted_count += 1
        assert actual.equals(expected), seed
    assert accepted_count > 1500


def test_arrow_dictionaries_stay_equal_if_all_entries_are_used_or_ordered():
    pa = pytest.importorskip("pyarrow")
    shared = pa.array(TEXTS[:1000]).dictionary_encode()
    table = pa.table(
        {
            "shared": pa.chunked_array([shared[:1], shared[1:]]),
            "changing": pa.chunked_array(
                [pa.array([x] * 100).dictionary_encode() for x in range(10)]
            ),
            "ordered": pa.DictionaryArray.from_arrays([1] * 1000, ["low", "high"], ordered=True),
        }
    )
    assert run_round_trip(table).equals(table)
    assert get_stored_bytes(table).count(TEXTS[7].encode()) == 1


@pytest.mark.filterwarnings("ignore:invalid value encountered")
def test_pandas_frame_round_trips():
    for seed in range(200):
        expected = make_derived_pandas_frame(Random(seed))
        actual = run_round_trip(expected)
        assert actual.equals(expected), seed
        # assert_frame_equal also compares the inferred types of unused labels.
        for axis, labels in enumerate(expected.axes):
            if isinstance(labels, pd.MultiIndex):
                expected = expected.set_axis(labels.remove_unused_levels(), axis=axis)
        pd.testing.assert_frame_equal(actual, expected, check_exact=True, obj=f"seed {seed}")


def test_grouped_pandas_frame_round_trips():
    for seed in range(100):
        expected = make_grouped_pandas_frame(Random(seed))
        assert run_round_trip(expected).equals(expected), seed


@pytest.mark.filterwarnings("error")
def test_wide_pandas_frame_round_trips_without_fragmentation():
    for seed in range(20):
        expected = make_wide_pandas_frame(Random(seed)).copy()
        actual = run_round_trip(expected)
        for frame in actual, expected:
            frame["new"] = frame["c1"]
            frame.loc[:0, "c0"] = frame["c0"].array[-1:]
        pd.testing.assert_frame_equal(actual, expected, check_exact=True, obj=f"seed {seed}")


def test_polars_frame_round_trips():
    pytest.importorskip("polars")
    for seed in range(100):
        expected = make_derived_polars_frame(Random(seed))
        actual = run_round_trip(expected)
        assert (actual.schema, repr(actual.rows())) == (expected.schema, repr(expected.rows())), (
            seed
        )


def test_polars_selection_contains_only_its_rows():
    pl = pytest.importorskip("polars")
    text = pl.col("text")
    for expression in (
        text,
        text.cast(pl.Binary),
        text.cast(pl.Categorical),
        pl.concat_list(text),
        pl.concat_list(text).list.to_array(1),
        pl.struct(text),
    ):
        frame = pl.DataFrame({"text": TEXTS}).select(expression)
        for selection in frame[7], frame[[7]], frame.filter(pl.int_range(pl.len()) == 7):
            assert_contains_only_selected_row(selection)
    frame = pl.DataFrame({"text": TEXTS[6:9]})
    assert_contains_only_selected_row(frame.select(pl.when(text == TEXTS[7]).then(text)))
    assert_contains_only_selected_row(frame.select(text.str.strip_prefix("confi")))


@pytest.mark.parametrize("dtype", [None, object, "string"])
def test_pandas_selection_contains_only_its_rows(dtype):
    frame = pd.DataFrame({"text": pd.Series(TEXTS, dtype=dtype), "number": range(len(TEXTS))})
    for indexed in frame, frame.set_index("text"), frame.set_index(["text", "number"]):
        assert_contains_only_selected_row(indexed.iloc[7:8])
    assert_contains_only_selected_row(frame["text"].where(frame["number"] == 7).iloc[:9])


def test_numpy_padding_is_stored_as_zeros():
    records = np.array([(TEXTS[0], TEXTS[7], TEXTS[1])], "S30,S30,S30")
    view = records[["f1"]]
    nested = view.view([("outer", view.dtype, (1,))])
    for array in view, nested:
        assert_contains_only_selected_row(array)
        np.testing.assert_array_equal(run_round_trip(array), array)


@pytest.mark.skipif(np.finfo(np.longdouble).nmant != 63, reason="requires x87 extended precision")
def test_long_double_padding_is_stored_as_zeros():
    array = np.array([1.5], np.longdouble)
    array.view(np.uint8)[10:] = 0xAB
    assert get_stored_bytes(array).endswith(bytes(6))
    assert run_round_trip(array) == 1.5
