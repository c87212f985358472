"""Libraries return a whole dataset or raise, after eviction, expiry, pauses and resets."""

import contextlib
import functools
import itertools
import os
import pickle
import signal
import time
import types

import numpy as np
import pandas as pd
import pytest

from stripecache import DataLostError, OutcomeUnknownError, RefusedError

from harness import wait_until
from s3_harness import DUMMY_KEYS, send_request

fsspec = pytest.importorskip("fsspec")
dask_dataframe = pytest.importorskip("dask.dataframe")
duckdb = pytest.importorskip("duckdb")
arrow_filesystems = pytest.importorskip("pyarrow.fs")
parquet = pytest.importorskip("pyarrow.parquet")
xarray = pytest.importorskip("xarray")
zarr = pytest.importorskip("zarr")

pytestmark = pytest.mark.filterwarnings("ignore:Consolidated metadata")

PART_COUNT = 6
VALUES = np.random.default_rng(0).integers(1, 2**40, (PART_COUNT, 40_000))
FRAME = pd.DataFrame({"value": VALUES.ravel(), "day": np.arange(PART_COUNT).repeat(40_000)})
PARTS = ["table/day=1/part-0.parquet", "text/1.csv", "array/c/1/0", "group/value/c/1/0"]


def write_datasets(root, **options):
    url = f"stripecache://{root}"
    FRAME.to_parquet(
        f"{url}/table",
        partition_cols=["day"],
        basename_template="part-{i}.parquet",
        storage_options=options,
    )
    text = dask_dataframe.from_pandas(FRAME, npartitions=PART_COUNT)
    text.to_csv(f"{url}/text/*.csv", index=False, storage_options=options)
    zarr.create_array(
        f"{url}/array", data=VALUES, chunks=(1, 40_000), overwrite=True, storage_options=options
    )
    group = xarray.Dataset({"value": (("x", "y"), VALUES), "other": ("x", VALUES[:, 0])})
    group.chunk(x=1).to_zarr(f"{url}/group", mode="w", storage_options=options)


def query_duckdb(pattern):
    with duckdb.connect(config={"threads": 2}) as connection:
        connection.register_filesystem(fsspec.filesystem("stripecache"))
        return connection.sql(f"select value from '{pattern}'").fetchnumpy()["value"]


READERS = {
    "pandas": lambda url: pd.read_parquet(f"{url}/table")["value"],
    "pyarrow": lambda url: parquet.read_table(
        f"{url}/table".removeprefix("stripecache://"), filesystem=fsspec.filesystem("stripecache")
    )["value"],
    "dask": lambda url: dask_dataframe.read_parquet(f"{url}/table")["value"].compute(),
    "dask csv": lambda url: dask_dataframe.read_csv(f"{url}/text/*.csv")["value"].compute(),
    "duckdb": lambda url: query_duckdb(f"{url}/table/*/*.parquet"),
    "duckdb csv": lambda url: query_duckdb(f"{url}/text/*.csv"),
    "zarr": lambda url: zarr.open_array(f"{url}/array", mode="r")[:],
    "xarray": lambda url: xarray.open_zarr(f"{url}/group")["value"],
    "xarray listing": lambda url: xarray.open_zarr(f"{url}/group", consolidated=False)["value"],
}


def read_datasets(root):
    """Returns the names of the readers that report a loss. The others must return all values."""
    failed_names = set()
    for name, read_values in READERS.items():
        try:
            values = np.asarray(read_values(f"stripecache://{root}"))
        except (DataLostError, duckdb.Error) as error:
            assert isinstance(error, DataLostError) or "DataLostError" in str(error)
            failed_names.add(name)
        else:
            assert np.array_equal(np.sort(values, axis=None), np.sort(VALUES, axis=None)), name
    return failed_names


def connect_to_cluster(cluster, monkeypatch):
    monkeypatch.setenv("STRIPECACHE_ADDRESS", cluster.address)
    return fsspec.filesystem("stripecache")


def wait_for_checkpoints(cluster, keys):
    for key in keys:
        wait_until(
            lambda key=key: cluster.inspect_key(key).get("has_tombstone") is False,
            f"the tombstone of {key} is dropped",
        )


