"""Inputs of memoized calls that no variable shows: caches, set order and library options."""

import datetime
import decimal
import functools
import os
import sqlite3
import time
import uuid
from pathlib import Path

import numpy as np
import pandas as pd
import pytest

import stripecache

ORDERS = [0, 8], [8, 0]  # These collide in a small set, which then iterates in insertion order.


@pytest.fixture
def cache(shared_cluster):
    with stripecache.Client(shared_cluster.address, timeout=60) as client:
        yield client


@pytest.mark.parametrize("max_size", [None, 2])
def test_lru_cache_filled_before_a_variable_changes(cache, max_size):
    get_table = functools.lru_cache(max_size)(lambda day: {"customer": customer, "day": day})
    load_customer = cache.memoize(version=max_size)(lambda: get_table(day=1)["customer"])
    customer = "A"
    get_table(0), get_table(day=1)
    customer = "B"
    assert load_customer() == cache.get_object(load_customer.get_key()) == "A"
    get_table(day=1)["customer"] = "C"
    assert load_customer() == "C"
    get_table.cache_clear()
    key = load_customer.get_key()
    assert load_customer() == cache.get_object(key) == "B" and load_customer.get_key() == key


def test_lru_cache_filled_from_another_stale_one(cache):
    get_customer = functools.cache(lambda: customer)
    get_table = functools.cache(lambda: f"rows of {get_customer()}")
    load_rows = cache.memoize(lambda: get_table())
    customer = "A"
    get_customer()
    customer = "B"
    assert load_rows() == "rows of A"
    get_customer.cache_clear()
    assert load_rows() == "rows of A"
    get_table.cache_clear()
    assert load_rows() == "rows of B"


def test_connection_in_an_lru_cache_is_named(cache, caplog):
    @functools.cache
    def open_database():
        return sqlite3.connect(":memory:")

    def run_query():
        return open_database().execute("select 1").fetchall(), uuid.uuid4()

    open_database()
    assert cache.memoize(run_query)() != cache.memoize(run_query)()
    assert "ignore=['open_database()']" in caplog.text
    memoized = cache.memoize(ignore=["open_database()"])(run_query)
    assert memoized() == memoized()
    open_database().close()


def test_cached_property_filled_before_a_variable_changes(cache):
    class Report:
        @functools.cached_property
        def title(self):
            return customer

    customer, report = "A", Report()
    assert report.title == "A"
    customer = "B"
    get_title = cache.memoize(lambda report: report.title)
    assert [get_title(report), get_title(Report())] == ["A", "B"]


@pytest.mark.parametrize(
    "expression",
    [
        "list(names)",
        "[x for x in NAMES]",
        "list(names.union())",
        "list(names or ())",
        "list(options.columns)",
        "dataclasses.asdict(options)",
        "list(keywords['extra'])",
        "list(keywords.get('extra'))",
        "list(sorted(pairs)[0][1])",
        "(lambda: [*names])()",
        "sorted(names), len(NAMES), 0 in options.columns, max(keywords['extra'])",
        "[x for x in (8, 0) if x in names], names == NAMES, NAMES.issubset([0])",
        "pd.Series([0]).isin(names).tolist() if names else None",
    ],
)
def test_set_order_counts_exactly_if_the_result_depends_on_it(cache, expression):
    source = f"""
import dataclasses, pandas as pd
@dataclasses.dataclass(frozen=True)
class Options: columns: set
def run_job(names, options, pairs, **keywords): return str(({expression}))
"""
    keys, results = set(), set()
    for order in ORDERS:
        namespace = {"__name__": "__main__", "NAMES": set(order)}
        exec(source, namespace)
        arguments = set(order), namespace["Options"](set(order)), [(1, frozenset(order))]
        results.add(namespace["run_job"](*arguments, extra=set(order)))
        keys.add(cache.memoize(namespace["run_job"]).get_key(*arguments, extra=set(order)))
    assert len(keys) == len(results)


def test_decimal_context_counts(cache):
    get_third = cache.memoize(lambda: decimal.Decimal(1) / 3)
    for precision in 28, 3:
        with decimal.localcontext(prec=precision):
            assert str(get_third()) == "0." + "3" * precision


def test_function_may_set_an_option(cache):
    @cache.memoize
    def get_third():
        decimal.getcontext().prec = 2
        return str(decimal.Decimal(1) / 3)

    with decimal.localcontext():
        get_third()
    assert cache.get_object(get_third.get_key()) == "0.33"


