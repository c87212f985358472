"""Inputs that the code of a memoized function does not name, each tested with two processes."""

import subprocess
import sys
from unittest.mock import Mock

import pytest

from stripecache._memoize.inference.duckdb_state import acquire_locks
from stripecache._memoize.inference.library_patches import get_current_scan
from stripecache._memoize.inference.query_arguments import analyze_calls

ARROW_TABLE = "pyarrow.table({'a': [VALUE]})"
FRAME = "pandas.DataFrame({'a': [1, 2, 3]})"
RANGE = "pyarrow.table({'a': range(4)})"
UNKNOWN_TEXT = "def load_text(data): return data.decode()\n"
CHANGE_DIRECTORY = "os.makedirs('VALUE', exist_ok=True)\nos.chdir('VALUE')\n"
SET_TIME_ZONE = "os.environ['TZ'] = 'ABC-VALUE'\ntime.tzset()\n"
ACCESSOR = "class Sales:\n rate = VALUE\n def __init__(self, data): pass\n"
SET_LAYOUT = "matrix = numpy.array([[1, 2], [3, 4]], order=' CF'[VALUE])\n"

# The modules, statements in which VALUE is 1 or 2, and an expression that depends on it.
STORED_CASES = {
    "argparse": (
        "argparse",
        "sys.argv[1:] = ['VALUE']\ndef parse_rate():\n parser = argparse.ArgumentParser()\n"
        " parser.add_argument('rate')\n return parser.parse_args().rate",
        "parse_rate()",
    ),
    "program_name": ("argparse", "sys.argv[0] = 'toolVALUE'", "argparse.ArgumentParser().prog"),
    "computed_environment_name": ("os", "os.environ['RATE'] = 'VALUE'", "os.getenv('ETAR'[::-1])"),
    "environment_read_in_a_thread": (
        "concurrent.futures",
        "os.environ['RATE'] = 'VALUE'\nread_rate = lambda: os.getenv('ETAR'[::-1])",
        "concurrent.futures.ThreadPoolExecutor().submit(read_rate).result()",
    ),
    "input_of_a_stored_inner_call": (
        "os",
        "os.environ['RATE'] = 'VALUE'\n"
        "get_rate = cache.memoize(lambda: os.getenv('ETAR'[::-1]))\nget_rate()",
        "get_rate()",
    ),
    "home_path": (
        "pandas",
        "os.environ['HOME'] = os.getcwd() + '/VALUE'\nos.makedirs('VALUE', exist_ok=True)\n"
        "pandas.Series([VALUE]).to_csv('~/a.csv')",
        "pandas.read_csv('~/a.csv').iloc[0, 1]",
    ),
    "relative_path": (
        "pathlib",
        "os.makedirs('VALUE', exist_ok=True)\nos.chdir('VALUE')\n"
        "pathlib.Path('a').write_text('VALUE')",
        "pathlib.Path('a').read_text()",
    ),
    "unpickled_class": (
        "pickle",
        "class Model:\n def get_rate(self): return VALUE\nDATA = pickle.dumps(Model())",
        "pickle.loads(DATA).get_rate()",
    ),
    "arrow_batches": (
        "pyarrow",
        f"table = pyarrow.Table.from_batches({RANGE}.to_batches(VALUE))",
        "len(table.to_batches())",
    ),
    "polars_chunks": (
        "polars",
        "series = polars.concat([polars.Series([0] * (2 // VALUE))] * VALUE, rechunk=False)",
        "series.n_chunks()",
    ),
    "xarray_encoding": (
        "xarray",
        "data = xarray.Dataset({'a': 0})\ndata.a.encoding['dtype'] = 'iVALUE'",
        "data.a.encoding",
    ),
    "input_of_an_lru_cache_that_another_call_filled": (
        "functools",
        "os.environ['RATE'] = 'VALUE'\n"
        "get_rate = functools.cache(lambda: os.getenv('ETAR'[::-1]))\n"
        "cache.memoize(lambda: get_rate()).refresh()",
        "get_rate()",
    ),
    "patched_method": (
        "json",
        "json.JSONEncoder.default = lambda self, value: VALUE",
        "json.dumps(range(1))",
    ),
    "method_that_a_library_calls": (
        "pandas",
        "pandas.DataFrame.__len__ = lambda self: VALUE",
        "len(pandas.DataFrame())",
    ),
    "yaml_constructor": (
        "yaml",
        "yaml.SafeLoader.add_constructor('!rate', lambda *_: VALUE)",
        "yaml.safe_load('!rate a')",
    ),
    "query_with_computed_variable": (
        "pandas",
        f"{UNKNOWN_TEXT}LIMIT = VALUE",
        f"len({FRAME}.query(load_text(b'a > @LIMIT')))",
    ),
    "formula": (
        "pandas, statsmodels.formula.api",
        "POWER = VALUE",
        f"statsmodels.formula.api.poisson('a ~ I(a ** POWER)', {FRAME}).exog[-1, 1]",
    ),
    "table_name_with_a_suffix": (
        "duckdb, pyarrow",
        f"north_sales = {ARROW_TABLE}\nother = {RANGE}\nREGION = 'north'",
        "duckdb.sql(f'select sum(a) from {REGION}_sales join other using (a)').fetchall()",
    ),
    "unknown_query": (
        "duckdb, pyarrow",
        f"{UNKNOWN_TEXT}sales = {ARROW_TABLE}",
        "duckdb.query(load_text(b'from sales')).fetchall()",
    ),
    "renamed_query_function": (
        "duckdb, pyarrow",
        f"from duckdb import sql as run_query\nsales = {ARROW_TABLE}",
        "duckdb.sql('select 1').fetchall(), run_query(b'from sales'.decode()).fetchall()",
    ),
    "table_name_computed_in_sql": (
        "duckdb, pyarrow",
        f"sales = {ARROW_TABLE}",
        "duckdb.sql(\"from query_table('sal' || 'es')\").fetchall()",
    ),
    "polars_expression_with_a_seed": (
        "polars",
        "order = polars.int_range(99).shuffle(VALUE) + polars.int_range(99).rank()",
        "polars.select(order).rows()",
    ),
    "dict_as_table": (
        "duckdb, numpy",
        "sales = {'a': numpy.array([VALUE])}",
        "duckdb.sql('from sales').fetchall()",
    ),
    "relation_with_subquery": (
        "duckdb, pyarrow",
        f"allowed, rows = {ARROW_TABLE}, {RANGE}",
        "duckdb.from_arrow(rows).filter('a in (from allowed)').fetchall()",
    ),
    "relation_with_setting": (
        "duckdb, pyarrow.parquet",
        "duckdb.sql('set integer_division = (VALUE = 1)')\n"
        f"pyarrow.parquet.write_table({RANGE}, 'a')",
        "duckdb.read_parquet('a').project('a / 2').fetchall()",
    ),
    "unlisted_duckdb_setting": (
        "duckdb",
        "duckdb.sql('set arrow_large_buffer_size = (VALUE = 1)')",
        "duckdb.sql(\"select 'a'\").arrow().schema.types",
    ),
    "polars_seed_in_the_function": (
        "polars",
        "SEED = VALUE",
        "polars.set_random_seed(SEED), polars.Series(range(99)).shuffle().to_list()",
    ),
    "dask_seed_in_the_function": (
        "dask.array",
        "SEED = VALUE\ndask.array.random.seed(os.getpid())",
        "dask.array.random.seed(SEED), dask.array.random.random(2).compute().tolist()",
    ),
    "type_of_a_duckdb_variable": (
        "duckdb",
        "duckdb.sql('set variable rate = 1::' + ['int', 'varchar'][VALUE - 1])",
        "duckdb.sql(\"select getvariable('rate')\").fetchall()",
    ),
    "builtin_arrow_function": (
        "pyarrow.compute",
        "RATE = VALUE",
        "pyarrow.compute.call_function('abs', [RATE])",
    ),
    "builtin_arrow_aggregates": (
        "pyarrow",
        f"sales = {ARROW_TABLE}",
        "sales.group_by('a').aggregate([('a', 'list'), ([], 'count_all')]).to_pylist()",
    ),
    "arguments_in_yaml": ("yaml", "sys.argv[1:] = ['VALUE']", "yaml.safe_dump(sys.argv)"),
    "patched_class_of_a_submodule": (
        "pandas",
        "pandas.core.groupby.SeriesGroupBy.sum = lambda self: VALUE",
        f"{FRAME}.groupby('a').a.sum()",
    ),
    "patched_function_of_a_submodule": (
        "json",
        "json.encoder.encode_basestring_ascii = lambda _: 'VALUE'",
        "json.dumps('')",
    ),
    "patched_import_of_a_submodule_after_a_call": (
        "tomllib",
        "cache.memoize(lambda: str((uuid.uuid4(), tomllib.loads))).get_key()\n"
        "tomllib._re.date = lambda *_: VALUE",
        "tomllib.loads('day = 2025-01-01')",
    ),
    "class_attribute": (
        "json",
        "json.JSONEncoder.key_separator = 'VALUE'",
        "json.dumps({0: 0}, indent=0)",
    ),
    "unused_patch_with_a_connection": (
        "pandas, sqlite3",
        "connection, RATE = sqlite3.connect(':memory:'), VALUE\n"
        "pandas.DataFrame.save = lambda self: self.to_sql('a', connection)",
        "pandas.Series([RATE]).sum()",
    ),
    "environment_passed_to_a_library": (
        "configparser",
        "os.environ['RATE'] = 'VALUE'",
        "configparser.ConfigParser(os.environ, strict=False).defaults()['etar'[::-1]]",
    ),
    "query_from_a_str_method": (
        "duckdb, pyarrow",
        f"sales = {ARROW_TABLE}\n"
        "class Query:\n def __str__(self): return b'from sales'.decode()\nQUERY = Query()",
        "duckdb.sql(f'from ({QUERY})').fetchall()",
    ),
    "type_that_a_pivot_left": (
        "duckdb, pyarrow",
        f"sales = {ARROW_TABLE}\nduckdb.sql('pivot sales on a').fetchall()",
        "duckdb.sql('from sales').fetchall()",
    ),
    "duckdb_sample_with_a_seed": (
        "duckdb, pyarrow",
        f"sales = {ARROW_TABLE}",
        "duckdb.sql('from sales using sample 100% (bernoulli, 1)').fetchall()",
    ),
    "three_kinds_of_condition": (
        "numpy, pathlib",
        "pathlib.Path('a').write_text('')\nRATE = VALUE",
        "f'{RATE}\\n{open(chr(97)).read()}{numpy.random.random() < 1}'",
    ),
    "many_unpickled_classes": (
        "pickle",
        "class LinearRegression: rate = VALUE\nclass StandardScaler: pass\n"
        "class FeatureSelector: pass\n"
        "DATA = pickle.dumps([LinearRegression, StandardScaler, FeatureSelector])",
        "pickle.loads(DATA)[0].rate",
    ),
    "alias_of_a_builtin_function": (
        "os",
        f"{CHANGE_DIRECTORY}from os import getcwd as get_directory",
        "get_directory()",
    ),
    "alias_of_a_builtin_class_method": (
        "datetime, time",
        f"{SET_TIME_ZONE}parse_time = datetime.datetime.fromtimestamp",
        "parse_time(0)",
    ),
    "alias_of_a_method_descriptor": (
        "datetime, time",
        f"{SET_TIME_ZONE}get_seconds = datetime.datetime.timestamp",
        "get_seconds(datetime.datetime(2025, 1, 1))",
    ),
    "alias_of_a_cython_method": (
        "pandas, time",
        f"{SET_TIME_ZONE}parse_time = pandas.Timestamp.fromtimestamp",
        "parse_time(0)",
    ),
    "alias_of_a_class": (
        "pathlib",
        "os.environ['HOME'] = '/VALUE'\nfrom pathlib import Path as FilePath",
        "FilePath.home()",
    ),
    "function_in_a_partial": (
        "functools",
        f"{CHANGE_DIRECTORY}get_path = functools.partial(os.path.abspath, 'a')",
        "get_path()",
    ),
    "alias_of_an_annotation_reader": (
        "typing",
        "from typing import get_type_hints as get_hints\ndef scale(x: (0, int, bool)[VALUE]): ...",
        "get_hints(scale)",
    ),
    "alias_of_subclasses": (
        "os",
        "class Model: pass\nclass ModelVALUE(Model): pass\nlist_models = Model.__subclasses__",
        "list_models()",
    ),
    "imported_numpy_function": (
        "numpy",
        f"{SET_LAYOUT}from numpy import ravel",
        "ravel(matrix, 'K')",
    ),
    "positional_order_of_reshape": ("numpy", SET_LAYOUT, "numpy.reshape(matrix, 4, 'A')"),
    "alias_of_a_flattening_method": (
        "numpy",
        f"{SET_LAYOUT}list_elements = matrix.flatten",
        "list_elements('K')",
    ),
    "attribute_in_a_string": ("numpy", SET_LAYOUT, "getattr(matrix, 'strides')"),
    "method_in_a_string": (
        "datetime, operator, time",
        f"{SET_TIME_ZONE}get_seconds = operator.methodcaller('timestamp')",
        "get_seconds(datetime.datetime(2025, 1, 1))",
    ),
    "module_in_a_parameter": ("time", SET_TIME_ZONE, "(lambda x: x.strftime('%z'))(time)"),
    "click_parameter": (
        "click",
        "command = click.Command('a', params=[click.Argument(['rate'])])\n"
        "click.Context(click.Command('b'), command.make_context('a', ['VALUE'])).__enter__()",
        "click.get_current_context().parent.params",
    ),
    "click_object": (
        "click",
        "click.Context(click.Command('a'), obj=VALUE).__enter__()\n"
        "get_rate = click.pass_obj(lambda rate: rate)",
        "get_rate()",
    ),
    "zarr_option": (
        "zarr",
        "zarr.config.set({'array.order': ' CF'[VALUE]})",
        "zarr.zeros(1).order",
    ),
    "xarray_option": (
        "xarray",
        "xarray.set_options(use_new_combine_kwarg_defaults=VALUE == 1)\n"
        "data = xarray.Dataset({'a': ('x', [1]), 'b': 0})",
        "xarray.concat([data, data], 'x').b.dims",
    ),
    "xarray_display_option": (
        "xarray",
        "xarray.set_options(display_max_rows=VALUE)",
        "xarray.Dataset(dict.fromkeys('abcd', 0))",
    ),
    "curried_function": (
        "toolz",
        "@toolz.curry\ndef scale(factor, value): return factor * value * VALUE",
        "scale(2)(3)",
    ),
    "curried_function_of_cytoolz": (
        "cytoolz",
        "@cytoolz.curry\ndef scale(factor, x): return factor * x * VALUE\ndouble = scale(2)",
        "double(3)",
    ),
    "enum_member_with_a_private_attribute": (
        "enum",
        "class Plan(enum.Enum):\n BASIC = 1\nPlan.BASIC._rate = VALUE",
        "Plan(1)._rate",
    ),
    "enum_property_with_a_trailing_underscore": (
        "enum",
        "class Penalty(enum.Enum):\n RIDGE = 1\n lambda_ = property(lambda _: VALUE)",
        "Penalty.RIDGE.lambda_",
    ),
    "enum_member_with_lazy_attributes": (
        "enum, functools",
        "class Plan(enum.Enum):\n BASIC = 1\n def __init__(self, _): self._rate = None\n"
        " def get_rate(self): self._rate = self._rate or VALUE; return self._rate\n"
        " _table = functools.cached_property(lambda _: [1])",
        "Plan(1).get_rate(), Plan(1)._table",
    ),
    "enum_constant": (
        "enum",
        "class Plan(enum.Enum):\n __rates__ = [VALUE]\n BASIC = 1",
        "Plan(1).__rates__",
    ),
    "enum_static_method": (
        "enum",
        "class Plan(enum.Enum):\n A, B = 1, 2\n _missing_ = staticmethod(lambda _: Plan(VALUE))",
        "Plan(7)",
    ),
    "subgraph": ("networkx", "graph = networkx.path_graph(3).subgraph([VALUE])", "graph.nodes"),
    "filtered_union_dataset": (
        "pyarrow.dataset",
        f"rows = pyarrow.dataset.dataset([pyarrow.dataset.dataset({RANGE})] * 2)\n"
        "rows = rows.filter(pyarrow.dataset.field('a') == VALUE)",
        "rows.to_table()",
    ),
    "weekmask_of_a_calendar": (
        "numpy, pandas",
        "calendar = numpy.busdaycalendar((0, 'Mon', 'Tue')[VALUE])\n"
        "step = pandas.offsets.CustomBusinessDay(calendar=calendar)",
        "pandas.Timestamp('2024-01-04') + step",
    ),
    "nanoseconds_of_an_arrow_scalar": (
        "pyarrow",
        "time = pyarrow.scalar(VALUE, pyarrow.time64('ns'))",
        "time.value",
    ),
    "annotation_that_duckdb_reads": (
        "duckdb, numpy",
        "def get_rate() -> (0, int, float)[VALUE]: return 1.25",
        "duckdb.connect().create_function('rate', get_rate).execute('select rate()').fetchall()",
    ),
    "annotation_that_pydantic_reads": (
        "pydantic",
        "def parse_number(text: (0, int, float)[VALUE]): return text",
        "pydantic.validate_call(parse_number)('3')",
    ),
    "config_of_a_pydantic_dataclass": (
        "pydantic",
        "@pydantic.dataclasses.dataclass(config={'str_to_lower': VALUE == 1})\nclass Row: a: str",
        "Row('A')",
    ),
    "accessor_of_dask": (
        "dask.dataframe, pandas",
        f"{ACCESSOR}dask.dataframe.extensions.register_dataframe_accessor('sales')(Sales)",
        f"dask.dataframe.from_pandas({FRAME}).sales.rate",
    ),
    "accessor_of_a_data_tree": (
        "xarray",
        f"{ACCESSOR}xarray.register_datatree_accessor('sales')(Sales)",
        "xarray.DataTree().sales.rate",
    ),
    "accessor_in_a_query": (
        "pandas",
        f"{ACCESSOR}pandas.api.extensions.register_series_accessor('sales')(Sales)",
        f"len({FRAME}.query('a > a.sales.rate'))",
    ),
    "accessor_with_state": (
        "xarray",
        "@xarray.register_dataset_accessor('sales')\n"
        "class Sales:\n def __init__(self, data): self.data, self.rate = data, 0\n"
        "data, other = xarray.Dataset(), xarray.Dataset()\ndata.sales.rate = VALUE",
        "data.sales.rate, other.sales.rate",
    ),
    "holiday_calendar_by_name": (
        "pandas.tseries.holiday",
        "class Company(pandas.tseries.holiday.AbstractHolidayCalendar): rules = [VALUE]",
        "pandas.tseries.holiday.get_calendar('Company').rules",
    ),
    "class_of_an_arrow_extension_type": (
        "pyarrow",
        "class Money(pyarrow.ExtensionType):\n scale = VALUE\n"
        " def __init__(self): super().__init__(pyarrow.int64(), 'money')\n"
        " def __arrow_ext_serialize__(self): return b''\n"
        " __arrow_ext_deserialize__ = classmethod(lambda cls, *_: cls())\n"
        "pyarrow.register_extension_type(Money())\n"
        "table = pyarrow.table({'a': Money().wrap_array(pyarrow.array([1]))})",
        "table['a'].type.scale",
    ),
    "decorated_cython_method": (
        "pandas",
        "roll_forward = pandas.offsets.BusinessHour(start='0VALUE:00').rollforward",
        "roll_forward(pandas.Timestamp('2024-01-06'))",
    ),
    "metadata_of_an_array": (
        "numpy",
        "array = numpy.zeros(1, numpy.dtype('i4', metadata={'scale': VALUE}))",
        "array.dtype.metadata",
    ),
    "forward_reference_of_a_pydantic_model": (
        "pydantic",
        "class Order(pydantic.BaseModel): item: 'Item'\n"
        "class Item(pydantic.BaseModel): rate: int = VALUE",
        "Order(item={})",
    ),
    "fold_of_a_timestamp": (
        "pandas",
        "time = pandas.Timestamp(year=2025, month=1, day=1, fold=VALUE - 1)",
        "time.fold",
    ),
    "sorted_keys_of_a_map_type": (
        "pyarrow",
        "data_type = pyarrow.map_(pyarrow.int8(), pyarrow.int8(), VALUE == 1)",
        "data_type",
    ),
    "annotation_that_singledispatch_reads": (
        "functools",
        "def get_one(value: (0, int, float)[VALUE]): return 1",
        "(f := functools.singledispatch(abs)).register(get_one) and f(0)",
    ),
    "computed_class_attribute": (
        "textwrap",
        "textwrap.TextWrapper.unicode_whitespace_trans = {97: 'VALUE'}",
        "textwrap.fill('a')",
    ),
    "module_variable_that_a_function_assigns": (
        "tempfile",
        "def configure_directory():\n import tempfile as module\n module.tempdir = '/VALUE'\n"
        "configure_directory()",
        "tempfile.gettempdir()",
    ),
    "module_variable_that_an_import_assigns": (
        "pathlib, tempfile",
        "pathlib.Path('setup_VALUE.py').write_text("
        '\'import tempfile; setattr(tempfile, "tempdir", "/VALUE")\')\nimport setup_VALUE',
        "tempfile.gettempdir()",
    ),
    "item_of_an_imported_dict": (
        "html",
        "from html.entities import html5\nhtml5['rate;'] = 'VALUE'",
        "html.unescape('&rate;')",
    ),
    "library_dict_in_a_local_variable": (
        "html.entities",
        "def add_entity():\n table = html.entities.html5\n table['rate;'] = 'VALUE'\nadd_entity()",
        "html.unescape('&rate;')",
    ),
    "update_of_a_library_dict": (
        "html.entities",
        "html.entities.html5.update({'rate;': 'VALUE'})",
        "html.unescape('&rate;')",
    ),
    "attribute_of_a_library_instance": (
        "json",
        "json._default_encoder.item_separator = 'VALUE'",
        "json.dumps([0, 0])",
    ),
    "global_in_an_unknown_query": ("pandas", "a = VALUE", f"{FRAME}.query(b'a > @a'.decode())"),
    "global_in_an_unknown_expression": ("pandas", "a = VALUE", "pandas.eval(b'a'.decode())"),
    "builtin_function_in_a_lazy_frame": (
        "polars",
        "plan = polars.LazyFrame({'Ab': [1]}).rename([0, str.lower, str.upper][VALUE])",
        "plan.collect().columns",
    ),
    "initializer_of_a_thread_pool": (
        "concurrent.futures, decimal",
        "def set_precision(count): decimal.getcontext().prec = count\n"
        "pool = concurrent.futures.ThreadPoolExecutor(1, '', set_precision, [VALUE])",
        "pool.submit(lambda: decimal.Decimal(1) / 3).result()",
    ),
    "row_groups_of_a_fragment": (
        "pyarrow.dataset, pyarrow.parquet",
        f"pyarrow.parquet.write_table({RANGE}, 'a.parquet', 2)\n"
        "[whole] = pyarrow.dataset.dataset('a.parquet').get_fragments()\n"
        "fragment = whole.subset(row_group_ids=range(VALUE))",
        "fragment.to_table().num_rows",
    ),
    "global_through_getmodule": (
        "inspect",
        "RATE = VALUE\nclass Model: pass",
        "inspect.getmodule(Model).RATE",
    ),
    "function_through_getmodule": (
        "inspect",
        "def get_rate(): return VALUE\nclass Model: pass",
        "getattr(inspect.getmodule(Model), 'get_rate')()",
    ),
    "global_through_a_function": ("os", "RATE = VALUE", "(lambda: 0).__globals__['RATE']"),
}
UNSTORED_CASES = {
    "fragment_behind_a_pickle": (
        "pickle, pyarrow.dataset, pyarrow.parquet",
        f"pyarrow.parquet.write_table({RANGE}, 'a.parquet')\n"
        "[whole] = pyarrow.dataset.dataset('a.parquet').get_fragments()\n"
        "fragment = whole.subset(row_group_ids=[]) if VALUE == 1 else whole\n"
        "class Counter:\n def count_rows(self): return fragment.to_table().num_rows\n"
        "DATA = pickle.dumps(Counter())",
        "pickle.loads(DATA).count_rows()",
    ),
    "empty_subset_of_a_fragment": (
        "pyarrow.dataset, pyarrow.parquet",
        f"pyarrow.parquet.write_table({RANGE}, 'a.parquet')\n"
        "[whole] = pyarrow.dataset.dataset('a.parquet').get_fragments()\n"
        "fragment = whole.subset(row_group_ids=[]) if VALUE == 1 else whole",
        "fragment.to_table().num_rows",
    ),
    "function_in_a_lazy_frame": (
        "polars",
        "def scale_rows(rows): return rows * VALUE\n"
        "plan = polars.LazyFrame({'a': [1]}).map_batches(scale_rows)",
        "plan.collect().rows()",
    ),
    "function_in_a_polars_expression": (
        "polars",
        "def combine_values(a, b): return a * VALUE\n"
        "plan = polars.LazyFrame({'a': [1]}).select(polars.reduce(combine_values, ['a', 'a']))",
        "plan.collect().rows()",
    ),
    "duckdb_seed_with_unknown_text": (
        "duckdb",
        "duckdb.sql('select setseed(0.VALUE)').fetchall()",
        "duckdb.sql(b'select random()'.decode()).fetchall()",
    ),
    "iterator_that_is_assigned_in_a_library": (
        "tempfile",
        "tempfile._name_sequence = iter(['VALUE'])",
        "tempfile.mktemp(dir='/missing')",
    ),
    "click_object_with_a_connection": (
        "click, sqlite3",
        "context = click.Context(click.Command('a'), obj=sqlite3.connect(':memory:')).__enter__()\n"
        "context.obj.execute('pragma user_version = VALUE')",
        "[*click.get_current_context().obj.execute('pragma user_version')]",
    ),
    "duckdb_seed_with_a_query_file": (
        "duckdb, pathlib",
        "pathlib.Path('query').write_text('select random()')\n"
        "duckdb.sql('select setseed(0.VALUE)').fetchall()",
        "duckdb.sql(pathlib.Path('query').read_text()).fetchall()",
    ),
    "duckdb_seed": (
        "duckdb",
        "duckdb.sql('select setseed(0.VALUE)').fetchall()",
        "duckdb.sql('select random()').fetchall()",
    ),
    "patch_with_a_connection_that_a_library_calls": (
        "json, sqlite3",
        "connection = sqlite3.connect(':memory:')\n"
        "connection.execute('pragma user_version = VALUE')\n"
        "json.JSONEncoder.default = lambda *_: [*connection.execute('pragma user_version')]",
        "json.dumps(range(1))",
    ),
    "table_replaced_from_itself": (
        "duckdb",
        "duckdb.sql('create table t as select VALUE')",
        "duckdb.sql('create or replace table t as from t; from t').fetchall()",
    ),
    "quoted_table": (
        "duckdb",
        "duckdb.sql('create table \"a b\" as select VALUE')",
        "duckdb.sql('from \"a b\"').fetchall()",
    ),
    "macro_named_as_a_keyword": (
        "duckdb",
        "duckdb.sql('create macro cost(x) as VALUE')",
        "duckdb.sql('select cost(0)').fetchall()",
    ),
    "enum_type": (
        "duckdb",
        "duckdb.sql(\"create type level as enum ('VALUE')\")",
        "duckdb.sql('select enum_first(null::level)').fetchall()",
    ),
    "connection_that_an_inner_function_ignores": (
        "duckdb",
        "duckdb.sql('create table t as select VALUE')\n"
        "get_one = cache.memoize(ignore=['duckdb.default_connection'])(lambda: 1)",
        "get_one(), duckdb.sql('from t').fetchall()",
    ),
    "generator_that_an_inner_function_ignores": (
        "random",
        "get_one = cache.memoize(ignore=['random'])(lambda: 1)\nrandom.seed(VALUE)",
        "get_one(), random.random()",
    ),
    "numpy_state_before_the_decorator": (
        "numpy.random",
        "numpy.random.set_state(numpy.random.RandomState(VALUE).get_state())",
        "numpy.random.random()",
    ),
    "polars_seed": (
        "polars",
        "polars.set_random_seed(VALUE)",
        "polars.Series(range(99)).shuffle().to_list()",
    ),
    "polars_expression_without_a_seed": (
        "polars",
        "polars.set_random_seed(VALUE)\norder = polars.int_range(99).shuffle()",
        "polars.select(order).rows()",
    ),
    "polars_method_from_before_the_decorator": (
        "polars",
        "polars.set_random_seed(VALUE)\nshuffle = polars.int_range(99).shuffle\n"
        "cache.memoize(lambda: 1).refresh()",
        "polars.select(shuffle()).rows()",
    ),
    "dask_seed": (
        "dask.array",
        "dask.array.random.seed(VALUE)",
        "dask.array.random.random(2).compute().tolist()",
    ),
    "registered_arrow_function": (
        "pyarrow.compute",
        "pyarrow.compute.register_scalar_function(lambda _: pyarrow.array([VALUE]), 'rate', "
        "{'summary': '', 'description': ''}, {}, pyarrow.int64())",
        "pyarrow.compute.call_function('rate', [], length=1)",
    ),
    "registered_arrow_aggregate": (
        "pyarrow.compute",
        "pyarrow.compute.register_aggregate_function(lambda _, a: pyarrow.scalar(VALUE), "
        "'hash_rows', {'summary': '', 'description': ''}, {'a': pyarrow.int64()}, pyarrow.int64())",
        "pyarrow.compute.get_function('hash_rows').call([pyarrow.array([1])])",
    ),
    "dask_seed_with_query_planning": (
        "dask",
        "dask.config.set({'array.query-planning': True})\nimport dask.array\n"
        "dask.array.random.seed(VALUE)",
        "dask.array.random.random(2).compute().tolist()",
    ),
    "torch_seed": ("torch", "torch.manual_seed(VALUE)", "torch.rand(1).item()"),
}