def test_expired_parts_raise_until_they_are_rewritten_or_deleted(shared_cluster, monkeypatch):
    filesystem = connect_to_cluster(shared_cluster, monkeypatch)
    write_datasets("expiry")
    assert not read_datasets("expiry")
    parts = filesystem.cat([f"expiry/{part}" for part in PARTS])
    filesystem.pipe(parts, ttl=0.001)
    filesystem.pipe({f"deleted/{name}": b"" for name in ("a", "b", "c/d", "e/f")}, ttl=0.001)
    assert read_datasets("expiry") == READERS.keys()
    wait_for_checkpoints(shared_cluster, [*parts, *filesystem.find("deleted")])
    assert read_datasets("expiry") == READERS.keys()
    assert len(pd.read_parquet("stripecache://expiry/table", filters=[("day", "=", 2)])) == 40_000
    with pytest.raises(DataLostError, match=r"'expiry/text/1.csv' \(expired\)"):
        filesystem.cat("expiry/text/1.csv")
    assert not filesystem.exists("expiry/text/1.csv")
    for copy_files in filesystem.mv, filesystem.cp:
        with pytest.raises(DataLostError):
            copy_files("expiry", "moved", recursive=True)
        assert not filesystem.exists("moved")
    mapping = filesystem.get_mapper("expiry/text")
    assert list(mapping.getitems(["0.csv", "absent"], on_error="omit")) == ["0.csv"]
    with pytest.raises(DataLostError):
        mapping.getitems(["0.csv", "1.csv"], on_error="omit")
    filesystem.pipe(parts)
    assert not read_datasets("expiry")

    assert len(filesystem.find("deleted")) == 4
    filesystem.rm("deleted/a")
    filesystem.client.delete("deleted/b")
    filesystem.rm("deleted/c", recursive=True)
    assert filesystem.client.delete_prefix("deleted/e/") == 0
    assert not filesystem.exists("deleted")


def test_each_library_can_replace_a_dataset_that_has_wholly_expired(shared_cluster, monkeypatch):
    filesystem = connect_to_cluster(shared_cluster, monkeypatch)
    write_datasets("whole")
    keys = [*filesystem.find("whole"), "whole/table", "whole/dask/old.parquet", "whole/query.csv"]
    filesystem.pipe(dict.fromkeys(keys, b""), ttl=0.001)
    wait_until(lambda: not filesystem.client.list_keys("whole/"), "all files have expired")
    assert read_datasets("whole") == READERS.keys()
    write_datasets("whole")
    assert not read_datasets("whole")
    dask_dataframe.from_pandas(FRAME).to_parquet("stripecache://whole/dask", overwrite=True)
    assert len(pd.read_parquet("stripecache://whole/dask")) == len(FRAME)
    with duckdb.connect() as connection:
        connection.register_filesystem(filesystem)
        connection.execute("copy (select 7 as value) to 'stripecache://whole/query.csv'")
    assert query_duckdb("stripecache://whole/*.csv").tolist() == [7]


@pytest.mark.parametrize("protocol", ["simplecache", "filecache"])
def test_lost_chunk_raises_through_a_local_cache(shared_cluster, monkeypatch, tmp_path, protocol):
    filesystem = connect_to_cluster(shared_cluster, monkeypatch)
    zarr.create_array(f"stripecache://{protocol}", data=np.array([1, 2, 0]), chunks=(1,))
    filesystem.pipe(f"{protocol}/c/1", b"", ttl=1e-9)
    options = {protocol: {"cache_storage": str(tmp_path)}}
    url = f"{protocol}::stripecache://{protocol}"
    array = zarr.open_array(url, mode="r", storage_options=options)
    assert array[::2].tolist() == [1, 0]
    with pytest.raises(DataLostError):
        array[:]


def test_sparse_arrays_and_deleted_partitions_are_no_loss(shared_cluster, monkeypatch):
    filesystem = connect_to_cluster(shared_cluster, monkeypatch)
    array = zarr.create_array("stripecache://sparse", shape=(4,), chunks=(1,), dtype="i8")
    array[1:3] = 7
    array[2] = 0
    assert zarr.open_array("stripecache://sparse")[:].tolist() == [0, 7, 0, 0]
    FRAME.to_parquet("stripecache://days", partition_cols=["day"])
    filesystem.rm("days/day=0", recursive=True)
    filesystem.client.delete_prefix("days/day=1/")
    assert set(pd.read_parquet("stripecache://days")["day"]) == {2, 3, 4, 5}


