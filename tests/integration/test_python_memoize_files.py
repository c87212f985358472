"""The files that a memoized call reads are a condition of its result."""

import asyncio
import contextlib
import multiprocessing
import os
import shutil
import subprocess
import sys
import tempfile
import threading
import uuid
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

import pytest

import stripecache
from stripecache import _native
from stripecache._memoize.files.cache_hooks import OPERATIONS_BY_METHOD

DUCKDB = "duckdb.connect()"
# The modules, and an expression that sums the column `amount` of the CSV file at `path`.
FILE_READERS = {
    "open": ("os", "sum(map(int, open(path).read().split()[1:]))"),
    "pathlib": ("pathlib", "sum(map(int, pathlib.Path(path).read_text().split()[1:]))"),
    "os.open": ("os", "sum(map(int, os.read(os.open(path, os.O_RDONLY), 99).split()[1:]))"),
    "numpy": ("numpy", "numpy.loadtxt(path, skiprows=1).sum()"),
    "pandas": ("pandas", "pandas.read_csv(path).amount.sum()"),
    "pandas_url": ("pandas", "pandas.read_csv('file://' + os.path.abspath(path)).amount.sum()"),
    "pyarrow": ("pyarrow.csv", "sum(pyarrow.csv.read_csv(path)['amount'].to_pylist())"),
    "polars": ("polars", "polars.read_csv(path)['amount'].sum()"),
    "polars_path": ("polars, pathlib", "polars.read_csv(pathlib.Path(path))['amount'].sum()"),
    "polars_list": ("polars", "polars.scan_csv([path]).collect()['amount'].sum()"),
    "polars_sql": (
        "polars",
        "polars.sql(f\"select amount from read_csv('{path}')\").collect()['amount'].sum()",
    ),
    "duckdb_text": (
        "duckdb",
        f"{DUCKDB}.sql(f\"select sum(amount) from '{{path}}'\").fetchone()[0]",
    ),
    "duckdb_parameter": (
        "duckdb",
        f"{DUCKDB}.execute('select sum(amount) from read_csv(?)', [[path]]).fetchone()[0]",
    ),
    "duckdb_method": ("duckdb", f"{DUCKDB}.read_csv(path).sum('amount').fetchone()[0]"),
    "fsspec": ("fsspec", "sum(map(int, fsspec.open(path).open().read().split()[1:]))"),
    "dask": ("dask.dataframe", "dask.dataframe.read_csv(path).amount.sum().compute()"),
}
# The same for the CSV files in the directory `path`.
DIRECTORY_READERS = {
    "glob": ("glob", "sum(int(open(x).read().split()[1]) for x in glob.glob(path + '/*.csv'))"),
    "pathlib": (
        "pathlib",
        "sum(int(x.read_text().split()[1]) for x in pathlib.Path(path).rglob('*.csv'))",
    ),
    "pyarrow": (
        "pyarrow.dataset",
        "sum(pyarrow.dataset.dataset(path, format='csv').to_table()['amount'].to_pylist())",
    ),
    "polars": ("polars", "polars.scan_csv(path + '/*.csv').collect()['amount'].sum()"),
    "duckdb": (
        "duckdb",
        f"{DUCKDB}.sql(f\"select sum(amount) from '{{path}}/**/*.csv'\").fetchone()[0]",
    ),
    "dask": ("dask.dataframe", "dask.dataframe.read_csv(path + '/*.csv').amount.sum().compute()"),
}
# The modules, and statements that write the file `path` and read it again.
WRITERS = {
    "open": ("os", "open(path, 'w').write('1'); open(path).read()"),
    "rename": ("os", "open(path + '~', 'w').close(); os.replace(path + '~', path); open(path)"),
    "new_directory": (
        "shutil",
        "shutil.rmtree(path, ignore_errors=True); os.makedirs(path + '/a'); "
        "open(path + '/a/b', 'w').close(); [*os.walk(path)]; open(path + '/a/b')",
    ),
    "pandas": (
        "pandas, pyarrow",
        "pandas.DataFrame({'a': [1]}).to_parquet(path); pandas.read_parquet(path)",
    ),
    "polars": ("polars", "polars.DataFrame({'a': [1]}).write_csv(path); polars.read_csv(path)"),
    "polars_sink": (
        "polars",
        "polars.LazyFrame({'a': [1]}).sink_parquet(path); polars.read_parquet(path)",
    ),
    "duckdb": (
        "duckdb",
        f"{DUCKDB}.sql(f\"copy (select 1) to '{{path}}'; from read_csv('{{path}}')\").fetchall()",
    ),
}


@pytest.fixture
def cache(shared_cluster, monkeypatch, tmp_path):
    monkeypatch.setenv("STRIPECACHE_ADDRESS", shared_cluster.address)
    monkeypatch.chdir(tmp_path)
    with stripecache.Client(timeout=60) as client:
        yield client


