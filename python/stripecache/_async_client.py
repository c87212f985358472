"""AsyncClient. Its methods are also the implementation of Client's.

They may therefore use only the members of ClientBase, and must not call each other through `self`.
"""

from __future__ import annotations

import asyncio
import contextvars
import functools
import inspect
import sys
from collections.abc import Awaitable, Callable, Coroutine, Hashable, Iterable, Mapping, MutableSet
from concurrent.futures import Future
from contextlib import AbstractAsyncContextManager
from datetime import UTC, datetime, timedelta
from typing import Any, Self, TypeVar, cast, overload

from stripecache._calls.arguments import (
    Compression,
    Key,
    Seconds,
    convert_byte_count,
    decode_key,
    encode_key,
    make_set_options,
)
from stripecache._calls.batches import raise_if_any_failed, read_values
from stripecache._calls.column_reads import read_columns
from stripecache._calls.computation import ComputeOptions, read_or_compute
from stripecache._calls.key_lists import fetch_names, fetch_page
from stripecache._calls.object_calls import (
    decode_typed_value,
    decode_typed_values,
    encode_typed_value,
)
from stripecache._calls.snapshot_urls import SnapshotUrl, check_snapshot_name, open_snapshot
from stripecache._calls.snapshot_writes import SnapshotWrite
from stripecache._calls.write_history import get_write_history
from stripecache._codecs.query_results import can_read_from_duckdb, start_fetch
from stripecache._concurrency.computation_threads import run_on_thread
from stripecache._concurrency.event_loop import await_native_call, get_loop_resources
from stripecache._diagnosis import LatencySummary, MissExplanation, Statistics
from stripecache._list_page import ListPage
from stripecache._memoize.decorator import MemoizingClient
from stripecache._object_info import ObjectInfo

T = TypeVar("T")
K = TypeVar("K", bound=Key)
F = TypeVar("F", bound=Callable[..., object])


def fetch_value_when_called(method: F) -> F:
    """Fetches a DuckDB result at the call, because other queries may run before the coroutine."""

    async def await_fetch(
        self: object, key: Key, fetch: Future[object], *arguments: object, **options: object
    ) -> object:
        value = await asyncio.wrap_future(fetch)
        return await cast(Awaitable[object], method(self, key, value, *arguments, **options))

    @functools.wraps(method)
    def call_method(
        self: object, key: Key, value: object, *arguments: object, **options: object
    ) -> object:
        if isinstance(self, AsyncClient) and can_read_from_duckdb(value):
            return await_fetch(self, key, start_fetch(value), *arguments, **options)
        return method(self, key, value, *arguments, **options)

    # Frameworks and mocks await the result only of what they detect as a coroutine function.
    if sys.version_info >= (3, 12):
        inspect.markcoroutinefunction(call_method)
    else:
        # inspect reads only this flag. In 3.11 an instruction, not the flag, creates a coroutine.
        code = call_method.__code__  # type: ignore[attr-defined]
        code = code.replace(co_flags=code.co_flags | inspect.CO_COROUTINE)
        call_method.__code__ = code  # type: ignore[attr-defined]
    return cast(F, call_method)