# Each process writes its files again. Only their content tells them apart.
RESET_FILE_TIMES = """[os.utime(f"{root}/{x}", ns=(0, 0))
    for root, _, names in os.walk(TEST_DIRECTORY) for x in names]"""


@pytest.fixture
def run_job(shared_cluster, tmp_path):
    """A function that returns the text of the result, and a token that is new for a computation."""

    def run_process(modules, statements, expression, value, is_memoized=True):
        source = f"""
import os, sys, uuid, stripecache, {modules}
result_output = os.fdopen(os.dup(1), "w")
os.dup2(2, 1)  # DuckDB prints a progress bar during a query that takes over 2 s.
cache = stripecache.Client({shared_cluster.address!r}, timeout=60)
TEST_DIRECTORY = {str(tmp_path)!r}
{statements.replace("VALUE", str(value))}
{RESET_FILE_TIMES}
def compute_result(): return uuid.uuid4().hex, str(({expression}))
decorate = cache.memoize(prefix={tmp_path.name!r}) if {is_memoized} else lambda x: x
print(*decorate(compute_result)(), file=result_output, flush=True)
"""
        output = subprocess.check_output([sys.executable, "-c", source], cwd=tmp_path, text=True)
        return output.split(maxsplit=1)[::-1]

    return run_process


