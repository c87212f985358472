"""Converts what another pandas version stored to the equivalent in the installed version."""

import importlib.util
import re
from typing import Any

import numpy as np
import pandas as pd

PANDAS_VERSION = tuple(int(number) for number in pd.__version__.split(".")[:2])
HAS_PYARROW = importlib.util.find_spec("pyarrow") is not None

# The frequency aliases that pandas 2.2 renamed.
PERIOD_ALIASES = {"A": "Y", "H": "h", "T": "min", "S": "s", "L": "ms", "U": "us", "N": "ns"}
OFFSET_ALIASES = (
    PERIOD_ALIASES
    | {alias: f"{alias}E" for alias in ("M", "BM", "SM", "CBM", "Q", "BQ")}
    | {"A": "YE", "BA": "BYE", "AS": "YS", "BAS": "BYS", "BH": "bh", "CBH": "cbh"}
)


def translate_frequency(name: str, aliases: dict[str, str]) -> str:
    if PANDAS_VERSION < (2, 2):
        aliases = {new: old for old, new in aliases.items()}
    return re.sub("[A-Za-z]+", lambda match: aliases.get(match[0], match[0]), name, count=1)


def set_frequency(index: pd.Index, name: str) -> None:
    # The public setter generates the range again to validate it. That fails for indexes that pandas
    # itself produces, such as days around a midnight that daylight saving time skips.
    index.array._freq = pd.tseries.frequencies.to_offset(translate_frequency(name, OFFSET_ALIASES))


def parse_period_dtype(name: str) -> pd.PeriodDtype:
    return pd.PeriodDtype(translate_frequency(name.removeprefix("period[")[:-1], PERIOD_ALIASES))


def convert_time_unit(array: Any) -> Any:
    """pandas 1 has only nanoseconds. Raises ValueError for a time outside their range."""
    if PANDAS_VERSION >= (2, 0) or array.dtype.kind not in "mM":
        return array
    converted = array.astype(f"{array.dtype.kind}8[ns]", copy=False)
    if converted is array or np.array_equal(converted.astype(array.dtype), array, equal_nan=True):
        return converted
    raise ValueError(f"a {array.dtype} value is out of range for pandas {pd.__version__}")


def get_string_dtype(storage: str, na_value: object = pd.NA) -> Any:
    """Returns the dtype object where pandas has no string dtype with NaN as its missing value."""
    if not HAS_PYARROW:
        storage = "python"
    if na_value is pd.NA:
        return pd.StringDtype(storage)
    if PANDAS_VERSION >= (2, 3):
        return pd.StringDtype(storage.removesuffix("_numpy"), np.nan)
    if storage == "pyarrow_numpy" and PANDAS_VERSION >= (2, 1):
        return pd.StringDtype(storage)
    return np.dtype(object)
