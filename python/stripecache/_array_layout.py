"""Detects code whose result can depend on the memory layout of an array."""

import sys
from collections.abc import Callable
from typing import Any

LAYOUT_READERS = frozenset({"as_strided", "flags", "isfortran", "nditer", "strides"})
# These depend on the layout only if their `order` is one of LAYOUT_ORDERS.
FLATTENING_FUNCTIONS = frozenset({"flatten", "ravel", "reshape", "tobytes"})
LAYOUT_ORDERS = frozenset("AKak")


def can_read_layout(used_names: set[str], collect_strings: Callable[[], list[str]]) -> bool:
    if used_names & LAYOUT_READERS:
        return True
    return bool(used_names & FLATTENING_FUNCTIONS and LAYOUT_ORDERS.intersection(collect_strings()))


def get_strides(value: Any) -> object:
    """Returns None unless `value` is a NumPy array or a pandas DataFrame."""
    numpy, pandas = sys.modules.get("numpy"), sys.modules.get("pandas")
    if pandas and isinstance(value, pandas.DataFrame):
        value = value.to_numpy()
    return value.strides if numpy and isinstance(value, numpy.ndarray) else None
