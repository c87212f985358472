"""What does not change a key, key_policy="declared", and explain_key."""

import asyncio
import decimal
import importlib.util
import json
import sqlite3
import subprocess
import sys
import uuid

import pytest

import stripecache

LIBRARIES = (
    *("numpy", "scipy.stats", "pandas", "pyarrow.dataset", "polars", "duckdb", "dask.array"),
    *("dask.dataframe", "distributed", "xarray", "zarr", "sklearn.pipeline", "matplotlib.pyplot"),
    *("joblib", "fsspec", "sqlalchemy", "IPython", "stripecache.filesystem"),
)
PANDAS_OPTIONS = "pandas.set_option('mode.string_storage', 'pyarrow', 'display.max_rows', 3)"
NUMPY_OPTIONS = "numpy.seterr(all='raise'); numpy.set_printoptions(2)"
DECIMAL_OPTIONS = "decimal.getcontext().prec = 3"
# The module, an expression, and statements that cannot affect it.
UNRELATED_STATEMENTS = {
    "arithmetic": ("os", "number + 1", [PANDAS_OPTIONS, NUMPY_OPTIONS, DECIMAL_OPTIONS]),
    "text": ("json", "json.dumps(str(number))", [PANDAS_OPTIONS, NUMPY_OPTIONS, DECIMAL_OPTIONS]),
    "sqlite": ("sqlite3", "sqlite3.connect('').execute('select 1').fetchall()", [PANDAS_OPTIONS]),
    "numpy": ("numpy", "str(numpy.ones(number))", [PANDAS_OPTIONS, DECIMAL_OPTIONS]),
    "polars": ("polars", "polars.Series([number]).sum()", [PANDAS_OPTIONS]),
    "pyarrow": ("pyarrow", "pyarrow.array([number])", [PANDAS_OPTIONS]),
    "duckdb": ("duckdb", "duckdb.connect().sql('select 1').fetchall()", [PANDAS_OPTIONS]),
    "csv": ("csv", "list(csv.reader(['a']))", []),
    "dask": ("dask.array", "dask.array.ones(number).sum().compute()", []),
    "pandas": (
        "pandas",
        "pandas.DataFrame({'a': [number]}).query('a > 0')",
        [
            "pandas.options.mode.chained_assignment = None",
            "pandas.options.display.max_rows = 3",
            "pandas.options.compute.use_bottleneck = False",
        ],
    ),
}


@pytest.fixture
def cache(shared_cluster):
    with stripecache.Client(shared_cluster.address, timeout=60) as client:
        yield client


def define_function(source, **variables):
    namespace = {"__name__": "__main__", **variables}
    exec(source, namespace)
    return namespace["run"]


@pytest.mark.parametrize("name", UNRELATED_STATEMENTS)
def test_unrelated_imports_and_options_keep_the_key(shared_cluster, tmp_path, name):
    module, expression, statements = UNRELATED_STATEMENTS[name]
    pytest.importorskip(module)
    libraries = [x for x in LIBRARIES if importlib.util.find_spec(x.partition(".")[0])]
    if "fsspec" not in libraries:
        libraries.remove("stripecache.filesystem")
    settings = f"import decimal, {', '.join(libraries)}\n" + "\n".join(statements)
    (tmp_path / "settings.py").write_text(settings)
    source = f"""import json, stripecache, {module}
table = [1]
@stripecache.Client({shared_cluster.address!r}, timeout=60).memoize
def run(number): return {expression}
print(json.dumps([run.explain_key(1), run.get_key(1)]))
import settings
print(json.dumps([run.explain_key(1), run.get_key(1)]))"""
    output = subprocess.check_output([sys.executable, "-c", source], cwd=tmp_path)
    before, after = map(json.loads, output.splitlines())
    assert before == after


@pytest.mark.parametrize("count", [1, 100])
def test_decimal_context_counts_for_a_decimal_argument(cache, count):
    divide = cache.memoize(lambda numbers: str(numbers[0] / 3))
    for precision in 28, 3:
        with decimal.localcontext(prec=precision):
            assert divide([decimal.Decimal(1)] * count) == "0." + "3" * precision


@pytest.mark.parametrize(
    "expression",
    ["frame.sum()", "table.to_pandas()", "pickle.loads(b'')", "cache.get_object('a')", "hidden.a"],
)
def test_pandas_options_count_for_code_that_can_get_a_frame(cache, expression):
    pandas = pytest.importorskip("pandas")
    variables = {"cache": cache, "frame": pandas.DataFrame(), "table": None, "hidden": None}
    function = define_function(f"import pickle\ndef run(): return {expression}", **variables)
    get_key = cache.memoize(ignore=["hidden"] if "hidden" in expression else [])(function).get_key
    key = get_key()
    with pandas.option_context("mode.chained_assignment", "raise"):
        assert get_key() != key


QUERY_FUNCTION = """import uuid
def scale(number): return number * RATE
def run(day, factor=1):
    return connection.execute("select ?", [scale(day) * factor]).fetchone()[0], uuid.uuid4()"""


@pytest.fixture
def connection():
    connection = sqlite3.connect(":memory:", check_same_thread=False)
    yield connection
    connection.close()