def test_numpy_error_state_counts(cache):
    divide_by_zero = cache.memoize(lambda: np.ones(1) / 0)
    with np.errstate(divide="ignore"):
        assert divide_by_zero() == np.inf
    with np.errstate(divide="raise"), pytest.raises(FloatingPointError):
        divide_by_zero()


def test_pandas_options_count(cache):
    format_third = cache.memoize(lambda: pd.Series([1 / 3]).to_string(index=False))
    get_key = cache.memoize(lambda: pd.Series(["a"], dtype="string")).get_key
    key = get_key()
    for precision in 2, 3:
        with pd.option_context("display.precision", precision):
            assert format_third() == "0." + "3" * precision and get_key() == key
    with pd.option_context("mode.string_storage", "pyarrow"):
        assert get_key() != key


def test_xarray_options_count(cache):
    xr = pytest.importorskip("xarray")
    first, second = (xr.DataArray([1], {"x": [label]}) for label in (1, 2))
    get_size = cache.memoize(lambda: (first + second).size)
    assert get_size() == 0
    with xr.set_options(arithmetic_join="outer"):
        assert get_size() == 2


def test_time_zone_counts_for_code_that_uses_local_time(cache, monkeypatch):
    get_hour = cache.memoize(lambda: datetime.datetime.fromtimestamp(0).hour)
    get_key, keys = cache.memoize(lambda: datetime.date(2026, 1, 1)).get_key, set()
    try:
        for hour in 1, 2:
            monkeypatch.setenv("TZ", f"ABC-{hour}")
            time.tzset()
            assert get_hour() == hour
            keys.add(get_key())
    finally:
        monkeypatch.undo()
        time.tzset()
    assert len(keys) == 1


def test_every_call_adds_the_column_to_its_argument(cache, caplog):
    @cache.memoize
    def add_total(frame):
        frame["total"] = frame["price"] * 2
        return frame

    for frame in pd.DataFrame({"price": [1]}), pd.DataFrame({"price": [1]}):
        assert add_total(frame) is frame and frame["total"].tolist() == [2]
    assert "frame changed during the call; modify a copy" in caplog.text


@pytest.mark.parametrize("source", ["pandas", "parquet", "csv", "array"])
def test_dask_frame_is_stored_and_shared(cache, tmp_path, source):
    dd, da = pytest.importorskip("dask.dataframe"), pytest.importorskip("dask.array")
    frames = {amount: pd.DataFrame({"amount": [amount, 0]}) for amount in (1, 2)}
    for amount, frame in frames.items():
        frame.to_parquet(tmp_path / f"{amount}.parquet")
        frame.to_csv(tmp_path / f"{amount}.csv", index=False)
    load_frame = {
        "pandas": lambda amount: dd.from_pandas(frames[amount], npartitions=2),
        "parquet": lambda amount: dd.read_parquet(tmp_path / f"{amount}.parquet"),
        "csv": lambda amount: dd.read_csv(tmp_path / f"{amount}.csv"),
        "array": lambda amount: dd.from_dask_array(
            da.from_array(frames[amount].values), ["amount"]
        ),
    }[source]
    get_total = cache.memoize(lambda frame: (frame.amount.sum().compute(), uuid.uuid4()))

    def run_job(amount, factor):
        return get_total(load_frame(amount).map_partitions(lambda part: part * factor))

    results = [run_job(*inputs) for inputs in [(1, 1), (2, 1), (1, 3), (1, 1)]]
    assert [total for total, _ in results] == [1, 2, 3, 1] and results[0] == results[3]


@pytest.mark.skipif(not hasattr(pd.Timestamp, "as_unit"), reason="requires pandas 2")
@pytest.mark.parametrize("unit", ["s", "ms", "us", "ns"])
@pytest.mark.parametrize("zone", [None, "Europe/Paris"])
def test_timestamp_keeps_its_unit(cache, unit, zone):
    for text in "2026-01-02", "1960-01-02 03:04:05.123456789":
        value = pd.Timestamp(text, tz=zone).as_unit(unit)
        cache.set_object("timestamps", [value, [value] * 2000])
        cache.set_object("timestamp", value)
        first, others = cache.get_object("timestamps")
        for actual in cache.get_object("timestamp"), first, others[-1]:
            assert (actual, actual.unit) == (value, unit)


