"""DuckDB saves what it confirms, and reads one current version of each file."""

import _thread
import concurrent.futures
import contextlib
import gzip
import itertools
import operator
import queue
import uuid
from functools import partial
from unittest.mock import DEFAULT, Mock

import pandas as pd
import pytest

from stripecache import RefusedError, VersionChangedError

fsspec = pytest.importorskip("fsspec")
duckdb = pytest.importorskip("duckdb")
pyarrow = pytest.importorskip("pyarrow")

CODECS = {"gz": "gzip", "zst": "zstd"}
ROWS = "(select range as id, range % 2 as day, hash(range) as noise from range(50000))"
FAILING_ROWS = (
    "(select if(range < 400000, range, error('failure')) as id, range % 2 as day, 0 as noise "
    "from range(500000))"
)


@pytest.fixture
def filesystem(shared_cluster, monkeypatch):
    monkeypatch.setenv("STRIPECACHE_ADDRESS", shared_cluster.address)
    filesystem = fsspec.filesystem("stripecache")
    filesystem.client.delete_prefix("out/")
    return filesystem


@pytest.fixture
def connection(filesystem):
    with duckdb.connect(config={"threads": 2}) as connection:
        connection.register_filesystem(filesystem)
        yield connection


def count_rows(connection, pattern):
    return connection.execute(f"select count(id) from 'stripecache://{pattern}'").fetchone()[0]


@pytest.mark.parametrize("extension", ["csv.gz", "csv.zst", "json.gz"])
def test_compressed_copy_is_saved(filesystem, connection, extension):
    for row_count in 50_000, 7:
        connection.execute(
            f"copy (from {ROWS} limit {row_count}) to 'stripecache://out/a.{extension}'"
        )
        assert count_rows(connection, f"out/*.{extension}") == row_count
    with pytest.raises(duckdb.Error, match="failure"):
        connection.execute(f"copy {FAILING_ROWS} to 'stripecache://out/a.{extension}'")
    assert filesystem.find("out") == [f"out/a.{extension}"]
    assert count_rows(connection, f"out/a.{extension}") == 7


@pytest.mark.parametrize("extension", ["gz", "zst"])
def test_empty_compressed_copy_is_saved(filesystem, connection, extension):
    connection.execute(f"copy (select 1 where false) to 'stripecache://out/a.json.{extension}'")
    assert filesystem.size(f"out/a.json.{extension}") > 0


@pytest.mark.parametrize("extension", ["csv.gz", "csv.zst", "csv", "parquet"])
def test_copy_fails_if_its_set_fails(filesystem, connection, monkeypatch, extension):
    monkeypatch.setattr(filesystem, "_set_value", Mock(side_effect=RefusedError("full")))
    with pytest.raises(duckdb.Error, match="full"):
        connection.execute(f"copy {ROWS} to 'stripecache://out/a.{extension}'")
    assert not filesystem.find("out")


def test_failed_move_of_the_temporary_file_keeps_the_old_file(filesystem, connection, monkeypatch):
    filesystem.pipe("out/a.csv", b"id\n1\n")
    monkeypatch.setattr(filesystem.client, "get_range", Mock(side_effect=RefusedError("full")))
    with pytest.raises(duckdb.Error, match="full"):
        connection.execute(f"copy {ROWS} to 'stripecache://out/a.csv'")
    assert filesystem.cat("out/*") == {"out/a.csv": b"id\n1\n"}


@pytest.mark.parametrize("options", ["format parquet", "format csv"])
def test_exported_database_is_complete(filesystem, connection, options):
    connection.execute(f"create table numbers as {ROWS}")
    connection.execute(f"export database 'stripecache://out' ({options})")
    connection.execute("drop table numbers")
    connection.execute("import database 'stripecache://out'")
    assert connection.execute("select count(*) from numbers").fetchall() == [(50_000,)]


