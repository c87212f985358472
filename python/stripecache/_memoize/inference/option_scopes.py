"""Decides which libraries' process-wide options can affect a call, from the names in its code.

A package that is not listed here can call any library.
"""

import sys
from typing import NamedTuple

from stripecache._memoize.hashing.bytecode import FORMATTED_VALUE
from stripecache._memoize.hashing.packages import OWN_PACKAGE

# These return objects of any library.
LOADING_NAMES = frozenset(
    {"get_object", "get_objects", "get_or_compute", "numpy.load", "pickle.", "shelve."}
)
FUNCTION_TYPE_MODULES = "cython_", "pybind11_"  # These define the classes of compiled functions.
ARRAY_PACKAGES = frozenset({"numpy", "scipy"})
ENGINE_PACKAGES = ARRAY_PACKAGES | {"duckdb", "fsspec", "polars", "pyarrow"}
PANDAS_CONVERTERS = frozenset(
    {"df", "df_chunk", "fetch_df", "fetch_df_chunk", "fetchdf", "from_df", "from_pandas"}
    | {"read_pandas", "style", "to_df", "to_pandas", "to_pandas_dtype"}
)
LOCALE_NAMES = frozenset(
    {FORMATTED_VALUE, "__format__", "format", "format_map", "strftime", "strptime"}
    | {"calendar.", "ctypes.", "gettext.", "locale.", "strerror"}
)


class OptionScope(NamedTuple):
    unrelated_packages: frozenset[str]  # They reach the library only through `entry_names`.
    entry_names: frozenset[str]


# The keys cannot be names in code.
DECIMAL, LOCALE, NUMPY, PANDAS, POLARS, XARRAY = (
    f"<options of {x}>" for x in ("decimal", "locale", "numpy", "pandas", "polars", "xarray")
)
OPTION_SCOPES = {
    DECIMAL: OptionScope(ARRAY_PACKAGES, frozenset({"decimal.", "sqlite3."})),
    LOCALE: OptionScope(ARRAY_PACKAGES, LOCALE_NAMES),
    NUMPY: OptionScope(frozenset(), frozenset()),
    PANDAS: OptionScope(ENGINE_PACKAGES, PANDAS_CONVERTERS),
    POLARS: OptionScope(ENGINE_PACKAGES - {"polars"} | {"pandas"}, frozenset({"pl", "to_polars"})),
    XARRAY: OptionScope(ENGINE_PACKAGES | {"pandas"}, frozenset({"to_xarray"})),
}


def find_option_scopes(names: set[str], packages: set[str], has_ignored_values: bool) -> set[str]:
    """`names` and `packages` are those that the code uses, or that define its values' classes."""
    if has_ignored_values or not names.isdisjoint(LOADING_NAMES):
        return set(OPTION_SCOPES)
    packages = {x.lstrip("_") for x in packages - sys.stdlib_module_names - {OWN_PACKAGE}}
    packages = {x for x in packages if not x.startswith(FUNCTION_TYPE_MODULES)}
    return {
        name
        for name, scope in OPTION_SCOPES.items()
        if not packages <= scope.unrelated_packages or not names.isdisjoint(scope.entry_names)
    }
