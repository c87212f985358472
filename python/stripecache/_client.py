"""The Client class: argument conversion around the C++ client."""

from __future__ import annotations

import functools
import logging
import numbers
import os
from collections.abc import Callable
from contextvars import ContextVar
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from typing import Any, TypeVar, cast, overload

from stripecache import _native
from stripecache._errors import DecodeError, UnavailableError, WaitTimeoutError
from stripecache._objects import decode_object, encode_object

Key = str | bytes
Seconds = float | timedelta
T = TypeVar("T")

MAX_SECONDS = 100 * 365 * 24 * 3600

logger = logging.getLogger("stripecache")

# The process id, address and key of each get_or_compute call that encloses the running code.
enclosing_computations: ContextVar[tuple[tuple[int, str, bytes], ...]] = ContextVar(
    "enclosing_computations", default=()
)


@dataclass(frozen=True)
class ObjectInfo:
    """The metadata of a stored value."""

    size: int
    """In bytes."""
    version: str
    """Unique for each set. Versions of one key compare in the order of their sets, except
    across a restart of all nodes with an old controller state."""
    creation_time: datetime
    """From the writer's clock."""
    expiry_time: datetime | None
    """On this machine's clock. None if the value does not expire."""
    ttl: float | None
    """Seconds until expiry_time."""
    content_type: str
    """The format that set_object chose. Empty for raw bytes."""
    recompute_cost: float
    """Seconds needed to compute the value again. 0 if unknown."""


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