def require_modules(names):
    for name in names.split(", "):
        pytest.importorskip(name)


@pytest.mark.parametrize("name", STORED_CASES)
def test_result_is_shared_only_with_the_same_input(run_job, name):
    require_modules(STORED_CASES[name][0])
    first, repeated, other = (run_job(*STORED_CASES[name], value) for value in (1, 1, 2))
    assert first == repeated and other[0] != first[0]


@pytest.mark.parametrize(
    "reference, expression",
    [
        ("pyarrow.compute.get_function('scale')", "scale.call([pyarrow.array([1])])"),
        ("pyarrow.compute.call_function", "scale('scale', [pyarrow.array([1])])"),
        ("pyarrow.compute.Expression._call('scale', [column])", f"{RANGE}.filter(scale == 2)"),
    ],
    ids=["function", "alias", "expression"],
)
def test_indirect_use_of_a_registered_arrow_function_is_not_shared(run_job, reference, expression):
    require_modules("pyarrow.compute")
    statements = f"""
pyarrow.compute.register_scalar_function(lambda _, a: pyarrow.compute.multiply(a, VALUE), 'scale',
    dict(summary='', description=''), dict(a=pyarrow.int64()), pyarrow.int64())
column = pyarrow.compute.field('a')
scale = {reference}"""
    first, other = (run_job("pyarrow.compute", statements, expression, value) for value in (1, 2))
    assert other[0] != first[0]


