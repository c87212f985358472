"""Reduces library objects to the simpler values that determine their behavior.

These are the types whose pickled state is missing, or depends on the process or on memory layout.
"""

import contextlib
import dataclasses
import functools
import io
import itertools
import operator
import re
import sys
import threading
import types
from collections.abc import Callable
from importlib import import_module
from typing import Any

from stripecache._codecs.conversions import CONVERSIONS, Types, encode_sparse
from stripecache._codecs.formats import NUMPY_CONTENT_TYPE, load_codec
from stripecache._codecs.objects import encode_without_pickle
from stripecache._concurrency.computation_threads import get_initializer
from stripecache._memoize.hashing.buffer_hash import hash_buffers

# The protocol, the frame size and the first string of a pickled function.
PICKLE_HEADER_PATTERN = re.compile(rb"\x80[\x04\x05]\x95...\x00{5}\x8c", re.DOTALL)
# These determine the digest of a large array, so they must not depend on the machine.
MIN_BYTES_PER_THREAD = 2 * 1024 * 1024
MAX_THREAD_COUNT = 4


def hash_stored_bytes(value: object) -> bytes:
    return hash_buffers(*encode_without_pickle(value)[1])


def hash_elements(array: Any) -> bytes:
    codec = load_codec(NUMPY_CONTENT_TYPE)
    header = ascii((codec.describe_dtype(array.dtype), array.shape)).encode()
    return hash_buffers(header, codec.get_element_bytes(array))


def hash_in_parallel(parts: list[Any]) -> bytes:
    """A thread pool would refuse work after the main thread has ended."""
    digests = {}

    def hash_part(index: int) -> None:
        digests[index] = hash_elements(parts[index])

    threads: list[threading.Thread] = []
    with contextlib.suppress(RuntimeError):  # The process has reached its thread limit.
        for index in range(1, len(parts)):
            thread = threading.Thread(target=hash_part, args=[index])
            thread.start()
            threads.append(thread)
    for index in (0, *range(len(threads) + 1, len(parts))):
        hash_part(index)
    for thread in threads:
        thread.join()
    return b"".join(digests[index] for index in range(len(parts)))


def describe_array(array: Any) -> object:
    elements, metadata = describe_elements(array), array.dtype.metadata
    return (elements, metadata) if metadata else elements


