"""Unusual names are literal, and an operation on many files never leaves a partial dataset."""

import contextlib
import itertools
from unittest.mock import Mock

import pytest

from stripecache import DataLostError, RefusedError

fsspec = pytest.importorskip("fsspec")

FILES = {f"root/source/{name}": name.encode() for name in ("a", "b", "c/d")}


@pytest.fixture
def filesystem(shared_cluster, monkeypatch):
    monkeypatch.setenv("STRIPECACHE_ADDRESS", shared_cluster.address)
    filesystem = fsspec.filesystem("stripecache")
    filesystem.client.delete_prefix("root/")
    return filesystem


@pytest.mark.parametrize("protocol", ["stripecache", "simplecache::stripecache"])
@pytest.mark.parametrize("name", ["run[1]", "run?", "run*"])
def test_zarr_name_is_no_pattern(filesystem, name, protocol):
    zarr = pytest.importorskip("zarr")
    options = {"shape": (2,), "chunks": (1,), "dtype": "i8", "mode": "w"}
    zarr.open_array("stripecache://root/run1", **options)[:] = 1
    for expected in [7, 7], [0, 8]:
        array = zarr.open_array(f"stripecache://root/{name}", **options)
        array[:] = [7, 7]
        array[:] = expected
        assert zarr.open_array(f"stripecache://root/{name}")[:].tolist() == expected
    zarr.open_array(f"{protocol}://root/{name}", **options)
    assert zarr.open_array(f"stripecache://root/{name}")[:].tolist() == [0, 0]
    assert zarr.open_array("stripecache://root/run1")[:].tolist() == [1, 1]


@pytest.mark.parametrize("name", ["a[1]", "a?", "a*"])
def test_existing_path_is_no_pattern(filesystem, tmp_path, name):
    filesystem.pipe({"root/a1/file": b"other", f"root/{name}/file": b"literal"})
    assert filesystem.cat(f"root/{name}/file") == b"literal"
    assert f"root/{name}/file" in filesystem.glob(f"root/{name}/*")
    filesystem.get(f"root/{name}/file", str(tmp_path / name))
    filesystem.put(str(tmp_path / name), "root/uploaded")
    filesystem.cp(f"root/{name}", "root/copied", recursive=True)
    filesystem.mv(f"root/{name}/file", f"root/{name}/moved")
    filesystem.rm(f"root/{name}", recursive=True)
    expected = {"root/a1/file": b"other", "root/copied/file": b"literal"}
    assert filesystem.cat(filesystem.find("root")) == {**expected, "root/uploaded": b"literal"}
    assert filesystem.get_mapper("root").get(f"{name}/file") is None
    filesystem.rm(f"root/{name}", recursive=True)
    assert not filesystem.exists("root/a1")


@pytest.mark.parametrize("path", ["root//t", "root/./t"])
def test_path_with_an_empty_component_names_the_normalized_key(filesystem, path):
    pd = pytest.importorskip("pandas")
    dask_dataframe = pytest.importorskip("dask.dataframe")
    parquet = pytest.importorskip("pyarrow.parquet")
    zarr = pytest.importorskip("zarr")
    url, frame = f"stripecache://{path}", pd.DataFrame({"a": [1, 2], "day": [1, 2]})
    for _ in range(2):
        frame.to_parquet(url, partition_cols=["day"], existing_data_behavior="delete_matching")
    for spelling in path, "root/t":
        assert len(pd.read_parquet(f"stripecache://{spelling}")) == 2
        assert len(parquet.read_table(spelling, filesystem=filesystem)) == 2
        assert len(dask_dataframe.read_parquet(f"stripecache://{spelling}").compute()) == 2
        assert len(filesystem.glob(f"{spelling}/*/*.parquet")) == 2
    zarr.open_group(url, mode="w").create_array("array", shape=(1,), dtype="i8")
    assert list(zarr.open_group(url)) == ["array"]
    filesystem.rm(path, recursive=True)
    filesystem.pipe(path, b"value")
    assert filesystem.cat(path) == filesystem.cat("root/t") == b"value"
    assert filesystem.find("root") == ["root/t"]