@pytest.mark.parametrize("name", UNSTORED_CASES)
def test_result_of_an_unknown_input_is_not_shared(run_job, name):
    require_modules(UNSTORED_CASES[name][0])
    first, other = (run_job(*UNSTORED_CASES[name], value) for value in (1, 2))
    assert other[0] != first[0]


@pytest.mark.parametrize(
    "statement",
    [
        "duckdb.sql('create table sales as select 5 as a')",
        "duckdb.register('sales', pyarrow.table({'a': [5]}))",
        "duckdb.sql('create temp macro abs(x) as 5')",
        "duckdb.begin(); duckdb.sql('create table sales as select 5 as a')",
        "duckdb.begin(); duckdb.sql('create macro abs(x) as 5')",
    ],
)
def test_duckdb_object_that_hides_an_input_prevents_a_hit(run_job, statement):
    require_modules("duckdb, pyarrow")
    statements = f"sales = pyarrow.table({{'a': [1]}})\nif VALUE: {statement}"
    query = "duckdb.sql('select abs(a) from sales').fetchall()"
    results = [run_job("duckdb, pyarrow", statements, query, value)[0] for value in (0, 1)]
    assert results == ["[(1,)]\n", "[(5,)]\n"]


@pytest.mark.parametrize(
    "expression",
    [
        "duckdb.sql('from sales').fetchall()",
        "duckdb.connect().execute(QUERY, [DAY]).fetchall()",
        "duckdb.sql(f'from sales where a > {DAY:d}').order('a').fetchall()",
        "sales.query(f'a > {DAY}')",
    ],
)
def test_unrelated_inputs_do_not_prevent_sharing(run_job, expression):
    require_modules("duckdb, pandas")
    statements = (
        f"sales, unrelated, DAY = {FRAME}, pandas.DataFrame({{'a': [VALUE]}}), 1\n"
        "QUERY = 'from sales where a > ?'\nos.environ['OTHER'] = 'VALUE'\nsys.argv += ['VALUE']\n"
        "duckdb.sql('set threads = VALUE')"
    )
    first, second = (run_job("duckdb, pandas", statements, expression, value) for value in (1, 2))
    assert first == second


@pytest.mark.parametrize(
    "body, is_known",
    [
        ("database.sql('a')", True),
        ("database.sql(f'a {day} {LIMIT:d}', params=[day, 1])", True),
        ("text = f'a {day}'\n database.sql(text)", True),
        ("database.sql('a' + load_text(day))", False),
        ("database.sql(load_text() if day else 'a')", False),
        ("text = load_text() if day else 'a'\n database.sql(text)", False),
        ("database.sql(day)\n day = load_text()", False),
        ("names = []\n names.append(load_text())\n database.sql(names)", False),
        ("[database.sql(text) for text in load_text()]", False),
        ("list(map(database.sql, load_text()))", False),
        ("database.sql(*load_text())", False),
    ],
)
def test_query_text_is_known_only_if_it_consists_of_literals_and_inputs(body, is_known):
    namespace = {}
    exec(f"def run_query(day):\n {body}", namespace)
    calls = analyze_calls(namespace["run_query"].__code__)
    assert (calls.list_known_arguments("sql") is not None) == is_known


@pytest.mark.parametrize(
    "setup, label",
    [
        ("", ""),
        ("", "family (2 adults)"),  # A function of the inet extension.
        ("", "read_xlsx(path)"),
        (
            "duckdb.create_function('get_one', lambda: 1, [], 'BIGINT')\n"
            "duckdb.sql('set enable_external_access = false')",
            "query(text)",
        ),
    ],
    ids=["column_names", "extension_function", "extension_table_function", "no_external_access"],
)
def test_key_keeps_the_open_transaction_of_duckdb(run_job, setup, label):
    require_modules("duckdb, numpy")
    statements = f"""
duckdb.sql('set autoinstall_known_extensions = false')
{setup}
run_query = cache.memoize(lambda label: duckdb.sql('select 1 as name, 2 as text').fetchall())
duckdb.begin()
duckdb.sql('create table log as select 7')
run_query.get_key({label!r})
duckdb.commit()"""
    assert run_job("duckdb", statements, "duckdb.sql('from log').fetchall()", 1)[0] == "[(7,)]\n"


def test_macro_with_the_name_of_an_extension_function_changes_the_key(run_job):
    require_modules("duckdb")
    statements = """
duckdb.sql('set autoinstall_known_extensions = false')
run_query = cache.memoize(lambda: duckdb.sql('select family(1)').fetchall())
KEYS = {run_query.get_key()}
duckdb.sql('create temp macro family(x) as x')
KEYS.add(run_query.get_key())"""
    assert run_job("duckdb", statements, "len(KEYS)", 1)[0] == "2\n"


def test_key_does_not_bind_a_query_for_each_word_of_a_large_argument(run_job):
    require_modules("duckdb")
    statements = """
run_query = cache.memoize(lambda ids: duckdb.sql('select len(?)', params=[ids]).fetchall())
functions = []
sys.setprofile(lambda frame, event, function: event == 'c_call' and functions.append(function))
run_query.get_key([f'user_{index}' for index in range(1000)])
sys.setprofile(None)
QUERY_COUNT = functions.count(duckdb.sql)"""
    assert 0 < int(run_job("duckdb", statements, "QUERY_COUNT", 1)[0]) < 10


def test_inner_call_reads_a_patched_command_line(run_job):
    statements = """
from unittest import mock
@cache.memoize(prefix=os.getcwd())
def parse_name():
    parser = argparse.ArgumentParser()
    parser.add_argument('name')
    return parser.parse_args().name
@cache.memoize(prefix=os.getcwd())
def run_tool(name):
    with mock.patch('sys.argv', ['tool', name]):
        return parse_name()
NAMES = run_tool('a'), run_tool('b'), sys.argv[1:]"""
    assert run_job("argparse", statements, "NAMES", 1)[0] == "('a', 'b', [])\n"


def test_call_returns_its_result_if_the_working_directory_is_removed(run_job):
    statements = """
directory = os.getcwd()
@cache.memoize(prefix=directory)
def read_output():
    with tempfile.TemporaryDirectory() as temporary_directory:
        os.chdir(temporary_directory)
        pathlib.Path('output').write_text('x')
        return pathlib.Path('output').read_text()
TEXT = read_output()
os.chdir(directory)"""
    assert run_job("pathlib, tempfile", statements, "TEXT", 1)[0] == "x\n"


def test_modified_table_that_the_function_created_prevents_a_hit(run_job):
    require_modules("duckdb")
    statements = """
@cache.memoize
def read_rates():
    return duckdb.sql('create table if not exists rates as select 1 as a; from rates').fetchall()
read_rates.refresh()
duckdb.sql('update rates set a = 2')
RATES = read_rates()"""
    assert run_job("duckdb", statements, "RATES", 1)[0] == "[(2,)]\n"


