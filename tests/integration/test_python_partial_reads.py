"""Range reads and column reads."""

import concurrent.futures
import threading
from random import Random

import numpy as np
import pandas as pd
import pytest

import stripecache

from harness import wait_until
from object_samples import (
    FRAME,
    make_derived_pandas_frame,
    make_derived_polars_frame,
    make_wide_pandas_frame,
)


@pytest.fixture
def cache(shared_cluster):
    with stripecache.Client(shared_cluster.address, timeout=60) as client:
        yield client


@pytest.fixture
def short_prefix(monkeypatch):
    """Makes small values depend on the planned ranges, as large ones do."""
    monkeypatch.setattr("stripecache._calls.column_reads.PREFIX_SIZE", 128)


def make_table(kind, matrix):
    columns = {f"c{index}": column for index, column in enumerate(matrix.T)}
    if kind == "pandas_matrix":
        return pd.DataFrame(matrix, columns=list(columns), copy=False)
    if kind == "pandas":
        return pd.DataFrame(columns | {"c0": np.zeros(len(matrix), "i1")})
    library = pytest.importorskip(kind)
    return library.table(columns) if kind == "pyarrow" else library.DataFrame(columns)


TABLE_KINDS = ["pandas", "pandas_matrix", "pyarrow", "polars"]


@pytest.mark.parametrize("size", [0, 1, 70_000, 5_000_001])
def test_range_equals_a_slice(cache, size):
    random = Random(size)
    for value in random.randbytes(size), np.arange(size).tobytes()[:size]:
        cache.set("range", value)
        for _ in range(30):
            offset, length = (
                random.choice([0, 1, size, 2**70, random.randint(0, size)]) for _ in "ab"
            )
            assert cache.get_range("range", offset, length) == value[offset : offset + length]


def test_range_of_another_version_is_an_error(cache):
    cache.set("pinned", b"first")
    version = cache.stat("pinned").version
    assert cache.get_range("pinned", 1, 2, version=version) == b"ir"
    for write in lambda: cache.set("pinned", b"other"), lambda: cache.delete("pinned"):
        write()
        with pytest.raises(stripecache.VersionChangedError):
            cache.get_range("pinned", 1, 2, version=version)
    assert cache.get_range("pinned", 1, 2) is None


@pytest.mark.parametrize("kind", TABLE_KINDS)
def test_only_the_requested_columns_are_transferred(cache, kind):
    matrix = np.random.default_rng(0).random((20_000, 200))
    cache.set_object("wide", make_table(kind, matrix))
    received_size = -cache._get_native().get_counters().get("net.received_bytes", 0)
    actual = cache.get_object("wide", columns=["c150", "c7"])
    received_size += cache._get_native().get_counters()["net.received_bytes"]
    np.testing.assert_array_equal(np.array(actual), matrix[:, [150, 7]])
    assert matrix.nbytes / 200 < received_size < matrix.nbytes / 4


@pytest.mark.parametrize("kind", TABLE_KINDS)
def test_columns_come_from_one_version_during_overwrites(cache, kind):
    tables = [make_table(kind, np.full((500 + value, 100), value)) for value in range(1, 4)]
    stop = threading.Event()

    def overwrite_table():
        while not stop.is_set():
            for table in tables:
                cache.set_object("overwritten", table)

    cache.set_object("overwritten", tables[0])
    with concurrent.futures.ThreadPoolExecutor() as pool:
        writer = pool.submit(overwrite_table)
        try:
            for _ in range(100):
                cells = np.array(cache.get_object("overwritten", columns=["c1", "c50", "c99"]))
                assert (cells == len(cells) - 500).all()
        finally:
            stop.set()
        writer.result()


@pytest.mark.filterwarnings("ignore:invalid value encountered")
@pytest.mark.parametrize("make_frame", [make_derived_pandas_frame, make_wide_pandas_frame])
def test_columns_of_derived_pandas_frames(cache, short_prefix, make_frame):
    for random in map(Random, range(100)):
        frame = make_frame(random)
        labels = frame.columns.unique().tolist()
        columns = random.sample(labels, min(len(labels), random.randrange(4)))
        cache.set_object("derived", frame)
        assert cache.get_object("derived", columns=columns).equals(frame[columns])


def test_columns_of_derived_arrow_and_polars_tables(cache, short_prefix):
    pytest.importorskip("polars")
    from arrow_samples import get_cells, make_derived_arrow_table

    for seed in range(200):
        random, table = Random(seed), make_derived_arrow_table(seed)
        columns = random.sample(table.column_names, random.randrange(3))
        cache.set_object("derived", table)
        actual, expected = cache.get_object("derived", columns=columns), table.select(columns)
        assert (actual.schema, actual.shape, get_cells(actual)) == (
            expected.schema,
            expected.shape,
            get_cells(expected),
        ), seed
    for random in map(Random, range(50)):
        frame = make_derived_polars_frame(random)
        columns = random.sample(frame.columns, 3)
        cache.set_object("derived", frame)
        actual, expected = cache.get_object("derived", columns=columns), frame[columns]
        assert (actual.schema, repr(actual.rows())) == (expected.schema, repr(expected.rows()))


def test_invalid_requests_name_their_cause(cache):
    cache.set_object("frame", FRAME)
    assert cache.get_object("absent", columns=["a"]) is None
    with pytest.raises(ValueError, match=r"no columns \['typo'\]"):
        cache.get_object("frame", columns=["text", "typo"])
    with pytest.raises(ValueError, match="more than once"):
        cache.get_object("frame", columns=["text", "text"])
    with pytest.raises(TypeError, match="list of labels"):
        cache.get_object("frame", columns="text")
    for value in b"", np.arange(3), {"a": 1}, FRAME["text"]:
        cache.set_object("other", value)
        with pytest.raises(ValueError, match=f"requires a table.*{type(value).__name__}"):
            cache.get_object("other", columns=["a"])
    with pytest.raises(ValueError, match="offset must not be negative"):
        cache.get_range("frame", -1, 1)
    with pytest.raises(TypeError, match="length must be an integer"):
        cache.get_range("frame", 0, 1.5)


def test_range_of_a_temporarily_lost_version_is_a_miss(start_cluster):
    cluster = start_cluster(nodes=16, memory="64MB")
    cluster.inject_fault("kill", 0, role="controller")
    client = stripecache.Client(cluster.address, timeout=60)
    value = Random(1).randbytes(100_000)
    client.set("key", value)
    version = client.stat("key").version
    cluster.wait_for_exact_stripe("key")
    holder_indexes = cluster.get_holder_indexes("key")[:4]
    for index in holder_indexes:
        cluster.inject_fault("pause", index)
    assert client.get_range("key", 0, len(value), version=version) is None
    for index in holder_indexes:
        cluster.inject_fault("resume", index)
    assert (
        wait_until(lambda: client.get_range("key", 0, 10, version=version), "a hit") == value[:10]
    )