@pytest.mark.parametrize("path", ["root//a", "root/./a", "root/b/../a"])
def test_path_that_no_reader_would_list_is_rejected(filesystem, path):
    filesystem.client.set(path, b"stored")
    filesystem.pipe("root/source", b"value")
    for write_file in (
        lambda: filesystem.pipe(path, b""),
        lambda: filesystem.open(path, "wb"),
        lambda: filesystem.mv("root/source", path),
    ):
        with pytest.raises(ValueError, match="component"):
            write_file()
    assert filesystem.cat(path) == b"stored"
    filesystem.rm("root", recursive=True)
    assert not filesystem.client.list_keys("root/")


def test_write_to_a_new_path_with_a_parent_component_is_rejected(filesystem):
    with pytest.raises(ValueError, match="component"):
        filesystem.pipe("root/b/../a", b"")
    assert not filesystem.client.list_keys("root/")


@pytest.mark.parametrize("library", ["zarr", "dask.dataframe"])
def test_overwrite_of_a_path_with_a_parent_component_deletes_nothing(filesystem, library):
    module = pytest.importorskip(library)
    filesystem.client.set("root/b/../a/file", b"stored")
    with pytest.raises(ValueError, match="component"):
        if library == "zarr":
            module.open_group("stripecache://root/b/../a", mode="w")
        else:
            module.from_dict({"a": [1]}, 1).to_parquet("stripecache://root/b/../a", overwrite=True)
    assert filesystem.cat("root/b/../a/file") == b"stored"
    filesystem.rm("root/b/../a", recursive=True)
    assert not filesystem.client.list_keys("root/")


def fail_at_call(monkeypatch, target, name, call_index):
    """The failure persists, as in an outage."""
    method, indexes = getattr(target, name), itertools.count()

    def call_method(*arguments):
        if next(indexes) >= call_index:
            raise RefusedError
        return method(*arguments)

    monkeypatch.setattr(target, name, call_method)


def get_delete_method(filesystem, operation_name):
    """Returns the owner and the name of the method that deletes one file."""
    is_move = operation_name == "mv"
    return (filesystem, "_delete_version") if is_move else (filesystem.client, "delete")


@pytest.mark.parametrize("has_old_target", [False, True])
@pytest.mark.parametrize("method", ["cp", "mv", "put"])
def test_partial_copy_raises_until_it_is_repeated(
    filesystem, monkeypatch, tmp_path, method, has_old_target
):
    filesystem.pipe(FILES)
    filesystem.get("root/source/", str(tmp_path), recursive=True)
    source = f"{tmp_path}/" if method == "put" else "root/source/"
    expected = {key.replace("source", "target"): value for key, value in FILES.items()}
    if has_old_target:
        filesystem.pipe(dict.fromkeys(expected, b"old"))
    with monkeypatch.context() as patches, pytest.raises(RefusedError):
        fail_at_call(patches, filesystem, "_set_value", 2)
        getattr(filesystem, method)(source, "root/target", recursive=True)
    with pytest.raises(DataLostError):
        filesystem.cat(filesystem.find("root/target"))
    getattr(filesystem, method)(source, "root/target", recursive=True)
    assert filesystem.cat(filesystem.find("root/target")) == expected


@pytest.mark.parametrize("target", ["root/target", "root/new/"])
@pytest.mark.parametrize("method", ["cp", "mv", "put"])
def test_partial_copy_into_a_directory_is_repeated_with_the_full_target(
    filesystem, monkeypatch, tmp_path, method, target
):
    filesystem.pipe({**FILES, "root/target/a": b"other"})
    filesystem.get("root/source", str(tmp_path), recursive=True)
    source = f"{tmp_path}/source" if method == "put" else "root/source"
    with monkeypatch.context() as patches, pytest.raises(RefusedError):
        fail_at_call(patches, filesystem, "_set_value", 2)
        getattr(filesystem, method)(source, target, recursive=True)
    full_target = f"{target.rstrip('/')}/source"
    getattr(filesystem, method)(f"{source}/", full_target, recursive=True)
    expected = {key.replace("root/source", full_target): value for key, value in FILES.items()}
    keys = [key for key in filesystem.find("root") if key not in FILES]
    assert filesystem.cat(keys) == {**expected, "root/target/a": b"other"}


