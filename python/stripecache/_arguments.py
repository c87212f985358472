"""Validates arguments, and converts them for the C++ client."""

import numbers
from datetime import timedelta

from stripecache import _native

Key = str | bytes
Seconds = float | timedelta

MAX_SECONDS = 100 * 365 * 24 * 3600


def encode_key(key: Key) -> bytes:
    if isinstance(key, str):
        # surrogateescape accepts what list_keys returns for a key that is not UTF-8.
        return key.encode("utf-8", "surrogateescape")
    if isinstance(key, bytes):
        return key
    raise TypeError(f"a key or prefix must be str or bytes, not {type(key).__name__}")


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
    ttl: Seconds | None, recompute_cost: Seconds, content_type: str
) -> _native.SetOptions:
    cost_ns = convert_duration("recompute_cost", recompute_cost, allow_zero=True)
    return _native.SetOptions(convert_ttl(ttl), cost_ns, content_type)
