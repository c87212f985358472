"""The fsspec file system, with the libraries that use it."""

import pickle
import subprocess
import sys
import tracemalloc
from random import Random
from unittest.mock import Mock

import numpy as np
import pandas as pd
import pytest

import stripecache

fsspec = pytest.importorskip("fsspec")

FRAME = pd.DataFrame({"part": np.arange(1000) % 3, "value": np.arange(1000) / 8})


@pytest.fixture
def filesystem(shared_cluster, monkeypatch):
    monkeypatch.setenv("STRIPECACHE_ADDRESS", shared_cluster.address)
    return fsspec.filesystem("stripecache")


def test_directories_are_key_prefixes(filesystem):
    filesystem.pipe({"tree/a": b"1", "tree/b/c": b"22", "tree/b/d/e": b"", "treetop": b"3"})
    filesystem.client.set("tree//not a path", b"")
    entries = [(x["name"], x["type"], x["size"]) for x in filesystem.ls("stripecache://tree/")]
    assert entries == [("tree/a", "file", 1), ("tree/b", "directory", 0)]
    assert {"tree", "treetop"} <= set(filesystem.ls("", detail=False))
    assert filesystem.glob("tree/*/c") == ["tree/b/c"]
    filesystem.mv("tree/a", "tree/f")
    assert filesystem.find("tree") == ["tree/b/c", "tree/b/d/e", "tree/f"]
    filesystem.rm("tree", recursive=True)
    assert not filesystem.exists("tree") and filesystem.isfile("treetop")
    for method in filesystem.open, filesystem.ls, filesystem.cat_file, filesystem.modified:
        with pytest.raises(FileNotFoundError):
            method("tree")


def test_reads_and_seeks_equal_slices(filesystem):
    random = Random(0)
    value = random.randbytes(6_000_000)
    with filesystem.open("file", "wb") as file:
        file.write(value[:5_500_000])
        file.write(value[5_500_000:])
        assert not filesystem.exists("file")
    with filesystem.open("file") as file:
        for _ in range(300):
            if random.random() < 0.3:
                file.seek(
                    random.choice([random.randint(0, len(value) + 9), max(0, file.tell() - 50)])
                )
            offset, length = file.tell(), random.choice([0, 1, 100, 300_000])
            assert file.read(length) == value[offset : offset + length]
    for start, end in (None, None), (-9, None), (3, -3), (5, 2), (7, 10**10):
        assert filesystem.cat_file("file", start, end) == value[start:end]


def test_open_file_never_mixes_versions(filesystem):
    filesystem.pipe("versions", b"a" * 1000)
    with filesystem.open("versions") as file:
        assert file.read(2) == b"aa"
        pickled_file = pickle.dumps(file)
        assert pickle.loads(pickled_file).read() == b"a" * 998
        filesystem.pipe("versions", b"b" * 1000)
        for reader in file, pickle.loads(pickled_file):
            with pytest.raises(stripecache.VersionChangedError):
                reader.read()
        file.seek(2000)
        with pytest.raises(stripecache.VersionChangedError):
            file.read(8)


def test_failed_write_keeps_the_old_value(filesystem):
    fsspec.filesystem("stripecache", ttl=3600).pipe("kept", b"old")
    with pytest.raises(ZeroDivisionError), filesystem.open("kept", "wb") as file:
        file.write(b"partial")
        raise ZeroDivisionError
    with filesystem.open("kept", "wb") as file, pytest.raises(OSError, match="at most"):
        file.write(np.zeros(2**30 + 1, np.uint8))
    with pytest.raises(NotImplementedError, match="'ab'"):
        filesystem.open("kept", "ab")
    assert filesystem.cat("kept") == b"old" and filesystem.client.stat("kept").ttl > 3000


def test_unavailable_cluster_is_not_a_missing_file(reserve_address):
    filesystem = fsspec.filesystem("stripecache", address=reserve_address(), timeout=0.1)
    for method in filesystem.exists, filesystem.isfile, filesystem.isdir:
        with pytest.raises(stripecache.UnavailableError):
            method("key")


