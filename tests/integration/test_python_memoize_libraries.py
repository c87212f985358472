"""Memoized functions that use analytics libraries, as scripts do."""

import pytest

import stripecache

HEADER = "import numpy as np, pandas as pd\n"
SALES = "sales = pd.DataFrame({'day': [1, 2], 'amount': [VALUE, 5]})\n"

# The required library, statements in which VALUE is 1 or 2, and an expression that depends on it.
SCRIPTS = {
    "global_frame": ("pandas", SALES, "sales.groupby('day').amount.sum()"),
    "grouped_frame": ("pandas", SALES + "groups = sales.groupby('day')", "groups.amount.sum()"),
    "frame_attribute": ("pandas", "frame = pd.DataFrame()\nframe.name = VALUE", "frame.name"),
    "frame_subclass": (
        "pandas",
        "class Sales(pd.DataFrame): pass\nsales = Sales({'a': [VALUE]})",
        "sales['a'].sum()",
    ),
    "query_variable": ("pandas", "LIMIT = VALUE", "pd.DataFrame({'a': [2]}).query('a > @LIMIT')"),
    "categories": (
        "pandas",
        "dtypes = {'a': pd.CategoricalDtype([VALUE, 3]), 'b': pd.Int64Dtype()}",
        "pd.DataFrame({'a': [3], 'b': [1]}).astype(dtypes).a.cat.categories",
    ),
    "offset": ("pandas", "step = pd.offsets.MonthEnd(VALUE)", "pd.Timestamp('2026') + step"),
    "period": ("pandas", "month = pd.Period('2026-0VALUE')", "month"),
    "time_zone": (
        "pandas",
        "times = pd.to_datetime([0], utc=True).tz_convert('Etc/GMT+VALUE')",
        "times.hour",
    ),
    "accessor": (
        "pandas",
        "@pd.api.extensions.register_series_accessor('sample_tax')\n"
        "class Tax:\n def __init__(self, series): self.total = series.sum() * VALUE",
        "pd.Series([1]).sample_tax.total",
    ),
    "vectorize": ("numpy", "scale = np.vectorize(lambda x: x * VALUE)", "scale([1])"),
    "vectorize_with_types": (
        "numpy",
        "scale = np.vectorize(lambda x: x * VALUE, otypes=[int])",
        "scale([1])",
    ),
    "seed": ("numpy", "SEED = VALUE", "np.random.seed(SEED), np.random.rand()"),
    "masked_array": ("numpy", "values = np.ma.masked_equal([1, 2], VALUE)", "values"),
    "distribution": ("scipy", "from scipy import stats\nd = stats.norm(VALUE)", "d.cdf(0)"),
    "settings": (
        "pydantic_settings",
        "import os\nos.environ['SAMPLE_RATE'] = 'VALUE'\n"
        "class Settings(pydantic_settings.BaseSettings, env_prefix='sample_'): rate: int",
        "Settings().rate",
    ),
    "explicit_zero": (
        "scipy",
        "from scipy import sparse\n"
        "matrix = sparse.csr_matrix(([0] * VALUE, range(VALUE), [0, VALUE]), (1, 2))",
        "matrix.nnz",
    ),
    "expression": (
        "polars",
        "condition = polars.col('a') > VALUE",
        "polars.DataFrame({'a': [2]}).filter(condition)",
    ),
    "unused_dictionary_entry": (
        "pyarrow",
        "names = pyarrow.array(['a', 'VALUE']).dictionary_encode()[:1]",
        "names.to_pandas().value_counts()",
    ),
    "lazy_frame": ("polars", "sales = polars.LazyFrame({'a': [VALUE]})", "sales.collect()"),
    "table_in_sql": ("duckdb", SALES, "duckdb.sql('SELECT * FROM sales').fetchall()"),
    "global_sql": ("duckdb", SALES + "SQL = 'from sales'", "duckdb.connect().execute(SQL).df()"),
    "renamed_sql": ("duckdb", SALES + "from duckdb import sql as run", "run('from sales').df()"),
    "formatted_table_name": (
        "duckdb",
        "sales_2026 = pd.DataFrame({'a': [VALUE]})\nYEAR = 2026",
        "duckdb.sql(f'select * from sales_{YEAR}').df()",
    ),
    "table_name_in_array": (
        "duckdb",
        SALES + "TABLES = np.array(['sales'])",
        "duckdb.sql(f'select * from {TABLES[0]}').df()",
    ),
    "progress_bar": ("tqdm", "days = tqdm.tqdm([VALUE], disable=True)", "list(days)"),
    "unknown_sql": ("duckdb", SALES, "duckdb.sql(b'from sales'.decode()).df()"),
    "dataset": ("xarray", "data = xarray.Dataset({'a': ('x', [VALUE])}, {'x': [0]})", "data.a"),
    "dask_array": ("dask.array", "x = dask.array.from_array(np.ones(3)) * VALUE", "x.compute()"),
    "chunked_array": ("xarray", "x = xarray.DataArray([VALUE, 0]).chunk(1)", "x.sum().values"),
    "json_decoder": ("json", "x = json.JSONDecoder(parse_int=lambda _: VALUE)", "x.decode('0')"),
    "joblib_pool": (
        "joblib",
        "pool = joblib.Parallel(2, prefer='threads')",
        "pool([joblib.delayed(abs)(VALUE)])",
    ),
    "arrow_dataset": (
        "pyarrow.dataset",
        "data = pyarrow.dataset.dataset(pyarrow.table({'a': [VALUE]}))",
        "data.to_table()",
    ),
    "graph": ("networkx", "graph = networkx.path_graph(VALUE)", "graph.edges, graph.degree"),
    "neighbors": (
        "sklearn.neighbors",
        "tree = sklearn.neighbors.KDTree([[VALUE]])",
        "tree.query([[0]])",
    ),
    "delayed": ("dask", "get_value = dask.delayed(lambda: VALUE)", "get_value().compute()"),
}