@pytest.mark.parametrize("arguments", [("rm", "root/source"), ("mv", "root/source", "root/target")])
@pytest.mark.parametrize("call_index", [1, 2])
def test_partly_deleted_directory_raises(filesystem, monkeypatch, arguments, call_index):
    filesystem.pipe(FILES)
    fail_at_call(monkeypatch, *get_delete_method(filesystem, arguments[0]), call_index)
    with pytest.raises(RefusedError):
        getattr(filesystem, arguments[0])(*arguments[1:], recursive=True)
    # A reader can select any of the files, by a pattern or a partition filter.
    assert filesystem.find("root/source")
    for key in filesystem.find("root/source"):
        with pytest.raises(DataLostError):
            filesystem.cat(key)


BULK_NAMES = [f"day={index // 100}/{index:03}.csv" for index in range(300)]


def run_bulk_operation(filesystem, method, directory):
    if method == "rm":
        filesystem.rm("root/source/*/*.csv")
    else:
        source = f"{directory}/" if method == "put" else "root/source/"
        getattr(filesystem, method)(source, "root/target", recursive=True)


@pytest.fixture
def bulk_directory(filesystem, tmp_path):
    """A local copy of root/source."""
    filesystem.client.set_many({f"root/source/{name}": b"x" for name in BULK_NAMES})
    filesystem.get("root/source/", str(tmp_path), recursive=True)
    return tmp_path


@pytest.mark.parametrize("method", ["put", "cp", "mv", "rm"])
def test_bulk_operation_marks_a_bounded_number_of_files(
    filesystem, monkeypatch, bulk_directory, method
):
    """More lost files would overflow the loss table, whose markers outlast the operation."""
    calls = Mock()
    for owner, name in (
        (filesystem, "_mark_as_lost"),
        (filesystem, "_mark_version_as_lost"),
        (filesystem, "_set_value"),
        (filesystem, "_delete_version"),
        (filesystem.client, "delete"),
    ):
        calls.attach_mock(Mock(wraps=getattr(owner, name)), name)
        monkeypatch.setattr(owner, name, getattr(calls, name))
    run_bulk_operation(filesystem, method, bulk_directory)
    lost_keys = set()
    for name, arguments, _ in calls.mock_calls:
        if name == "_mark_as_lost":
            lost_keys.update(arguments[0])
        elif name == "_mark_version_as_lost":
            lost_keys.add(arguments[0])
        else:
            lost_keys.remove(arguments[0])
        assert len(lost_keys) <= 128
    directories = {"rm": [], "mv": ["target"]}.get(method, ["source", "target"])
    expected = [f"root/{x}/{name}" for x in directories for name in BULK_NAMES]
    assert filesystem.find("root") == expected
    assert filesystem.client.list_keys("root/") == expected


@pytest.mark.parametrize("call_index", [128, 250])
@pytest.mark.parametrize("method", ["put", "cp", "mv", "rm"])
def test_failed_bulk_operation_leaves_each_partition_whole_or_raising(
    filesystem, monkeypatch, bulk_directory, method, call_index
):
    is_delete = method in ("mv", "rm")
    owner, name = get_delete_method(filesystem, method) if is_delete else (filesystem, "_set_value")
    fail_at_call(monkeypatch, owner, name, call_index)
    with pytest.raises(RefusedError):
        run_bulk_operation(filesystem, method, bulk_directory)
    directory = "root/source" if is_delete else "root/target"
    with pytest.raises(DataLostError):
        filesystem.cat(filesystem.find(directory))
    for partition in filesystem.ls(directory, detail=False):
        with contextlib.suppress(DataLostError):
            assert len(filesystem.cat(filesystem.find(partition))) == 100