@pytest.fixture
def memoize(cache):
    """Like cache.memoize, with keys that no other test has."""
    prefix = f"{uuid.uuid4().hex}/"
    return lambda function, **options: cache.memoize(prefix=prefix, **options)(function)


def define_function(modules, expression, statements="pass"):
    """The function also returns a token that is new for each computation."""
    for name in modules.split(", "):
        pytest.importorskip(name)
    namespace = {"__name__": "__main__"}
    source = f"def run(path):\n {statements}\n return int({expression}), uuid.uuid4().hex"
    exec(f"import os, uuid, {modules}\n{source}", namespace)
    return namespace["run"]


def write_amount(path, amount):
    Path(path).parent.mkdir(parents=True, exist_ok=True)
    Path(path).write_text(f"amount\n{amount}\n")


def read_amount(path):
    return int(Path(path).read_text().split()[1]), uuid.uuid4().hex


def assert_stored(function, expected, *arguments):
    result = function(*arguments)
    assert result[0] == expected and function(*arguments) == result
    return result


@pytest.mark.parametrize("is_relative", [False, True], ids=["absolute", "relative"])
@pytest.mark.parametrize("reader", FILE_READERS)
def test_result_follows_its_file(memoize, tmp_path, reader, is_relative):
    function = memoize(define_function(*FILE_READERS[reader]))
    path = "sales.csv" if is_relative else str(tmp_path / "sales.csv")
    for amount in 1, 2:
        write_amount(path, amount)
        assert_stored(function, amount, path)
    os.remove(path)
    with pytest.raises(Exception, match="sales.csv"):
        function(path)


@pytest.mark.parametrize("reader", FILE_READERS)
def test_each_working_directory_keeps_its_result(memoize, tmp_path, reader):
    function, results = memoize(define_function(*FILE_READERS[reader])), {}
    for amount in 1, 2:
        write_amount(f"{amount}/sales.csv", amount)
        os.utime(f"{amount}/sales.csv", ns=(0, 0))
    for amount in 1, 2, 1, 2:
        with contextlib.chdir(str(amount)):
            result = function("sales.csv")
        assert result[0] == amount and results.setdefault(amount, result) == result


@pytest.mark.parametrize("reader", FILE_READERS)
def test_result_follows_a_symbolic_link(memoize, tmp_path, reader):
    function = memoize(define_function(*FILE_READERS[reader]))
    for amount in 1, 2:
        write_amount(f"{amount}.csv", amount)
    for amount in 1, 2:
        os.symlink(f"{amount}.csv", "link")
        os.replace("link", "latest.csv")
        assert_stored(function, amount, str(tmp_path / "latest.csv"))


@pytest.mark.parametrize("reader", FILE_READERS)
def test_missing_file_is_a_condition(memoize, reader):
    modules, expression = FILE_READERS[reader]
    statements = f"try: total = {expression}\n except Exception: total = 0"
    function = memoize(define_function(modules, "total", statements))
    assert_stored(function, 0, "sales.csv")
    write_amount("sales.csv", 1)
    assert_stored(function, 1, "sales.csv")


@pytest.mark.parametrize("reader", DIRECTORY_READERS)
def test_result_follows_the_files_of_a_directory(memoize, tmp_path, reader):
    function, path = memoize(define_function(*DIRECTORY_READERS[reader])), str(tmp_path / "sales")
    write_amount("sales/a.csv", 1)
    assert_stored(function, 1, path)
    write_amount("sales/b.csv", 2)
    assert_stored(function, 3, path)
    write_amount("sales/b.csv", 4)
    assert_stored(function, 5, path)
    os.remove("sales/a.csv")
    assert_stored(function, 4, path)


@pytest.mark.parametrize(
    "expression",
    ["os.stat(path).st_size", "os.path.getsize(path)", "stat(path=path).st_size"],
)
def test_size_is_a_condition_without_a_read(memoize, expression):
    statements = "from os import stat\n for _ in range(100): os.stat('/')"
    function = memoize(define_function("os", expression, statements))
    for text in "a", "ab":
        Path("data").write_text(text)
        assert_stored(function, len(text), "data")
    assert os.stat in os.supports_dir_fd


@pytest.mark.parametrize("expression", ["os.access(path, os.R_OK)", "os.path.isfile(path)"])
def test_existence_test_does_not_depend_on_the_content(memoize, expression):
    function = memoize(define_function("os", expression))
    assert_stored(function, 0, "data")
    write_amount("data", 1)
    result = assert_stored(function, 1, "data")
    write_amount("data", 22)
    assert function("data") == result