@pytest.mark.parametrize("extension", ["csv.gz", "csv.zst", "csv"])
def test_failed_copy_of_a_table_creates_no_file(filesystem, connection, extension):
    """For a table, DuckDB uses an operator that does not remove its file after a failure."""
    connection.execute("create table numbers as from range(500000)")
    rows = FAILING_ROWS.replace("range(500000)", "numbers")
    with pytest.raises(duckdb.Error, match="failure"):
        connection.execute(f"copy {rows} to 'stripecache://out/a.{extension}'")
    assert not filesystem.find("out")


@pytest.mark.parametrize("codec", ["gzip", "zstd"])
@pytest.mark.parametrize(
    "statement",
    [
        "copy numbers to 'stripecache://out' (partition_by day, compression {})",
        "copy numbers to 'stripecache://out' (per_thread_output, compression {})",
        "copy numbers to 'stripecache://out/a.csv' (compression {})",
        "copy numbers to 'stripecache://top.csv.gz' (compression {})",
        "export database 'stripecache://out' (compression {})",
    ],
)
def test_compressed_copy_without_a_temporary_file_is_rejected(
    filesystem, connection, statement, codec
):
    connection.execute(f"create table numbers as from {ROWS} limit 10")
    with pytest.raises(duckdb.Error, match="does not report whether"):
        connection.execute(statement.format(codec))
    assert not filesystem.find("out")


def test_blob_that_is_already_compressed_is_saved(filesystem, connection):
    value = gzip.compress(b"value")
    connection.execute("copy (select ?) to 'stripecache://out/a.bin' (format blob)", [value])
    assert filesystem.cat("out/a.bin") == value


@pytest.mark.parametrize("extension", ["gz", "zst"])
def test_compressed_blob_has_the_data_of_its_own_statement(filesystem, connection, extension):
    target = f"'stripecache://out/a.{extension}' (format blob)"
    for value in b"first", b"second", b"third":
        connection.execute(f"copy (select ?) to {target}", [value])
        with pyarrow.input_stream(filesystem.open(f"out/a.{extension}"), CODECS[extension]) as file:
            assert file.read() == value
        with pytest.raises(duckdb.Error, match="failure"):
            connection.execute(f"copy (select id::varchar::blob from {FAILING_ROWS}) to {target}")


@pytest.mark.parametrize("extension", ["gz", "zst"])
def test_partitioned_append_of_compressed_files_ends(
    filesystem, connection, monkeypatch, extension
):
    adapter, call_indexes = filesystem._get_duckdb_adapter(), itertools.count()
    isfile = adapter.isfile

    def count_isfile_calls(url):
        assert next(call_indexes) < 1000, "DuckDB finds no absent file name"
        return isfile(url)

    monkeypatch.setattr(adapter, "isfile", count_isfile_calls)
    statement = f"copy {ROWS} to 'stripecache://out' (partition_by day, append, "
    for _ in range(2):
        connection.execute(f"{statement} format parquet, file_extension 'parquet.{extension}')")
    with pytest.raises(duckdb.Error, match="does not report whether"):
        connection.execute(f"{statement} compression {CODECS[extension]})")
    files = map(filesystem.open, filesystem.find("out"))
    assert sum(len(pd.read_parquet(file)) for file in files) == 100_000


def test_prepared_compressed_copy_is_saved_each_time(connection):
    connection.execute("create table numbers (id integer)")
    connection.execute("prepare save as copy numbers to 'stripecache://out/a.csv.gz'")
    for row_count in 1, 2, 3:
        connection.execute("insert into numbers values (0); execute save")
        assert count_rows(connection, "out/*.csv.gz") == row_count


def test_compressed_files_with_generated_names_are_saved(connection):
    for _ in range(3):
        connection.execute(f"copy (select 1 as id) to 'stripecache://out/{uuid.uuid4()}.csv.gz'")
    assert count_rows(connection, "out/*.csv.gz") == 3


@pytest.mark.parametrize("name", ["load.sql", "schema.sql"])
def test_csv_file_can_have_the_name_of_an_export_script(filesystem, connection, name):
    with pytest.raises(duckdb.Error, match="failure"):
        connection.execute(f"copy {FAILING_ROWS} to 'stripecache://out/{name}' (format csv)")
    assert not filesystem.find("out")
    connection.execute(f"copy {ROWS} to 'stripecache://out/{name}' (format csv)")
    assert len(pd.read_csv(f"stripecache://out/{name}")) == 50_000