def test_pattern_of_a_failed_bulk_copy_gets_all_its_files_or_raises(filesystem, monkeypatch):
    names = [*BULK_NAMES, *(f"day={day}/summary.json" for day in (0, 2))]
    filesystem.client.set_many({f"root/source/{name}": b"x" for name in names})
    fail_at_call(monkeypatch, filesystem, "_set_value", 101)
    with pytest.raises(RefusedError):
        filesystem.cp("root/source/", "root/target", recursive=True)
    with contextlib.suppress(DataLostError):
        assert len(filesystem.cat("root/target/*/*.json")) == 2


@pytest.fixture
def partitions(filesystem, monkeypatch, tmp_path):
    """Writes more partitions than an operation marks to root/source and `tmp_path`."""
    monkeypatch.setattr("stripecache._filesystem.pending_files.MAX_MARKED_COUNT", 2)
    filesystem.pipe({f"root/source/day={day}/rows.csv": b"a\n1\n" for day in range(9)})
    filesystem.get("root/source/", str(tmp_path), recursive=True)


@pytest.mark.usefixtures("partitions")
@pytest.mark.parametrize("has_old_target", [False, True])
@pytest.mark.parametrize("method", ["put", "cp", "mv", "rm"])
def test_selection_without_marked_files_raises_until_the_operation_is_repeated(
    filesystem, monkeypatch, tmp_path, method, has_old_target
):
    arrow_dataset = pytest.importorskip("pyarrow.dataset")
    is_delete = method in ("mv", "rm")
    directory = "root/source" if is_delete else "root/target"
    owner, name = get_delete_method(filesystem, method) if is_delete else (filesystem, "_set_value")
    if has_old_target:
        filesystem.pipe({f"root/target/day={day}/rows.csv": b"a\n0\n" for day in range(9)})
    with monkeypatch.context() as patches, pytest.raises(RefusedError):
        fail_at_call(patches, owner, name, 3)
        run_bulk_operation(filesystem, method, tmp_path)
    other_files = {f"{directory}/day=0/_other.txt": b"", f"{directory}/day=9/rows.txt": b"a\n2\n"}
    filesystem.pipe(other_files)
    for pattern in f"{directory}/day=[08]/rows.csv", f"{directory}*/*=[08]/*.csv":
        with pytest.raises(DataLostError):
            filesystem.cat(pattern)
    with pytest.raises(DataLostError):  # DuckDB filters the result of a glob.
        filesystem.cat([key for key in filesystem.glob(f"{directory}/*/rows.csv") if "=0/" in key])
    assert filesystem.cat(f"{directory}/*/*.txt") == other_files
    dataset = arrow_dataset.dataset(directory, None, "csv", filesystem, "hive")
    with pytest.raises(DataLostError):
        dataset.to_table(filter=arrow_dataset.field("day").isin([0, 8]))
    assert dataset.to_table(filter=arrow_dataset.field("day") == 9)["a"].to_pylist() == [2]
    filesystem.rm(list(other_files))
    run_bulk_operation(filesystem, "rm" if is_delete else method, tmp_path)
    assert len(filesystem.glob(f"{directory}/day=[08]/*")) == (0 if is_delete else 2)
    assert filesystem.client.list_keys("root/") == filesystem.find("root")


@pytest.mark.usefixtures("partitions")
def test_pattern_of_a_failed_copy_raises_without_the_value_of_its_manifest(filesystem, monkeypatch):
    fail_at_call(monkeypatch, filesystem, "_set_value", 3)
    with pytest.raises(RefusedError):
        filesystem.cp("root/source/", "root/target", recursive=True)
    (manifest_key,) = filesystem.client.list_keys("root/target//")
    filesystem._mark_as_lost([manifest_key])
    filesystem.rm("root/target/day=3", recursive=True)
    with pytest.raises(DataLostError):
        filesystem.cat("root/target/day=[08]/rows.csv")
    filesystem.rm("root/target", recursive=True)
    assert not filesystem.lexists("root/target") and not filesystem._find_file(manifest_key)


@pytest.mark.usefixtures("partitions")
def test_partial_listing_raises_after_the_copy_has_finished(filesystem, monkeypatch):
    with monkeypatch.context() as patches, pytest.raises(RefusedError):
        fail_at_call(patches, filesystem, "_set_value", 0)
        filesystem.cp("root/source/", "root/target", recursive=True)
    keys = filesystem.glob("root/target/day=[08]/rows.csv")
    filesystem.cp("root/source/", "root/target", recursive=True)
    with pytest.raises(DataLostError):
        filesystem.cat(keys)


