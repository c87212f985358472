"""Values with state that a library's own comparison or export ignores. Needs no cluster."""

import datetime
import subprocess
import sys

import numpy as np
import pandas as pd
import pytest

import stripecache
from stripecache._codecs.objects import decode_object, encode_object

from object_samples import copy_to_aligned_view, run_round_trip


def test_polars_row_in_a_later_chunk_is_kept():
    pl = pytest.importorskip("polars")
    parts = [pl.DataFrame({"id": range(start, start + 1000), "x": 1.5}) for start in (0, 1000)]
    frame = pl.concat(parts, rechunk=False).lazy().filter(pl.col("id") == 1500).collect()
    assert run_round_trip(frame).rows() == [(1500, 1.5)]


def test_polars_array_of_enum_round_trips():
    pl = pytest.importorskip("polars")
    expected = pl.DataFrame({"a": [["b", "b"], None]}, {"a": pl.Array(pl.Enum(["z", "b"]), 2)})
    actual = run_round_trip(expected)
    assert actual.schema == expected.schema and actual.rows() == expected.rows()


def test_polars_panic_in_the_reader_is_a_decode_error(monkeypatch):
    pl = pytest.importorskip("polars")

    def raise_panic(*_arguments, **_options):
        raise pl.exceptions.PanicException("unsupported type")

    monkeypatch.setattr(pl, "from_arrow", raise_panic)
    with pytest.raises(stripecache.DecodeError, match="unsupported type"):
        run_round_trip(pl.DataFrame({"a": [1]}))


@pytest.mark.parametrize("options", [{"weekmask": "Sun Mon Tue"}, {"holidays": ["2027-02-01"]}])
@pytest.mark.parametrize("offset", ["CustomBusinessDay", "CustomBusinessMonthEnd"])
def test_frequency_with_a_custom_calendar_is_refused(offset, options):
    def make_series(**options):
        frequency = getattr(pd.offsets, offset)(calendar=np.busdaycalendar(**options))
        return pd.Series(1, pd.date_range("2027-01-04", periods=2, freq=frequency))

    with pytest.raises(TypeError, match="frequency"):
        encode_object(make_series(**options), False)
    pd.testing.assert_series_equal(run_round_trip(make_series()), make_series())


def test_pytz_time_is_refused_unless_it_is_normalized():
    zone = pytest.importorskip("pytz").timezone("America/New_York")
    time = zone.localize(datetime.datetime(2027, 1, 1, 23, 30)) + datetime.timedelta(180)
    for value in time, time.replace(tzinfo=zone):
        with pytest.raises(TypeError, match="normalize"):
            encode_object(value, False)
    assert repr(run_round_trip(zone.normalize(time))) == repr(zone.normalize(time))


@pytest.mark.parametrize("dtype", ["i1", "u1", "i8", "f2", "f4", "c8", "U1", "U5", "S1"])
@pytest.mark.parametrize("fill_value", [None, "7"])
def test_masked_array_keeps_its_fill_value(dtype, fill_value):
    data = np.array(["1", "2", "7"]).astype(dtype)
    expected = np.ma.array(data, mask=[0, 1, 0], fill_value=fill_value and data[2])
    assert repr(run_round_trip(expected).fill_value) == repr(expected.fill_value)


@pytest.mark.parametrize("count", [3, 100])
@pytest.mark.parametrize("dtype", ["i1", "f8", "M8[s]", "i1,f4"])
@pytest.mark.parametrize("container", [list, pd.Series])
def test_arrays_in_a_container_are_aligned_and_writable(container, dtype, count):
    arrays = [np.arange(1 + index % 5).astype(dtype) for index in range(count)]
    for actual, expected in zip(run_round_trip(container(arrays)), arrays, strict=True):
        assert actual.dtype == expected.dtype and np.array_equal(actual, expected)
        assert actual.ctypes.data % 64 == 0 and actual.flags.writeable