def test_sqlite_database_is_a_file(memoize):
    sqlite3 = pytest.importorskip("sqlite3")
    query = "sqlite3.connect(path).execute('pragma user_version').fetchone()[0]"
    function = memoize(define_function("sqlite3", query))
    for amount in 1, 2:
        with contextlib.closing(sqlite3.connect("sales.db")) as connection:
            connection.execute(f"pragma user_version = {amount}")
        assert_stored(function, amount, "sales.db")


def test_write_ahead_log_of_sqlite_counts(memoize):
    sqlite3 = pytest.importorskip("sqlite3")
    statements = (
        "connection = sqlite3.connect(path); "
        "[[total]] = connection.execute('select sum(amount) from sales'); connection.close()"
    )
    function = memoize(define_function("sqlite3", "total", statements))
    with contextlib.closing(sqlite3.connect("sales.db")) as connection:
        connection.executescript("pragma journal_mode = wal; create table sales as select 1 amount")
    assert_stored(function, 1, "sales.db")
    # While the writer is open, its commits leave the database file unchanged.
    with contextlib.closing(sqlite3.connect("sales.db", isolation_level=None)) as connection:
        for total in 2, 3:
            connection.execute("insert into sales values (1)")
            assert_stored(function, total, "sales.db")


def test_temporary_default_does_not_hide_a_later_file(memoize):
    @memoize
    def read_or_use_default(path):
        if os.path.exists(path):
            return read_amount(path)
        write_amount(path, 1)
        result = read_amount(path)
        os.remove(path)
        return result

    assert_stored(read_or_use_default, 1, "data")
    write_amount("data", 2)
    assert_stored(read_or_use_default, 2, "data")


@pytest.mark.parametrize(
    "modules, expression",
    [
        ("os", "sum(x.stat(follow_symlinks=False).st_size for x in os.scandir(path))"),
        ("os", "sum(x.stat().st_size for x in os.scandir(os.open(path, os.O_RDONLY)))"),
        ("fsspec", "fsspec.filesystem('file').ls(path, detail=True)[0]['size']"),
    ],
)
def test_status_of_a_directory_entry_is_a_condition(memoize, modules, expression):
    function = memoize(define_function(modules, expression))
    os.mkdir("sales")
    for text in "a", "ab":
        Path("sales/data").write_text(text)
        assert_stored(function, len(text), "sales")


@pytest.mark.parametrize("is_nested", [False, True])
def test_modification_time_of_a_directory_is_a_condition(memoize, is_nested):
    inner = memoize(define_function("os", "os.path.getmtime(path)"))
    function = memoize(lambda path: (inner(path)[0], uuid.uuid4())) if is_nested else inner
    os.mkdir("run")
    for seconds in 1, 2:
        os.utime("run", (seconds, seconds))
        inner("run")
        assert_stored(function, seconds, "run")


@pytest.mark.parametrize("marker", ["", "/done", "/data"])
@pytest.mark.parametrize("protocol", ["file", "stripecache"])
def test_file_that_is_written_unless_a_path_exists_counts(memoize, tmp_path, protocol, marker):
    statements = (
        f"files = fsspec.filesystem({protocol!r})\n"
        f" if not files.exists(path + {marker!r}): files.makedirs(path, exist_ok=True); "
        "files.pipe(path + '/data', b'1'); files.pipe(path + '/done', b'')"
    )
    function = memoize(define_function("fsspec", "files.cat(path + '/data')", statements))
    path = str(tmp_path / "download")
    assert_stored(function, 1, path)
    sys.modules["fsspec"].filesystem(protocol).pipe(path + "/data", b"22")
    assert_stored(function, 22, path)


@pytest.mark.parametrize(
    "reader, path, partitions",
    [
        ("pandas.read_parquet", "sales", None),
        ("pandas.read_parquet", "stripecache://{}", None),
        ("pandas.read_parquet", "stripecache://{}", ["day"]),
        ("pandas.read_parquet", "sales", ["day"]),
        ("pyarrow.parquet.read_table", "sales", None),
        ("pyarrow.parquet.read_table", "sales", ["day"]),
        ("(lambda x: pyarrow.dataset.dataset(x).to_table())", "sales", ["day"]),
        ("(lambda x: polars.scan_parquet(x).collect().to_arrow())", "sales", None),
        ("(lambda x: polars.scan_parquet(x).collect().to_arrow())", "sales", ["day"]),
        (f"(lambda x: {DUCKDB}.read_parquet(x).to_arrow_table())", "sales", None),
        (f"(lambda x: {DUCKDB}.read_parquet(x + '/*/*').to_arrow_table())", "sales", ["day"]),
    ],
)
def test_file_that_is_written_after_a_failed_read_counts(
    memoize, monkeypatch, reader, path, partitions
):
    pytest.importorskip("fsspec")
    # PyArrow's threads count as the call's only in a process without others. Earlier tests leave
    # idle ones, such as Zarr's.
    monkeypatch.setattr("threading.active_count", lambda: 1)
    statements = (
        f"try: total = pyarrow.table({reader}(path))['amount'][0].as_py()\n"
        " except (FileNotFoundError, duckdb.IOException): total = 1; "
        "pandas.DataFrame({'amount': [1], 'day': [1]})"
        f".to_parquet(path, partition_cols={partitions})"
    )
    modules = "duckdb, pandas, polars, pyarrow.dataset, pyarrow.parquet"
    function = memoize(define_function(modules, "total", statements))
    path = path.format(uuid.uuid4().hex)
    assert_stored(function, 1, path)
    options = {"existing_data_behavior": "delete_matching"} if partitions else {}
    frame = sys.modules["pandas"].DataFrame({"amount": [2], "day": [1]})
    frame.to_parquet(path, partition_cols=partitions, **options)
    assert_stored(function, 2, path)


