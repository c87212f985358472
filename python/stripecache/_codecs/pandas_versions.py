"""Converts what another pandas version stored to the equivalent in the installed version."""

import contextlib
import datetime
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
    """Leaves the index without a frequency if this version has none of that name."""
    # The public setter generates the range again to validate it. That fails for indexes that pandas
    # itself produces, such as days around a midnight that daylight saving time skips.
    if index.dtype != object:
        with contextlib.suppress(ValueError):
            name = translate_frequency(name, OFFSET_ALIASES)
            index.array._freq = pd.tseries.frequencies.to_offset(name)


def parse_period_dtype(name: str) -> pd.PeriodDtype:
    return pd.PeriodDtype(translate_frequency(name.removeprefix("period[")[:-1], PERIOD_ALIASES))


def has_dtype(name: str) -> bool:
    return PANDAS_VERSION >= (2, 0) or "[" not in name or name.endswith("[ns]")


def convert_time_unit(array: Any) -> Any:
    """pandas 1 has only nanoseconds. As it does itself, uses objects outside their range."""
    if has_dtype(array.dtype.str):
        return array
    converted = array.astype(f"{array.dtype.kind}8[ns]")
    if np.array_equal(converted.astype(array.dtype), array, equal_nan=True):
        return converted
    return np.fromiter(map(convert_time_to_object, array), object)


def convert_time_to_object(time: Any) -> object:
    value = time.item()  # An integer outside the range of the module datetime.
    return pd.NaT if value is None else time if isinstance(value, int) else value


def localize_times(utc_times: Any, zone: datetime.tzinfo) -> Any:
    times = convert_time_unit(utc_times)
    if times.dtype == object:
        cells = (
            x if x is pd.NaT else x.replace(tzinfo=datetime.UTC).astimezone(zone) for x in times
        )
        return np.fromiter(cells, object)
    dtype = pd.DatetimeTZDtype(np.datetime_data(times.dtype)[0], zone)
    return pd.DatetimeIndex(times.view("i8"), dtype=dtype, copy=False).array


def parse_timestamp(text: str) -> Any:
    """Restores the unit from TIMESTAMP_FORMATS."""
    try:
        value = pd.Timestamp(text)
    except pd.errors.OutOfBoundsDatetime:
        return datetime.datetime.fromisoformat(text)
    digit_count = len(text.partition(".")[2].partition("+")[0])
    unit = "s" if " " in text else {3: "ms", 6: "us", 9: "ns"}.get(digit_count)
    return value.as_unit(unit) if unit and PANDAS_VERSION >= (2, 0) else value


def create_frame(blocks: list[tuple[Any, Any]], index: pd.Index, labels: pd.Index) -> pd.DataFrame:
    """A block is a matrix with a row for each column, or an extension array, and the positions."""
    if PANDAS_VERSION >= (3, 0):
        from pandas.api.internals import create_dataframe_from_blocks

        return create_dataframe_from_blocks(blocks, index, labels)
    from pandas.core.internals import BlockManager, make_block

    manager = BlockManager([make_block(*block, ndim=2) for block in blocks], [labels, index])
    if PANDAS_VERSION >= (2, 1):
        return pd.DataFrame._from_mgr(manager, manager.axes)
    return pd.DataFrame(manager)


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