class Client:
    """A connection to one cluster. Thread-safe, picklable and usable after fork.

    Args:
        address: Comma-separated host:port seeds. Default: $STRIPECACHE_ADDRESS.
        timeout: Limit on time without progress, not on the duration of a call.
        token_file: File that contains the token. Default: $STRIPECACHE_TOKEN_FILE, or no token.
    """

    def __init__(
        self,
        address: str | None = None,
        timeout: Seconds = 10.0,
        *,
        token_file: str | os.PathLike[str] | None = None,
    ) -> None:
        if address is None:
            address = os.environ.get("STRIPECACHE_ADDRESS")
        if address is None:
            raise ValueError("no cluster address: pass address or set STRIPECACHE_ADDRESS")
        if not isinstance(address, str):
            raise TypeError(f"address must be a str such as 'host:7400', not {address!r}")
        if token_file is None:
            token_file = os.environ.get("STRIPECACHE_TOKEN_FILE")
        self._address = address
        self._timeout = timeout
        self._token_file = os.path.abspath(token_file) if token_file else ""
        self._native_client: _native.Client | None = _native.Client(
            address, convert_duration("timeout", timeout), os.fsencode(self._token_file)
        )

    def __repr__(self) -> str:
        return f"stripecache.Client({self._address!r})"

    def __reduce__(self) -> tuple[Callable[..., Client], tuple[str, Seconds]]:
        # The pickle holds the path of the token file, never the token.
        constructor = functools.partial(type(self), token_file=self._token_file)
        return constructor, (self._address, self._timeout)

    def __enter__(self) -> Client:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        """Closes the connections once running calls return. Later calls raise ValueError."""
        self._native_client = None

    def set(
        self, key: Key, value: object, ttl: Seconds | None = None, *, recompute_cost: Seconds = 0
    ) -> None:
        """Stores a C-contiguous buffer, or the concatenation of a list of them.

        The value expires after `ttl`. Eviction prefers to keep values with a high
        `recompute_cost`. Other threads must not modify `value` during the call.
        """
        self._get_native().set(encode_key(key), value, make_set_options(ttl, recompute_cost, ""))

    def get(self, key: Key) -> bytes | None:
        """Returns the value, or None on a miss."""
        return self._get_native().get(encode_key(key))

    def get_into(self, key: Key, buffer: object) -> int | None:
        """Writes the value to the start of `buffer` and returns its size, or None on a miss.

        Raises ValueError, with the required size, if `buffer` is too short.
        """
        return self._get_native().get_into(encode_key(key), buffer)

    def stat(self, key: Key) -> ObjectInfo | None:
        """Returns the metadata without transferring the value, or None on a miss."""
        fields = self._get_native().stat(encode_key(key))
        if fields is None:
            return None
        size, version, creation_timestamp, ttl, content_type, cost = fields
        creation_time = datetime.fromtimestamp(creation_timestamp, UTC)
        expiry_time = None if ttl is None else datetime.now(UTC) + timedelta(seconds=ttl)
        return ObjectInfo(size, version, creation_time, expiry_time, ttl, content_type, cost)

    def delete(self, key: Key) -> None:
        """Deletes the value. Succeeds whether or not the key has one."""
        self._get_native().delete(encode_key(key))

    @overload
    def list_keys(self, prefix: str = "") -> list[str]: ...

    @overload
    def list_keys(self, prefix: bytes) -> list[bytes]: ...

    def list_keys(self, prefix: Key = "") -> list[str] | list[bytes]:
        """Returns the keys that start with `prefix`, sorted bytewise, in the type of `prefix`."""
        keys = self._get_native().list_keys(encode_key(prefix))
        if isinstance(prefix, bytes):
            return keys
        return [key.decode("utf-8", "surrogateescape") for key in keys]

    def delete_prefix(self, prefix: Key) -> int:
        """Deletes each key that list_keys(prefix) returns, and returns their count."""
        if not encode_key(prefix):
            raise ValueError("prefix is empty, which would delete every key of the cluster")
        return self._get_native().delete_prefix(encode_key(prefix))

    def set_object(
        self,
        key: Key,
        value: object,
        ttl: Seconds | None = None,
        *,
        recompute_cost: Seconds = 0,
        allow_pickle: bool = False,
    ) -> None:
        """Stores bytes, a NumPy array, an Arrow table, or a pandas or Polars frame.

        A value that would not round-trip exactly raises TypeError, or is pickled if `allow_pickle`
        is true. The other arguments are those of `set`.
        """
        content_type, parts = encode_object(value, allow_pickle)
        options = make_set_options(ttl, recompute_cost, content_type)
        self._get_native().set(encode_key(key), parts, options)

    def get_object(self, key: Key, *, allow_pickle: bool = False) -> Any:
        """Returns a value of the type that was stored, or None on a miss.

        A pickled value raises ValueError unless `allow_pickle` is true, because unpickling lets
        any writer run code in this process.
        """
        typed_value = self._get_native().get_typed(encode_key(key))
        return None if typed_value is None else decode_object(*typed_value, allow_pickle)

    def get_or_compute(
        self,
        key: Key,
        compute: Callable[[], T],
        ttl: Seconds | None = None,
        *,
        wait_timeout: Seconds | None = None,
        allow_pickle: bool = False,
    ) -> T:
        """Returns the stored object, or calls `compute`, stores its result and returns it.

        One caller in the cluster computes while the others wait, and raise WaitTimeoutError after
        `wait_timeout`. If that caller dies or `compute` raises, a waiter takes over. The result
        never replaces a set or delete made during the computation. A result that cannot be stored
        is still returned, and the logger "stripecache" gets a warning with the reason.
        """
        if not callable(compute):
            raise TypeError(f"compute must be callable, not {type(compute).__name__}")
        computation = (os.getpid(), self._address, encode_key(key))
        if computation in enclosing_computations.get():
            raise ValueError(f"the computation of {key!r} would wait for its own result")
        ttl_ns = convert_ttl(ttl)
        wait_timeout_ns = None
        if wait_timeout is not None:
            wait_timeout_ns = convert_duration("wait_timeout", wait_timeout, allow_zero=True)
        decoded_values = []

        def accept_value(content_type: str, data: bytes | memoryview) -> bool:
            try:
                decoded_values.append(decode_object(content_type, data, allow_pickle))
            except DecodeError as error:
                logger.warning("the stored value of %r counts as a miss: %s", key, error)
            return bool(decoded_values)

        try:
            lease = self._get_native().read_or_acquire_lease(
                encode_key(key), accept_value, wait_timeout_ns
            )
        except UnavailableError as error:
            raise WaitTimeoutError(str(error)) from None
        if lease is None:
            return cast(T, decoded_values[0])
        token = enclosing_computations.set((*enclosing_computations.get(), computation))
        try:
            value = compute()
            try:
                content_type, parts = encode_object(value, allow_pickle)
                lease.store(parts, _native.SetOptions(ttl_ns, 0, content_type))
            except Exception as error:  # No failure to store may cost the caller its result.
                logger.warning("the computed value of %r was not saved: %s", key, error)
                lease.report_unstorable_result()
            return value
        finally:
            enclosing_computations.reset(token)
            lease.release()

    def _get_native(self) -> _native.Client:
        native = self._native_client
        if native is None:
            raise ValueError("the client is closed")
        return native
