"""Subclasses and wrappers of the file system keep its guarantees for each library."""

import concurrent.futures
import contextlib
from unittest.mock import Mock

import numpy as np
import pandas as pd
import pytest

from stripecache import DataLostError, RefusedError, VersionChangedError

fsspec = pytest.importorskip("fsspec")
duckdb = pytest.importorskip("duckdb")
pa = pytest.importorskip("pyarrow")
arrow_dataset = pytest.importorskip("pyarrow.dataset")
arrow_fs = pytest.importorskip("pyarrow.fs")
parquet = pytest.importorskip("pyarrow.parquet")
StripecacheFileSystem = pytest.importorskip("stripecache.filesystem").StripecacheFileSystem

FORWARDED_METHODS = "exists find glob info isdir isfile listdir ls mkdir modified mv open rm size"


class FileSystemSubclass(StripecacheFileSystem):
    def open(self, path, *arguments, **options):
        return super().open(path, *arguments, **options)

    def exists(self, path, **options):
        return super().exists(path, **options)

    def rm(self, path, *arguments, **options):
        return super().rm(path, *arguments, **options)


class HandlerSubclass(arrow_fs.FSSpecHandler):
    def open_output_stream(self, path, metadata):
        return pa.PythonFile(self.fs.open(path, "wb"), mode="w")

    def open_input_file(self, path):
        return pa.PythonFile(self.fs.open(path, "rb"), mode="r")


class DeletingHandlerSubclass(HandlerSubclass):
    def delete_dir_contents(self, path, missing_dir_ok):
        super().delete_dir_contents(path, missing_dir_ok)


def make_proxy(filesystem, call_function=lambda function: function()):
    def make_method(name):
        return lambda _, *x, **y: call_function(lambda: getattr(filesystem, name)(*x, **y))

    methods = {name: make_method(name) for name in FORWARDED_METHODS.split()}
    return type("Proxy", (fsspec.AbstractFileSystem,), {**methods, "cachable": False})()


def call_on_new_thread(function):
    with concurrent.futures.ThreadPoolExecutor() as executor:
        return executor.submit(function).result()


WRAPPERS = {
    "subclass": lambda _: FileSystemSubclass(),
    "handler subclass": lambda x: arrow_fs.PyFileSystem(HandlerSubclass(x)),
    "deleting handler": lambda x: arrow_fs.PyFileSystem(DeletingHandlerSubclass(x)),
    "cached subclass": lambda _: fsspec.filesystem(
        "simplecache", fs=FileSystemSubclass(), skip_instance_cache=True
    ),
    "proxy": make_proxy,
    "threaded proxy": lambda x: make_proxy(x, call_on_new_thread),
}


def mark_as_known_issue(name, reason):
    return pytest.param(
        name, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)
    )


@pytest.fixture
def filesystem(shared_cluster, monkeypatch):
    monkeypatch.setenv("STRIPECACHE_ADDRESS", shared_cluster.address)
    filesystem = fsspec.filesystem("stripecache")
    filesystem.client.delete_prefix("root/")
    return filesystem


def replace_partitions(filesystem, version):
    table = pa.table({"day": [0, 1], "version": [version] * 2})
    parquet.write_to_dataset(
        table, "root/t", ["day"], filesystem=filesystem, existing_data_behavior="delete_matching"
    )


def read_versions(filesystem):
    files = map(filesystem.open, filesystem.find("root/t"))
    return [pd.read_parquet(file)["version"].item() for file in files]


@pytest.mark.parametrize("name", WRAPPERS)
def test_replacement_deletes_the_old_rows(filesystem, name):
    wrapper = WRAPPERS[name](filesystem)
    for version in 1, 2:
        replace_partitions(wrapper, version)
    assert read_versions(filesystem) == [2, 2]


def test_replacement_in_a_transaction_of_a_local_cache_deletes_the_old_rows(filesystem):
    replace_partitions(filesystem, 1)
    wrapper = fsspec.filesystem("simplecache", fs=filesystem, skip_instance_cache=True)
    with wrapper.transaction:
        replace_partitions(wrapper, 2)
    assert read_versions(filesystem) == [2, 2]


