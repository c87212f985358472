"""Two processes that configure a library differently each get their own memoized result."""

import subprocess
import sys

import pytest

import stripecache

# The module, statements in which VALUE is 1 or 2, and an expression that depends on it.
SCRIPTS = {
    "print_options": ("numpy", "numpy.set_printoptions(VALUE)", "str(numpy.ones(1) / 3)"),
    "percent_format": ("numpy", "numpy.set_printoptions(VALUE)", "'%s' % (numpy.ones(1) / 3)"),
    "f_string": (
        "pandas",
        "pandas.set_option('display.precision', VALUE)",
        "{'report': f'{pandas.Series([1 / 3])}'}",
    ),
    "polars_format": (
        "polars",
        "polars.Config.set_tbl_rows(VALUE)",
        "str(polars.Series(range(9)))",
    ),
    "dialect": (
        "csv",
        "csv.register_dialect('x', delimiter='VALUE')",
        "next(csv.reader(['a1b2c'], 'x'))",
    ),
    "locale": (
        "locale",
        "locale.setlocale(locale.LC_ALL, (0, 'C', 'C.UTF-8')[VALUE])",
        "locale.getencoding()",
    ),
    "user": ("getpass", "os.environ['LOGNAME'] = 'VALUE'", "getpass.getuser()"),
    "time_zone": ("time", "os.environ['TZ'] = 'ABC-VALUE'; time.tzset()", "time.strftime('%z')"),
    "frame_globals": ("inspect", "RATE = VALUE", "inspect.currentframe().f_globals['RATE']"),
    "dask_chunks": (
        "dask.array",
        "dask.config.set({'array.chunk-size': 'VALUEkB'})",
        "dask.array.ones(999).chunks",
    ),
    "dask_config": ("dask", "dask.config.set(rate=VALUE)", "dask.config.get('rate')"),
    "transform_output": (
        "sklearn.preprocessing",
        "sklearn.set_config(transform_output=(0, 'default', 'pandas')[VALUE])",
        "hasattr(sklearn.preprocessing.StandardScaler().fit_transform([[1]]), 'columns')",
    ),
    "plot_style": (
        "matplotlib.figure",
        "matplotlib.rcParams['figure.dpi'] = VALUE",
        "matplotlib.figure.Figure().dpi",
    ),
}
DUCKDB_SCRIPTS = {
    "setting": ("sql('set integer_division = (VALUE = 1)')", "select 1 / 2"),
    "variable": ("sql('set variable rate = VALUE')", "select getvariable('rate')"),
    "macro": ("sql('create macro tax(x) as x * VALUE')", "select tax(1)"),
    "function": ("create_function('tax', lambda x: x * VALUE, [int], int)", "select tax(1)"),
    "schema": ("sql('create schema s; create table s.t as select VALUE')", "from s.t"),
    "table_prefix": ("sql('create table t_2026 as select VALUE')", "from t_{2026}"),
}
FORMATTERS = {
    "str": "str",
    "repr": "repr",
    "template": "'{}'.format",
    "array2string": "numpy.array2string",
    "special_method": "lambda x: x.__str__()",
    "computed_method": "lambda x: getattr(x, '__' + 'rts'[::-1] + '__')()",
    "percent_template": "lambda x, template='%s': template % x",
}
for name, formatter in FORMATTERS.items():
    SCRIPTS[f"formatter_{name}"] = (
        "numpy",
        f"numpy.set_printoptions(VALUE); format_array = {formatter}",
        "format_array(numpy.ones(1) / 3)",
    )
for name, (call, query) in DUCKDB_SCRIPTS.items():
    SCRIPTS[f"duckdb_{name}"] = "duckdb", f"duckdb.{call}", f"duckdb.sql(f{query!r}).fetchall()"


@pytest.mark.parametrize("name", SCRIPTS)
def test_process_gets_the_result_of_its_own_options(shared_cluster, name):
    module, statements, expression = SCRIPTS[name]
    pytest.importorskip(module)
    source = f"""
import os, stripecache, {module}
{statements}
def run_job(): return {expression}
assert stripecache.Client({shared_cluster.address!r}, timeout=60).memoize(run_job)() == run_job()
print(run_job())
"""
    commands = ([sys.executable, "-c", source.replace("VALUE", value)] for value in "12")
    assert len(set(map(subprocess.check_output, commands))) == 2


def test_hit_keeps_the_pending_result_of_duckdb(shared_cluster):
    duckdb = pytest.importorskip("duckdb")
    cache = stripecache.Client(shared_cluster.address, timeout=60)
    run_query = cache.memoize(lambda: duckdb.sql("select 1").fetchall())
    assert run_query() == [(1,)]
    duckdb.execute("select 2")
    assert run_query() + duckdb.fetchall() == [(1,), (2,)]


def test_display_options_do_not_count_for_a_formatted_number(shared_cluster):
    pd, days = pytest.importorskip("pandas"), []

    @stripecache.Client(shared_cluster.address, timeout=60).memoize
    def format_path(day):
        days.append(day)
        return f"{day}.parquet"

    for precision in 1, 2:
        with pd.option_context("display.precision", precision):
            assert format_path(7) == "7.parquet" and days == [7]


def test_display_options_do_not_count_for_str_as_a_data_type(shared_cluster):
    pd, data_types = pytest.importorskip("pandas"), {"day": str}
    cache = stripecache.Client(shared_cluster.address, timeout=60)
    get_key = cache.memoize(lambda: pd.DataFrame({"day": [7]}).astype(data_types)).get_key
    expected_key = get_key()
    with pd.option_context("display.precision", 1):
        assert get_key() == expected_key
