"""Interrupted writes keep the old file, and overwrites never make a reader mix two versions."""

import concurrent.futures
import contextlib
import gc
import gzip
import itertools
import pickle
import threading
import time
from unittest.mock import Mock

import numpy as np
import pandas as pd
import pytest

from stripecache import DataLostError, RefusedError, VersionChangedError

from harness import SOURCE_DIRECTORY, wait_until

fsspec = pytest.importorskip("fsspec")
dask_dataframe = pytest.importorskip("dask.dataframe")
duckdb = pytest.importorskip("duckdb")
pa = pytest.importorskip("pyarrow")
arrow_dataset = pytest.importorskip("pyarrow.dataset")
arrow_fs = pytest.importorskip("pyarrow.fs")
parquet = pytest.importorskip("pyarrow.parquet")
xarray = pytest.importorskip("xarray")
zarr = pytest.importorskip("zarr")

KEY = "report/part-0.parquet"
URL = f"stripecache://{KEY}"
TABLE = pa.table({"a": [1]})
ROWS_PER_VERSION = 20_000


@pytest.fixture
def filesystem(shared_cluster, monkeypatch):
    monkeypatch.setenv("STRIPECACHE_ADDRESS", shared_cluster.address)
    return fsspec.filesystem("stripecache")


class InterruptingCell:
    def __str__(self):
        raise KeyboardInterrupt


def fail_in_context(context, data):
    with context as file:
        fail_without_close(file, data)


def fail_without_close(file, data):
    file.write(data)
    raise ZeroDivisionError


def run_query(filesystem, query):
    with duckdb.connect(config={"threads": 2}) as connection:
        connection.register_filesystem(filesystem)
        return connection.execute(query).df()


def fail_in_duckdb(filesystem, file_format):
    rows = "select if(range < 400000, range, error('failure')) from range(500000)"
    run_query(filesystem, f"copy ({rows}) to '{URL}' (format {file_format})")


def fail_in_dask():
    frame = dask_dataframe.from_pandas(pd.DataFrame({"a": [1, 2]}), npartitions=1)
    frame = frame.map_partitions(lambda x: x.assign(a=[{}, {}]), meta=frame)
    frame.to_parquet("stripecache://report", name_function="part-{}.parquet".format, schema=None)


def fail_in_write_dataset(filesystem, existing_data_behavior="overwrite_or_ignore"):
    def generate_batches():
        for _ in range(2000):
            yield from TABLE.to_batches()
        raise ZeroDivisionError

    arrow_dataset.write_dataset(
        generate_batches(),
        "report",
        schema=TABLE.schema,
        format="parquet",
        filesystem=filesystem,
        existing_data_behavior=existing_data_behavior,
    )


FAILING_WRITERS = {
    "binary": lambda _: fail_in_context(fsspec.open(URL, "wb"), b"row"),
    "text": lambda x: fail_in_context(x.open(URL, "w"), "row"),
    "gzip": lambda x: fail_in_context(x.open(URL, "wb", compression="gzip"), b"row"),
    "unclosed": lambda x: fail_without_close(x.open(URL, "wb"), b"row"),
    "unclosed text": lambda x: fail_without_close(x.open(URL, "w"), "row"),
    "unclosed gzip": lambda x: fail_without_close(x.open(URL, "w", compression="gzip"), "row"),
    "unclosed OpenFile": lambda _: fail_without_close(
        fsspec.open(URL, "wb", compression="gzip").open(), b"row"
    ),
    "unclosed text OpenFile": lambda _: fail_without_close(
        fsspec.open(URL, "w", compression="gzip").open(), "row"
    ),
    "OpenFile": lambda _: fail_in_context(fsspec.open(URL, "w", compression="gzip").open(), "row"),
    "to_csv": lambda _: pd.DataFrame({"a": [1, InterruptingCell()]}).to_csv(URL),
    "to_parquet": lambda _: pd.DataFrame({"a": [{}]}).to_parquet(URL),
    "to_feather": lambda _: pd.DataFrame({"a": [1, "x"]}).to_feather(URL),
    "ParquetWriter": lambda x: fail_in_context(parquet.ParquetWriter(KEY, TABLE.schema, x), TABLE),
    "unclosed ParquetWriter": lambda x: fail_without_close(
        parquet.ParquetWriter(KEY, TABLE.schema, x), TABLE
    ),
    "write_dataset": fail_in_write_dataset,
    "delete_matching": lambda x: fail_in_write_dataset(x, "delete_matching"),
    "unclosed pyarrow gzip": lambda x: fail_without_close(
        arrow_fs.PyFileSystem(arrow_fs.FSSpecHandler(x)).open_output_stream(KEY, "gzip"), b"row"
    ),
    "dask": lambda _: fail_in_dask(),
    "duckdb csv": lambda x: fail_in_duckdb(x, "csv"),
    "duckdb parquet": lambda x: fail_in_duckdb(x, "parquet"),
}