def test_declared_policy_accepts_a_connection_and_the_error_names_it(cache, connection):
    function = define_function(QUERY_FUNCTION, connection=connection, RATE=2)
    with pytest.raises(TypeError, match='key_policy="declared"'):
        cache.memoize(function)(1)
    declared = cache.memoize(key_policy="declared")(function)
    assert declared(1) == declared(day=1, factor=1) and declared(2)[0] == 4
    refreshed = declared.refresh(1)
    assert declared(1) == refreshed
    outer = cache.memoize(lambda day: (declared(day), uuid.uuid4()))
    assert outer(1) == outer(1)

    async def call_function():
        async with stripecache.AsyncClient(cache._address, timeout=60) as client:
            return await client.memoize(key_policy="declared")(function)(1)

    assert asyncio.run(call_function()) == refreshed


@pytest.mark.parametrize(
    ("module", "setup", "query"),
    [
        ("duckdb", "duckdb.connect()", "session.sql('select 7').fetchone()[0]"),
        (
            "sqlalchemy",
            "sqlalchemy.create_engine('sqlite://')",
            "session.connect().exec_driver_sql('select 7').scalar()",
        ),
        # As a Spark session does, it holds a socket to another process.
        (
            "socket",
            "types.SimpleNamespace(gateway=socket.socketpair())",
            "len(session.gateway) + 5",
        ),
    ],
)
def test_declared_policy_accepts_a_global_session_of_a_library(cache, module, setup, query):
    pytest.importorskip(module)
    function = define_function(
        f"import types, uuid, {module}\nsession = {setup}\ndef run(): return {query}, uuid.uuid4()"
    )
    with pytest.raises(TypeError, match='key_policy="declared"'):
        cache.memoize(function)()
    declared = cache.memoize(key_policy="declared")(function)
    assert declared() == declared() and declared()[0] == 7


def test_declared_key_has_only_the_declared_parts(cache):
    def get_keys(source=QUERY_FUNCTION, rate=2, day=1, **options):
        function = cache.memoize(key_policy="declared", **options)(
            define_function(source, RATE=rate)
        )
        return function.get_key(day), cache.memoize(lambda: function(day)).get_key()

    keys = get_keys()
    assert get_keys(rate=3) == get_keys(QUERY_FUNCTION.replace("* RATE", "+ RATE")) == keys
    for other_keys in (
        get_keys(QUERY_FUNCTION.replace("select ?", "select -?")),
        get_keys(QUERY_FUNCTION.replace("factor=1", "factor=2")),
        get_keys(day=2),
        get_keys(version=2),
        get_keys(inputs="/data"),
    ):
        assert other_keys[0] != keys[0] and other_keys[1] != keys[1]


def test_declared_policy_hashes_objects_and_functions_in_arguments(cache, connection):
    class Report:
        def __init__(self, rate):
            self.rate = rate

        @cache.memoize(key_policy="declared")
        def run(self, convert):
            return connection.execute("select ?", [convert(self.rate)]).fetchone()[0]

    def make_converter(factor):
        return lambda number: number * factor

    cases = (1, 1), (2, 1), (2, 3)
    assert [Report(rate).run(make_converter(x)) for rate, x in cases] == [1, 2, 6]
    assert "argument self" in Report(1).run.explain_key(abs)


def test_declared_policy_follows_only_the_declared_files(cache, tmp_path):
    @cache.memoize(key_policy="declared", inputs=lambda directory: directory / "a")
    def read_files(directory):
        return (directory / "a").read_text() + (directory / "b").read_text()

    for texts, expected in ("11", "11"), (" 2", "11"), ("3 ", "32"):
        for name, text in zip("ab", texts, strict=True):
            if text.strip():
                (tmp_path / name).write_text(text)
        assert read_files(tmp_path) == expected


def test_unknown_key_policy_is_rejected(cache):
    with pytest.raises(ValueError, match="key_policy must be 'inferred' or 'declared', not 'all'"):
        cache.memoize(key_policy="all")


EXPLAINED_FUNCTION = """import decimal, os, numpy
RATE, TABLE = 2, [1]
def scale(number): return decimal.Decimal(number) * RATE
def run(day, rows): return scale(day) + numpy.sum(TABLE), os.environ.get("REGION")"""


@pytest.mark.parametrize(
    "old, new, part",
    [
        ("= 2,", "= 3,", "variable RATE"),
        ("[1]", "[1, 2]", "variable TABLE"),
        ("* RATE", "+ RATE", "code __main__.scale"),
        ("day=1", "day=2", "argument day"),
        ("rows=[]", "rows=[[1], {}]", "argument rows"),
        ("version=1", "version=2", "version"),
        ("prec=28", "prec=3", "option decimal.context"),
        ("north", "south", "environment variable REGION"),
    ],
)
def test_explanations_differ_in_the_part_that_changed(cache, monkeypatch, old, new, part):
    numpy = pytest.importorskip("numpy")
    source = f"""{EXPLAINED_FUNCTION}
monkeypatch.setenv("REGION", "north")
with decimal.localcontext(prec=28):
    run = cache.memoize(version=1)(run).explain_key(day=1, rows=[])"""
    first, second = (
        define_function(x, cache=cache, monkeypatch=monkeypatch)
        for x in (source, source.replace(old, new))
    )
    assert {name for name, _ in first.items() ^ second.items()} == {part}
    assert numpy.__version__ in first["package numpy"]