class AsyncClient(MemoizingClient):
    """A Client for asyncio, with the same arguments. Usable from any event loop.

    Once cancel() returns, the call no longer uses its buffers. A cancelled write may take effect.
    """

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self.close()

    async def close(self) -> None:
        """Closes the connections once running calls return. Later calls raise ValueError."""
        self._native_client = None

    async def set(
        self,
        key: Key,
        value: object,
        ttl: Seconds | None = None,
        *,
        recompute_cost: Seconds | None = None,
        compression: Compression = "auto",
    ) -> None:
        """Stores a C-contiguous buffer, or the concatenation of a list of them.

        The value expires after `ttl`. Eviction prefers to keep values with a high
        `recompute_cost`, which is unknown by default. Other threads must not modify `value` during
        the call.
        """
        await self._call(
            "set", encode_key(key), value, make_set_options(ttl, recompute_cost, compression)
        )

    async def get(self, key: Key) -> bytes | None:
        """Returns the value, or None on a miss."""
        return await self._call("get", encode_key(key))

    async def get_into(self, key: Key, buffer: object) -> int | None:
        """Writes the value to the start of `buffer` and returns its size, or None on a miss.

        Raises ValueError, with the required size, if `buffer` is too short.
        """
        return await self._call("get_into", encode_key(key), buffer)

    async def get_range(
        self, key: Key, offset: int, length: int, *, version: str | None = None
    ) -> bytes | None:
        """Returns `length` bytes of one version, fewer at its end, or None on a miss.

        With a `version` from stat, raises VersionChangedError if that is no longer the key's value.
        """
        offset, length = convert_byte_count("offset", offset), convert_byte_count("length", length)
        return await self._call("get_range", encode_key(key), offset, length, version or "")

    async def get_many(self, keys: Iterable[Key]) -> list[bytes | None]:
        """Gets all `keys` concurrently. Returns their values in order, with None for a miss.

        If some keys fail, the exception names them, and its `errors` maps each to its own.
        """
        return await read_values(self, keys, is_typed=False)

    async def set_many(
        self,
        values: Mapping[K, object],
        ttl: Seconds | None = None,
        *,
        recompute_cost: Seconds | None = None,
        compression: Compression = "auto",
    ) -> None:
        """Sets all `values` concurrently, and not atomically. Fails as get_many does."""
        if not isinstance(values, Mapping):
            raise TypeError(f"values must map keys to buffers, but is a {type(values).__name__}")
        options = make_set_options(ttl, recompute_cost, compression)
        keys = list(values)
        items = [(encode_key(key), values[key], options) for key in keys]
        raise_if_any_failed(keys, await self._call("set_many", items))

    async def stat(self, key: Key) -> ObjectInfo | None:
        """Returns the metadata without transferring the value, or None on a miss."""
        fields = await self._call("stat", encode_key(key))
        if fields is None:
            return None
        size, version, creation_timestamp, ttl, content_type, cost, stored_size = fields
        creation_time = datetime.fromtimestamp(creation_timestamp, UTC)
        expiry_time = None if ttl is None else datetime.now(UTC) + timedelta(seconds=ttl)
        return ObjectInfo(
            size, version, creation_time, expiry_time, ttl, content_type, cost, stored_size
        )

    async def explain_miss(self, key: Key) -> MissExplanation | None:
        """Returns why the key has no value, or None if it has one."""
        fields = await self._call("explain_miss", encode_key(key))
        return None if fields is None else MissExplanation(*fields)

    async def get_statistics(self) -> Statistics:
        """Returns the outcomes of this client's calls in this process. Asks no node."""
        counts, get_latency, set_latency = self._get_native().get_statistics()
        return Statistics(*counts, LatencySummary(*get_latency), LatencySummary(*set_latency))

    async def delete(self, key: Key) -> None:
        """Deletes the value. Succeeds whether or not the key has one."""
        get_write_history(self._address).remove_key(decode_key(encode_key(key)))
        await self._call("delete", encode_key(key))

    @overload
    async def list_keys(
        self,
        prefix: str = "",
        *,
        start_after: Key = "",
        limit: int | None = None,
        delimiter: Key = "",
    ) -> list[str]: ...

    @overload
    async def list_keys(
        self, prefix: bytes, *, start_after: Key = "", limit: int | None = None, delimiter: Key = ""
    ) -> list[bytes]: ...

    async def list_keys(
        self,
        prefix: Key = "",
        *,
        start_after: Key = "",
        limit: int | None = None,
        delimiter: Key = "",
    ) -> list[str] | list[bytes]:
        """Returns the keys that start with `prefix`, sorted bytewise, in the type of `prefix`.

        Args:
            start_after: Only greater keys and common prefixes are listed.
            limit: On the length of the result.
            delimiter: A key that contains it after `prefix` is listed only up to and including
                the first such occurrence. Each of those common prefixes appears once.
        """
        return await fetch_names(self, prefix, start_after, limit, delimiter)

    @overload
    async def list_page(
        self,
        prefix: str = "",
        *,
        start_after: Key = "",
        limit: int | None = None,
        delimiter: Key = "",
    ) -> ListPage[str]: ...

    @overload
    async def list_page(
        self, prefix: bytes, *, start_after: Key = "", limit: int | None = None, delimiter: Key = ""
    ) -> ListPage[bytes]: ...

    async def list_page(
        self,
        prefix: Key = "",
        *,
        start_after: Key = "",
        limit: int | None = None,
        delimiter: Key = "",
    ) -> ListPage[str] | ListPage[bytes]:
        """Like list_keys, with the metadata of each object and the start of the next page."""
        return await fetch_page(self, prefix, start_after, limit, delimiter)

    async def delete_prefix(self, prefix: Key) -> int:
        """Deletes each key that list_keys(prefix) returns, and returns their count."""
        if not encode_key(prefix):
            raise ValueError("prefix is empty, which would delete every key of the cluster")
        get_write_history(self._address).remove_prefix(decode_key(encode_key(prefix)))
        return await self._call("delete_prefix", encode_key(prefix))

    @fetch_value_when_called
    async def set_object(
        self,
        key: Key,
        value: object,
        ttl: Seconds | None = None,
        *,
        recompute_cost: Seconds | None = None,
        compression: Compression = "auto",
        allow_pickle: bool = False,
    ) -> None:
        """Stores an array, a table, a plain Python value, or containers of those.

        A value that would not round-trip exactly raises TypeError, or is pickled if `allow_pickle`
        is true. The other arguments are those of `set`.
        """
        content_type, parts = await encode_typed_value(self, value, allow_pickle)
        options = make_set_options(ttl, recompute_cost, compression, content_type)
        await self._call("set", encode_key(key), parts, options)

    async def get_object(
        self,
        key: Key,
        *,
        columns: Iterable[Hashable] | None = None,
        default: object = None,
        allow_pickle: bool = False,
    ) -> Any:
        """Returns a value of the type that was stored, or `default` on a miss.

        With `columns`, transfers and returns only those columns of a table, in that order.
        A pickled value raises DecodeError unless `allow_pickle` is true, because unpickling lets
        any writer run code in this process.
        """
        if columns is not None:
            return await read_columns(self, encode_key(key), columns, default, allow_pickle)
        typed_value = await self._call("get_typed", encode_key(key))
        if typed_value is None:
            return default
        return await decode_typed_value(self, typed_value, allow_pickle)

    async def get_objects(
        self, keys: Iterable[Key], *, default: object = None, allow_pickle: bool = False
    ) -> list[Any]:
        """Like get_many, but returns what get_object would for each key."""
        values = await read_values(self, keys, is_typed=True)
        return await decode_typed_values(self, values, default, allow_pickle)

    async def get_or_compute(
        self,
        key: Key,
        compute: Callable[[], Awaitable[T]] | Callable[[], T],
        ttl: Seconds | None = None,
        *,
        wait_timeout: Seconds | None = None,
        compression: Compression = "auto",
        allow_pickle: bool = False,
    ) -> T:
        """Returns the stored object, or calls `compute`, stores its result and returns it.

        One caller in the cluster computes while the others wait, and raise WaitTimeoutError after
        `wait_timeout`. If that caller dies or `compute` raises, a waiter takes over. The result
        never replaces a set or delete made during the computation. A result that cannot be stored
        is still returned, and the logger "stripecache" gets a warning with the reason.
        """
        options = ComputeOptions(ttl, wait_timeout, compression, allow_pickle)
        return await read_or_compute(self, key, compute, options)

    def write_snapshot(
        self, name: str, ttl: Seconds | None = None, *, keep_previous: bool = True
    ) -> AbstractAsyncContextManager[SnapshotUrl]:
        """Returns a context manager that yields the URL of a new directory, or of a single file.

        If the block succeeds, one write publishes those files as the snapshot `name`. Otherwise,
        or if a file was lost meanwhile, they are freed and the published snapshot stays.

        Args:
            ttl: open_snapshot raises DataLostError this long after the publication.
            keep_previous: Whether the replaced snapshot stays until the next publication, so that
                its readers can finish. Those of a freed snapshot raise DataLostError.
        """
        return SnapshotWrite(self, name, ttl, keep_previous)

    async def open_snapshot(self, name: str) -> Any:
        """Returns a read-only fsspec file system with the files that are published as `name`.

        Raises FileNotFoundError if there is no such snapshot. This call, and any later read, raise
        DataLostError if a file was evicted, expired, lost or freed.
        """
        return await self._run_function(False, open_snapshot, self, name)

    async def delete_snapshot(self, name: str) -> None:
        """Frees the snapshots of `name`, except those that are being written."""
        store = self._get_native().get_dataset_store()
        await self._run_function(False, store.delete_snapshot, check_snapshot_name(name))

    async def _call_method(self, target: object, method: str, *arguments: object) -> Any:
        return await await_native_call(getattr(target, f"start_{method}"), *arguments)

    async def _run_function(
        self, runs_inline: bool, function: Callable[..., T], *arguments: object
    ) -> T:
        if runs_inline:
            return function(*arguments)
        resources = get_loop_resources()
        return await resources.loop.run_in_executor(
            resources.conversion_executor, contextvars.copy_context().run, function, *arguments
        )

    def _runs_on_event_loop(self) -> bool:
        return True

    def _get_close_callbacks(self) -> MutableSet[Callable[[], None]]:
        return get_loop_resources().close_callbacks

    async def _run_computation(
        self,
        compute: Callable[[], object],
        identity: Hashable = None,
        on_delay: Callable[[], None] | None = None,
    ) -> object:
        def run_blocking() -> object:
            try:
                return compute()
            except StopIteration as error:  # An asyncio future would never complete with it.
                raise RuntimeError("compute raised StopIteration") from error

        is_async = inspect.iscoroutinefunction(compute)
        value = compute() if is_async else await run_on_thread(run_blocking, identity, on_delay)
        return await value if inspect.isawaitable(value) else value

    def _adapt_function(self, function: Callable[..., Coroutine[Any, Any, Any]]) -> Any:
        return function