@pytest.fixture
def failed_copy(filesystem, monkeypatch, request):
    """Returns the dataset root/target, whose first partitions are finished."""
    arrow_dataset = pytest.importorskip("pyarrow.dataset")
    request.getfixturevalue("partitions")
    filesystem.mv("root/source/day=0/rows.csv", "root/source/day=0/0.csv")
    filesystem.pipe("root/source/day=0/_SUCCESS", b"")
    with monkeypatch.context() as patches, pytest.raises(RefusedError):
        fail_at_call(patches, filesystem, "_set_value", 3)
        filesystem.cp("root/source/", "root/target", recursive=True)
    return arrow_dataset.dataset("root/target", None, "csv", filesystem, "hive")


def count_rows(dataset, days):
    condition = pytest.importorskip("pyarrow.dataset").field("day").isin(days)
    return len(dataset.to_table(filter=condition))


def test_finished_partition_with_an_ignored_file_raises(failed_copy):
    with pytest.raises(DataLostError):
        count_rows(failed_copy, [0, 8])


def test_filter_of_only_pending_partitions_raises(failed_copy):
    with contextlib.suppress(DataLostError):
        assert count_rows(failed_copy, [8]) == 1


@pytest.mark.usefixtures("failed_copy")
@pytest.mark.parametrize("pattern", ["day=[78]/*.csv", "day=8/*.csv", "day=8*/**", "*8/rows.csv"])
def test_pattern_of_only_pending_files_raises_until_the_copy_is_repeated(filesystem, pattern):
    with pytest.raises(DataLostError):
        filesystem.cat([x for x in filesystem.glob(f"root/target/{pattern}") if x.endswith("csv")])
    assert filesystem.glob("root/target/day=9/*") == filesystem.glob("root/target/*/*.txt") == []
    filesystem.cp("root/source/", "root/target", recursive=True)
    assert "root/target/day=8/rows.csv" in filesystem.glob(f"root/target/{pattern}")


@pytest.mark.usefixtures("failed_copy")
def test_duckdb_filter_of_only_pending_partitions_raises(filesystem):
    duckdb = pytest.importorskip("duckdb")
    connection = duckdb.connect()
    connection.register_filesystem(filesystem)
    with pytest.raises(duckdb.Error, match="DataLostError"):
        connection.sql("from 'stripecache://root/target/*/*.csv' where day = 8").fetchall()


@pytest.mark.usefixtures("failed_copy")
def test_pending_partition_raises_without_the_value_of_its_manifest(filesystem):
    filesystem._mark_as_lost(filesystem.client.list_keys("root/target//"))
    with pytest.raises(DataLostError, match="its list of files is lost"):
        filesystem.glob("root/target/*8/*.csv")


def walk_with_ls(filesystem, directory):
    for entry in filesystem.ls(directory):
        is_file = entry["type"] == "file"
        yield from [entry["name"]] if is_file else walk_with_ls(filesystem, entry["name"])


@pytest.mark.parametrize("call_index", range(1, 16))
def test_ls_and_walk_have_the_partitions_that_a_failed_copy_has_not_reached(
    filesystem, monkeypatch, call_index
):
    monkeypatch.setattr("stripecache._filesystem.pending_files.MAX_MARKED_COUNT", 2)
    partitions = [f"year={year}/day={day}" for year in range(2) for day in range(2)]
    filesystem.pipe({f"root/source/{x}/{index}.csv": b"" for x in partitions for index in range(4)})
    with monkeypatch.context() as patches, pytest.raises(RefusedError):
        fail_at_call(patches, filesystem, "_set_value", call_index)
        filesystem.cp("root/source/", "root/target", recursive=True)
    for directory in "root/target", "root/target/year=0", "root/target/year=1":
        expected = {x for x in (f"root/target/{y}" for y in partitions) if x.startswith(directory)}
        walked_keys = [
            f"{x}/{name}" for x, _, names in filesystem.walk(directory) for name in names
        ]
        for keys in walked_keys, list(walk_with_ls(filesystem, directory)):
            assert {key.rpartition("/")[0] for key in keys} == expected
            for partition in expected:
                with contextlib.suppress(DataLostError):
                    assert len(filesystem.cat([x for x in keys if x.startswith(partition)])) == 4
    filesystem.cp("root/source/", "root/target", recursive=True)
    assert len(filesystem.cat(list(walk_with_ls(filesystem, "root/target")))) == 16