def describe_elements(array: Any) -> object:
    if array.dtype.hasobject:
        return repr(array.dtype), array.shape, tuple(array.ravel().tolist())
    part_count = min(array.nbytes // MIN_BYTES_PER_THREAD, MAX_THREAD_COUNT)
    if part_count < 2:
        return hash_elements(array)
    np = import_module("numpy")
    return hash_in_parallel(np.array_split(array, part_count, np.argmax(array.shape))), array.shape


def describe_column(array: Any) -> object:
    """`array` has the values of a pandas Series or Index."""
    np, pd, dtype = sys.modules["numpy"], sys.modules["pandas"], array.dtype
    if isinstance(dtype, np.dtype):
        return describe_array(np.asarray(array))
    if isinstance(dtype, pd.CategoricalDtype):
        return dtype.ordered, describe_index(dtype.categories), describe_array(array.codes)
    if isinstance(dtype, pd.DatetimeTZDtype):
        return dtype.unit, dtype.tz, describe_array(array.asi8)
    try:
        return hash_stored_bytes(pd.Series(array, copy=False))
    except TypeError:  # An extension type without a stored format is hashed by its pickled state.
        return array.__reduce_ex__(4)[:3]


def describe_index(index: Any) -> object:
    pd = sys.modules["pandas"]
    if isinstance(index, pd.MultiIndex):
        levels = tuple(map(describe_index, index.levels))
        return tuple(index.names), levels, tuple(map(describe_array, index.codes))
    if isinstance(index, pd.RangeIndex):
        return index.name, range(index.start, index.stop, index.step)
    return index.name, getattr(index, "freq", None), describe_column(index._values)


def describe_pandas_array(array: Any) -> object:
    column = import_module("pandas").Series(array, dtype=array.dtype, copy=False)
    return getattr(array, "freq", None), describe_column(column._values)


def get_public_attributes(value: object, *omitted_names: str) -> dict[str, object]:
    items = vars(value).items()
    return {name: x for name, x in items if not name.startswith("_") and name not in omitted_names}


def describe_metadata(value: Any) -> object:
    """Includes the attributes that a user or a subclass has assigned to a pandas object."""
    names = sorted(vars(value).keys() - value._internal_names_set - {"_attrs", "_index"})
    attributes = {
        x: vars(value)[x] for x in names if not hasattr(type(value), x) or x in value._metadata
    }
    return value.flags.allows_duplicate_labels, dict(value.attrs) or None, attributes or None


def describe_pandas_series(series: Any) -> object:
    return (
        series.name,
        describe_metadata(series),
        describe_index(series.index),
        describe_column(series._values),
    )


def describe_pandas_frame(frame: Any) -> object:
    columns = tuple(map(describe_column, frame._iter_column_arrays()))  # items() is much slower.
    return (
        describe_index(frame.columns),
        describe_metadata(frame),
        describe_index(frame.index),
        columns,
    )


def list_extension_classes(data_type: Any) -> list[type]:
    pa = import_module("pyarrow")
    if isinstance(data_type, pa.BaseExtensionType):
        return [type(data_type), *list_extension_classes(data_type.storage_type)]
    children = (data_type.field(index).type for index in range(data_type.num_fields))
    return [cls for child in children for cls in list_extension_classes(child)]


def describe_arrow_scalar(scalar: Any) -> object:
    """Its pickled state is a Python value, which can lack nanoseconds."""
    if "[ns" in str(scalar.type):
        return import_module("pyarrow").repeat(scalar, 1)
    return scalar.__reduce_ex__(4)


def describe_arrow_value(value: Any) -> object:
    """The stored bytes omit unused dictionary entries, which pandas turns into categories."""
    get_dictionaries = import_module("stripecache._codecs.arrow_compaction").get_dictionaries
    dictionaries = (
        describe_arrow_value(dictionary)
        for column in getattr(value, "columns", [value])
        for chunk in getattr(column, "chunks", [column])
        for dictionary in get_dictionaries(chunk)
    )
    # The stored bytes have one chunk, but to_batches and iterchunks expose the boundaries.
    chunk_lengths = tuple(
        tuple(map(len, getattr(column, "chunks", ())))
        for column in getattr(value, "columns", [value])
    )
    data_types = value.schema.types if hasattr(value, "schema") else [value.type]
    classes = (cls for data_type in data_types for cls in list_extension_classes(data_type))
    return hash_stored_bytes(value), chunk_lengths, *dictionaries, *classes


def replace_categoricals(dtype: Any) -> Any:
    """The codes of a Polars Categorical depend on what else the process has computed."""
    pl = import_module("polars")
    if isinstance(dtype, pl.List):
        return pl.List(replace_categoricals(dtype.inner))
    if isinstance(dtype, pl.Array):
        return pl.Array(replace_categoricals(dtype.inner), dtype.size)
    if isinstance(dtype, pl.Struct):
        return pl.Struct({field.name: replace_categoricals(field.dtype) for field in dtype.fields})
    return pl.String if dtype == pl.Categorical else dtype


def describe_polars_frame(frame: Any) -> object:
    columns = [column.cast(replace_categoricals(column.dtype)) for column in frame]
    return str(frame.schema), hash_stored_bytes(frame.with_columns(columns))


def describe_polars_plan(plan: Any) -> object:
    state = plan.__getstate__()
    if PICKLE_HEADER_PATTERN.search(state):
        raise TypeError("it contains a Python function, whose code Polars does not expose")
    return state


def describe_stateless_object(value: object) -> None:
    return None


def describe_stream(stream: Any) -> None:
    if stream not in (sys.stdout, sys.stderr) and stream.readable():
        raise TypeError("it is a file that is open for reading")


def describe_joblib_pool(pool: object) -> object:
    options = getattr(pool, "_backend_kwargs", {})
    return getattr(pool, "return_as", None), options.get("initializer"), options.get("initargs")


def refuse_connection(connection: object) -> None:
    raise TypeError("it is a database connection")


def describe_random_state(generator: Any) -> object:
    """NumPy's global generator, which SciPy's distributions refer to, is external like a clock."""
    is_global = generator is import_module("numpy.random").get_state.__self__
    return None if is_global else generator.get_state(legacy=False)


def describe_context_variable(variable: Any) -> object:
    try:
        return variable.name, variable.get()
    except LookupError:
        return variable.name


def describe_field(field: Any) -> object:
    options = {name: getattr(field, name) for name in field.__slots__ if not name.startswith("_")}
    flags = [x if x is None or type(x) is bool else "" for x in options.values()]
    values = {
        name: x
        for name, x in options.items()
        if type(x) not in (bool, types.NoneType, type(dataclasses.MISSING))
        and (name != "metadata" or x)
    }
    return repr((field._field_type, flags, *values)).encode(), *values.values()


def describe_dask_expression(expression: Any) -> object:
    """Dask fills the operands whose names end in _cache when it optimizes the expression."""
    operands = itertools.zip_longest(expression._parameters, expression.operands, fillvalue="")
    values = tuple(operand for name, operand in operands if not name.endswith("_cache"))
    if "_dataset_info_cache" not in expression._parameters:
        return values
    # read_parquet has listed its directory before the call, which only opens these files.
    info = expression._dataset_info
    return values, info["ds"].files if "ds" in info else [
        x.fragment.path for x in info["fragments"]
    ]


def describe_xarray(value: Any) -> object:
    if not hasattr(type(value), "coords"):
        return value.dims, value.data, value.attrs, value.encoding
    indexes = {name: type(index) for name, index in value.xindexes.items()}
    if hasattr(type(value), "data_vars"):
        return dict(value.variables), list(value.coords), value.attrs, value.encoding, indexes
    return value.name, value.variable, dict(value.coords.variables), indexes


# These affect when and where code runs, or only receive its output.
STATELESS_TYPES = {
    "_thread": "LockType RLock",
    "threading": "Condition Semaphore Barrier",
    "asyncio": "Lock Condition Semaphore Barrier AbstractEventLoop",
    "multiprocessing.context": "BaseContext",
    "multiprocessing.synchronize": "SemLock Condition",
    "multiprocessing.managers": "AcquirerProxy",
    "logging": "Handler Manager",
    "distributed": "Client Lock Semaphore",
    "filelock": "BaseFileLock",
    "loguru._logger": "Logger",
    "structlog._config": "BoundLoggerLazyProxy",
    "structlog": "BoundLoggerBase",
}

CUSTOM_OFFSET_NAMES = (
    "CustomBusinessDay CustomBusinessHour CustomBusinessMonthBegin CustomBusinessMonthEnd"
)

Describer = Callable[[Any], object]
get_attributes = operator.attrgetter
describe_descriptor = get_attributes("__objclass__", "__name__")
describe_logger = get_attributes("name")
CONSTANT_DESCRIBERS = describe_descriptor, describe_logger, describe_stateless_object

BUILTIN_DESCRIBERS: dict[type, Describer] = {
    bytearray: hash_buffers,
    memoryview: lambda view: (view.format, view.shape, view.tobytes()),
    property: get_attributes("fget", "fset", "fdel"),
    staticmethod: get_attributes("__func__"),
    classmethod: get_attributes("__func__"),
    type({}.keys()): tuple,
    type({}.values()): tuple,
    type({}.items()): tuple,
    types.MappingProxyType: dict,
    types.EllipsisType: repr,
    types.NotImplementedType: repr,
    types.GetSetDescriptorType: describe_descriptor,
    types.ClassMethodDescriptorType: describe_descriptor,
    dataclasses.Field: describe_field,
    functools.cached_property: get_attributes("func"),
    functools.singledispatchmethod: get_attributes("dispatcher"),
    io.BytesIO: lambda stream: (stream.getvalue(), stream.tell()),
    io.StringIO: lambda stream: (stream.getvalue(), stream.tell()),
}

# The strings in these are data, which is not searched for the names of variables.
ARRAY_DESCRIBERS: dict[Types, Describer] = {
    Types("numpy", "ndarray memmap"): describe_array,
    Types("pandas", "DataFrame", True): describe_pandas_frame,
    Types("pandas", "Series", True): describe_pandas_series,
    Types("pandas", "Index", True): describe_index,
    Types("pandas.api.extensions", "ExtensionArray", True): describe_pandas_array,
    Types("numpy.ma", "MaskedArray"): get_attributes("data", "mask", "fill_value", "hardmask"),
    Types("polars", "DataFrame"): describe_polars_frame,
    Types("polars", "Series"): lambda series: describe_polars_frame(series.to_frame()),
    Types("pyarrow", "Table RecordBatch Array ChunkedArray", True): describe_arrow_value,
    CONVERSIONS["sparse"].types: encode_sparse,
}

LIBRARY_DESCRIBERS: dict[Types, Describer] = {
    **ARRAY_DESCRIBERS,
    **{
        Types(module, names, True): describe_stateless_object
        for module, names in STATELESS_TYPES.items()
    },
    Types("polars", "Expr LazyFrame", True): describe_polars_plan,
    Types("xarray", "Dataset DataArray Variable IndexVariable"): describe_xarray,
    Types("pandas", "Grouper", True): lambda grouper: get_public_attributes(
        grouper, "binner", "grouper", "indexer", "obj"
    ),
    Types("numpy.random", "RandomState"): describe_random_state,
    Types("dask.delayed", "DelayedLeaf"): get_attributes("_obj", "_pure", "_nout"),
    Types("dask.dataframe", "DataFrame Series Index"): get_attributes("expr"),
    Types("dask.dataframe.dask_expr._collection", "Scalar"): get_attributes("expr"),
    Types("dask._expr", "Expr", True): describe_dask_expression,
    Types("dask.dataframe.dask_expr._util", "_BackendData"): get_attributes("_data"),
    Types("duckdb.sqltypes", "DuckDBPyType"): str,
    Types("duckdb.typing", "DuckDBPyType"): str,
    Types("multiprocessing.managers", "BaseProxy", True): lambda proxy: proxy._getvalue(),
    Types("multiprocessing.shared_memory", "SharedMemory"): lambda block: (
        block.name,
        block.buf and hash_buffers(block.buf),
    ),
    Types("multiprocessing.shared_memory", "ShareableList"): get_attributes("shm"),
    # Its pickled state records earlier reads.
    Types("stripecache.filesystem", "StripecacheFileSystem"): operator.methodcaller(
        "_get_resolved_options"
    ),
    Types("numpy", "vectorize"): get_attributes("pyfunc", "otypes", "excluded", "signature"),
    Types("sqlalchemy.engine", "Engine Connection", True): refuse_connection,
    Types("pydantic._internal._decorators", "Decorator"): get_attributes("func", "info"),
    Types("multiprocessing.pool", "Pool", True): get_initializer,
    Types("concurrent.futures", "Executor", True): get_initializer,
    Types("joblib", "Parallel", True): describe_joblib_pool,
    Types("pyarrow.dataset", "InMemoryDataset"): lambda dataset: dataset.to_table(),
    Types("pyarrow.dataset", "UnionDataset"): get_attributes("schema", "children", "_scan_options"),
    Types("pyarrow", "Scalar", True): describe_arrow_scalar,
    Types("pyarrow", "MapType"): get_attributes("key_field", "item_field", "keys_sorted"),
    Types("pandas", "Timestamp"): lambda time: (time.__reduce_ex__(4), time.fold),
    Types("toolz", "curry", True): get_attributes("func", "args", "keywords"),
    Types("cytoolz", "curry", True): get_attributes("func", "args", "keywords"),
    Types("numpy", "busdaycalendar"): get_attributes("weekmask", "holidays"),
    Types("pandas.tseries.offsets", CUSTOM_OFFSET_NAMES): get_attributes("n", "normalize", "kwds"),
    # Their pickled state counts queries.
    Types("sklearn.neighbors", "BallTree KDTree"): lambda tree: (
        tree.get_arrays(),
        tree.__getstate__()[-2:],
    ),
    Types("tqdm", "tqdm", True): get_attributes("iterable"),
    Types("dataclasses", "_DataclassParams"): repr,
    Types("json", "JSONDecoder"): lambda decoder: get_public_attributes(decoder, "scan_once"),
    Types("struct", "Struct"): get_attributes("format"),
    Types("logging", "Logger", True): describe_logger,
    Types("threading", "Event"): lambda event: event.is_set(),
    Types("asyncio", "Event"): lambda event: event.is_set(),
    Types("contextvars", "ContextVar"): describe_context_variable,
    Types("weakref", "ref", True): lambda reference: reference(),
    Types("weakref", "WeakKeyDictionary WeakValueDictionary"): dict,
    Types("typing", "TypeVar ParamSpec TypeVarTuple NewType TypeAliasType ForwardRef"): repr,
    Types("_io", "_IOBase", True): describe_stream,
}


@functools.lru_cache(maxsize=1024)
def find_describer(value_type: type) -> tuple[Describer | None, bool]:
    """Also returns whether `value_type` is an array or a table."""
    if value_type in BUILTIN_DESCRIBERS:
        return BUILTIN_DESCRIBERS[value_type], False
    for candidates, describer in LIBRARY_DESCRIBERS.items():
        if candidates.contains_type(value_type):
            return describer, candidates in ARRAY_DESCRIBERS
    return None, False