def test_evicted_parts_raise(start_cluster, monkeypatch):
    cluster = start_cluster(nodes=7, memory="64MB")
    filesystem = connect_to_cluster(cluster, monkeypatch)
    write_datasets("eviction", recompute_cost=10**7)
    keys = [f"eviction/{part}" for part in PARTS]
    filesystem.pipe(filesystem.cat(keys), recompute_cost=0.001)
    indexes, value = itertools.count(), os.urandom(200_000)

    def evict_parts():
        filesystem.client.set_many({f"other/{next(indexes)}": value for _ in range(50)})
        return not any(map(filesystem.exists, keys))

    wait_until(evict_parts, "the parts are evicted")
    assert read_datasets("eviction") == READERS.keys()
    write_datasets("eviction")
    assert not read_datasets("eviction")


def test_parts_on_paused_nodes_raise_until_the_nodes_resume(start_cluster, monkeypatch):
    cluster = start_cluster()
    connect_to_cluster(cluster, monkeypatch)
    write_datasets("pause")
    counts = ("degraded_object_count", "unknown_group_count")
    for part, name in zip(PARTS, ["pandas", "dask csv", "zarr", "xarray"], strict=True):
        wait_until(lambda: not any(map(cluster.get_status().get, counts)), "all nodes are back")
        cluster.wait_for_exact_stripe(f"pause/{part}")
        indexes = cluster.get_holder_indexes(f"pause/{part}")[:4]
        nodes = cluster.read_description()["nodes"]
        # Between two `cluster fault` commands, repair could rebuild a chunk of the stripe.
        for index in indexes:
            os.kill(nodes[index]["pid"], signal.SIGSTOP)
        assert name in read_datasets("pause")
        for index in indexes:
            os.kill(nodes[index]["pid"], signal.SIGCONT)
    wait_until(lambda: not read_datasets("pause"), "the datasets are readable")


def lose_files_and_names(cluster, filesystem, keys):
    filesystem.client.set_many(dict.fromkeys(keys, b""), ttl=0.001)
    wait_for_checkpoints(cluster, keys)

    def displace_names():
        values = {f"jobs/{os.urandom(500).hex()}/part": b"" for _ in range(20)}
        filesystem.client.set_many(values, ttl=0.001)
        return keys.isdisjoint(filesystem.find(""))

    wait_until(displace_names, "the names are dropped")


def test_losses_raise_after_the_nodes_have_dropped_their_names(start_cluster, monkeypatch):
    cluster = start_cluster(nodes=7)
    filesystem = connect_to_cluster(cluster, monkeypatch)
    for root in "damaged", "intact":
        write_datasets(root)
    zarr.create_array("stripecache://sparse", shape=(2,), chunks=(1,), dtype="i8")[1] = 7
    # The variable "value" disappears with its metadata.
    keys = {f"damaged/{part}" for part in PARTS} | set(filesystem.find("damaged/group/value"))
    lose_files_and_names(cluster, filesystem, keys)
    filesystem.pipe("damaged/array/zarr.json", filesystem.cat("damaged/array/zarr.json"))
    assert read_datasets("damaged") == READERS.keys()
    assert not read_datasets("intact")
    assert zarr.open_array("stripecache://sparse")[:].tolist() == [0, 7]
    filesystem.rm("damaged", recursive=True)
    write_datasets("damaged")
    assert not read_datasets("damaged")