@pytest.mark.parametrize("old_files", [{KEY: b"old"}, {}], ids=["overwrite", "create"])
@pytest.mark.parametrize("name", FAILING_WRITERS)
def test_failed_write_changes_no_file(filesystem, name, old_files):
    filesystem.client.delete_prefix("report/")
    filesystem.pipe(old_files)
    with pytest.raises((ZeroDivisionError, KeyboardInterrupt, pa.ArrowException, duckdb.Error)):
        FAILING_WRITERS[name](filesystem)
    gc.collect()
    assert {key: filesystem.cat(key)[:9] for key in filesystem.find("report")} == old_files


def test_stream_that_the_cycle_collector_closes_changes_no_file(filesystem):
    filesystem.pipe(KEY, b"old")
    arrow_filesystem = arrow_fs.PyFileSystem(arrow_fs.FSSpecHandler(filesystem))
    cycle = [arrow_filesystem.open_output_stream(KEY, "gzip")]
    cycle[0].write(b"row")
    cycle.append(cycle)
    del cycle
    gc.collect()
    assert filesystem.cat(KEY) == b"old"


def test_dask_writes_a_single_csv_file_completely_or_not_at_all(filesystem):
    frame = dask_dataframe.from_pandas(pd.DataFrame({"a": [1, 2]}), npartitions=2)
    frame.repartition(npartitions=1).to_csv(URL, single_file=True, index=False)
    with pytest.raises(NotImplementedError, match="single_file"):
        frame.to_csv(URL, single_file=True, index=False)
    assert filesystem.cat(KEY) == b"a\n1\n2\n"


@pytest.mark.parametrize("template", ["part-{i}.parquet", None], ids=["same names", "new names"])
def test_replaced_partitions_have_exactly_the_new_rows(filesystem, template):
    for row_count in 40, 60, 20:
        frame = pd.DataFrame(
            {"a": range(row_count, 2 * row_count), "day": np.arange(row_count) % 5}
        )
        frame.to_parquet(
            "replaced",
            filesystem=filesystem,
            partition_cols=["day"],
            existing_data_behavior="delete_matching",
            basename_template=template,
            max_rows_per_file=2,
            row_group_size=2,
        )
        assert sorted(pd.read_parquet("stripecache://replaced")["a"]) == frame["a"].tolist()
    arrow_fs.PyFileSystem(arrow_fs.FSSpecHandler(filesystem)).delete_dir_contents("replaced/day=0")
    assert not filesystem.client.list_keys("replaced/day=0/")


def test_failed_replacement_of_partitions_raises_and_keeps_their_rows(filesystem, monkeypatch):
    url, frame = "stripecache://kept", pd.DataFrame({"a": [1, 2], "day": [1, 2]})
    options = {"partition_cols": ["day"], "existing_data_behavior": "delete_matching"}
    frame.to_parquet(url, **options)
    with pytest.raises(pa.ArrowException):
        frame.assign(a=[{}, {}]).to_parquet(url, **options)
    monkeypatch.setattr(filesystem.client, "delete", Mock(side_effect=RefusedError))
    with pytest.raises(RefusedError):
        frame.assign(a=7).to_parquet(url, **options)
    assert pd.read_parquet(url)["a"].tolist() == [1, 2]