WRITE_DATA = "open(path + '/data', 'w').write('1')"


@pytest.mark.parametrize(
    "condition, statements",
    [
        ("os.path.exists(path)", f"os.mkdir(path); {WRITE_DATA}"),
        (
            "os.path.exists(path + '.done')",
            f"os.mkdir(path); {WRITE_DATA}; open(path + '.done', 'w')",
        ),
        (
            "os.path.exists(path)",
            "os.mkdir('new'); open('new/data', 'w').write('1'); os.rename('new', path)",
        ),
        ("os.makedirs(path, exist_ok=True) or os.listdir(path)", WRITE_DATA),
    ],
    ids=["directory", "marker", "rename", "listing"],
)
def test_file_that_only_a_later_call_would_read_counts(memoize, condition, statements):
    statements = (
        f"if {condition}: total = open(path + '/data').read()\n else: total = 1; {statements}"
    )
    function = memoize(define_function("os", "total", statements))
    assert_stored(function, 1, "download")
    Path("download/data").write_text("22")
    assert_stored(function, 22, "download")


def test_overwritten_output_of_a_library_costs_one_computation(memoize):
    statements = "pyarrow.parquet.write_table(pyarrow.table({'a': [path]}), 'output')"
    function = memoize(define_function("pyarrow.parquet", "path", statements))
    results = [function(amount) for amount in (1, 2, 1, 2, 1, 2)]
    assert results[2:4] == results[4:6] and results[1] == results[3]


@contextlib.contextmanager
def drop_root_privileges():
    user_id = os.geteuid()
    os.seteuid(user_id or 65534)
    try:
        yield
    finally:
        os.seteuid(user_id)


@pytest.mark.parametrize("error", [PermissionError, FileNotFoundError, NotADirectoryError])
def test_empty_directory_differs_from_one_that_cannot_be_listed(memoize, error):
    function = memoize(define_function("os", "len(os.listdir(path))"))
    with tempfile.TemporaryDirectory() as parent:
        os.chmod(parent, 0o755)
        os.mkdir(path := f"{parent}/empty")
        assert_stored(function, 0, path)
        os.chmod(path, 0)
        if error is not PermissionError:
            os.rmdir(path)
        if error is NotADirectoryError:
            Path(path).touch()
        with drop_root_privileges(), pytest.raises(error, match="empty"):
            function(path)


def test_log_of_an_open_duckdb_database_counts(memoize):
    duckdb = pytest.importorskip("duckdb")
    query = "duckdb.connect(path).sql('from t').fetchone()[0]"
    function = memoize(define_function("duckdb", query))
    with duckdb.connect("sales.db") as connection:
        for amount in 1, 2:
            connection.sql(f"create or replace table t as select {amount}")
            assert_stored(function, amount, "sales.db")


def test_module_whose_name_starts_like_logging_is_observed(memoize):
    namespace = {"__name__": "logging_utilities"}
    exec("def call_function(function, path): return function(path)", namespace)
    function = memoize(namespace["call_function"])
    for amount in 1, 2:
        write_amount("data", amount)
        assert_stored(function, amount, read_amount, "data")


def test_child_computes_after_a_fork_during_the_import_of_numpy_random(cache, tmp_path):
    pytest.importorskip("numpy", "2")
    source = f"""import os, signal, stripecache, sys, threading
function = stripecache.Client(timeout=60).memoize(prefix={tmp_path.name!r})(lambda: 7)
import numpy
has_started, has_forked = threading.Event(), threading.Event()
def delay_import(event, arguments):
    if event == 'import' and arguments[0] == 'numpy.random.mtrand':
        has_started.set()
        has_forked.wait()
sys.addaudithook(delay_import)
threading.Thread(target=lambda: numpy.random).start()
has_started.wait()
if not os.fork():
    signal.alarm(100)
    os._exit(function())
has_forked.set()
sys.exit(os.waitstatus_to_exitcode(os.wait()[1]))"""
    assert subprocess.run([sys.executable, "-c", source], check=False).returncode == 7