@pytest.mark.parametrize(
    "function",
    [
        lambda: os.path.expandvars("/data/$SAMPLE"),
        lambda: "{SAMPLE}".format(**os.environ),
        lambda: [x for name, x in os.environ.items() if name.startswith("SAMP")],
        lambda: {name.lower(): x for name, x in os.environ.items()}["sample"],
        lambda: os.path.expanduser("~/data"),
        lambda: str(Path.home()),
        lambda: str(Path("data").resolve()),
    ],
)
def test_environment_and_directories_count(cache, monkeypatch, tmp_path, function):
    for directory in tmp_path, tmp_path.parent:
        monkeypatch.chdir(directory)
        monkeypatch.setenv("SAMPLE", str(directory))
        monkeypatch.setenv("HOME", str(directory))
        memoized = cache.memoize(function)
        assert memoized() == memoized() == function() and cache.stat(memoized.get_key())


def test_table_of_the_default_duckdb_connection_counts(cache, caplog):
    duckdb = pytest.importorskip("duckdb")

    def read_amount():
        return duckdb.sql("from Orders").fetchone()[0], uuid.uuid4()

    def register_and_read():
        duckdb.register("orders", pd.DataFrame({"amount": [3]}))
        return read_amount()

    def create_and_read():
        duckdb.sql("create or replace temporary view orders as select 4")
        return read_amount()

    for amount in 1, 2:
        duckdb.register("orders", pd.DataFrame({"amount": [amount]}))
        assert cache.memoize(read_amount)()[0] == amount
    assert "ignore=['duckdb.default_connection']" in caplog.text
    ignoring = cache.memoize(ignore=["duckdb.default_connection"])(read_amount)
    assert ignoring() == ignoring()
    for function in cache.memoize(register_and_read), cache.memoize(create_and_read):
        assert function() != function()  # It could read the table before it replaces it.
        duckdb.sql("drop view orders")
        stored = function()
        assert function() != stored  # Other code could have replaced the view since.
        duckdb.sql("drop view orders")
        assert function() == stored
        duckdb.register("orders", pd.DataFrame({"amount": [2]}))
    duckdb.sql("drop view orders")


@pytest.mark.parametrize("convert", [np.asarray, functools.partial(pd.DataFrame, copy=False)])
@pytest.mark.parametrize(
    "function",
    [
        lambda data: np.asarray(data).ravel("K").tolist(),
        lambda data: np.asarray(data).tobytes(order="A"),
        lambda data: np.asarray(data).reshape(-1, order="A").tolist(),
        lambda data, order="A": np.reshape(np.asarray(data), -1, order).tolist(),
        lambda data: [int(element) for element in np.nditer(np.asarray(data))],
    ],
)
def test_memory_layout_counts_if_the_code_reads_it(cache, convert, function):
    matrix = np.arange(6).reshape(2, 3)
    inputs = convert(matrix), convert(np.asfortranarray(matrix))
    expected = list(map(function, inputs))
    assert expected[0] != expected[1]
    assert list(map(cache.memoize(function), inputs)) == expected


def test_layout_of_a_mixed_frame_counts_only_with_an_order_argument(cache):
    matrix = np.arange(6).reshape(3, 2)
    frames = [pd.DataFrame(x, columns=["a", "k"], copy=False) for x in (matrix, matrix.copy("F"))]
    for frame in frames:
        frame["text"] = "x"
    for function in (
        lambda frame: tuple(frame.iloc[:, :2].to_numpy().ravel("K")),
        lambda frame: tuple(frame[["a", "k"]].to_numpy().reshape(-1, 1).ravel()),
    ):
        keys = set(map(cache.memoize(function).get_key, frames))
        assert len(keys) == len(set(map(function, frames)))


def test_set_order_counts_in_a_function_inside_a_library_object(cache):
    dask, keys = pytest.importorskip("dask.utils"), set()
    for order in ORDERS:
        dispatch = dask.Dispatch()
        dispatch.register(int, eval("lambda x: list(NAMES)", {"NAMES": set(order)}))
        keys.add(cache.memoize(lambda function: function(0)).get_key(dispatch))
    assert len(keys) == 2


def test_every_part_of_a_large_array_counts(cache):
    get_key, matrix = cache.memoize(lambda array: None).get_key, np.zeros((2**19, 2))
    keys = {get_key(matrix), get_key(matrix.T), get_key(matrix.view("i8"))}
    for index in *range(0, len(matrix), 2**17), -1:
        matrix[index, 0] = np.nan
        keys.add(get_key(matrix))
    assert len(keys) == 8 and get_key(np.asfortranarray(matrix)) == get_key(matrix)