def test_replacement_whose_set_fails_keeps_the_old_rows(filesystem, monkeypatch):
    url, frame = "stripecache://unsaved", pd.DataFrame({"a": [1, 2], "day": [1, 2]})
    options = {"partition_cols": ["day"], "existing_data_behavior": "delete_matching"}
    frame.to_parquet(url, **options)
    with monkeypatch.context() as patches, pytest.raises(RefusedError):
        patches.setattr(type(filesystem), "_set_value", Mock(side_effect=RefusedError))
        frame.assign(a=7).to_parquet(url, **options)
    assert pd.read_parquet(url)["a"].tolist() == [1, 2]


def test_replacement_whose_deletes_fail_after_its_set_raises_until_it_is_repeated(
    filesystem, monkeypatch
):
    url, frame = "stripecache://undeleted", pd.DataFrame({"a": [1, 2], "day": [1, 2]})
    options = {"partition_cols": ["day"], "existing_data_behavior": "delete_matching"}
    frame.to_parquet(url, **options)
    old_keys, delete = filesystem.find(url), filesystem.client.delete

    def refuse_old_keys(key):
        if key in old_keys:
            raise RefusedError
        return delete(key)

    with monkeypatch.context() as patches, pytest.raises(RefusedError):
        patches.setattr(filesystem.client, "delete", refuse_old_keys)
        frame.assign(a=7).to_parquet(url, **options)
    with pytest.raises(DataLostError):
        pd.read_parquet(url)
    frame.assign(a=8).to_parquet(url, **options)
    assert pd.read_parquet(url)["a"].tolist() == [8, 8]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="PyArrow does not tell which file is the last"
)
def test_replacement_that_fails_after_its_first_file_raises_or_keeps_the_old_rows(filesystem):
    def generate_batches():
        for _ in range(1200):
            yield from pa.table({"a": [2]}).to_batches()
            time.sleep(0.05)
            if not filesystem.client.stat(old_key):
                break
        raise ZeroDivisionError

    old_key = "split/old.parquet"
    pd.DataFrame({"a": [1, 1, 1]}).to_parquet(f"stripecache://{old_key}")
    options = {"format": "parquet", "max_rows_per_file": 1, "max_rows_per_group": 1}
    with pytest.raises(ZeroDivisionError):
        arrow_dataset.write_dataset(
            generate_batches(),
            "split",
            schema=TABLE.schema,
            filesystem=filesystem,
            existing_data_behavior="delete_matching",
            **options,
        )
    with contextlib.suppress(DataLostError):
        assert pd.read_parquet("stripecache://split")["a"].tolist() == [1, 1, 1]


def test_concurrent_runs_of_the_documented_recovery_store_each_row_once(filesystem):
    text = (SOURCE_DIRECTORY / "docs/datasets.md").read_text()
    example = next(x for x in text.split("```") if "compute_sales" in x).removeprefix("python")

    def run_example(compute_sales):
        variables = {"cache": filesystem.client, "compute_sales": compute_sales}
        exec(f"import pandas, stripecache{example}", variables)
        return variables["frame"]

    run_example(lambda: run_example(lambda: pd.DataFrame({"day": [1, 2], "amount": 1})))
    assert pd.read_parquet("stripecache://sales")["amount"].tolist() == [1, 1]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="PyArrow does not tell which file is the last"
)
def test_new_dataset_whose_second_file_fails_is_not_readable(filesystem, monkeypatch):
    set_value, first_file_lock = filesystem._set_value, threading.Lock()

    def refuse_later_files(*arguments):
        if not first_file_lock.acquire(blocking=False):
            wait_until(lambda: filesystem.client.list_keys("unfinished/"), "one file is saved")
            raise RefusedError
        set_value(*arguments)

    monkeypatch.setattr(filesystem, "_set_value", refuse_later_files)
    with pytest.raises(RefusedError):
        write_partitions(filesystem, "unfinished", 1, "overwrite_or_ignore", [0, 1])
    with contextlib.suppress(DataLostError, FileNotFoundError):
        assert read_versions("unfinished") == [1, 1]