def test_pandas(filesystem):
    FRAME.to_csv("stripecache://pandas/frame.csv", index=False)
    pd.testing.assert_frame_equal(pd.read_csv("stripecache://pandas/frame.csv"), FRAME)
    pytest.importorskip("pyarrow")
    FRAME.to_parquet("stripecache://pandas/frame.parquet")
    actual = pd.read_parquet("stripecache://pandas/frame.parquet", columns=["value"])
    pd.testing.assert_frame_equal(actual, FRAME[["value"]])


def test_parquet_reader_transfers_only_its_columns_and_row_groups(filesystem):
    pytest.importorskip("pyarrow")
    frame = pd.DataFrame(np.random.default_rng(0).random((200_000, 20))).add_prefix("c")
    frame.assign(row=frame.index).to_parquet("stripecache://wide.parquet", row_group_size=50_000)
    get_counters = filesystem.client._get_native().get_counters
    received_size = -get_counters().get("net.received_bytes", 0)
    actual = pd.read_parquet(
        "stripecache://wide.parquet", columns=["c7"], filters=[("row", "<", 9)]
    )
    received_size += get_counters()["net.received_bytes"]
    assert actual["c7"].tolist() == frame["c7"][:9].tolist()
    assert 0 < received_size < filesystem.size("wide.parquet") / 5


def test_partitioned_pyarrow_dataset(filesystem):
    pa, parquet = pytest.importorskip("pyarrow"), pytest.importorskip("pyarrow.parquet")
    parquet.write_to_dataset(pa.table(FRAME), "dataset", ["part"], filesystem=filesystem)
    table = parquet.read_table("dataset", filesystem=filesystem, filters=[("part", "=", 1)])
    assert table["value"].to_pylist() == FRAME["value"][1::3].tolist()


@pytest.mark.parametrize("scheduler", ["threads", "processes"])
def test_dask(filesystem, scheduler):
    dataframe = pytest.importorskip("dask.dataframe")
    dataframe.from_pandas(FRAME, npartitions=4).to_parquet("stripecache://dask", overwrite=True)
    actual = dataframe.read_parquet("stripecache://dask").compute(
        scheduler=scheduler, num_workers=2
    )
    pd.testing.assert_frame_equal(actual, FRAME)


@pytest.mark.parametrize("extension", ["parquet", "csv"])
def test_duckdb(filesystem, extension):
    with pytest.importorskip("duckdb").connect() as connection:
        connection.register_filesystem(filesystem)
        for value in 1, 2:
            for name in "ab":
                path = f"stripecache://duckdb/{name}.{extension}"
                connection.sql(f"copy (select {value} as x from range(1000)) to '{path}'")
            query = f"select sum(x) from 'stripecache://duckdb/*.{extension}'"
            assert connection.sql(query).fetchall() == [(2000 * value,)]


def test_key_that_is_also_a_prefix(filesystem):
    filesystem.pipe({"sales/2026": b"total", "sales/2026/01": b"month"})
    for path in "sales", "sales/2026":
        assert filesystem.find(path) == ["sales/2026", "sales/2026/01"]
    filesystem.mv("sales", "archive", recursive=True)
    assert filesystem.client.list_keys("archive/") == ["archive/2026", "archive/2026/01"]
    filesystem.rm("archive", recursive=True)
    assert filesystem.client.list_keys("sales/") == filesystem.client.list_keys("archive/") == []


def test_move_never_destroys_one_of_its_files(filesystem):
    files = {"out/a": b"1", "out/b/a": b"2"}
    filesystem.pipe(files)
    for source, target in ("stripecache://out/a", "out/a"), ("out/a", "out/"), ("out/*", "out/"):
        filesystem.mv(source, target)
    for targets in ["out/b/a", "out/a"], "flat/":
        with pytest.raises(OSError, match="would overwrite"):
            filesystem.mv(list(files), targets)
    assert filesystem.cat(list(files)) == files


@pytest.mark.parametrize("method", ["cp", "mv"])
def test_copy_keeps_type_ttl_and_cost(filesystem, method):
    filesystem.client.set_object("typed", np.arange(3), ttl=3600, recompute_cost=120)
    getattr(filesystem, method)("typed", method)
    assert filesystem.client.get_object(method).tolist() == [0, 1, 2]
    info = filesystem.client.stat(method)
    assert 3000 < info.ttl <= 3600 and info.recompute_cost == 120


