"""Reads the options of libraries that can change a result.

Options with their default value are omitted, so that importing a library does not change a key. So
are those of a library that the call cannot reach, and those that only select warnings or speed.
"""

import decimal
import functools
import locale
import operator
import os
import re
import sys
import time
from collections.abc import Callable, Iterator
from typing import Any

from stripecache._memoize.inference.duckdb_state import (
    DEFAULT_CONNECTION_NAME,
    DEFAULT_CONNECTION_USE,
    DEFAULT_SESSION_USE,
    read_duckdb_settings,
)
from stripecache._memoize.inference.option_scopes import (
    DECIMAL,
    LOCALE,
    NUMPY,
    PANDAS,
    POLARS,
    XARRAY,
)

LOCAL_TIME_NAMES = frozenset(
    {"astimezone", "ctime", "fromtimestamp", "localtime", "mktime", "now", "timestamp", "today"}
    | {"time.strftime", "tzlocal", "tzname"}
    | {"duckdb.connect"}  # The default of its TimeZone setting.
)
WORKING_DIRECTORY_NAMES = frozenset(
    {"absolute", "abspath", "cwd", "getcwd", "realpath", "relpath", "resolve"}
)
FORMATTING_NAMES = frozenset(
    {"array2string", "array_repr", "array_str", "repr", "str", "style", "to_html", "to_latex"}
    | {"to_string"}
)
PLOTTING_NAMES = frozenset({"matplotlib.", "savefig", "seaborn."})
IDENTITY_FUNCTIONS = frozenset(
    {"getpass.getuser", "platform.node", "posix.getuid", "socket.gethostname"}
)
PANDAS_DISPLAY_SECTIONS = "display", "plotting", "styler"
# These select warnings, or between libraries whose presence is not in a key either.
NEUTRAL_PANDAS_OPTIONS = (
    "pandas.options.compute.use_bottleneck",
    "pandas.options.compute.use_numexpr",
    "pandas.options.mode.chained_assignment",
    "pandas.options.mode.performance_warnings",
)
DISPLAY_OPTION_PATTERN = re.compile(
    r"pandas\.options\.(display|plotting|styler)|xarray\.options\.display_|numpy\.print|polars\."
)
PANDAS_OPTIONS_PREFIX = "pandas.options."
DEFAULT_NUMPY_PRINT_OPTIONS = {
    "edgeitems": 3,
    "floatmode": "maxprec",
    "formatter": None,
    "infstr": "inf",
    "legacy": False,
    "linewidth": 75,
    "nanstr": "nan",
    "precision": 8,
    "sign": "-",
    "suppress": False,
    "threshold": 1000,
}
DEFAULT_POLARS_FORMATS = {
    "set_decimal_separator": ".",
    "set_fmt_float": "mixed",
    "set_thousands_separator": "",
    "set_trim_decimal_zeros": False,
}
DASK_OPTIONS = "array.backend", "array.chunk-size", "dataframe.backend", "dataframe.convert-string"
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
get_dialect_options = operator.attrgetter(
    *("delimiter", "doublequote", "escapechar", "lineterminator", "quotechar", "quoting"),
    *("skipinitialspace", "strict"),
)
XARRAY_RESOURCE_OPTIONS = "file_cache_maxsize", "warn_for_unclosed_files"
ZARR_NAMES = frozenset({"from_zarr", "open_zarr", "to_zarr", "zarr."})
ZARR_RESOURCE_SECTIONS = "async", "threading"
CLICK_CONTEXT_NAME = "click.context"  # For memoize's `ignore`.
get_context_values = operator.attrgetter(
    "command.name", "params", "args", "obj", "meta", "default_map", "invoked_subcommand"
)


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
    if type(default) is not dict or type(value) is not dict:
        yield name, value
        return
    for key in sorted(default):
        yield from find_changed_options(f"{name}.{key}", value.get(key), default[key])


def read_pandas_options(is_display: bool) -> Iterator[tuple[str, object]]:
    """pandas.get_option is slow, and warns about deprecated options."""
    if config := sys.modules.get("pandas._config.config"):
        defaults = get_pandas_defaults(config, len(config._registered_options))
        for name, value in find_changed_options("pandas.options", config._global_config, defaults):
            is_neutral = name in NEUTRAL_PANDAS_OPTIONS and value != "raise"
            if not is_neutral and is_display == (name.split(".")[2] in PANDAS_DISPLAY_SECTIONS):
                yield name, value


@functools.cache
def load_xarray_defaults(module: Any, is_display: bool) -> dict[str, object]:
    """xarray keeps no copy of them, so this runs its small `module` in a new namespace."""
    namespace = {"__name__": module.__name__, "__package__": module.__package__}
    exec(module.__spec__.loader.get_code(module.__name__), namespace)
    return {
        name: value
        for name, value in namespace["OPTIONS"].items()
        if is_display == name.startswith("display_") and name not in XARRAY_RESOURCE_OPTIONS
    }


def read_xarray_options(is_display: bool) -> Iterator[tuple[str, object]]:
    module = sys.modules.get("xarray.core.options")
    if options := getattr(module, "OPTIONS", None):
        defaults = load_xarray_defaults(module, is_display)
        yield from find_changed_options(
            "xarray.options", {x: options[x] for x in defaults}, defaults
        )


