"""Validates arguments, and converts them for the C++ client."""

import numbers
import operator
from datetime import timedelta
from typing import Literal

from stripecache import _native

Compression = Literal["auto", "none", "lz4", "zstd"]
Key = str | bytes
Seconds = float | timedelta

MAX_KEY_SIZE = 1024
MAX_VALUE_SIZE = 2**30
MAX_SECONDS = 100 * 365 * 24 * 3600


def encode_key(key: Key) -> bytes:
    if isinstance(key, str):
        # surrogateescape accepts what list_keys returns for a key that is not UTF-8.
        return key.encode("utf-8", "surrogateescape")
    if isinstance(key, bytes):
        return key
    raise TypeError(f"a key or prefix must be str or bytes, not {type(key).__name__}")


def decode_key(key: bytes) -> str:
    return key.decode("utf-8", "surrogateescape")


def convert_byte_count(name: str, count: int) -> int:
    """Returns the argument called `name`, limited to the size of the largest value."""
    if not isinstance(count, numbers.Integral) or isinstance(count, bool):
        raise TypeError(f"{name} must be an integer, not {type(count).__name__}")
    if count < 0:
        raise ValueError(f"{name} must not be negative, but is {count}")
    return min(operator.index(count), MAX_VALUE_SIZE)


def convert_duration(name: str, duration: Seconds, *, allow_zero: bool = False) -> int:
    """Returns the argument called `name` in nanoseconds."""
    seconds = duration.total_seconds() if isinstance(duration, timedelta) else duration
    # numpy.timedelta64 is registered as an integer, but counts in its own unit.
    has_unit = type(seconds).__name__ == "timedelta64"
    if has_unit or isinstance(seconds, bool) or not isinstance(seconds, (int, float, numbers.Real)):
        raise TypeError(
            f"{name} must be seconds or a datetime.timedelta, not {type(duration).__name__}"
        )
    if allow_zero and seconds == 0:
        return 0
    if not 0 < seconds <= MAX_SECONDS:
        raise ValueError(f"{name} must be positive and at most 100 years, not {duration!r}")
    return max(1, round(float(seconds) * 1e9))


def convert_ttl(ttl: Seconds | None) -> int | None:
    return None if ttl is None else convert_duration("ttl", ttl)


def make_set_options(
    ttl: Seconds | None,
    recompute_cost: Seconds | None,
    compression: Compression,
    content_type: str = "",
) -> _native.SetOptions:
    if not isinstance(compression, str):
        raise TypeError(f"compression must be a str such as 'none', not {compression!r}")
    cost_ns = None
    if recompute_cost is not None:
        cost_ns = convert_duration("recompute_cost", recompute_cost, allow_zero=True)
    return _native.SetOptions(convert_ttl(ttl), cost_ns, content_type, compression)