def write_partitions(filesystem, path, version, behavior, days=(0, 1, 2), **columns):
    table = pa.table({"day": days, "version": [version] * len(days), **columns})
    parquet.write_to_dataset(
        table, path, ["day"], filesystem=filesystem, existing_data_behavior=behavior
    )


def read_versions(path):
    return sorted(pd.read_parquet(f"stripecache://{path}")["version"])


@pytest.mark.parametrize("is_handler_shared", [False, True])
def test_append_after_a_failed_replacement_deletes_nothing(filesystem, is_handler_shared):
    if is_handler_shared:
        filesystem = arrow_fs.PyFileSystem(arrow_fs.FSSpecHandler(filesystem))
    days = list(range(20))
    for index in range(3):
        path = f"appended-{is_handler_shared}-{index}"
        write_partitions(filesystem, path, 1, "overwrite_or_ignore", days)
        spans = [pa.MonthDayNano([1, 1, 1])] * len(days)
        with pytest.raises(pa.ArrowNotImplementedError) as failure:
            write_partitions(filesystem, path, 2, "delete_matching", days, span=spans)
        write_partitions(filesystem, path, 3, "overwrite_or_ignore", days)
        assert read_versions(path) == [1] * 20 + [3] * 20, failure


def test_replacement_deletes_a_file_that_was_appended_since_the_previous_one(
    filesystem, monkeypatch
):
    monkeypatch.setattr(time, "monotonic", Mock(return_value=time.monotonic()))
    write_partitions(filesystem, "repeated", 1, "delete_matching", [0, 1])
    filesystem.client.set("repeated/day=2/a.parquet", pd.DataFrame({"version": [2]}).to_parquet())
    write_partitions(filesystem, "repeated", 3, "delete_matching", [2])
    assert read_versions("repeated") == [1, 1, 3]


@pytest.mark.parametrize("protocol", ["simplecache", "dir"])
def test_replacement_through_a_wrapper_deletes_the_old_files_after_its_set(
    filesystem, monkeypatch, protocol
):
    options = {"path": "wrapped"} if protocol == "dir" else {}
    wrapper = fsspec.filesystem(protocol, fs=filesystem, skip_instance_cache=True, **options)
    path = protocol if protocol == "dir" else f"wrapped/{protocol}"
    for version in 1, 2:
        write_partitions(wrapper, path, version, "delete_matching")
    with monkeypatch.context() as patches, pytest.raises(RefusedError):
        patches.setattr(filesystem, "_set_value", Mock(side_effect=RefusedError))
        write_partitions(wrapper, path, 3, "delete_matching")
    assert read_versions(f"wrapped/{protocol}") == [2, 2, 2]


def test_concurrent_reader_of_a_replacement_gets_each_partition_once_or_raises(filesystem):
    def replace_repeatedly():
        for version in range(150):
            write_partitions(filesystem, "racing", version, "delete_matching", [0])

    write_partitions(filesystem, "racing", 0, "delete_matching")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        writer = executor.submit(replace_repeatedly)
        while not writer.done():
            keys = filesystem.find("racing")
            assert {key.split("/")[1] for key in keys} == {"day=0", "day=1", "day=2"}
            with contextlib.suppress(DataLostError, FileNotFoundError):
                assert len(filesystem.cat(keys)) == 3
        writer.result()


def test_last_replacement_in_a_transaction_wins(filesystem):
    with filesystem.transaction:
        for version in 1, 2:
            write_partitions(filesystem, "transaction", version, "delete_matching")
    assert read_versions("transaction") == [2, 2, 2]


def test_failed_replacement_keeps_the_subdirectories_of_its_directory(filesystem):
    filesystem.client.delete_prefix("report/")
    filesystem.pipe("report/old/part", b"old")
    with pytest.raises(ZeroDivisionError):
        fail_in_write_dataset(filesystem, "delete_matching")
    assert filesystem.find("report") == ["report/old/part"]
    options = {"format": "parquet", "existing_data_behavior": "delete_matching"}
    arrow_dataset.write_dataset(TABLE, "report", filesystem=filesystem, **options)
    assert filesystem.find("report") == [KEY]