def read_zarr_options() -> Iterator[tuple[str, object]]:
    if config := getattr(sys.modules.get("zarr.core.config"), "config", None):  # Since Zarr 3.
        for name, default in sorted(config.defaults[0].items()):
            if name not in ZARR_RESOURCE_SECTIONS:
                yield from find_changed_options(
                    f"zarr.config.{name}", config.get(name, None), default
                )


def read_click_contexts() -> Iterator[object]:
    """Yields the values of this thread's current command, and then those of its groups."""
    context = sys.modules["click"].get_current_context(silent=True)
    while context is not None:
        yield get_context_values(context)
        context = context.parent


def read_display_options(scopes: set[str]) -> Iterator[tuple[str, object]]:
    if PANDAS in scopes:
        yield from read_pandas_options(is_display=True)
    if XARRAY in scopes:
        yield from read_xarray_options(is_display=True)
    if NUMPY in scopes and (
        get_options := getattr(sys.modules.get("numpy"), "get_printoptions", None)
    ):
        yield from find_changed_options(
            "numpy.printoptions", get_options(), DEFAULT_NUMPY_PRINT_OPTIONS
        )
    if POLARS in scopes and (config := getattr(sys.modules.get("polars"), "Config", None)):
        for name, value in config.state(if_set=True).items():
            is_format = name.startswith(("set_", "POLARS_FMT", "POLARS_TABLE"))
            if is_format and value != DEFAULT_POLARS_FORMATS.get(name):
                yield f"polars.Config.{name}", value


@functools.lru_cache(maxsize=16)
def parse_locale(description: str) -> list[str]:
    """Omits the C locale, and LC_CTYPE, which Python sets from the environment."""
    return [x for x in description.split(";") if not re.search(r"^LC_CTYPE=|(^|=)C(\.|$)", x)]


def read_package_options(used_names: set[str]) -> Iterator[tuple[str, object]]:
    """Reads the options that count only if the code references their package."""
    if "sklearn." in used_names and "sklearn" in sys.modules:
        yield "sklearn.config", sys.modules["sklearn"].get_config().get("transform_output")
    if "dask." in used_names:
        config = sys.modules["dask.config"]
        values = [config.get(name, None) for name in DASK_OPTIONS]
        yield "dask.config", config.config if "dask.get" in used_names else values
    if "csv." in used_names and "csv" in sys.modules:
        csv = sys.modules["csv"]
        dialects = {name: csv.get_dialect(name) for name in csv.list_dialects()}
        yield "csv.dialects", {name: get_dialect_options(x) for name, x in dialects.items()}
    if not used_names.isdisjoint(ZARR_NAMES):
        yield from read_zarr_options()
    if "locale." in used_names:
        yield "locale", locale.setlocale(locale.LC_CTYPE)
    if not used_names.isdisjoint(PLOTTING_NAMES) and (module := sys.modules.get("matplotlib")):
        for name, value in sorted(dict.items(module.rcParams)):
            if not name.startswith(
                ("backend", "interactive")
            ) and value != module.rcParamsDefault.get(name):
                yield f"matplotlib.rcParams[{name!r}]", value
    for name in sorted(used_names & IDENTITY_FUNCTIONS):
        module_name, function_name = name.split(".")
        yield name, getattr(sys.modules[module_name], function_name)()


def read_library_options(
    used_names: set[str], collect_strings: Callable[[], list[str]]
) -> Iterator[tuple[str, object]]:
    """`used_names` also has the call's option scopes."""
    context, default = decimal.getcontext(), DEFAULT_DECIMAL_CONTEXT
    settings = get_decimal_options(context)
    is_changed = settings != get_decimal_options(default) or context.traps != default.traps
    if DECIMAL in used_names and is_changed:
        traps = sorted(signal.__name__ for signal, is_set in context.traps.items() if is_set)
        yield "decimal.context", (settings, traps)
    if not used_names.isdisjoint(LOCAL_TIME_NAMES):
        yield "time.timezone", (time.tzname, time.timezone, time.altzone)
    if not used_names.isdisjoint(WORKING_DIRECTORY_NAMES):
        yield "os.getcwd", os.getcwd()
    # Libraries expand a leading ~ in a path, also inside a query.
    has_home_path = "~/" in "\0".join(collect_strings())
    if has_home_path or "expanduser" in used_names or {"Path", "home"} <= used_names:
        yield "HOME", os.path.expanduser("~")
    if NUMPY in used_names and (get_modes := getattr(sys.modules.get("numpy"), "geterr", None)):
        yield from (
            (f"numpy.errstate.{x}", mode) for x, mode in get_modes().items() if mode == "raise"
        )
    if LOCALE in used_names and (categories := parse_locale(locale.setlocale(locale.LC_ALL))):
        yield "locale", categories
    if DEFAULT_CONNECTION_USE in used_names:
        uses_session = DEFAULT_SESSION_USE in used_names
        yield DEFAULT_CONNECTION_NAME, read_duckdb_settings(collect_strings(), uses_session)
    if not used_names.isdisjoint(FORMATTING_NAMES):
        yield from read_display_options(used_names)
    if PANDAS in used_names:
        yield from read_pandas_options(is_display=False)
    yield from read_package_options(used_names)
    if XARRAY in used_names:
        yield from read_xarray_options(is_display=False)
