"""The libraries give the wrong answers of docs/limits.md on a local disk too.

If a test here fails, its row has lost its argument.
"""

import time

import pytest

duckdb = pytest.importorskip("duckdb")
pa = pytest.importorskip("pyarrow")
arrow_dataset = pytest.importorskip("pyarrow.dataset")
parquet = pytest.importorskip("pyarrow.parquet")
LocalFileSystem = pytest.importorskip("fsspec.implementations.local").LocalFileSystem

FAILING_ROWS = "(select range % 2 as day, error('failure') as a from range(10))"


def write_partitions(directory, version, days, **options):
    table = pa.table({"day": days, "version": [version] * len(days)})
    parquet.write_to_dataset(table, directory, ["day"], use_threads=False, **options)


def read_versions(directory):
    return parquet.read_table(directory)["version"].to_pylist()


def call_before_each_write(function):
    class ObservedFileSystem(LocalFileSystem):
        def open(self, path, *arguments, **options):
            function()
            return super().open(path, *arguments, **options)

    return ObservedFileSystem(skip_instance_cache=True)


def test_append_after_the_loss_of_all_files_starts_a_new_dataset(tmp_path):
    write_partitions(tmp_path, 1, [0, 1])
    for path in list(tmp_path.rglob("*.parquet")):
        path.unlink()
    write_partitions(tmp_path, 2, [2])
    assert read_versions(tmp_path) == [2]


@pytest.mark.parametrize("behavior", ["delete_matching", "error"])
def test_write_that_fails_after_its_first_file_leaves_part_of_its_rows(tmp_path, behavior):
    def generate_batches():
        for _ in range(1200):
            yield pa.record_batch({"version": [2]})
            time.sleep(0.05)
            if (tmp_path / "part-1.parquet").exists():
                raise ZeroDivisionError

    if behavior == "delete_matching":
        parquet.write_table(pa.table({"version": [1]}), tmp_path / "old.parquet")
    with pytest.raises(ZeroDivisionError):
        arrow_dataset.write_dataset(
            generate_batches(),
            tmp_path,
            schema=pa.schema({"version": pa.int64()}),
            format="parquet",
            existing_data_behavior=behavior,
            max_rows_per_file=1,
            max_rows_per_group=1,
        )
    assert set(read_versions(tmp_path)) == {2}


def test_failed_copy_leaves_part_of_the_dataset(tmp_path):
    connection = duckdb.connect(config={"threads": 1})
    connection.execute("set partitioned_write_max_open_files = 1")
    (tmp_path / "day=1").touch()
    with pytest.raises(duckdb.IOException):
        connection.execute(
            f"copy (select range as day, 1 as version from range(2)) to '{tmp_path}' "
            "(format parquet, partition_by day, append)"
        )
    assert connection.sql(f"select day from '{tmp_path}/*/*.parquet'").fetchall() == [(0,)]


def test_reader_lacks_a_partition_that_is_being_replaced(tmp_path):
    write_partitions(tmp_path, 1, [0, 1])
    results = []
    filesystem = call_before_each_write(lambda: results.append(read_versions(tmp_path)))
    write_partitions(
        str(tmp_path), 2, [0], filesystem=filesystem, existing_data_behavior="delete_matching"
    )
    assert results == [[1]]


def test_listing_lacks_a_file_that_is_moved(tmp_path):
    write_partitions(tmp_path, 1, [0, 1])
    names = []
    for directory, _, file_names in LocalFileSystem().walk(tmp_path):
        names += file_names
        if len(names) == 1 and file_names:
            (other_path,) = (x for x in tmp_path.rglob("*.parquet") if str(x.parent) != directory)
            other_path.rename(f"{directory}/moved.parquet")
    assert len(names) == 1


def test_failed_replacement_removes_the_old_partition(tmp_path):
    write_partitions(tmp_path, 1, [0, 1])
    filesystem = call_before_each_write(lambda: 1 / 0)
    with pytest.raises(ZeroDivisionError):
        write_partitions(
            str(tmp_path), 2, [0], filesystem=filesystem, existing_data_behavior="delete_matching"
        )
    assert read_versions(tmp_path) == [1]


def test_failed_overwrite_removes_the_old_files(tmp_path):
    write_partitions(tmp_path, 1, [0, 1])
    with pytest.raises(duckdb.Error, match="failure"):
        duckdb.connect().execute(
            f"copy {FAILING_ROWS} to '{tmp_path}' (format parquet, partition_by day, overwrite)"
        )
    assert not list(tmp_path.rglob("*.parquet"))


def test_csv_relation_applies_its_columns_to_another_version(tmp_path):
    (path := tmp_path / "a.csv").write_text("a,b\n1,-1\n")
    relation = duckdb.connect().read_csv(path)
    path.write_text("b,a\n-2,2\n")
    assert relation.select("a").fetchall() == [(-2,)]


def test_pyarrow_dataset_applies_its_footer_to_another_version(tmp_path):
    def write_version(version):
        table = pa.table({"version": [version] * (20_000 * version)})
        options = {"compression": None, "use_dictionary": False, "row_group_size": 20_000}
        parquet.write_table(table, tmp_path / "a.parquet", **options)

    write_version(2)
    dataset = arrow_dataset.dataset(tmp_path / "a.parquet")
    assert len(dataset.to_table()) == 40_000
    write_version(3)
    assert dataset.to_table()["version"].to_pylist() == [3] * 40_000
