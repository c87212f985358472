"""Reads the options of libraries that can change a result.

Options with their default value are omitted, so that importing a library does not change a key.
"""

import decimal
import functools
import operator
import os
import sys
import time
from collections.abc import Iterator
from typing import Any

LOCAL_TIME_NAMES = frozenset(
    {"astimezone", "ctime", "fromtimestamp", "localtime", "mktime", "now", "timestamp", "today"}
    | {"tzlocal", "tzname"}
)
WORKING_DIRECTORY_NAMES = frozenset(
    {"absolute", "abspath", "cwd", "getcwd", "realpath", "relpath", "resolve"}
)
FORMATTING_NAMES = frozenset({"repr", "str", "style", "to_html", "to_latex", "to_string"})
# Programs can modify decimal.DefaultContext.
DEFAULT_DECIMAL_CONTEXT = decimal.Context(
    prec=28,
    rounding=decimal.ROUND_HALF_EVEN,
    Emin=-999999,
    Emax=999999,
    capitals=1,
    clamp=0,
    traps=[decimal.InvalidOperation, decimal.DivisionByZero, decimal.Overflow],
)
get_decimal_options = operator.attrgetter("prec", "rounding", "Emin", "Emax", "capitals", "clamp")
DEFAULT_XARRAY_OPTIONS = {"arithmetic_join": "inner", "keep_attrs": "default"}


@functools.cache
def list_pandas_options(
    config: Any, option_count: int, includes_formatting: bool
) -> list[tuple[str, list[str], object]]:
    """Returns the name, path and default of each. `option_count` only invalidates the cache."""
    return [
        (name, name.split("."), option.defval)
        for name, option in sorted(config._registered_options.items())
        if includes_formatting or not name.startswith(("display.", "styler.", "plotting."))
    ]


def read_pandas_options(config: Any, includes_formatting: bool) -> Iterator[tuple[str, object]]:
    """pandas.get_option is slow, and warns about deprecated options."""
    option_count = len(getattr(config, "_registered_options", ()))
    for name, path, default in list_pandas_options(config, option_count, includes_formatting):
        value = config._global_config
        for part in path:
            value = value[part]
        if value != default:
            yield f"pandas.options.{name}", value


def read_library_options(used_names: set[str]) -> Iterator[tuple[str, object]]:
    """`used_names` are the globals and attributes that the user's code names."""
    context, default = decimal.getcontext(), DEFAULT_DECIMAL_CONTEXT
    settings = get_decimal_options(context)
    if settings != get_decimal_options(default) or context.traps != default.traps:
        traps = sorted(signal.__name__ for signal, is_set in context.traps.items() if is_set)
        yield "decimal.context", (settings, traps)
    if not used_names.isdisjoint(LOCAL_TIME_NAMES):
        yield "time.timezone", (time.tzname, time.timezone, time.altzone)
    if not used_names.isdisjoint(WORKING_DIRECTORY_NAMES):
        yield "os.getcwd", os.getcwd()
    if "expanduser" in used_names or {"Path", "home"} <= used_names:
        yield "HOME", os.path.expanduser("~")
    if get_modes := getattr(sys.modules.get("numpy"), "geterr", None):
        yield from (
            (f"numpy.errstate.{x}", mode) for x, mode in get_modes().items() if mode == "raise"
        )
    if config := sys.modules.get("pandas._config.config"):
        yield from read_pandas_options(config, not used_names.isdisjoint(FORMATTING_NAMES))
    if options := getattr(sys.modules.get("xarray.core.options"), "OPTIONS", None):
        for name, default in DEFAULT_XARRAY_OPTIONS.items():
            if options[name] != default:
                yield f"xarray.options.{name}", options[name]
