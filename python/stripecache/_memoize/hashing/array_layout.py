"""Detects code whose result can depend on the memory layout of an array."""

import sys
from collections.abc import Callable
from typing import Any

from stripecache._memoize.hashing.bytecode import ORDER_ARGUMENT

LAYOUT_READERS = frozenset(
    {"as_strided", "flags", "isfortran", "nditer", "strides"}
    | {"chunk_lengths", "get_chunks", "n_chunks", "to_arrow"}  # Of Polars.
)
ORDER_FUNCTIONS = frozenset({ORDER_ARGUMENT, "numpy.ravel", "numpy.reshape"})
# A result depends on the layout only if `order` is one of these.
LAYOUT_ORDERS = frozenset("AKak")


def can_read_layout(used_names: set[str], collect_strings: Callable[[], list[str]]) -> bool:
    if not used_names.isdisjoint(LAYOUT_READERS):
        return True
    passes_order = not used_names.isdisjoint(ORDER_FUNCTIONS) or (
        "reshape" in used_names and "order" in collect_strings()  # The method takes only a keyword.
    )
    return passes_order and not LAYOUT_ORDERS.isdisjoint(collect_strings())


def get_strides(value: Any) -> object:
    """Returns None unless `value` is a NumPy array, a pandas DataFrame or Polars data."""
    if polars := sys.modules.get("polars"):
        if isinstance(value, polars.DataFrame):
            return list(map(get_strides, value))
        if isinstance(value, polars.Series):
            return value.chunk_lengths(), value.flags
    numpy, pandas = sys.modules.get("numpy"), sys.modules.get("pandas")
    if pandas and isinstance(value, pandas.DataFrame):
        blocks = value._mgr.blocks
        return sorted((x.mgr_locs.as_array.tolist(), get_strides(x.values)) for x in blocks)
    return value.strides if numpy and isinstance(value, numpy.ndarray) else None