def test_file_has_the_contents_of_each_buffer_at_its_write(filesystem):
    random, expected = np.random.default_rng(0), bytearray()
    with filesystem.open(KEY, "wb") as file:
        for size in random.choice([0, 1, 100, 8191, 8192, 50_000], 100):
            array = random.integers(0, 2**16, size, np.uint16)
            expected += array.tobytes()
            assert file.write(array if random.random() < 0.5 else array.tobytes()) == array.nbytes
            assert file.tell() == len(expected)
            array[:] = 0
    assert filesystem.cat(KEY) == expected
    with pytest.raises(ValueError, match="closed"):
        file.write(b"")


def test_failed_write_of_an_array_leaves_whole_chunks(filesystem):
    def replace_block(block):
        if block["x"][0] == 2:
            raise ZeroDivisionError
        return block + 1

    group = xarray.Dataset({"value": ("x", [1] * 4)}, {"x": range(4)}).chunk(x=2)
    group.to_zarr("stripecache://group", consolidated=False)
    with pytest.raises(ZeroDivisionError):
        changed_group = group.map_blocks(replace_block, template=group)
        changed_group.to_zarr("stripecache://group", mode="r+", consolidated=False)
    assert zarr.open_array("stripecache://group/value")[:].tolist() in ([1] * 4, [2, 2, 1, 1])


def test_complete_writes_are_saved_during_the_handling_of_an_exception(filesystem):
    try:
        raise ZeroDivisionError
    except ZeroDivisionError:
        pd.DataFrame({"a": [1]}).to_csv(URL, index=False)
        assert filesystem.cat(KEY) == b"a\n1\n"
        with filesystem.open(KEY, "w", compression="gzip") as file:
            file.write("text")
        assert gzip.decompress(filesystem.cat(KEY)) == b"text"


@pytest.mark.parametrize("codec", sorted(filter(None, fsspec.available_compressions())))
@pytest.mark.parametrize(("mode", "data"), [("b", b"row"), ("t", "row")])
def test_close_of_a_compressed_open_file_saves_it_or_raises(
    filesystem, monkeypatch, codec, mode, data
):
    filesystem.pipe(KEY, b"old")
    file = fsspec.open(URL, f"w{mode}", compression=codec).open()
    file.write(data)
    file.close()
    with fsspec.open(URL, f"r{mode}", compression=codec) as file:
        assert file.read() == data
    monkeypatch.setattr(type(filesystem), "_set_value", Mock(side_effect=RefusedError))
    file = fsspec.open(URL, f"w{mode}", compression=codec).open()
    with pytest.raises(RefusedError):
        file.close()


def test_new_zarr_member_keeps_the_attributes_of_its_group_lost(filesystem):
    url, zarr_format = "stripecache://parent", 2
    group = zarr.open_group(url, mode="w", zarr_format=zarr_format, attributes={"scale": 1000})
    filesystem._mark_as_lost(["parent/.zattrs"])
    group.create_group("member")
    with pytest.raises(DataLostError):
        zarr.open_group(url, mode="r")
    zarr.open_group(url, mode="w", zarr_format=zarr_format, attributes={"scale": 1})
    assert zarr.open_group(url, mode="r").attrs["scale"] == 1


@pytest.mark.parametrize(("zarr_format", "name"), [(2, ".zattrs"), (3, "zarr.json")])
def test_new_member_of_a_cached_zarr_group_keeps_its_attributes_lost(filesystem, zarr_format, name):
    url = "stripecache://cached-parent"
    zarr.open_group(url, mode="w", zarr_format=zarr_format, attributes={"scale": 1000})
    group = zarr.open_group(f"simplecache::{url}", mode="a")
    filesystem._mark_as_lost([f"cached-parent/{name}"])
    with contextlib.suppress(DataLostError):
        group.create_group("member")
    with pytest.raises(DataLostError):
        filesystem.cat(f"cached-parent/{name}")


def test_discarded_write_is_logged(filesystem, caplog):
    filesystem.open(KEY, "w").write("row")
    assert f"{KEY!r} was not saved, because it was never closed" in caplog.text