def test_export_of_an_empty_database_replaces_the_scripts(filesystem, connection):
    filesystem.pipe({"out/load.sql": b"old", "out/schema.sql": b"old"})
    connection.execute("export database 'stripecache://out'")
    assert [value.strip() for value in filesystem.cat("out/*").values()] == [b"", b""]


@pytest.mark.parametrize("suffix", ["", "/"])
@pytest.mark.parametrize("layout", ["partition_by day", "per_thread_output"])
def test_overwrite_removes_the_old_files(filesystem, connection, layout, suffix):
    old_file = pd.DataFrame({"id": [1]}).to_parquet()
    filesystem.pipe({"out/old.parquet": old_file, "out/day=7/old.parquet": old_file})
    target = f"'stripecache://out{suffix}' (format parquet, {layout}"
    with pytest.raises(duckdb.Error, match="not empty"):
        connection.execute(f"copy {ROWS} to {target})")
    for _ in range(2):
        connection.execute(f"copy {ROWS} to {target}, overwrite)")
        assert count_rows(connection, "out/**/*.parquet") == 50_000
    assert filesystem.find("out") == filesystem.client.list_keys("out/")


def test_python_callers_get_full_names_while_duckdb_runs(filesystem, connection):
    filesystem.pipe("out/a", b"")
    method_name = "ls"

    def list_name(url: str) -> str:
        return filesystem.ls(url)[0]["name"] + getattr(filesystem, method_name)(url)[0]["name"]

    connection.create_function("list_name", list_name)
    assert connection.execute("select list_name('stripecache://out')").fetchone() == ("out/a" * 2,)


@pytest.mark.parametrize("layout", ["partition_by day", "per_thread_output", "use_tmp_file false"])
@pytest.mark.parametrize("file_format", ["parquet", "csv"])
def test_failed_copy_keeps_the_files_that_it_has_not_replaced(connection, file_format, layout):
    connection.execute("set threads = 1; set partitioned_write_flush_threshold = 1000")
    path = f"out/a.{file_format}" if "tmp" in layout else "out"
    target = f"'stripecache://{path}' (format {file_format}, {layout}, overwrite_or_ignore)"
    connection.execute(f"copy {ROWS} to {target}")
    with pytest.raises(duckdb.Error, match="failure"):
        connection.execute(f"copy {FAILING_ROWS} to {target}")
    assert count_rows(connection, f"out/**/*.{file_format}") == 50_000


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="DuckDB deletes the old files first")
def test_failed_overwrite_keeps_the_old_files(filesystem, connection):
    target = "'stripecache://out' (format parquet, partition_by day, overwrite)"
    connection.execute(f"copy {ROWS} to {target}")
    expected_keys = filesystem.find("out")
    with pytest.raises(duckdb.Error, match="failure"):
        connection.execute(f"copy {FAILING_ROWS} to {target}")
    assert filesystem.find("out") == expected_keys


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="DuckDB does not tell which file is the last"
)
def test_copy_that_loses_the_cache_after_its_first_file_leaves_no_partial_dataset(
    filesystem, connection, monkeypatch
):
    def refuse_later_files(*_):
        if filesystem.client.list_keys("out/"):
            raise RefusedError
        return DEFAULT

    connection.execute("set threads = 1")
    with monkeypatch.context() as patches, pytest.raises(duckdb.Error, match="RefusedError"):
        set_value = Mock(wraps=filesystem._set_value, side_effect=refuse_later_files)
        patches.setattr(filesystem, "_set_value", set_value)
        patches.setattr(filesystem.client, "delete", Mock(side_effect=RefusedError))
        connection.execute(f"copy {ROWS} to 'stripecache://out' (format parquet, partition_by day)")
    with contextlib.suppress(duckdb.Error):
        assert count_rows(connection, "out/*/*.parquet") == 50_000