def test_file_system_and_s3_gateway_agree_on_losses(start_cluster, monkeypatch):
    cluster = start_cluster("--s3", nodes=7)
    filesystem = connect_to_cluster(cluster, monkeypatch)
    address = cluster.read_description()["s3_address"]
    s3 = arrow_filesystems.S3FileSystem(
        access_key=DUMMY_KEYS[0],
        secret_key=DUMMY_KEYS[1],
        endpoint_override=f"http://{address}",
        allow_bucket_creation=True,
    )
    interfaces = {"fsspec": filesystem, "s3": s3}
    frame = FRAME.iloc[::1000]
    # Each dataset is written through one interface, and deleted or rewritten through the other.
    directories = {f"bucket/{x}-{y}": x for x in interfaces for y in ("delete", "rewrite")}

    def write_dataset(directory, name):
        options = {"partition_cols": ["day"], "basename_template": "part-{i}.parquet"}
        frame.to_parquet(directory, filesystem=interfaces[name], **options)

    def assert_reads_fail():
        for directory, reader in itertools.product(directories, interfaces.values()):
            with pytest.raises((DataLostError, OSError), match="no longer (has|known)|status 410"):
                parquet.read_table(directory, filesystem=reader)

    for directory, name in directories.items():
        write_dataset(directory, name)
    keys = {f"{directory}/day=1/part-0.parquet" for directory in directories}
    filesystem._mark_as_lost(list(keys))
    assert_reads_fail()
    lose_files_and_names(cluster, filesystem, keys)
    assert_reads_fail()
    filesystem.rm("bucket/s3-delete", recursive=True)
    assert send_request(address, "DELETE", "/bucket/fsspec-delete/.stripecache-all-files")[0] == 204
    for directory, name in directories.items():
        assert filesystem.exists(directory) == directory.endswith("rewrite")
        write_dataset(directory, "s3" if name == "fsspec" else "fsspec")
        for reader in interfaces.values():
            assert len(parquet.read_table(directory, filesystem=reader)) == len(frame)


def reset_group(cluster, key):
    nodes = cluster.read_description()["nodes"]
    # Six of this group's 16 members remain, which is too few to know its records.
    member_ids = cluster.inspect_key(key)["members"][:10]
    for node in nodes:
        if node["id"] in member_ids:
            os.kill(node["pid"], signal.SIGKILL)
    wait_until(
        lambda: (
            not cluster.run_command("declare-dead", *member_ids, expected_exit_code=None).returncode
        ),
        "the nodes are declared dead",
    )


@pytest.mark.xfail(
    strict=True, raises=DataLostError, reason="a reset group may have had a file of any directory"
)
def test_intact_dataset_is_readable_after_a_reset_of_other_groups(start_cluster, monkeypatch):
    cluster = start_cluster(nodes=24, memory="64MB")
    filesystem = connect_to_cluster(cluster, monkeypatch)
    filesystem.client.set_many({f"intact{index}/part": b"x" for index in range(200)})
    reset_group(cluster, "intact0/part")
    filesystem = fsspec.filesystem("stripecache", timeout=120)
    key = next(x for x in filesystem.client.list_keys("intact") if filesystem.client.get(x))
    assert filesystem.find(key.removesuffix("/part")) == [key]


def test_datasets_raise_after_a_reset_of_some_groups(start_cluster, monkeypatch):
    cluster = start_cluster(nodes=24, memory="64MB")
    filesystem = connect_to_cluster(cluster, monkeypatch)
    keys = {f"reset/day={index}/part" for index in range(200)}
    filesystem.pipe(dict.fromkeys(keys, b"x"))
    reset_group(cluster, min(keys))
    filesystem = fsspec.filesystem("stripecache", timeout=120)
    assert set() < set(filesystem.client.list_keys("reset/")) < keys

    def assert_listings_raise():
        for list_paths in filesystem.find, filesystem.ls, lambda x: filesystem.glob(f"{x}/*/part"):
            with pytest.raises(DataLostError, match="no longer known"):
                list_paths("reset")

    assert_listings_raise()
    wait_until(lambda: filesystem.isfile(min(keys)), "the surviving members have sent the name")
    assert_listings_raise()
    filesystem.pipe(dict.fromkeys(keys, b"x"))
    assert set(filesystem.find("reset")) == keys