FORK_DURING_IMPORT = """
import os, signal, sys, threading
sys.path.insert(0, sys.argv[1])
import numpy
from stripecache._codecs.formats import DESCRIBED_CONTENT_TYPE
from stripecache._codecs.objects import encode_object, plan_column_read

data = memoryview(bytearray(sys.stdin.buffer.read()))
convert_value = {
    "numpy_codec.py": lambda: encode_object(numpy.ones(1), False),
    "pyarrow_codec.py": lambda: list(plan_column_read(DESCRIBED_CONTENT_TYPE, data, ["a"])),
}[sys.argv[2]]
is_importing, is_forking = threading.Event(), threading.Event()
os.register_at_fork(before=is_forking.set)

def pause_import(event, arguments):
    if event == "exec" and arguments[0].co_filename.endswith(sys.argv[2]):
        is_importing.set()
        is_forking.wait()

sys.addaudithook(pause_import)
sys.setswitchinterval(1000)  # The thread resumes only if the fork waits for it.
threading.Thread(target=convert_value).start()
assert is_importing.wait(120)
if (pid := os.fork()) == 0:
    signal.alarm(60)
    convert_value()
    thread = threading.Thread(target=convert_value)
    thread.start()
    thread.join()
    os._exit(0)
sys.exit(os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]))
"""


def fork_during_import(file_name, data=b""):
    command = [sys.executable, "-c", FORK_DURING_IMPORT, stripecache.__path__[0] + "/..", file_name]
    subprocess.run(command, input=data, check=True)


def test_child_forked_during_the_import_of_a_codec_can_use_it():
    fork_during_import("numpy_codec.py")


def test_child_forked_during_the_import_for_a_column_read_can_read_columns():
    pytest.importorskip("pyarrow")
    frame = pd.DataFrame([[1, 2]], columns=pd.Index(["a", "b"], dtype="string[pyarrow]"))
    fork_during_import("pyarrow_codec.py", b"".join(encode_object(frame, False)[1]))


def test_polars_export_with_an_invalid_category_index_is_refused(monkeypatch):
    pl, pa = pytest.importorskip("polars"), pytest.importorskip("pyarrow")
    column = pa.DictionaryArray.from_arrays(pa.array([0, 1], pa.uint32()), ["a"], safe=False)
    frame = pl.DataFrame({"a": ["a", "b"]}, {"a": pl.Categorical})
    monkeypatch.setattr(pl.DataFrame, "to_arrow", lambda *_, **_options: pa.table({"0": column}))
    with pytest.raises(TypeError, match="out of bounds"):
        encode_object(frame, False)


def test_nested_polars_array_of_categorical_from_a_later_version_is_readable(request):
    pl, pa = pytest.importorskip("polars"), pytest.importorskip("pyarrow")
    if pl.__version__.startswith("1.17."):
        reason = "Polars 1.17 cannot construct a nested Array of Categorical"
        request.applymarker(pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))
    labels = pa.DictionaryArray.from_arrays(pa.array([0], "uint32"), pa.array(["a"], "large_utf8"))
    arrays = pa.FixedSizeListArray.from_arrays(labels, 1)
    table = pa.table({"a": pa.FixedSizeListArray.from_arrays(arrays, 1)})
    metadata = {"stripecache.polars_dtypes": '{"a": "lexical"}'}
    content_type, parts = encode_object(table.replace_schema_metadata(metadata), False)
    try:
        frame = decode_object(f"{content_type}; type=polars", copy_to_aligned_view(parts), False)
    except stripecache.DecodeError as error:
        raise AssertionError(str(error)) from error
    assert frame.rows() == [([["a"]],)]


def test_polars_reader_returns_no_frame_that_panics():
    pl, pa = pytest.importorskip("polars"), pytest.importorskip("pyarrow")
    indices = pa.array([0, 2], "uint8")
    labels = pa.DictionaryArray.from_arrays(
        indices, pa.array(["z", "a", "q"], "large_utf8"), ordered=True
    )
    structs = pa.StructArray.from_arrays([pa.FixedSizeListArray.from_arrays(labels, 1)], ["a"])
    table = pa.table({"c": pa.LargeListArray.from_arrays([0, 1, 2], structs)})
    metadata = {"stripecache.polars_dtypes": '{"c": [{"enum": ["z", "a", "q"]}]}'}
    content_type, parts = encode_object(table.replace_schema_metadata(metadata), False)
    try:
        frame = decode_object(f"{content_type}; type=polars", copy_to_aligned_view(parts), False)
    except stripecache.DecodeError:
        assert pl.__version__.startswith("1.17.")
    else:
        assert frame["c"].to_list() == [[{"a": ["z"]}], [{"a": ["q"]}]]


def test_pytz_time_outside_the_range_of_utc_is_refused():
    zone = pytest.importorskip("pytz").timezone("Etc/GMT+5")
    with pytest.raises(TypeError, match="UTC"):
        encode_object(datetime.datetime(9999, 12, 31, 23, tzinfo=zone), False)