@pytest.mark.filterwarnings("ignore:registration of accessor")
@pytest.mark.parametrize("name", SCRIPTS)
def test_script_gets_its_own_result_and_shares_it(shared_cluster, name):
    library, statements, expression = SCRIPTS[name]
    pytest.importorskip(library)
    source = f"{HEADER}import {library}\n{statements}\ndef run_job(): return str(({expression}))"
    results = []
    with stripecache.Client(shared_cluster.address, timeout=60) as cache:
        for value, is_stored in ("1", False), ("2", False), ("1", True):
            namespace = {"__name__": "__main__"}
            exec(source.replace("VALUE", value), namespace)
            run_job = cache.memoize(version=name)(namespace["run_job"])
            assert (cache.stat(run_job.get_key()) is not None) == is_stored
            results.append(run_job())
            assert results[-1] == namespace["run_job"]()
    assert results[0] == results[2] != results[1]


def test_polars_sql_reads_a_variable_of_the_caller(shared_cluster):
    pl = pytest.importorskip("polars")
    cache = stripecache.Client(shared_cluster.address, timeout=60)
    run_query = cache.memoize(lambda text: pl.sql(text).collect().item())
    for amount in 1, 2:
        sales = pl.DataFrame({"amount": [amount]})
        assert run_query("select * from sales") == sales.item()


def test_function_that_a_library_hides_is_refused():
    np, pl = pytest.importorskip("numpy"), pytest.importorskip("polars")
    get_key = stripecache.Client("127.0.0.1:1").memoize(lambda operation: None).get_key
    for operation in np.frompyfunc(abs, 1, 1), pl.col("a").map_batches(abs):
        with pytest.raises(TypeError, match="argument 'operation' cannot be hashed"):
            get_key(operation)


def test_generator_of_a_distribution_counts_only_for_sampling():
    stats = pytest.importorskip("scipy.stats")
    cache, distributions = stripecache.Client("127.0.0.1:1"), [stats.norm(), stats.norm()]
    for seed, distribution in enumerate(distributions):
        distribution.random_state = seed
    for function, key_count in (lambda x: x.cdf(0), 1), (lambda x: x.rvs(), 2):
        assert len(set(map(cache.memoize(function).get_key, distributions))) == key_count


def test_method_of_a_pydantic_model(shared_cluster):
    class Order(pytest.importorskip("pydantic").BaseModel):
        amount: int

        @stripecache.Client(shared_cluster.address, timeout=60).memoize
        def get_amount(self):
            return self.amount

    assert [Order(amount=amount).get_amount() for amount in (1, 2)] == [1, 2]