def test_writer_that_repeats_a_rejected_string_as_bytes_saves_the_file(filesystem):
    filesystem.pipe(KEY, b"old")
    with filesystem.open(KEY, "wb") as file, pytest.raises(TypeError):
        file.write(b"partial")
        file.write("text")
    assert filesystem.cat(KEY) == b"old"
    with filesystem.open(KEY, "wb") as file:
        np.savetxt(file, [3, 4], fmt="%d")
    assert filesystem.cat(KEY) == b"3\n4\n"


@pytest.mark.parametrize("encoding", ["utf-16", "utf-32", "utf-8-sig"])
def test_text_file_has_its_byte_order_mark(filesystem, encoding):
    pd.DataFrame({"a": [1]}).to_csv(URL, index=False, encoding=encoding)
    assert filesystem.cat(KEY) == "a\n1\n".encode(encoding)
    for open_file in filesystem.open, fsspec.open:
        with open_file(URL, "w", encoding=encoding) as file:
            file.write("text")
        assert filesystem.cat(KEY) == "text".encode(encoding)
        with open_file(URL, "w", encoding=encoding, compression="gzip") as file:
            file.write("text")
        assert gzip.decompress(filesystem.cat(KEY)) == "text".encode(encoding)
    with filesystem.open(KEY, "wb") as file:
        assert not file.seekable()


@pytest.mark.parametrize("source", ["stripecache://input", ["stripecache://input/part.0.parquet"]])
def test_dask_does_not_overwrite_the_dataset_that_it_reads(filesystem, source):
    url = "stripecache://input"
    dask_dataframe.from_pandas(TABLE.to_pandas()).to_parquet(url, overwrite=True)
    frame = dask_dataframe.read_parquet(source).assign(b=2)
    with pytest.raises(ValueError, match="reads it"):
        frame.to_parquet(url, overwrite=True)
    for _ in range(2):
        frame.to_parquet("stripecache://in", overwrite=True)
    frame.persist().to_parquet(url, overwrite=True)
    assert pd.read_parquet(url).to_dict("list") == {"a": [1], "b": [2]}


def encode_version(version, file_format="parquet"):
    """The first row groups of all versions have the same offsets, so a mix decodes."""
    frame = pd.DataFrame({"a": version, "b": [version] * (version * ROWS_PER_VERSION)})
    if file_format == "csv":
        return frame.to_csv(index=False).encode()
    return frame.to_parquet(row_group_size=10_000, compression=None, use_dictionary=False)


READERS = {
    "pandas": lambda _: pd.read_parquet(URL),
    "pandas csv": lambda _: pd.read_csv(URL),
    "pyarrow": lambda x: parquet.read_table(KEY, filesystem=x).to_pandas(),
    "dask": lambda _: dask_dataframe.read_parquet(URL, split_row_groups=2).compute(),
    "dask with filesystem": lambda x: dask_dataframe.read_parquet(
        KEY, split_row_groups=2, filesystem=x
    ).compute(),
    "dask csv": lambda _: pickle.loads(
        pickle.dumps(dask_dataframe.read_csv(URL, blocksize=100_000))
    ).compute(),
    "duckdb": lambda x: run_query(x, f"from '{URL}'"),
    "duckdb csv": lambda x: run_query(x, f"from read_csv('{URL}')"),
}


@contextlib.contextmanager
def overwrite_before_call(client, call_index, values):
    """Yields a list that is empty unless the client has made that many reads."""
    indexes, overwrites, lock = itertools.count(), [], threading.Lock()

    def wrap_method(method):
        def call_method(*arguments, **options):
            if next(indexes) == call_index:
                with lock:
                    # Another thread can read the new version before set_many returns.
                    overwrites.append(call_index)
                    client.set_many(values)
            return method(*arguments, **options)

        return call_method

    with pytest.MonkeyPatch.context() as monkeypatch:
        for name in "stat", "get", "get_range":
            monkeypatch.setattr(client, name, wrap_method(getattr(client, name)))
        yield overwrites
    with lock:  # A failed reader does not wait for its other threads.
        pass


