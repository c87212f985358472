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
def get_pandas_defaults(config: Any, option_count: int) -> dict[str, Any]:
    """Returns a dict for each section. `option_count` only invalidates the cache."""
    defaults: dict[str, Any] = {}
    for name, option in config._registered_options.copy().items():
        *path, last = name.split(".")
        section = defaults
        for part in path:
            section = section.setdefault(part, {})
        section[last] = option.defval
    return defaults


def find_changed_options(name: str, value: Any, default: Any) -> Iterator[tuple[str, object]]:
    if value == default:
        return
    if type(default) is not dict:
        yield name, value
        return
    for key in sorted(default):
        yield from find_changed_options(f"{name}.{key}", value[key], default[key])


def read_pandas_options(config: Any, includes_formatting: bool) -> Iterator[tuple[str, object]]:
    """pandas.get_option is slow, and warns about deprecated options."""
    defaults = get_pandas_defaults(config, len(config._registered_options))
    for name, value in find_changed_options("pandas.options", config._global_config, defaults):
        if includes_formatting or name.split(".")[2] not in ("display", "plotting", "styler"):
            yield name, value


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
        yield from find_changed_options("xarray.options", options, DEFAULT_XARRAY_OPTIONS)