@pytest.mark.parametrize("size", [1, 3_000_000])
def test_rewrite_that_keeps_the_size_and_the_time_is_noticed(memoize, size):
    function = memoize(lambda path: (Path(path).read_bytes()[size // 2], uuid.uuid4().hex))
    for value in 1, 2:
        Path("data").write_bytes(bytes(size // 2) + bytes([value]) + bytes(size // 2))
        os.utime("data", ns=(0, 0))
        assert_stored(function, value, "data")


def test_copy_with_the_same_size_and_time_hits_in_another_process(cache, tmp_path):
    source = f"""import stripecache, sys, uuid
@stripecache.Client(timeout=60).memoize(prefix={tmp_path.name!r})
def read_file():
    import wave
    return open('data').read(), uuid.uuid4().hex
print(read_file())"""
    write_amount("first/data", 1)
    shutil.copytree("first", "second")
    command = [sys.executable, "-c", source]
    first, second = (subprocess.check_output(command, cwd=x) for x in ("first", "second"))
    assert first == second


def test_library_that_the_call_loads_is_observed(cache, tmp_path):
    pytest.importorskip("polars")
    source = f"""import stripecache
namespace = {{}}
def read_file(): exec("import polars; print(polars.read_csv('data').item())", namespace)
cache = stripecache.Client(timeout=60)
cache.memoize(prefix={tmp_path.name!r}, ignore=['namespace', 'exec'])(read_file)()"""
    outputs = []
    for amount in 1, None, 2:
        if amount:
            write_amount("data", amount)
        outputs.append(subprocess.check_output([sys.executable, "-c", source], text=True))
    assert outputs == ["1\n", "", "2\n"]


@pytest.mark.parametrize("call", ["read_file()", "asyncio.run(read_in_task())"])
def test_call_during_an_import_is_observed(cache, tmp_path, call):
    Path("report.py").write_text(f"""import asyncio, stripecache
@stripecache.Client(timeout=60).memoize(prefix={tmp_path.name!r})
def read_file(): return open('data').read()
async def read_data(): return open('data').read()
@stripecache.AsyncClient(timeout=60).memoize(prefix={tmp_path.name!r})
async def read_in_task(): return await asyncio.create_task(read_data())
print({call}, end='')""")
    for text in "a", "b":
        Path("data").write_text(text)
        assert subprocess.check_output([sys.executable, "-c", "import report"], text=True) == text


def test_source_that_a_warning_reads_is_no_input(cache, tmp_path):
    Path("job.py").write_text(f"""import stripecache, uuid, warnings
@stripecache.Client(timeout=60).memoize(prefix={tmp_path.name!r})
def run(): return warnings.warn('slow'), uuid.uuid4()
print(run())""")
    first = subprocess.check_output([sys.executable, "job.py"])
    os.utime("job.py", ns=(0, 0))
    assert subprocess.check_output([sys.executable, "job.py"]) == first


def test_duckdb_database_is_a_file_also_while_it_is_open(memoize):
    duckdb = pytest.importorskip("duckdb")
    function = memoize(
        define_function("duckdb", "duckdb.connect(path).sql('from t').fetchone()[0]")
    )
    for amount in 1, 2:
        with duckdb.connect("sales.db") as connection:
            connection.sql(f"create or replace table t as select {amount}; checkpoint")
            assert_stored(function, amount, "sales.db")
        assert_stored(function, amount, "sales.db")


def test_callers_with_different_files_at_one_path_both_hit(memoize):
    function, results = memoize(read_amount), {}
    for amount in 1, 2:
        write_amount(f"{amount}.csv", amount)
    for amount in 1, 2, 1, 2:
        shutil.copy2(f"{amount}.csv", "private.csv")
        result = function("private.csv")
        assert result[0] == amount and results.setdefault(amount, result) == result


@pytest.mark.parametrize("method", ["refresh", "delete"])
def test_refresh_and_delete_discard_the_results_of_all_file_versions(cache, memoize, method):
    function = memoize(read_amount)
    write_amount("data", 1)
    shutil.copy2("data", "backup")
    old_result = function("data")
    write_amount("data", 2)
    if method == "refresh":
        assert function.refresh("data") == function("data")
    else:
        cache.delete(function.get_key("data"))
        assert_stored(function, 2, "data")
    shutil.copy2("backup", "data")
    assert assert_stored(function, 1, "data") != old_result


def test_index_keeps_a_bounded_number_of_results(cache, memoize, monkeypatch):
    monkeypatch.setattr("stripecache._memoize.result_index.MAX_RESULT_COUNT", 2)
    function = memoize(read_amount)
    for amount in range(4):
        write_amount("data", amount)
        assert_stored(function, amount, "data")
    result_keys = cache.list_keys(function.get_key("data") + "/")
    assert len(result_keys) == 2
    with pytest.raises(stripecache.DecodeError, match="call the function"):
        cache.get_object(function.get_key("data"))
    for key in result_keys:  # As after an eviction.
        cache.delete(key)
    assert_stored(function, 3, "data")


@pytest.mark.parametrize("writer", WRITERS)
@pytest.mark.parametrize("has_other_thread", [False, True])
def test_output_file_does_not_prevent_a_hit(memoize, exit_stack, writer, has_other_thread):
    if has_other_thread:
        exit_stack.enter_context(ThreadPoolExecutor(1)).submit(int).result()
    modules, statements = WRITERS[writer]
    function = memoize(define_function(modules, "1", statements))
    result = assert_stored(function, 1, "output")
    function.refresh("output")  # Now the output exists before the call.
    result = function("output")
    subprocess.run(["rm", "-r", "output"], check=True)
    assert function("output") == result


@pytest.mark.parametrize("writer", WRITERS)
def test_temporary_file_does_not_prevent_a_hit(memoize, writer):
    modules, statements = WRITERS[writer]
    statements = f"with tempfile.TemporaryDirectory() as root: path = root + '/a'; {statements}"
    assert_stored(memoize(define_function(f"{modules}, tempfile", "1", statements)), 1, "")


def test_input_behind_a_temporary_link_or_copy_counts(memoize, tmp_path):
    def read_indirectly(make_file, path):
        with tempfile.TemporaryDirectory() as directory:
            make_file(path, f"{directory}/data")
            return read_amount(f"{directory}/data")

    for make_file in os.symlink, shutil.copy:
        for amount in 1, 2:
            write_amount("data", amount)
            assert_stored(memoize(read_indirectly), amount, make_file, str(tmp_path / "data"))


def test_output_beside_the_listed_inputs_does_not_prevent_a_hit(memoize):
    modules, expression = DIRECTORY_READERS["glob"]
    statements = f"total = {expression}; open(path + '/total.txt', 'w').write(str(total))"
    function = memoize(define_function(modules, "total", statements))
    write_amount("sales/a.csv", 1)
    result = assert_stored(function, 1, "sales")
    os.remove("sales/total.txt")
    assert function("sales") == result
    write_amount("sales/b.csv", 2)
    assert_stored(function, 3, "sales")


def test_file_that_the_call_creates_on_demand_counts_once_it_is_edited(memoize):
    @memoize
    def read_or_create(path):
        if not os.path.exists(path):
            write_amount(path, 1)
        return read_amount(path)

    assert_stored(read_or_create, 1, "data")
    write_amount("data", 22)
    assert_stored(read_or_create, 22, "data")


def test_call_that_consumes_its_files_is_computed_again(memoize):
    @memoize
    def empty_directory(path):
        return [os.remove(f"{path}/{name}") or name for name in os.listdir(path)]

    write_amount("inbox/a", 1)
    assert [empty_directory("inbox"), empty_directory("inbox")] == [["a"], []]


@pytest.mark.parametrize("change", ["echo amount 2 >sales/a.csv", "echo amount 1 >sales/b.csv"])
def test_file_that_changes_during_the_call_prevents_storing(cache, memoize, caplog, change):
    modules, expression = DIRECTORY_READERS["glob"]
    function = memoize(
        define_function(modules, "total", f"total = {expression}; os.system({change!r})")
    )
    write_amount("sales/a.csv", 1)
    assert function("sales")[0] == 1 and cache.stat(function.get_key("sales")) is None
    assert "changed after the call had read it" in caplog.text
    assert function("sales")[0] == 2


def test_file_that_an_unrelated_thread_writes_is_an_input(memoize):
    has_started, has_written = threading.Event(), threading.Event()

    def read_later(path):
        has_started.set()
        assert has_written.wait(60)
        return read_amount(path)

    function = memoize(read_later, ignore=["has_started", "has_written"])
    with ThreadPoolExecutor(1) as executor:
        executor.submit(lambda: (has_started.wait(60), write_amount("data", 1), has_written.set()))
        assert function("data")[0] == 1
    write_amount("data", 2)
    assert_stored(function, 2, "data")


def test_ignore_omits_the_files_of_a_pattern(memoize, tmp_path):
    function = memoize(read_amount, ignore=[f"{tmp_path}/logs/*"])
    write_amount("logs/a", 1)
    result = function("logs/a")
    write_amount("logs/a", 22)
    assert function("logs/a") == result


@pytest.mark.parametrize("is_inner_stored", [False, True], ids=["computed", "hit"])
@pytest.mark.parametrize("uses_thread", [False, True])
@pytest.mark.parametrize("reader", ["glob", "polars"])
def test_files_of_an_inner_call_count(memoize, reader, uses_thread, is_inner_stored):
    inner = memoize(define_function(*DIRECTORY_READERS[reader]))

    @memoize
    def outer(path):
        with ThreadPoolExecutor(1) as executor:
            result = executor.submit(inner, path).result() if uses_thread else inner(path)
        return result[0], uuid.uuid4().hex

    for name, amount, total in ("a", 1, 1), ("a", 2, 2), ("b", 2, 4):
        write_amount(f"sales/{name}.csv", amount)
        if is_inner_stored:
            inner("sales")
        assert_stored(outer, total, "sales")


@pytest.mark.parametrize("pool", ["thread", "fork", "spawn"])
def test_files_that_workers_read_count(memoize, tmp_path, pool):
    pandas = pytest.importorskip("pandas")

    @memoize
    def read_in_worker(path):
        executor = (
            ThreadPoolExecutor(1)
            if pool == "thread"
            else ProcessPoolExecutor(1, multiprocessing.get_context(pool))
        )
        with executor:
            return int(executor.submit(pandas.read_csv, path).result().amount[0]), uuid.uuid4().hex

    for amount in 1, 2:
        write_amount("data", amount)
        assert_stored(read_in_worker, amount, "data")
    result = read_in_worker(tmp_path / "data")
    with contextlib.chdir("/"):
        assert read_in_worker(tmp_path / "data") == result


def test_concurrent_calls_depend_only_on_their_own_files(memoize):
    barrier = threading.Barrier(2)

    def read_together(path):
        barrier.wait(60)
        with tempfile.NamedTemporaryFile() as file:
            shutil.copy(path, file.name)
            result = read_amount(file.name)
            barrier.wait(60)
        return result

    function = memoize(read_together)
    for amount in 1, 2:
        write_amount(str(amount), amount)
    with ThreadPoolExecutor(2) as executor:
        results = list(executor.map(function, "12"))
    barrier.abort()  # A computation would raise.
    for index, path in enumerate("12"):
        os.rename("21"[index], "hidden")
        assert function(path) == results[index]
        os.rename("hidden", "21"[index])


@pytest.mark.parametrize("reader", ["open", "polars"])
@pytest.mark.parametrize("kind", ["coroutine", "task", "thread", "blocking"])
def test_async_client_observes_files(cache, tmp_path, reader, kind):
    read_file = define_function(*FILE_READERS[reader])

    async def read_in_coroutine(path):
        await asyncio.sleep(0)
        return read_file(path)

    async def read_in_task(path):
        return await asyncio.create_task(read_in_coroutine(path))

    async def read_in_thread(path):
        return await asyncio.to_thread(read_file, path)

    async def run_calls():
        functions = {"coroutine": read_in_coroutine, "task": read_in_task, "thread": read_in_thread}
        async with stripecache.AsyncClient(timeout=60) as client:
            function = client.memoize(prefix=tmp_path.name)(functions.get(kind, read_file))
            for amount in 1, 2:
                write_amount("data", amount)
                results = await asyncio.gather(*(function("data") for _ in range(4)))
                assert results[0][0] == amount and len(set(results)) == 1

    asyncio.run(run_calls())


def test_lazy_frame_argument_follows_its_files(memoize, caplog):
    polars = pytest.importorskip("polars")
    function = memoize(lambda plan: (plan.collect()["amount"].sum(), uuid.uuid4().hex))
    write_amount("sales/a.csv", 1)
    old_plan = polars.scan_csv("sales/*.csv")
    old_plan.collect()
    assert_stored(function, 1, old_plan)
    write_amount("sales/b.csv", 2)
    function(old_plan)
    assert_stored(function, 3, polars.scan_csv("sales/*.csv"))


def test_dask_frame_argument_follows_its_files(memoize):
    dd, pandas = pytest.importorskip("dask.dataframe"), pytest.importorskip("pandas")
    function = memoize(lambda frame: (int(frame.amount.sum().compute()), uuid.uuid4().hex))
    os.mkdir("sales")
    for name, amount, total in ("a", 1, 1), ("a", 2, 2), ("b", 2, 4):
        pandas.DataFrame({"amount": [amount]}).to_parquet(f"sales/{name}.parquet")
        assert_stored(function, total, dd.read_parquet("sales"))


CACHE_READERS = {
    "file": ("pandas, fsspec", "pandas.read_parquet(path + '/a.parquet').amount.sum()"),
    "pandas": ("pandas, fsspec", "pandas.read_parquet(path).amount.sum()"),
    "dask": ("dask.dataframe", "dask.dataframe.read_parquet(path).amount.sum().compute()"),
    "duckdb": (
        "duckdb, fsspec",
        "(c := duckdb.connect()).register_filesystem(fsspec.filesystem('stripecache')) or "
        "c.sql(f\"select sum(amount) from '{path}/*.parquet'\").fetchone()[0]",
    ),
}


@pytest.mark.parametrize("reader", CACHE_READERS)
def test_result_follows_the_versions_of_files_in_the_cache(memoize, reader):
    function = memoize(define_function(*CACHE_READERS[reader]))
    outer = memoize(lambda path: (function(path)[0], uuid.uuid4().hex))
    pandas, path = pytest.importorskip("pandas"), f"stripecache://{uuid.uuid4().hex}"
    pytest.importorskip("pyarrow")
    for name, amount, total in ("a", 1, 1), ("a", 2, 2), ("b", 2, 2 if reader == "file" else 4):
        pandas.DataFrame({"amount": [amount]}).to_parquet(f"{path}/{name}.parquet")
        assert_stored(function, total, path)
        assert_stored(outer, total, path)


@pytest.mark.parametrize("options", ["", ", partition_cols=['day']"])
def test_output_in_the_cache_does_not_prevent_a_hit(cache, memoize, options):
    statements = f"pandas.DataFrame({{'day': [1], 'amount': [1]}}).to_parquet(path{options})"
    expression = "pandas.read_parquet(path).amount[0]"
    function = memoize(define_function("pandas, pyarrow, fsspec", expression, statements))
    directory = uuid.uuid4().hex
    result = assert_stored(function, 1, f"stripecache://{directory}/a")
    assert_stored(function, 1, f"stripecache://{directory}/b")
    assert function(f"stripecache://{directory}/a") == result


def read_with_program(day, scale=1):
    output = subprocess.check_output(f"cat sales/{day}/*.csv", shell=True, text=True)
    return scale * sum(map(int, output.split()[1::2])), uuid.uuid4().hex


@pytest.mark.parametrize(
    "inputs",
    [
        "sales",
        [Path("sales/1/a.csv"), "sales/1/b.csv"],
        lambda day: f"sales/{day}",
        lambda scale, day: (f"sales/{day}/*.csv" for _ in range(scale)),
        lambda *arguments: ["sales/**/*.csv"],
    ],
    ids=["directory", "files", "function", "default", "recursive_pattern"],
)
def test_declared_inputs_count(memoize, inputs):
    inner = memoize(read_with_program, inputs=inputs)
    outer = memoize(lambda day: (inner(day)[0], uuid.uuid4().hex))
    for name, amount, total in ("a", 1, 1), ("a", 2, 2), ("b", 2, 4):
        write_amount(f"sales/1/{name}.csv", amount)
        assert_stored(inner, total, 1)
        assert_stored(outer, total, 1)


def test_declared_pattern_omits_other_files(memoize):
    function = memoize(read_with_program, inputs="sales/1/*.csv")
    write_amount("sales/1/a.csv", 1)
    result = function(1)
    write_amount("sales/1/notes.txt", 1)
    assert function(1) == result


@pytest.mark.parametrize("suffix", ["", "/a", "/*"])
def test_declared_url_counts(cache, memoize, suffix):
    directory = uuid.uuid4().hex
    inputs = f"stripecache://{directory}{suffix}"
    function = memoize(lambda: (cache.get(f"{directory}/a"), uuid.uuid4().hex), inputs=inputs)
    assert_stored(function, None)
    for value in b"1", b"2":
        cache.set(f"{directory}/a", value)
        assert_stored(function, value)


@pytest.mark.parametrize(
    "inputs, error, message",
    [
        (7, TypeError, "must contain paths"),
        ([""], ValueError, "invalid path"),
        ("s3://sales/a", ValueError, "only local paths"),
    ],
)
def test_invalid_inputs_are_rejected(memoize, inputs, error, message):
    with pytest.raises(error, match=message):
        memoize(read_amount, inputs=inputs)
    with pytest.raises(error, match=message):
        memoize(read_amount, inputs=lambda: inputs)("data")


def test_each_method_of_the_native_client_is_recorded_or_reads_no_file():
    """A new method that the file system calls would otherwise hide its files from memoize."""
    methods = {x for x in vars(_native.Client) if not x.startswith(("_", "start_"))}
    batches = {"delete_prefix", "get_dataset_store", "get_many", "set_many"}
    unrecorded = {"describe_token", "get_counters", "get_statistics", "read_or_acquire_lease"}
    assert methods - unrecorded - batches - OPERATIONS_BY_METHOD.keys() == set()