@pytest.mark.usefixtures("failed_copy")
def test_manifest_is_no_stored_spelling(filesystem):
    assert "root/target/day=1/rows.csv" in filesystem.glob("root/target//*/*.csv")


@pytest.mark.usefixtures("failed_copy")
@pytest.mark.parametrize("method", ["cp", "put"])
def test_repetition_with_other_files_deletes_the_manifest(filesystem, tmp_path, method):
    filesystem.pipe("root/source/day=9/rows.csv", b"")
    run_bulk_operation(filesystem, method, tmp_path)
    assert not filesystem.client.list_keys("root/target//")


def test_slow_operation_renews_its_marks_before_they_enter_the_loss_table(monkeypatch):
    module = pytest.importorskip("stripecache._filesystem.pending_files")
    monkeypatch.setattr(module, "time", Mock())
    mark_keys = Mock()
    pending_files = module.PendingFiles(["a", "b", "c"], mark_keys, Mock())
    for seconds in 0, 1, 2:
        module.time.monotonic.return_value = seconds
        pending_files.start_next_file()
    assert [call.args[0] for call in mark_keys.call_args_list] == [["a", "b", "c"], ["c"]]


def test_partial_copy_of_a_zarr_array_has_no_metadata(filesystem, monkeypatch):
    names = [".zarray", *map(str, range(300))]
    filesystem.client.set_many({f"root/source/{name}": b"x" for name in names})
    fail_at_call(monkeypatch, filesystem, "_set_value", 2)
    with pytest.raises(RefusedError):
        filesystem.cp("root/source/", "root/target", recursive=True)
    assert not filesystem.exists("root/target/.zarray")


@pytest.mark.parametrize("zarr_format", [2, 3])
@pytest.mark.parametrize("method", ["cp", "mv", "put"])
def test_partial_copy_over_a_zarr_group_never_mixes_versions(
    filesystem, monkeypatch, tmp_path, method, zarr_format
):
    zarr = pytest.importorskip("zarr")
    monkeypatch.setattr("stripecache._filesystem.pending_files.MAX_MARKED_COUNT", 2)
    for directory, value in ("target", 1), ("source", 2):
        url = f"stripecache://root/{directory}"
        group = zarr.open_group(url, mode="w", zarr_format=zarr_format)
        for name in "a", "b":
            group.create_array(name, shape=(6,), chunks=(1,), dtype="i8")[:] = value
    filesystem.get("root/source/", str(tmp_path), recursive=True)
    with monkeypatch.context() as patches, pytest.raises(RefusedError):
        fail_at_call(patches, filesystem, "_set_value", 1)
        run_bulk_operation(filesystem, method, tmp_path)
    with pytest.raises(DataLostError):
        zarr.open_array("stripecache://root/target/a", mode="r").oindex[[0, 5]]
    with pytest.raises(DataLostError):
        zarr.open_group("stripecache://root/target", mode="r")
    run_bulk_operation(filesystem, method, tmp_path)
    group = zarr.open_group("stripecache://root/target", mode="r")
    assert group["a"][:].tolist() == group["b"][:].tolist() == [2] * 6


def test_copy_of_many_zarr_arrays_marks_a_bounded_number_of_files():
    module = pytest.importorskip("stripecache._filesystem.pending_files")
    keys = [f"group/{index}/{name}" for index in range(300) for name in (".zarray", "0", "1")]
    keys = sorted([*keys, "group/.zgroup"], key=module.get_write_order)
    lost_keys = set()
    pending_files = module.PendingFiles(keys, lost_keys.update, Mock())
    for key in keys:
        pending_files.start_next_file()
        assert "group/.zgroup" in lost_keys and len(lost_keys) <= 128 + 2
        lost_keys.remove(key)
    assert not lost_keys