def test_versions_of_one_second_have_different_modification_times(filesystem, connection):
    """DuckDB serves cached ranges of a file for as long as this time does not change."""
    query = "select epoch(last_modified) from read_blob('stripecache://out/a')"
    times = []
    for _ in range(10):
        filesystem.pipe("out/a", b"value")
        times.append(connection.execute(query).fetchone())
        assert connection.execute(query).fetchone() == times[-1]
    assert len(set(times)) == len(times)


@pytest.mark.parametrize("has_second_query", [False, True])
def test_overwrite_at_any_point_never_swaps_csv_columns(
    filesystem, connection, monkeypatch, has_second_query
):
    query = "select a, b from read_csv('stripecache://out/*.csv', union_by_name = true)"
    stat = filesystem.client.stat

    def run_second_query():
        with connection.cursor() as cursor:
            cursor.execute("select filename from read_blob('stripecache://out/*.csv')").fetchall()

    def overwrite_and_stat(key):
        if next(indexes) == call_index:
            overwrites.append(filesystem.client.set("out/a.csv", b"b,a\n-2,2\n"))
            if has_second_query:
                with concurrent.futures.ThreadPoolExecutor() as executor:
                    executor.submit(run_second_query).result()
        return stat(key)

    monkeypatch.setattr(filesystem.client, "stat", overwrite_and_stat)
    for call_index in itertools.count():
        indexes, overwrites = itertools.count(), []
        filesystem.client.set("out/a.csv", b"a,b\n1,-1\n")
        try:
            assert connection.execute(query).fetchall() in ([(1, -1)], [(2, -2)]), call_index
        except duckdb.Error as error:
            assert overwrites and "VersionChangedError" in str(error)
        if not overwrites:
            break


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="its execution makes the calls of a new query"
)
def test_csv_relation_never_applies_its_columns_to_another_version(filesystem, connection):
    filesystem.pipe("out/a.csv", b"a,b\n1,-1\n")
    relation = connection.read_csv("stripecache://out/a.csv")
    filesystem.pipe("out/a.csv", b"b,a\n-2,2\n")
    with contextlib.suppress(duckdb.Error):
        assert relation.select("a").fetchall() in ([(1,)], [(2,)])


@pytest.mark.parametrize(
    "has_other_caller",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="the query could be the other thread's"
            ),
        ),
    ],
)
def test_query_that_starts_on_a_worker_thread_is_not_bound_by_an_earlier_one(
    monkeypatch, has_other_caller
):
    """Replays the calls of sniff_csv, because DuckDB selects their thread at random."""
    adapter = pytest.importorskip("stripecache._filesystem.adapters.duckdb_adapter")
    guard, results = adapter.QueryVersionGuard(), queue.SimpleQueue()
    get_thread_frames, thread_id = adapter.get_thread_frames, _thread.get_ident()

    def get_test_frames():
        """Omits the threads of pytest and of other tests."""
        thread_ids = [thread_id, -1] if has_other_caller else [thread_id]
        return dict.fromkeys(thread_ids, get_thread_frames()[thread_id])

    monkeypatch.setattr(adapter, "get_thread_frames", get_test_frames)

    def open_new_version():
        try:
            results.put(guard.check_version({"name": "a.csv", "version": "2"}))
        except VersionChangedError as error:
            results.put(error)

    start_query = partial(guard.start_query, ["a.csv"])
    worker_calls = map(operator.call, [start_query, open_new_version])
    first_query = start_query, partial(guard.check_version, {"name": "a.csv", "version": "1"})
    second_query = partial(_thread.start_new_thread, list, (worker_calls,)), results.get
    for calls in first_query, second_query:
        _, error = list(map(operator.call, calls))
    assert error is None


@pytest.mark.parametrize("suffix", ["/**", "/"])
def test_pattern_that_matches_directories_reads_their_files(filesystem, connection, suffix):
    url = "stripecache://globbed"
    rows = "select range a, range % 3 d from range(9)"
    connection.execute(f"copy ({rows}) to '{url}' (format parquet, partition_by d, overwrite)")
    assert connection.sql(f"select sum(a) from read_parquet('{url}{suffix}')").fetchall() == [(36,)]