def test_options_take_effect_or_are_rejected(filesystem):
    with filesystem.open("options", "w", ttl=3600, recompute_cost=5) as file:
        file.write("text")
    info = filesystem.client.stat("options")
    assert 3000 < info.ttl <= 3600 and info.recompute_cost == 5
    for call in (
        lambda: fsspec.filesystem("stripecache", tll=1),
        lambda: filesystem.open("options", "wb", tll=1),
        lambda: filesystem.pipe("options", b"", tll=1),
    ):
        with pytest.raises(TypeError, match="'tll'"):
            call()


def test_transaction_defers_every_change(filesystem):
    def change_files():
        filesystem.pipe("transaction/piped", b"new")
        filesystem.write_text("transaction/written", "new")
        filesystem.mv("transaction/old", "transaction/moved")
        assert filesystem.find("transaction") == ["transaction/old"]

    filesystem.pipe("transaction/old", b"old")
    with pytest.raises(ZeroDivisionError), filesystem.transaction:
        change_files()
        raise ZeroDivisionError
    with filesystem.transaction:
        change_files()
    expected_keys = [f"transaction/{name}" for name in ("moved", "piped", "written")]
    assert filesystem.find("transaction") == expected_keys


def test_exclusive_write_loses_to_a_write_after_its_open(filesystem):
    with pytest.raises(FileExistsError), filesystem.open("exclusive", "xb") as file:
        file.write(b"second")
        filesystem.pipe_file("exclusive", b"first", mode="create")
    assert filesystem.cat("exclusive") == b"first"


def test_pickle_keeps_the_address_from_the_environment(filesystem, monkeypatch):
    filesystem.pipe("pickled", b"value")
    monkeypatch.delenv("STRIPECACHE_ADDRESS")
    copy = pickle.loads(pickle.dumps(filesystem))
    assert copy == filesystem and copy.cat("pickled") == b"value"


def test_small_read_allocates_little(filesystem, exit_stack):
    filesystem.pipe("small", b"value")
    tracemalloc.start()
    exit_stack.callback(tracemalloc.stop)
    for start, end in (None, None), (1, None), (1, 10**9):
        assert filesystem.cat_file("small", start, end) == b"value"[start:end]
    assert tracemalloc.get_traced_memory()[1] < 10**6


def test_operations_on_a_tree_do_not_list_each_directory(filesystem, monkeypatch, tmp_path):
    keys = sorted(f"events/day={day}/hour={hour}/part" for day in range(5) for hour in range(4))
    filesystem.pipe(dict.fromkeys(keys, b"x"))
    store_type = pytest.importorskip("stripecache._native").DatasetStore
    listings = Mock()
    for name in "listing", "first_files", "confirmed_listing", "dataset_listing":
        method = getattr(store_type, f"fetch_{name}")
        monkeypatch.setattr(
            store_type, f"fetch_{name}", lambda *x, method=method: listings() and method(*x)
        )
    get_counters = filesystem.client._get_native().get_counters
    initial_count = get_counters().get("list.listing", 0)
    assert filesystem.glob("events/**/part") == keys
    assert sum(len(files) for _, _, files in filesystem.walk("events")) == len(keys)
    assert filesystem.du("events") == len(keys)
    filesystem.get("events", str(tmp_path), recursive=True)
    filesystem.rm("events/*", recursive=True)
    assert listings.call_count == 5
    # Without concurrent changes, a listing needs no repetition, unless it is very slow.
    assert get_counters()["list.listing"] - initial_count <= 2 * listings.call_count


def test_processes_exit_cleanly_right_after_a_pyarrow_scan(filesystem):
    pytest.importorskip("pyarrow.dataset")
    FRAME.to_parquet("stripecache://exit/data.parquet")
    # With few cores, a main thread often reaches its exit before PyArrow's threads have finished.
    source = """
import os, sys, pyarrow.dataset
from stripecache.filesystem import StripecacheFileSystem
os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-3:])
for _ in range(24):
    if os.fork() == 0:
        pyarrow.dataset.dataset("exit", filesystem=StripecacheFileSystem(timeout=60)).to_table()
        sys.exit()
assert {os.wait()[1] for _ in range(24)} == {0}
"""
    subprocess.run([sys.executable, "-c", source], check=True)