def test_function_with_a_duckdb_cursor_leaves_the_default_session_alone(run_job):
    require_modules("duckdb")
    statements = """
duckdb.execute('select 2')
ROWS = cache.memoize(lambda: duckdb.cursor().sql('select 1').fetchall()).refresh()
ROWS += duckdb.fetchall()"""
    assert run_job("duckdb", statements, "ROWS", 1)[0] == "[(1,), (2,)]\n"


@pytest.mark.parametrize(
    "body, is_stored",
    [
        ("duckdb.register('t', pyarrow.table({'a': [n]}))", True),
        ("rows = pyarrow.table({'a': [n]}); duckdb.register('T', rows)", True),
        ("duckdb.sql('from t'); duckdb.register('t', pyarrow.table({'a': [n]}))", False),
        ("duckdb.register('t', duckdb.sql('from t').to_arrow_table())", False),
        ("duckdb.register('t', read_rows())", False),
        ("n > 1 and duckdb.register('t', pyarrow.table({'a': [n]}))", False),
        ("duckdb.register('t' + str(n), pyarrow.table({'a': [n]}))", False),
    ],
)
def test_view_does_not_count_if_the_function_registers_it_first(run_job, body, is_stored):
    require_modules("duckdb, pyarrow")
    statements = f"""
def read_rows(): return duckdb.sql('from t').to_arrow_table()
@cache.memoize(prefix=os.getcwd())
def run_query(n):
    {body}
    return duckdb.sql('from t').fetchall(), uuid.uuid4()
duckdb.register('t', pyarrow.table({{'a': [0]}}))
HITS = [run_query(n) == run_query(n) for n in range(2)]"""
    assert run_job("duckdb, pyarrow", statements, "HITS", 1)[0] == f"{[is_stored] * 2}\n"


@pytest.mark.parametrize(
    "keyword",
    [
        "async def",
        "def",
        pytest.param(
            "@lambda function: lambda: function()\nasync def",
            id="coroutine_behind_a_blocking_decorator",
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="the key is computed on the executor"
            ),
        ),
    ],
)
def test_async_client_uses_the_duckdb_session_only_on_the_thread_of_the_function(run_job, keyword):
    require_modules("duckdb")
    statements = f"""
import asyncio, concurrent.futures, threading
thread_ids, original = set(), duckdb.sql
def record_query(query):
    thread_ids.add(threading.get_ident())
    return original(query)
{keyword} run_query(): return duckdb.execute('select 1').fetchall()
async def call_function():
    asyncio.get_running_loop().set_default_executor(concurrent.futures.ThreadPoolExecutor(1))
    async with stripecache.AsyncClient(cache._address, timeout=60) as client:
        await client.memoize(prefix=os.getcwd(), ignore=['thread_ids'])(run_query)()
duckdb.sql = record_query
asyncio.run(call_function())
ON_MAIN_THREAD = [x == threading.get_ident() for x in thread_ids]"""
    assert run_job("duckdb", statements, "ON_MAIN_THREAD", 1)[0] == f"{[keyword != 'def']}\n"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the key is queued on the executor")
def test_computation_does_not_delay_a_hit_of_a_blocking_duckdb_function(run_job):
    require_modules("duckdb")
    statements = """
import asyncio, concurrent.futures, threading
def run_query(): return duckdb.sql('select 1').fetchall()
async def check_hit():
    loop, release = asyncio.get_running_loop(), threading.Event()
    loop.set_default_executor(concurrent.futures.ThreadPoolExecutor(1))
    async with stripecache.AsyncClient(cache._address, timeout=60) as client:
        function = client.memoize(prefix=os.getcwd())(run_query)
        await function()
        loop.run_in_executor(None, release.wait)
        done, _ = await asyncio.wait([task := asyncio.create_task(function())], timeout=3)
        release.set()
        await task
        return bool(done)
IS_DONE = asyncio.run(check_hit())"""
    assert run_job("duckdb", statements, "IS_DONE", 1)[0] == "True\n"


@pytest.mark.parametrize(
    "expression, ignore, is_held",
    [
        ("lock", [], True),
        ("lock", ["lock"], True),
        ("lock", ["__main__.lock"], True),
        ("database.lock", ["database"], True),
        ("database.get_lock()", ["Database.lock"], True),
        ("options['guard']", ["options['guard']"], True),
        ("argument.lock", ["argument"], True),
        ("argument.other_lock", ["argument"], False),
    ],
)
def test_key_holds_the_lock_that_guards_the_duckdb_session(run_job, expression, ignore, is_held):
    require_modules("duckdb")
    statements = f"""
import threading
lock, lock_states, original = threading.Lock(), set(), duckdb.sql
class Database:
    __slots__ = 'lock', 'other_lock'
    def get_lock(self): return self.lock
database, options = Database(), dict(guard=lock)
database.lock = lock
def record_query(query):
    lock_states.add(lock.locked())
    return original(query)
def run_query(argument):
    with {expression}:
        return duckdb.execute('select 1').fetchall()
duckdb.sql = unittest.mock.Mock(wraps=record_query)  # The key would hash a function and its lock.
cache.memoize(ignore={ignore})(run_query).get_key(database if {"argument" in ignore} else None)"""
    assert run_job("duckdb, unittest.mock", statements, "lock_states", 1)[0] == f"{ {is_held} }\n"


@pytest.mark.parametrize(
    "constructor",
    [
        "threading.BoundedSemaphore()",
        "threading.Condition()",
        "threading.Condition(threading.Lock())",
        "multiprocessing.Lock()",
        "multiprocessing.Condition()",
        "multiprocessing.get_context('spawn').Manager().Lock()",
    ],
)
def test_key_waits_for_other_kinds_of_lock_unless_its_caller_holds_them(
    run_job, tmp_path, constructor
):
    require_modules("duckdb")
    source = f"""
from stripecache._memoize.inference import duckdb_state
duckdb_state.LOCK_TIMEOUT_SECONDS = 0.1
lock = {constructor}
@cache.memoize
def run_query():
    with lock:
        return duckdb.sql('select 1').fetchall()
def get_keys():
    with lock, concurrent.futures.ThreadPoolExecutor(1) as pool:
        return run_query.get_key(), pool.submit(run_query.get_key).result()
HAS_READ_SESSION = [key == run_query.get_key() for key in get_keys()]"""
    (tmp_path / "job.py").write_text(source)
    statements = "exec(compile(open('job.py').read(), 'job.py', 'exec'))"
    modules = "concurrent.futures, duckdb, multiprocessing, threading"
    assert run_job(modules, statements, "HAS_READ_SESSION", 1)[0] == "[True, False]\n"


def test_key_does_not_deadlock_with_a_thread_that_nests_two_locks(run_job):
    require_modules("duckdb")
    statements = """
import concurrent.futures, threading, time
inner_lock, outer_lock = sorted([threading.Lock(), threading.Lock()], key=id)
@cache.memoize
def run_query():
    with outer_lock, inner_lock:
        return duckdb.sql('select 1').fetchall()
expected_key = run_query.get_key()
with concurrent.futures.ThreadPoolExecutor(1) as pool, outer_lock:
    key = pool.submit(run_query.get_key)
    for _ in range(50):
        time.sleep(0.01)
        with inner_lock:
            pass
IS_EXPECTED = key.result() == expected_key"""
    assert run_job("duckdb", statements, "IS_EXPECTED", 1)[0] == "True\n"


@pytest.mark.parametrize(
    "statement, is_stored",
    [
        ("with self.lock:\n            return self.run_query()", True),
        ("with self.__lock:\n            return self.run_query()", True),
        ("with ALIAS:\n            return self.run_query()", True),
        ("with self.lock:\n            pass\n        return self.run_while_locked()", False),
        (
            "self.lock.acquire()\n        try: return self.run_query()\n"
            "        finally: self.lock.release()",
            True,
        ),
        (
            "try:\n            ALIAS.acquire()\n            return self.run_query()\n"
            "        finally: ALIAS.release()",
            True,
        ),
        (
            "concurrent.futures.ThreadPoolExecutor(1).submit(ALIAS.acquire).result()\n"
            "        try:\n            result = self.run_query()\n"
            "            ALIAS.acquire(blocking=False)\n            return result\n"
            "        finally: ALIAS.release()",
            False,
        ),
        pytest.param(
            "with contextlib.ExitStack() as stack:\n            stack.enter_context(self.lock)\n"
            "            return self.run_query()",
            True,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="threading.Lock records no owner"
            ),
        ),
    ],
    ids=[
        "attribute",
        "private",
        "global",
        "other_thread",
        "acquire",
        "in_try",
        "later_acquire",
        "helper",
    ],
)
def test_key_waits_only_for_the_locks_of_other_threads(run_job, tmp_path, statement, is_stored):
    require_modules("duckdb")
    source = f"""
import concurrent.futures, contextlib, threading
from stripecache._memoize.inference import duckdb_state
duckdb_state.LOCK_TIMEOUT_SECONDS = 0.1
class Reports:
    lock = __lock = threading.Lock()
    @cache.memoize(prefix=os.getcwd())
    def run_query(self): return duckdb.sql('select 1').fetchall(), uuid.uuid4()
    def run_while_locked(self):
        with self.lock, concurrent.futures.ThreadPoolExecutor(1) as pool:
            return pool.submit(lambda: self.run_query()).result()
    def get_report(self):
        {statement}
ALIAS = Reports.lock
IS_HIT = Reports().get_report() == Reports().get_report()"""
    (tmp_path / "reports.py").write_text(source)
    statements = "exec(compile(open('reports.py').read(), 'reports.py', 'exec'))"
    assert run_job("duckdb", statements, "IS_HIT", 1)[0] == f"{is_stored}\n"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the library's state is not observed")