def test_open_array_raises_after_a_restart_of_all_nodes(start_cluster, monkeypatch):
    cluster = start_cluster(nodes=7)
    connect_to_cluster(cluster, monkeypatch)
    options = {"shape": (2,), "chunks": (1,), "dtype": "i8", "storage_options": {"timeout": 120}}
    array = zarr.create_array("stripecache://array", **options)
    array[:] = 7
    with monkeypatch.context() as patches:
        patches.setattr(time, "time", functools.partial(float, time.time() + 3600))
        skewed_array = zarr.open_array("stripecache://array", storage_options={"timeout": 121})
    for action, index in itertools.product(["kill", "restart"], range(7)):
        cluster.inject_fault(action, index)
    for reader in array, skewed_array, pickle.loads(pickle.dumps(array)):
        with pytest.raises(DataLostError):
            reader[:]
    array = zarr.create_array("stripecache://array", **options)
    array[1] = 7
    assert array[:].tolist() == [0, 7]


def restart_all_nodes(cluster):
    for action, index in itertools.product(["kill", "restart"], range(7)):
        cluster.inject_fault(action, index)
    fsspec.filesystem("stripecache", timeout=120).find("")


def append_with_duckdb(url, rows, day):
    with duckdb.connect(config={"threads": 2}) as connection:
        connection.register_filesystem(fsspec.filesystem("stripecache"))
        connection.register("frame", rows)
        connection.execute(
            f"copy frame to '{url}/table' (format parquet, partition_by day, append)"
        )


def append_with_zarr(url, rows, day):
    options = {"shape": VALUES.shape, "chunks": (1, 40_000), "dtype": "i8"}
    zarr.open_array(f"{url}/array", mode="a", **options)[day] = rows["value"].to_numpy()


APPENDERS = {
    "pandas": lambda url, rows, _: rows.to_parquet(f"{url}/table", partition_cols=["day"]),
    "dask csv": lambda url, rows, day: rows.to_csv(f"{url}/text/{day}.csv", index=False),
    "duckdb": append_with_duckdb,
    "zarr": append_with_zarr,
}


def append_days(root, days):
    for (name, append_rows), day in itertools.product(APPENDERS.items(), days):
        append_rows(f"stripecache://{root}-{name.replace(' ', '')}", FRAME[FRAME.day == day], day)


def count_appended_values(root, name):
    return np.count_nonzero(READERS[name](f"stripecache://{root}-{name.replace(' ', '')}"))


def test_writer_that_continues_after_a_restart_leaves_no_smaller_dataset(
    start_cluster, monkeypatch
):
    cluster = start_cluster(nodes=7)
    filesystem = connect_to_cluster(cluster, monkeypatch)
    options = {"partition_cols": ["day"], "existing_data_behavior": "delete_matching"}
    group = xarray.Dataset({"value": ("x", [1, 2])})
    for root in "continued", "deleted":
        append_days(root, [0])
    write_datasets("rewritten")
    FRAME.to_parquet("stripecache://replaced", **options)
    group.to_zarr("stripecache://created")
    for name in "sales", "costs":
        FRAME.to_parquet(f"stripecache://team/{name}", partition_cols=["day"])
    restart_all_nodes(cluster)

    # Another process has rewritten one dataset, which a write beside it must not affect.
    filesystem.client.set("team/sales/day=0/new.parquet", FRAME[["value"]].to_parquet())
    filesystem.pipe("team/notes.txt", b"text")
    FRAME[:1].to_parquet("stripecache://team/costs", partition_cols=["day"])
    assert len(pd.read_parquet("stripecache://team/sales")) == len(FRAME)
    with pytest.raises(DataLostError):
        pd.read_parquet("stripecache://team/costs")

    append_days("continued", [1])
    for name in APPENDERS:
        with pytest.raises((DataLostError, duckdb.Error), match="no longer (has|known)"):
            pytest.fail(f"{name} read {count_appended_values('continued', name)} values")

    filesystem.client.delete_prefix("deleted-")
    append_days("deleted", [1, 2])
    assert {count_appended_values("deleted", name) for name in APPENDERS} == {80_000}
    write_datasets("rewritten")
    assert not read_datasets("rewritten")
    FRAME.to_parquet("stripecache://replaced", **options)
    assert len(pd.read_parquet("stripecache://replaced")) == len(FRAME)
    group.to_zarr("stripecache://created")
    assert xarray.open_zarr("stripecache://created").equals(group)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="no node remembers that the directory had files"
)
def test_append_by_another_process_after_a_restart_raises(start_cluster, monkeypatch):
    cluster = start_cluster(nodes=7)
    filesystem = connect_to_cluster(cluster, monkeypatch)
    filesystem.client.set("forgotten/0.csv", b"old")
    restart_all_nodes(cluster)
    filesystem.pipe("forgotten/1.csv", b"new")
    with contextlib.suppress(DataLostError):
        assert filesystem.cat(filesystem.find("forgotten")).keys() != {"forgotten/1.csv"}