@pytest.mark.parametrize("versions", [(2, 3), (3, 2)], ids=["longer", "shorter"])
@pytest.mark.parametrize("name", READERS)
def test_overwrite_at_any_point_of_a_read_gives_one_version_or_raises(filesystem, name, versions):
    old_value, new_value = (encode_version(x, name.split()[-1]) for x in versions)
    for call_index in itertools.count():
        filesystem.client.set(KEY, old_value)
        with overwrite_before_call(filesystem.client, call_index, {KEY: new_value}) as overwrites:
            try:
                frame = READERS[name](filesystem)
            except (OSError, duckdb.Error):
                assert overwrites
                continue
        assert np.unique(frame).tolist() == [len(frame) / ROWS_PER_VERSION], call_index
        if not overwrites:
            assert call_index > 0
            break


def test_pyarrow_dataset_raises_although_a_later_reader_has_the_new_footer(filesystem):
    filesystem.pipe(KEY, encode_version(2))
    dataset = arrow_dataset.dataset(KEY, filesystem=filesystem)
    assert len(dataset.to_table()) == 2 * ROWS_PER_VERSION
    filesystem.pipe(KEY, encode_version(3))
    assert len(parquet.read_table(KEY, filesystem=filesystem)) == 3 * ROWS_PER_VERSION
    with pytest.raises(VersionChangedError):
        dataset.to_table()


def test_pyarrow_dataset_reports_a_shorter_version_as_changed(filesystem):
    shared_filesystem = arrow_fs.PyFileSystem(arrow_fs.FSSpecHandler(filesystem))
    filesystem.pipe(KEY, encode_version(3))
    dataset = arrow_dataset.dataset(KEY, filesystem=shared_filesystem)
    dataset.count_rows()
    filesystem.pipe(KEY, pd.DataFrame({"a": [1], "b": [1]}).to_parquet())
    with pytest.raises(VersionChangedError):
        dataset.to_table()
    assert len(parquet.ParquetFile(KEY, filesystem=shared_filesystem).read()) == 1
    assert len(parquet.read_table(KEY, filesystem=filesystem)) == 1


@pytest.mark.parametrize("is_filesystem_shared", [False, True])
def test_dask_collection_with_a_metadata_file_is_bound_to_its_versions(
    filesystem, is_filesystem_shared
):
    options = {"filesystem": filesystem} if is_filesystem_shared else {}
    collections = []
    for version in 1, 2:
        frame = dask_dataframe.from_pandas(
            pd.DataFrame({"a": [version] * 8 * version}), 2 * version
        )
        frame.to_parquet("stripecache://summarized", write_metadata_file=True, overwrite=True)
        collections.append(dask_dataframe.read_parquet("stripecache://summarized", **options))
    with pytest.raises(VersionChangedError):
        pickle.loads(pickle.dumps(collections[0])).compute()
    assert collections[1].compute()["a"].tolist() == [2] * 16


@pytest.mark.parametrize("has_second_collection", [False, True])
def test_dask_collections_that_share_a_filesystem_keep_their_own_versions(
    filesystem, has_second_collection
):
    options = {"filesystem": filesystem, "split_row_groups": True}
    filesystem.pipe(KEY, encode_version(1))
    collection = dask_dataframe.read_parquet(KEY, **options)
    filesystem.pipe(KEY, encode_version(2))
    if has_second_collection:
        assert len(dask_dataframe.read_parquet(KEY, **options).compute()) == 2 * ROWS_PER_VERSION
    with pytest.raises(VersionChangedError):
        collection.compute()


def test_pyarrow_dataset_from_a_metadata_file_is_bound_to_its_version(filesystem):
    datasets = []
    for version in 1, 2:
        frame = dask_dataframe.from_pandas(
            pd.DataFrame({"a": [version] * 8 * version}), 2 * version
        )
        frame.to_parquet("stripecache://summary", write_metadata_file=True, overwrite=True)
        datasets.append(arrow_dataset.parquet_dataset("summary/_metadata", filesystem=filesystem))
    with pytest.raises(VersionChangedError):
        datasets[0].to_table(columns=["a"])
    assert datasets[1].to_table(columns=["a"])["a"].to_pylist() == [2] * 16