@pytest.mark.parametrize(
    "case",
    [
        ("mimetypes", "mimetypes.add_type('a/VALUE', '.rate')", "mimetypes.guess_type('a.rate')"),
        (
            "duckdb",
            "duckdb.sql(b'select setseed(0.VALUE)'.decode()).fetchall()",
            "duckdb.sql(b'select random()'.decode()).fetchall()",
        ),
        (
            "duckdb, fsspec, pathlib",
            "os.mkdir('VALUE')\npathlib.Path('VALUE/a.csv').write_text('VALUE')\n"
            "duckdb.register_filesystem(fsspec.filesystem('dir', path=os.getcwd() + '/VALUE'))",
            "duckdb.sql(\"from 'dir://a.csv'\").fetchall()",
        ),
    ],
    ids=["setter_of_a_library", "duckdb_seed_in_unknown_text", "duckdb_filesystem"],
)
def test_hidden_state_of_a_library_counts(run_job, case):
    require_modules(case[0])
    assert run_job(*case, 1)[0] != run_job(*case, 2)[0]


def test_import_of_a_submodule_from_a_user_package_is_no_patch(run_job):
    statements = """
from stripecache._memoize.inference import library_patches
stripecache._memoize.hashing.packages.user_packages.add('string')
assert library_patches.is_user_code(logging.Template)
PATCHES = library_patches.get_current_scan({'logging.handlers.'}).patches"""
    assert run_job("logging.handlers", statements, "len(PATCHES)", 1, False)[0] == "0\n"


def test_class_attribute_counts_only_while_it_differs_from_its_literal(run_job):
    statements = """
get_key = cache.memoize(lambda: json.dumps({0: 0}, indent=0)).get_key
keys = [get_key()]
for json.JSONEncoder.key_separator in '=', ': ':
    keys.append(get_key())
INDEXES = list(map(keys.index, keys))"""
    assert run_job("json", statements, "INDEXES", 1)[0] == "[0, 1, 0]\n"


def test_state_that_a_library_assigns_is_no_class_setting(run_job, tmp_path):
    (tmp_path / "library.py").write_text("""
class Symbol:
    instance_count = 0
    width = 1 if __name__ else 2
    prefix = 'a'
    def __init__(self):
        type(self).instance_count += 1
        self.prefix = 'b'
""")
    statements = """
library.Symbol()
library.Symbol.prefix = 'c'
from stripecache._memoize.inference.class_settings import find_class_settings
SETTINGS = list(find_class_settings(library.Symbol))"""
    assert run_job("library", statements, "SETTINGS", 1)[0] == "[('library.Symbol.prefix', 'c')]\n"


def test_draw_of_dask_is_shared_only_without_a_seed(run_job):
    require_modules("dask.array")
    case = (
        "dask.array",
        "if VALUE: dask.array.random.seed(1)",
        "dask.array.random.random().compute()",
    )
    first, repeated, seeded = (run_job(*case, value) for value in (0, 0, 1))
    assert first == repeated and seeded[0] == run_job(*case, 1, is_memoized=False)[0]


def test_arrow_expression_with_a_binary_pattern_is_hashed(run_job):
    require_modules("pyarrow.compute")
    statements = r"condition = pyarrow.compute.starts_with(pyarrow.compute.field('a'), b'\x89PNG')"
    expression = "pyarrow.table({'a': [b'']}).filter(condition).num_rows"
    first, repeated = (run_job("pyarrow.compute", statements, expression, 1) for _ in range(2))
    assert first == repeated


def test_seed_of_the_dask_submodule_counts_with_query_planning(run_job):
    require_modules("dask.array")
    statements = """
dask.config.set({'array.query-planning': True})
from dask.array.random import random, seed
seed(VALUE)"""
    first, other = (run_job("dask", statements, "random(2).compute()", value) for value in (1, 2))
    assert other[0] != first[0]


@pytest.mark.parametrize("has_seed, expected_count", [(False, 2), (True, 1)])
def test_forked_processes_share_the_numbers_of_dask_only_after_a_seed(
    run_job, has_seed, expected_count
):
    require_modules("dask.array")
    statements = """
if VALUE: dask.array.random.seed(1)
cache.memoize(lambda: 1).refresh()
def draw_number(): return float(dask.array.random.random().compute(scheduler='sync'))
NUMBERS = set()
for _ in range(2):
    with multiprocessing.get_context('fork').Pool(1) as pool:
        NUMBERS.add(pool.apply(draw_number))"""
    output = run_job("dask.array, multiprocessing", statements, "len(NUMBERS)", has_seed)
    assert output[0] == f"{expected_count}\n"


@pytest.mark.parametrize(
    "expression",
    [f"{RANGE}.filter(scale == 2)", "pyarrow.compute.call_function(f'{TEAM}.scale', [ONES])"],
    ids=["dotted_name", "formatted_name"],
)
def test_registered_arrow_function_with_a_composed_name_is_not_shared(run_job, expression):
    require_modules("pyarrow.compute")
    statements = """
TEAM = 'finance'
pyarrow.compute.register_scalar_function(lambda _, a: pyarrow.compute.multiply(a, VALUE),
    'finance.scale', dict(summary='', description=''), dict(a=pyarrow.int64()), pyarrow.int64())
scale = pyarrow.compute.Expression._call('finance.scale', [pyarrow.compute.field('a')])
ONES = pyarrow.array([1])"""
    first, other = (run_job("pyarrow.compute", statements, expression, value) for value in (1, 2))
    assert other[0] != first[0]


def test_key_acquires_two_locks_that_are_each_busy_for_a_second():
    locks = [Mock(acquire=lambda timeout: timeout >= 1, release=lambda: None) for _ in range(2)]
    assert acquire_locks(locks)


def test_concurrent_keys_acquire_two_locks_after_one_was_busy(run_job):
    statements = """
from stripecache._memoize.inference import duckdb_state
duckdb_state.LOCK_TIMEOUT_SECONDS = 30
locks = [threading.Lock(), threading.Lock()]
def read_session():
    with stripecache._memoize.inference.duckdb_state.lock_session(locks):
        time.sleep(0.01)
with concurrent.futures.ThreadPoolExecutor(32) as pool, locks[1]:
    futures = [pool.submit(read_session) for _ in range(32)]
    time.sleep(0.8)  # About half of the threads fail an attempt.
TIMEOUT_COUNT = sum(future.exception() is not None for future in futures)"""
    modules = "concurrent.futures, stripecache._memoize.inference.duckdb_state, threading, time"
    assert run_job(modules, statements, "TIMEOUT_COUNT", 1)[0] == "0\n"


def test_concurrent_keys_do_not_stall_computations_that_nest_two_locks(run_job):
    statements = """
from stripecache._memoize.inference import duckdb_state
duckdb_state.LOCK_TIMEOUT_SECONDS = 30
inner_lock, outer_lock = threading.Lock(), threading.Lock()
def run_call():
    with stripecache._memoize.inference.duckdb_state.lock_session([inner_lock, outer_lock]):
        time.sleep(0.01)
    with outer_lock:
        time.sleep(0.01)
        with inner_lock:
            pass
with concurrent.futures.ThreadPoolExecutor(32) as pool:
    futures = [pool.submit(run_call) for _ in range(64)]
TIMEOUT_COUNT = sum(future.exception() is not None for future in futures)"""
    modules = "concurrent.futures, stripecache._memoize.inference.duckdb_state, threading, time"
    assert run_job(modules, statements, "TIMEOUT_COUNT", 1)[0] == "0\n"


def test_owner_of_an_rlock_does_not_wait_for_the_key_of_another_thread(run_job):
    statements = """
from stripecache._memoize.inference import duckdb_state
duckdb_state.LOCK_TIMEOUT_SECONDS = 20
locks = [threading.RLock(), threading.Lock()]
def read_session():
    with stripecache._memoize.inference.duckdb_state.lock_session(locks):
        pass
with concurrent.futures.ThreadPoolExecutor(1) as pool, locks[0]:
    future = pool.submit(read_session)
    time.sleep(0.5)  # The other thread then waits for locks[0].
    read_session()
ERROR = repr(future.exception())"""
    modules = "concurrent.futures, stripecache._memoize.inference.duckdb_state, threading, time"
    assert run_job(modules, statements, "ERROR", 1)[0] == "None\n"


def test_different_cython_functions_have_different_keys(run_job):
    require_modules("pyarrow")
    case = "pyarrow", "make_type = [pyarrow.float32, pyarrow.float64][VALUE]", "make_type()"
    first, repeated, other = (run_job(*case, value) for value in (0, 0, 1))
    assert first == repeated and other[0] != first[0]


def test_alias_of_an_arrow_lookup_with_a_composed_name_is_not_shared(run_job):
    require_modules("pyarrow.compute")
    statements = """
from pyarrow.compute import call_function as call
UNIT = 'euro'
pyarrow.compute.register_scalar_function(lambda _, a: pyarrow.compute.multiply(a, VALUE),
    'scale_euro', dict(summary='', description=''), dict(a=pyarrow.int64()), pyarrow.int64())"""
    expression = "call(f'scale_{UNIT}', [pyarrow.array([1])])"
    first, other = (run_job("pyarrow.compute", statements, expression, value) for value in (1, 2))
    assert other[0] != first[0]


WRITE_FILES = f"""{CHANGE_DIRECTORY}os.makedirs('data', exist_ok=True)
for path in 'rates.csv', 'day_7.csv', 'data/7.csv', 'data/VALUE.txt', 'VALUE.txt':
    with open(path, 'w') as file: file.write('rate\\n' + 'VALUE' * VALUE)
DAY = 7
"""