def test_append_after_a_restart_raises_if_the_clock_of_the_writer_is_ahead(
    start_cluster, monkeypatch
):
    cluster = start_cluster(nodes=7)
    filesystem = connect_to_cluster(cluster, monkeypatch)
    clock = types.SimpleNamespace(time=lambda: time.time() + 3600, monotonic_ns=time.monotonic_ns)
    monkeypatch.setattr("stripecache._filesystem.file_changes.time", clock)
    filesystem.pipe("skewed/0.csv", b"old")
    restart_all_nodes(cluster)
    filesystem.pipe("skewed/1.csv", b"new")
    with contextlib.suppress(DataLostError):
        assert filesystem.cat(filesystem.find("skewed")).keys() != {"skewed/1.csv"}


def list_earlier_files(root):
    """Returns files of day 0, which a test sets directly, so that this process has no history."""
    tables = {f"{root}-{name}/table/day=0/part.parquet" for name in ("pandas", "duckdb")}
    arrays = {f"{root}-zarr/array/{name}" for name in ("zarr.json", "c/0/0")}
    return {*tables, *arrays, f"{root}-daskcsv/text/0.csv"}


def check_append_after_total_loss(filesystem, root):
    for name, append_rows in APPENDERS.items():
        url = f"stripecache://{root}-{name.replace(' ', '')}"
        with pytest.raises((DataLostError, duckdb.Error), match="no longer (has|known)"):
            count_appended_values(root, name)
        with contextlib.suppress(DataLostError):
            append_rows(url, FRAME[FRAME.day == 1], 1)
        with pytest.raises((DataLostError, duckdb.Error), match="no longer (has|known)"):
            pytest.fail(f"{name} read {count_appended_values(root, name)} values")
        filesystem.rm(url, recursive=True)
        assert not filesystem.exists(url)
        append_rows(url, FRAME[FRAME.day == 1], 1)
        assert count_appended_values(root, name) == 40_000


def test_dataset_without_files_or_names_raises_until_it_is_rewritten_or_deleted(
    start_cluster, monkeypatch
):
    cluster = start_cluster(nodes=7)
    filesystem = connect_to_cluster(cluster, monkeypatch)
    write_datasets("rewritten")
    keys = {*filesystem.find("rewritten"), "replaced/day=0/old.parquet", "overwritten/old.parquet"}
    lose_files_and_names(cluster, filesystem, keys | list_earlier_files("appended"))
    check_append_after_total_loss(filesystem, "appended")

    assert read_datasets("rewritten") == READERS.keys()
    write_datasets("rewritten")
    assert not read_datasets("rewritten")
    with pytest.raises(DataLostError, match="files in 'replaced/day=0/' were"):
        filesystem.ls("replaced")
    options = {"partition_cols": ["day"], "existing_data_behavior": "delete_matching"}
    FRAME.to_parquet("stripecache://replaced", **options)
    dask_dataframe.from_pandas(FRAME).to_parquet("stripecache://overwritten", overwrite=True)
    for root in "replaced", "overwritten":
        assert len(pd.read_parquet(f"stripecache://{root}")) == len(FRAME)


@pytest.fixture
def forgotten_directories(start_cluster, monkeypatch):
    """Each has lost its only file, and its marker is merged with others."""
    filesystem = connect_to_cluster(start_cluster(nodes=7), monkeypatch)
    directories = [f"jobs/{os.urandom(500).hex()}" for _ in range(1500)]
    filesystem.client.set_many({f"{x}/0.csv": b"" for x in directories}, ttl=0.001)
    forgotten = set()

    def find_forgotten_directories():
        forgotten.update(x for x in directories[:40] if not filesystem.exists(x))
        return len(forgotten) >= 10

    wait_until(lambda: len(filesystem.find("")) < 500, "the names are dropped")
    wait_until(find_forgotten_directories, "the markers are merged")
    return sorted(forgotten)


@pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="a merged marker cannot tell it from a new directory",
)
def test_append_to_a_directory_whose_marker_was_merged_raises(forgotten_directories):
    filesystem, directory = fsspec.filesystem("stripecache"), forgotten_directories[0]
    filesystem.pipe(f"{directory}/1.csv", b"new")
    with pytest.raises(DataLostError):
        filesystem.glob(f"{directory}/*.csv")


def test_directory_whose_marker_was_merged_is_readable_after_its_delete(forgotten_directories):
    filesystem, directory = fsspec.filesystem("stripecache"), forgotten_directories[0]
    key = f"{directory}/1.csv"
    filesystem.pipe({key: b"new", "jobs/other/0.csv": b"new"})
    assert filesystem.cat(key) == b"new"
    assert filesystem.find("jobs/other") == ["jobs/other/0.csv"]

    def rewrite_directory(path):
        """The last losses of the other directories can still follow the delete."""
        filesystem.rm(path, recursive=True)
        filesystem.pipe(key, b"new")
        with contextlib.suppress(DataLostError):
            return filesystem.find(path) == [key]

    wait_until(lambda: rewrite_directory(directory), "the directory is readable")
    with pytest.raises(DataLostError):
        filesystem.find("jobs")
    wait_until(lambda: rewrite_directory("jobs"), "the delete ends the error of the parent")


def test_pattern_for_directories_whose_markers_were_merged_raises(forgotten_directories):
    filesystem, directory = fsspec.filesystem("stripecache"), forgotten_directories[0]
    filesystem.pipe({f"{directory}/1.csv": b"new", "jobs/other/0.csv": b"new"})
    with pytest.raises(DataLostError):
        filesystem.glob(f"{directory[:-1]}*/*.csv")
    assert filesystem.glob("jobs/other/*.csv") == ["jobs/other/0.csv"]


def test_new_directory_among_merged_markers_is_readable(forgotten_directories):
    filesystem = fsspec.filesystem("stripecache")
    for directory in (f"{x[:-1]}x" for x in forgotten_directories):
        filesystem.pipe(f"{directory}/0.csv", b"new")
        assert filesystem.find(directory) == [f"{directory}/0.csv"]


def test_dataset_that_is_written_during_a_restart_is_complete(start_cluster, monkeypatch):
    cluster = start_cluster(nodes=7)
    connect_to_cluster(cluster, monkeypatch)
    for action, index in itertools.product(["kill", "restart"], range(7)):
        cluster.inject_fault(action, index)
    options = {"storage_options": {"timeout": 120}}
    FRAME.to_parquet("stripecache://early", partition_cols=["day"], **options)
    assert len(pd.read_parquet("stripecache://early", **options)) == len(FRAME)


def test_file_that_precedes_the_reset_of_another_group_is_listed(start_cluster, monkeypatch):
    cluster = start_cluster(nodes=24, memory="64MB")
    connect_to_cluster(cluster, monkeypatch)
    filesystem, indexes = fsspec.filesystem("stripecache", timeout=1), itertools.count()

    def write_file():
        with contextlib.suppress(RefusedError, OutcomeUnknownError):
            filesystem.pipe(key := f"early/{next(indexes)}", b"x")
            return key

    for index in range(24):
        cluster.inject_fault("kill", index)
    for index in range(20):
        cluster.inject_fault("restart", index)
    key = wait_until(write_file, "a group accepts a write")
    # The groups of which these four are all members are reset only now.
    for index in range(20, 24):
        cluster.inject_fault("restart", index)
    assert key in fsspec.filesystem("stripecache", timeout=120).find("early")


def test_new_member_does_not_replace_the_lost_attributes_of_its_group(shared_cluster, monkeypatch):
    filesystem = connect_to_cluster(shared_cluster, monkeypatch)
    group = zarr.create_group("stripecache://attributes", attributes={"scale": 10})
    filesystem.pipe("attributes/zarr.json", b"", ttl=0.001)
    wait_until(lambda: not filesystem.client.stat("attributes/zarr.json"), "the metadata expires")
    with pytest.raises(DataLostError):
        group.create_array("member", shape=(1,), dtype="i8")