@pytest.mark.parametrize(
    "name",
    [
        "subclass",
        "handler subclass",
        "deleting handler",
        "cached subclass",
        mark_as_known_issue("proxy", "it may upload its files after write_dataset has returned"),
    ],
)
def test_failed_replacement_keeps_the_old_rows(filesystem, monkeypatch, name):
    replace_partitions(filesystem, 1)
    with monkeypatch.context() as patches, pytest.raises(RefusedError):
        patches.setattr(StripecacheFileSystem, "_set_value", Mock(side_effect=RefusedError))
        replace_partitions(WRAPPERS[name](filesystem), 2)
    assert read_versions(filesystem) == [1, 1]


@pytest.mark.parametrize(
    "name",
    [
        "subclass",
        "handler subclass",
        "proxy",
        mark_as_known_issue("threaded proxy", "its thread has no frame of the dataset's handler"),
    ],
)
def test_pyarrow_dataset_never_applies_its_footer_to_another_version(filesystem, name):
    def write_version(version):
        frame = pd.DataFrame({"a": np.full(20_000 * version, version)})
        options = {"compression": None, "use_dictionary": False, "row_group_size": 20_000}
        filesystem.pipe("root/a.parquet", frame.to_parquet(**options))

    wrapper = WRAPPERS[name](filesystem)
    # A PyFileSystem serves one version of a file.
    second_wrapper = WRAPPERS[name](filesystem) if "handler" in name else wrapper
    write_version(2)
    dataset = arrow_dataset.dataset("root/a.parquet", filesystem=wrapper)
    assert len(dataset.to_table()) == 40_000
    write_version(3)
    assert len(parquet.read_table("root/a.parquet", filesystem=second_wrapper)) == 60_000
    with contextlib.suppress(VersionChangedError):
        table = dataset.to_table()
        assert (len(table), table["a"][0].as_py()) in [(40_000, 2), (60_000, 3)]


def test_lost_file_raises_through_a_local_cache_of_a_subclass(filesystem):
    filesystem.pipe("root/lost", b"", ttl=1e-9)
    with pytest.raises(DataLostError):
        WRAPPERS["cached subclass"](filesystem).open("root/lost")


def test_mapping_of_a_subclass_takes_no_name_for_a_pattern(filesystem):
    filesystem.pipe("root/run1", b"value")
    with contextlib.suppress(KeyError):
        del FileSystemSubclass().get_mapper("root")["run[1]"]
    assert filesystem.cat("root/run1") == b"value"


@pytest.fixture(params=["dir://out", "stripecache://root/out"], ids=["dir", "subclass"])
def output_url(request):
    return request.param


@pytest.fixture
def connection(filesystem, output_url):
    wrapper = FileSystemSubclass()
    if output_url.startswith("dir:"):
        wrapper = fsspec.filesystem("dir", path="root", fs=filesystem, skip_instance_cache=True)
    with duckdb.connect(config={"threads": 2}) as connection:
        connection.register_filesystem(wrapper)
        connection.create_function(
            "read_text_file", lambda key: wrapper.open(key, "r").read(), ["varchar"], "varchar"
        )
        yield connection


def test_duckdb_saves_a_compressed_copy(connection, output_url):
    for row_count in 50_000, 7:
        connection.execute(f"copy (from range({row_count})) to '{output_url}/a.csv.gz'")
        assert len(pd.read_csv("stripecache://root/out/a.csv.gz")) == row_count
        assert len(connection.execute(f"from '{output_url}/*.csv.gz'").fetchall()) == row_count
    with pytest.raises(duckdb.Error, match="does not report whether"):
        connection.execute(f"copy (select 1) to '{output_url}/b.csv' (compression gzip)")


def test_duckdb_overwrite_removes_the_old_rows(filesystem, connection, output_url):
    for day in 1, 2:
        rows = f"(select 0 as id, {day} as day)"
        connection.execute(f"copy {rows} to '{output_url}' (partition_by day, overwrite)")
    assert filesystem.find("root") == ["root/out/day=2/data_0.csv"]


def test_python_function_in_a_query_gets_an_ordinary_file(filesystem, connection, output_url):
    filesystem.pipe("root/out/a", b"text")
    path = f"{output_url.partition('://')[2]}/a"
    assert connection.execute("select read_text_file(?)", [path]).fetchone() == ("text",)