@pytest.mark.parametrize(
    "modules, statements, expression",
    [
        ("polars", "", "polars.read_csv('rates.csv').rows()"),
        ("polars", "", "polars.read_csv(f'day_{DAY}.csv').rows()"),
        ("polars", "", "polars.read_csv('day_{}.csv'.format(DAY)).rows()"),
        ("polars", "", "polars.scan_csv('./data/*.csv').collect().rows()"),
        ("polars", "rates = polars.scan_csv('rates.csv')", "rates.collect().rows()"),
        ("pyarrow.csv", "", "pyarrow.csv.read_csv(os.path.join('data', '7.csv'))"),
        ("duckdb", "", "duckdb.connect().sql(\"from 'rate*.csv'\").fetchall()"),
        ("duckdb", "", "duckdb.connect().sql(\"from '*.csv'\").fetchall(), 's3://rates'"),
        ("duckdb", "ROOT = '.'", "duckdb.connect().sql(f\"from '{ROOT}/rates.csv'\").fetchall()"),
        ("fsspec", "", "fsspec.open('rates.csv').open().read()"),
        (
            "duckdb",
            "QUERY = os.path.abspath('../query')\n"
            "print(\"from 'rates.csv'\", file=open(QUERY, 'w'))",
            "duckdb.connect().sql(open(QUERY).read()).fetchall()",
        ),
        (
            "duckdb",
            "QUERY = os.path.abspath('../query')\n"
            "print(\"from /* join */ range(1), 'rates.csv'\", file=open(QUERY, 'w'))",
            "duckdb.connect().sql(open(QUERY).read()).fetchall()",
        ),
        ("pyarrow.dataset", "", "pyarrow.dataset.dataset('.', format='csv').files"),
        (
            "duckdb",
            "connection = duckdb.connect()\n@cache.memoize(ignore=['connection'])\n"
            "def read_rates(): return connection.read_csv('rates.csv').fetchall()",
            "read_rates()",
        ),
        (
            "dask.dataframe",
            "dask.dataframe.read_csv('rates.csv').to_parquet('sales')\n"
            "sales = dask.dataframe.read_parquet('sales')",
            "sales.compute()",
        ),
        ("duckdb", "", "duckdb.connect().sql('from rates.csv').fetchall()"),
        (
            "sqlite3",
            "os.path.exists('rates.db') or "
            "sqlite3.connect('rates.db').execute('pragma user_version = VALUE')",
            "[*sqlite3.connect('file:rates.db?mode=ro', uri=True).execute('pragma user_version')]",
        ),
        ("glob", "", "glob.glob('2.txt')"),
        (
            "fsspec",
            "os.replace('rates.csv', '../VALUE.csv')\n"
            "os.path.islink('7') or os.symlink('../VALUE.csv', '7')",
            "fsspec.open(str(DAY)).open().read()",
        ),
        (
            "fsspec",
            "os.replace('rates.csv', '7')",
            "fsspec.open(str(DAY)).open().read(), 's3://rates'",
        ),
        ("ctypes", "", "os.read(ctypes.CDLL(None).open(f'day_{DAY}.csv'.encode(), 0), 99)"),
        ("glob", "", "glob.glob('*/*.txt')"),
        ("os", "", "sorted(os.listdir())"),
        ("os", "", "os.path.getsize('rates.csv')"),
        ("subprocess", "", "subprocess.check_output('cat rates.csv', shell=True)"),
        ("ctypes", "", "os.read(ctypes.CDLL(None).open('rates.csv'.encode(), 0), 99)"),
        ("os", "from os.path import exists", "exists(f'{DAY - 5}.txt'), 's3://rates'"),
        ("pathlib", "", "pathlib.Path('2.txt').exists()"),
    ],
)
def test_relative_path_is_shared_only_in_one_directory(run_job, modules, statements, expression):
    require_modules(modules)
    case = modules, WRITE_FILES + statements, expression
    first, repeated, other = (run_job(*case, value) for value in (1, 1, 2))
    assert first == repeated and other[0] != first[0]


@pytest.mark.parametrize(
    "expression",
    [
        "{'data': 'rates.csv'}",
        "os.path.getsize(ROOT + '/1/rates.csv'), 'a.b'.split('.'), '*'",
        "os.path.getsize(f'{ROOT}/1/data/{DAY}.csv')",
        "os.path.exists(ROOT), '**/day*.csv', '[a-z]*', '{}_{}'",
        "len([*importlib.metadata.distributions(name='data')])",
    ],
)
def test_call_without_a_relative_path_is_shared_between_directories(run_job, expression):
    case = "importlib.metadata", f"ROOT = os.getcwd()\n{WRITE_FILES}", expression
    assert run_job(*case, 1) == run_job(*case, 2)


@pytest.mark.parametrize(
    "statements, path",
    [
        pytest.param("os.replace('data/7.csv', '7.csv')", "f'{DAY}.csv'", id="suffix"),
        pytest.param("os.replace('data/7.csv', '7')", "str(DAY)", id="no_literal"),
        pytest.param("os.renames('data', '7/7')", "f'{DAY}/{DAY}/{DAY}.csv'", id="subdirectory"),
        pytest.param(
            "os.replace('data/7.csv', '../VALUE.csv')\nos.symlink('../VALUE.csv', '7.csv')",
            "f'{DAY}.csv'",
            id="symbolic_link",
        ),
        pytest.param(
            "os.replace('data', '7.parts')", "f'{DAY}.parts/7.csv'", id="directory_suffix"
        ),
        pytest.param("os.replace('data', '7')", "f'{DAY}/7.csv'", id="directory_without_a_literal"),
    ],
)
def test_composed_relative_path_beside_a_url_is_shared_only_in_one_directory(
    run_job, statements, path
):
    require_modules("polars")
    case = "polars", WRITE_FILES + statements, f"polars.read_csv({path}).rows(), 's3://rates'"
    assert run_job(*case, 1)[0] != run_job(*case, 2)[0]


@pytest.mark.parametrize(
    "statements",
    [
        "ROOT = os.path.abspath('..')\nif VALUE == 1: os.replace('data/7.csv', '../7.csv')",
        "ROOT += '/1/data'",
    ],
    ids=["outside", "below"],
)
def test_native_read_of_an_absolute_path_is_shared_between_directories(run_job, statements):
    require_modules("polars")
    expression = "polars.read_csv(os.path.join(ROOT, f'{DAY}.csv')).rows()"
    case = "polars", f"ROOT = os.getcwd()\n{WRITE_FILES}{statements}", expression
    assert run_job(*case, 1) == run_job(*case, 2)


@pytest.mark.parametrize(
    "source",
    [
        "polars.scan_csv(f'{ROOT}/data/{DAY}.csv')",
        "polars.scan_csv('~/data/7.csv')",
        "polars.scan_csv(URL)",
        "PLAN",
    ],
)
def test_other_spelling_of_an_absolute_path_is_shared_between_directories(run_job, source):
    require_modules("polars")
    statements = f"""ROOT = os.environ['HOME'] = os.getcwd() + '/1'
{WRITE_FILES}
URL, PLAN = 'file://' + ROOT + '/data/7.csv', polars.scan_csv(ROOT + '/data/7.csv')"""
    case = "polars", statements, f"{source}.collect().rows()"
    assert run_job(*case, 1) == run_job(*case, 2)


def test_missing_file_at_a_relative_path_is_shared_only_in_one_directory(run_job):
    case = "os", WRITE_FILES, "os.access('2.txt', os.R_OK)"
    assert run_job(*case, 1)[0] != run_job(*case, 2)[0]


def test_read_of_another_process_does_not_prevent_sharing_between_directories(run_job):
    statements = f"""{WRITE_FILES}
reader = subprocess.Popen('cat - rates.csv >/dev/null', shell=True, stdin=subprocess.PIPE)
@cache.memoize(prefix=os.path.abspath('..'), ignore=['reader'])
def get_token(): return reader.communicate(), os.path.exists('/'), uuid.uuid4()"""
    first, other = (run_job("subprocess", statements, "get_token()", x, False) for x in (1, 2))
    assert first[0] == other[0]


def test_unrelated_assignments_in_libraries_do_not_prevent_sharing(run_job):
    statements = """
tempfile.tempdir = '/VALUE'
os.environ['OTHER'] = 'VALUE'
logging.root.level = VALUE
mimetypes.open_rows = iter([VALUE])
def add_file(): mimetypes.knownfiles.append('/missing')
for _ in range(VALUE): add_file()"""
    expression = "add_file(), mimetypes.guess_type('a'), os.getpid() > 0, logging.debug('')"
    case = "logging, mimetypes, tempfile", statements, expression
    assert run_job(*case, 1) == run_job(*case, 2)


@pytest.mark.parametrize("template", ["{}", "%%capture\n%time {}", "%run setup.py"])
def test_assignment_in_a_later_notebook_cell_changes_the_key(run_job, template):
    require_modules("IPython")
    statements = f"TEMPLATE = {template!r}"
    statements += """
os.environ['IPYTHONDIR'] = os.getcwd()
shell = IPython.InteractiveShell.instance(user_ns={'cache': cache, 'keys': (KEYS := set())})
shell.run_cell('import tempfile; read = cache.memoize(lambda: tempfile.gettempdir())', True)
for cell in 'pass', 'tempfile.tempdir = "/1"', 'tempfile.tempdir = "/2"':
    with open('setup.py', 'w') as file: file.write('import tempfile; ' + cell)
    shell.run_cell(TEMPLATE.format(cell), True).raise_error()
    shell.run_cell('keys.add(read.get_key())', True)"""
    assert run_job("IPython", statements, "len(KEYS)", 1, False)[0] == "3\n"


def test_strings_in_data_files_are_not_relative_paths(run_job):
    require_modules("duckdb")
    expression = "duckdb.connect().sql(f'select {len(open(PATH).read())}').fetchall()"
    statements = f"""PATH = os.path.abspath('rows.json')
with open(PATH, 'w') as file: file.write('[{{"data": 1}}]')
{WRITE_FILES}"""
    case = "duckdb", statements, expression
    assert run_job(*case, 1) == run_job(*case, 2)


@pytest.mark.parametrize("is_replaced", [False, True], ids=["before_import", "after_import"])
def test_key_has_the_loaded_build_of_an_extension(run_job, is_replaced):
    if not hasattr(pytest.importorskip("resource"), "__file__"):
        pytest.skip("the module resource is no extension")
    statements = f"""
def build_extension(number):
    pathlib.Path('new').write_bytes(pathlib.Path(resource.__file__).read_bytes() + bytes(number))
    os.renames('new', 'analytics/resource.so')
build_extension(VALUE)
pathlib.Path('analytics/__init__.py').touch()
importlib.invalidate_caches()
from analytics.resource import getpagesize
from stripecache._memoize.hashing.packages import user_packages
if not {is_replaced}: user_packages.add('analytics')
elif VALUE == 1: build_extension(2)
KEY = cache.memoize(lambda: getpagesize()).get_key()"""
    case = "importlib, pathlib, resource", statements, "KEY"
    other, first, repeated = (run_job(*case, value, False)[0] for value in (1, 2, 2))
    assert other != first == repeated