def test_recursive_copy_raises_if_a_listed_file_disappears(filesystem, monkeypatch):
    filesystem.pipe(FILES)
    stat = filesystem.client.stat

    def delete_and_stat(key):
        if key == "root/source/b":
            filesystem.client.delete(key)
        return stat(key)

    monkeypatch.setattr(filesystem.client, "stat", delete_and_stat)
    with pytest.raises(FileNotFoundError):
        filesystem.cp("root/source", "root/target", recursive=True)


def test_transaction_applies_its_changes_in_order(filesystem):
    filesystem.pipe("root/staging/a", b"old")
    with filesystem.transaction:
        filesystem.pipe({"root/staging/a": b"new", "root/staging/b": b"added"})
        filesystem.mv("root/staging", "root/final", recursive=True)
        filesystem.cp("root/final/b", "root/copy")
        filesystem.pipe("root/temporary/a", b"")
        filesystem.rm("root/temporary", recursive=True)
    expected = {"root/copy": b"added", "root/final/a": b"new", "root/final/b": b"added"}
    assert filesystem.cat(filesystem.find("root")) == expected
    with pytest.raises(FileNotFoundError), filesystem.transaction:
        filesystem.pipe("root/copy", b"discarded")
        filesystem.mv("root/absent", "root/moved")
    assert filesystem.cat("root/copy") == b"added"


def test_move_keeps_a_source_that_was_overwritten_after_its_copy(filesystem, monkeypatch):
    filesystem.pipe("root/source", b"old")
    get_range = filesystem.client.get_range

    def read_and_overwrite(*arguments, **options):
        data = get_range(*arguments, **options)
        filesystem.client.set("root/source", b"new")
        return data

    monkeypatch.setattr(filesystem.client, "get_range", read_and_overwrite)
    filesystem.mv("root/source", "root/target")
    assert filesystem.cat("root/*") == {"root/source": b"new", "root/target": b"old"}


@pytest.mark.parametrize(
    ("source", "method_name"),
    [
        ("root/source/a", "_delete_version"),
        *itertools.product(
            ["root/source", "root/source/**"], ["_mark_version_as_lost", "_delete_version"]
        ),
    ],
)
def test_move_keeps_a_write_that_just_precedes_its_delete(
    filesystem, monkeypatch, source, method_name
):
    filesystem.pipe(FILES)
    remove_version = getattr(filesystem, method_name)

    def overwrite_and_remove(key, version):
        filesystem.client.set(key, b"new")
        remove_version(key, version)

    monkeypatch.setattr(filesystem, method_name, overwrite_and_remove)
    filesystem.mv(source, "root/target", recursive=True)
    assert filesystem.cat(list(FILES))["root/source/a"] == b"new"


def test_move_of_a_directory_needs_no_option_and_adds_no_ttl(filesystem):
    filesystem.pipe(FILES)
    fsspec.filesystem("stripecache", ttl=3600).mv("root/source", "root/target")
    keys = filesystem.find("root")
    assert keys == [key.replace("source", "target") for key in FILES]
    assert {filesystem.client.stat(key).ttl for key in keys} == {None}


def test_top_level_paths_keep_their_names_in_the_target_directory(filesystem):
    filesystem.pipe({"first": b"1", "second": b"2", "third/file": b"3"})
    for name in "first", "second", "third":
        filesystem.mv(name, "root/", recursive=True)
    assert filesystem.find("root") == ["root/first", "root/second", "root/third/file"]
    filesystem.mv("root/first", "stripecache://")
    assert filesystem.cat("first") == b"1"


def test_open_file_whose_version_is_lost_raises(filesystem, monkeypatch):
    filesystem.pipe("root/file", b"value")
    monkeypatch.setattr(filesystem.client, "get_range", Mock(return_value=None))
    with filesystem.open("root/file") as file, pytest.raises(DataLostError, match=r"\(lost\)"):
        file.read()