def test_pyarrow_dataset_from_a_metadata_file_is_readable_after_an_append(filesystem):
    frame = dask_dataframe.from_pandas(pd.DataFrame({"a": range(40_000)}), 2)
    options = {"write_metadata_file": True, "write_index": False}
    frame.to_parquet("stripecache://extended", **options)
    dataset = arrow_dataset.parquet_dataset("extended/_metadata", filesystem=filesystem)
    frame.to_parquet("stripecache://extended", append=True, **options)
    assert dataset.to_table()["a"].to_pylist() == list(range(40_000))
    dataset = arrow_dataset.parquet_dataset("extended/_metadata", filesystem=filesystem)
    assert len(dataset.to_table()) == 80_000


def create_sharded_array(index_location):
    return zarr.create_array(
        "stripecache://shards",
        shape=(4,),
        chunks=(1,),
        shards={"shape": (4,), "index_location": index_location},
        dtype="i8",
        compressors=None,
        overwrite=True,
    )


@pytest.mark.parametrize("index_location", ["start", "end"])
def test_zarr_never_applies_the_index_of_one_shard_to_another(filesystem, index_location):
    array, values = create_sharded_array(index_location), []
    for cells in [0, 2, 3, 4], [5, 6, 7, 8]:
        array[:] = cells
        values.append(filesystem.cat(["shards/c/0"]))
    for call_index in range(8):
        filesystem.client.set_many(values[0])
        with (
            overwrite_before_call(filesystem.client, call_index, values[1]),
            contextlib.suppress(VersionChangedError),
        ):
            assert array[1:3].tolist() in ([2, 3], [6, 7])
    filesystem.client.set_many(values[1])
    assert array[1:3].tolist() == [6, 7]


def test_ranges_of_other_files_are_independent_reads(filesystem):
    for value in b"first", b"second":
        filesystem.pipe("ranges", value)
        assert filesystem.cat_file("ranges", 1, 3) == value[1:3]
        assert filesystem.cat_file("ranges", -2) == value[-2:]


def test_datasets_that_share_a_pyarrow_filesystem_never_mix_versions(filesystem):
    shared_filesystem = arrow_fs.PyFileSystem(arrow_fs.FSSpecHandler(filesystem))
    filesystem.pipe(KEY, encode_version(2))
    dataset = arrow_dataset.dataset(KEY, filesystem=shared_filesystem)
    assert len(dataset.to_table()) == 2 * ROWS_PER_VERSION
    filesystem.pipe(KEY, encode_version(3))
    new_dataset = arrow_dataset.dataset(KEY, filesystem=shared_filesystem)
    assert len(new_dataset.to_table()) == 3 * ROWS_PER_VERSION
    with pytest.raises(VersionChangedError):
        dataset.to_table()


@pytest.mark.parametrize("new_cells", [[5, 6, 7, 8], [0] * 4], ids=["overwrite", "delete"])
@pytest.mark.parametrize("index_location", ["start", "end"])
def test_readers_that_share_a_zarr_store_never_mix_versions(
    filesystem, monkeypatch, index_location, new_cells
):
    array = create_sharded_array(index_location)
    array[:] = [0, 2, 3, 4]
    read_range, call_indexes = array.store.fs._cat_file, itertools.count()

    async def overwrite_after_index_read(*arguments, **options):
        data = await read_range(*arguments, **options)
        if next(call_indexes) == 0:
            await array.async_array.setitem(slice(None), np.array(new_cells))
            with contextlib.suppress(VersionChangedError):
                assert list(await array.async_array.getitem(slice(2, 4))) == new_cells[2:]
        return data

    monkeypatch.setattr(array.store.fs, "_cat_file", overwrite_after_index_read)
    with pytest.raises(VersionChangedError) as failure:
        array[2:]
    # A retry succeeds although the traceback of the failed read still exists.
    assert array[2:].tolist() == new_cells[2:]
    assert "index" in str(failure.value)


def test_dask_counts_the_rows_of_the_current_version(filesystem):
    for version in 2, 3:
        filesystem.pipe(KEY, encode_version(version))
        assert len(dask_dataframe.read_parquet(URL)) == version * ROWS_PER_VERSION
