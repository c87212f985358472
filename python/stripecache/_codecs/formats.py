"""The arrays and tables that have a codec module of their own, by content type."""

import functools
import importlib
from types import ModuleType

from stripecache._codecs.conversions import Types
from stripecache._concurrency.fork_guard import get_conversion_lock

NUMPY_CONTENT_TYPE = "application/x-npy"
DESCRIBED_CONTENT_TYPE = "application/x-stripecache-pandas"
# Follows the content type of a memoized result, and tells which callers may use it.
CONDITIONS_PARAMETER = "; requires="
# Lists the results of a memoized call that depend on files.
RESULT_INDEX_CONTENT_TYPE = "application/x-stripecache-result-index"
FORMATS = {
    NUMPY_CONTENT_TYPE: Types("numpy", "ndarray memmap"),
    DESCRIBED_CONTENT_TYPE: Types("pandas", "DataFrame Series"),
    "application/vnd.apache.arrow.stream": Types("pyarrow", "Table"),
    "application/vnd.apache.arrow.stream; type=polars": Types("polars", "DataFrame"),
}


@functools.lru_cache(maxsize=256)
def find_content_type(value_type: type) -> str | None:
    return next((name for name, types in FORMATS.items() if types.contains_type(value_type)), None)


@functools.cache
def load_codec(content_type: str) -> ModuleType:
    """Returns the module with encode_value and decode_value, which imports the library."""
    with get_conversion_lock():
        return importlib.import_module(f"stripecache._codecs.{FORMATS[content_type].module}_codec")