def test_numpy_abs_is_shared_between_directories(run_job):
    require_modules("numpy")
    case = "numpy", CHANGE_DIRECTORY, "numpy.abs(-1)"
    assert run_job(*case, 1) == run_job(*case, 2)


@pytest.mark.parametrize("expression, is_equal", [("None", True), ("self.reserve_task", False)])
def test_key_waits_only_for_a_semaphore_that_the_method_can_use(run_job, expression, is_equal):
    require_modules("duckdb")
    statements = f"""
from stripecache._memoize.inference import duckdb_state
duckdb_state.LOCK_TIMEOUT_SECONDS = 0.1
class Backfill:
    def __init__(self): self.pending_tasks = threading.Semaphore()
    def reserve_task(self): self.pending_tasks.acquire()
    @cache.memoize
    def count_rows(self): return {expression}, duckdb.sql('select 1').fetchall()
backfill = Backfill()
key = backfill.count_rows.get_key()
backfill.reserve_task()
IS_EQUAL = backfill.count_rows.get_key() == key"""
    assert run_job("duckdb, threading", statements, "IS_EQUAL", 1)[0] == f"{is_equal}\n"


@pytest.mark.parametrize(
    "guard, body",
    [
        ("queue.Queue()", "guard.get(); read_rows(); guard.put(0)"),
        ("queue.SimpleQueue()", "guard.put((read_rows, reply := queue.Queue())); reply.get()"),
        ("concurrent.futures.ThreadPoolExecutor(1)", "guard.submit(read_rows).result()"),
        ("locket.lock_file('lock')", "with guard: read_rows()"),
        ("'lock'", "with locket.lock_file(guard): read_rows()"),
    ],
    ids=["token_queue", "request_queue", "single_worker", "lock_object", "lock_function"],
)
def test_key_keeps_a_duckdb_result_if_it_cannot_acquire_the_guard(run_job, guard, body):
    modules = "concurrent.futures, duckdb, locket, queue"
    require_modules(modules)
    statements = f"""
guard = {guard}
def read_rows(): return duckdb.execute(b'select 1'.decode()).fetchall()
@cache.memoize(ignore=['guard'])
def run_query():
    {body}
duckdb.execute('select 2')
concurrent.futures.ThreadPoolExecutor(1).submit(run_query.get_key).result()
try: ROWS = duckdb.fetchall()
except duckdb.Error: ROWS = None"""
    assert run_job(modules, statements, "ROWS", 1)[0] == "[(2,)]\n"


@pytest.mark.parametrize(
    "body, has_thread", [("events.put(0); events.get()", False), ("events.put(0)", True)]
)
def test_queue_that_cannot_guard_duckdb_does_not_prevent_a_hit(run_job, body, has_thread):
    require_modules("duckdb")
    statements = f"""
events = queue.Queue()
if {has_thread}: threading.Thread(target=threading.Event().wait, daemon=True).start()
@cache.memoize(prefix=os.getcwd(), ignore=['events'])
def run_query():
    {body}
    return duckdb.sql('select 1').fetchall(), uuid.uuid4()
IS_HIT = run_query() == run_query()"""
    assert run_job("duckdb, queue, threading", statements, "IS_HIT", 1)[0] == "True\n"


def test_key_keeps_a_duckdb_result_that_a_file_lock_guards(run_job):
    require_modules("duckdb")
    statements = """
@cache.memoize
def run_query():
    with open('lock', 'w') as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        return duckdb.execute(b'select 1'.decode()).fetchall()
with concurrent.futures.ThreadPoolExecutor(1) as pool, open('lock', 'w') as file:
    fcntl.flock(file, fcntl.LOCK_EX)
    duckdb.execute('select 2')
    concurrent.futures.wait([pool.submit(run_query.get_key)], timeout=120)
    try: ROWS = duckdb.fetchall()
    except duckdb.Error: ROWS = None"""
    assert run_job("concurrent.futures, duckdb, fcntl", statements, "ROWS", 1)[0] == "[(2,)]\n"


def test_name_of_the_program_is_no_condition(run_job):
    statements = "sys.argv += ['VALUE']"
    expression = "argparse.ArgumentParser().prog"
    assert run_job("argparse", statements, expression, 1) == run_job(
        "argparse", statements, expression, 2
    )


def test_draw_of_a_hit_in_a_thread_is_a_condition_of_the_caller(run_job):
    require_modules("numpy")
    case = (
        "concurrent.futures, numpy",
        "draw_number = cache.memoize(prefix=os.getcwd())(lambda: numpy.random.random())\n"
        "draw_number() if VALUE == 1 else numpy.random.seed(0)",
        "concurrent.futures.ThreadPoolExecutor().submit(draw_number).result()",
    )
    run_job(*case, 1)
    assert run_job(*case, 2)[0] == run_job(*case, 2, is_memoized=False)[0]


def test_compiled_code_of_a_library_is_not_a_patch():
    require_modules("numpy.random, pandas")
    assert get_current_scan({"numpy.random.", "pandas."}).patches == []


@pytest.mark.parametrize(
    "expression",
    [
        "duckdb.connect().execute('from range(3)').df()['range'].apply(lambda x: x + 1).values",
        "','.join(duckdb.sql('from range(3)').df().columns), pandas.read_csv(io.StringIO('a'))",
        "max(list(duckdb.sql('from range(3)').limit(1).fetchall()))",
        f"{FRAME}.query('a > 1')",
        f"{FRAME}.query('a > @a')",
    ],
    ids=["frame_method", "string_method", "builtin", "column", "parameter"],
)
def test_global_that_no_query_reads_does_not_prevent_sharing(run_job, expression):
    require_modules("duckdb, pandas")
    name = "unrelated" if "duckdb" in expression else "a"
    statements = f"{name} = pandas.DataFrame([VALUE])\ndef run_query(a): return {expression}"
    case = "duckdb, io, pandas", statements, "run_query(1)"
    assert run_job(*case, 1) == run_job(*case, 2)


@pytest.mark.parametrize(
    "relation",
    [
        "duckdb.sql('select 1')",
        "duckdb.connect().values([1])",
        "duckdb.connect().from_df(pandas.DataFrame([1]))",
        "duckdb.limit(pandas.DataFrame([1]), 1)",
        "RELATION",
    ],
)
def test_unknown_text_in_a_method_of_any_relation_counts_all_tables(run_job, relation):
    require_modules("duckdb, pandas")
    statements = f"""
rates, RELATION = pandas.DataFrame([VALUE]), duckdb.connect().sql('select 1')
@cache.memoize(prefix=os.getcwd(), ignore=['RELATION'])
def run_query():
    duckdb.connect().sql('select 1').fetchall()
    return {relation}.select(b'(from rates)'.decode()).fetchall()"""
    results = [run_job("duckdb, pandas", statements, "run_query()", x, False)[0] for x in (1, 2)]
    assert results == ["[(1,)]\n", "[(2,)]\n"]


@pytest.mark.parametrize(
    "constructor, target",
    [("SharedMemory(create=True, size=1)", "block.buf"), ("ShareableList([0])", "block")],
)
def test_key_has_the_content_of_shared_memory(run_job, constructor, target):
    statements = f"""
block, keys = multiprocessing.shared_memory.{constructor}, []
get_key = cache.memoize(lambda block: 0).get_key
for {target}[0] in 1, 2, 1:
    keys.append(get_key(block))
getattr(block, 'shm', block).unlink()
INDEXES = list(map(keys.index, keys))"""
    assert run_job("multiprocessing.shared_memory", statements, "INDEXES", 1)[0] == "[0, 1, 0]\n"


def test_reads_of_a_file_system_do_not_change_its_key(run_job):
    require_modules("fsspec, xarray, zarr")
    statements = """
filesystem = stripecache.filesystem.StripecacheFileSystem(address=cache._address, timeout=60)
store = filesystem.get_mapper(os.getcwd())
if VALUE == 1: xarray.Dataset({'a': ('day', [1.0])}).to_zarr(store, consolidated=False)"""
    expression = "float(xarray.open_zarr(store, consolidated=False).a.sum())"
    case = "stripecache.filesystem, xarray", statements, expression
    assert run_job(*case, 1) == run_job(*case, 2)


def test_key_does_not_read_the_footers_of_a_parquet_dataset(run_job):
    require_modules("pyarrow.dataset")
    statements = """
def write_rows(count):
    pyarrow.parquet.write_table(pyarrow.table({'a': range(count)}), 'a.parquet', 1)
write_rows(1)
dataset = pyarrow.dataset.dataset('a.parquet')"""
    case = "pyarrow.dataset, pyarrow.parquet", statements
    row_count = run_job(*case, "write_rows(3) or dataset.to_table().num_rows", 1)[0]
    assert row_count == run_job(*case, "3", 1)[0]


UNREAD_FRAGMENT_MARK = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="an unread fragment pickles like an empty subset"
)


@pytest.mark.parametrize(
    "format_name", ["ipc", pytest.param("parquet", marks=UNREAD_FRAGMENT_MARK)]
)
def test_reads_of_an_arrow_dataset_in_the_cache_do_not_change_its_key(run_job, format_name):
    require_modules("fsspec, pyarrow.dataset")
    statements = f"""
from stripecache.filesystem import StripecacheFileSystem
filesystem = StripecacheFileSystem(address=cache._address, timeout=60)
options = dict(format='{format_name}', filesystem=filesystem)
if VALUE == 1: pyarrow.dataset.write_dataset({RANGE}, os.getcwd()[1:], **options)
dataset = pyarrow.dataset.dataset(os.getcwd()[1:], **options)"""
    case = "pyarrow.dataset", statements, "dataset.to_table().num_rows"
    assert run_job(*case, 1) == run_job(*case, 2)
