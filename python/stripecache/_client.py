"""Client, which runs the methods of AsyncClient on the calling thread."""

import functools
import inspect
from collections.abc import Callable, Coroutine, Hashable
from contextlib import AbstractContextManager
from typing import Any, Concatenate, ParamSpec, Self, TypeVar, overload

from stripecache._async_client import AsyncClient
from stripecache._calls.arguments import Key, Seconds
from stripecache._calls.key_lists import fetch_names, fetch_page
from stripecache._calls.snapshot_urls import SnapshotUrl
from stripecache._calls.snapshot_writes import BlockingSnapshotWrite, SnapshotWrite
from stripecache._concurrency.blocking import run_coroutine
from stripecache._list_page import ListPage
from stripecache._memoize.decorator import MemoizingClient

T = TypeVar("T")
P = ParamSpec("P")


def make_blocking(
    method: Callable[Concatenate[Any, P], Coroutine[Any, Any, T]],
) -> Callable[Concatenate[Any, P], T]:
    @functools.wraps(method, updated=())  # Its attributes may mark it as a coroutine function.
    def run_method(self: Any, /, *arguments: P.args, **options: P.kwargs) -> T:
        return run_coroutine(method(self, *arguments, **options))

    return run_method


class Client(MemoizingClient):
    """A connection to one cluster. Thread-safe, picklable and usable after fork.

    Args:
        address: Comma-separated host:port seeds. Default: $STRIPECACHE_ADDRESS.
        timeout: Limit on time without progress, not on the duration of a call.
        deadline: Limit on the duration of a call. A read then raises UnavailableError, and a write
            RefusedError or OutcomeUnknownError. It excludes the computation of get_or_compute.
        token_file: File that contains the token. Default: $STRIPECACHE_TOKEN_FILE, or no token.
        tls: "preferred", "required" or "off". Default: $STRIPECACHE_TLS, or "preferred".
        tls_ca_file: Verifies the servers' certificates. Default: $STRIPECACHE_TLS_CA_FILE.
        tls_server_name: The name in those certificates. Default: $STRIPECACHE_TLS_SERVER_NAME, or
            each server's IP address.
    """

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        """Closes the connections once running calls return. Later calls raise ValueError."""
        self._native_client = None

    set = make_blocking(AsyncClient.set)
    get = make_blocking(AsyncClient.get)
    get_into = make_blocking(AsyncClient.get_into)
    get_range = make_blocking(AsyncClient.get_range)
    get_many = make_blocking(AsyncClient.get_many)
    set_many = make_blocking(AsyncClient.set_many)
    stat = make_blocking(AsyncClient.stat)
    explain_miss = make_blocking(AsyncClient.explain_miss)
    get_statistics = make_blocking(AsyncClient.get_statistics)
    delete = make_blocking(AsyncClient.delete)
    delete_prefix = make_blocking(AsyncClient.delete_prefix)
    set_object = make_blocking(AsyncClient.set_object)
    get_object = make_blocking(AsyncClient.get_object)
    get_objects = make_blocking(AsyncClient.get_objects)
    get_or_compute = make_blocking(AsyncClient.get_or_compute)
    open_snapshot = make_blocking(AsyncClient.open_snapshot)
    delete_snapshot = make_blocking(AsyncClient.delete_snapshot)

    def write_snapshot(
        self, name: str, ttl: Seconds | None = None, *, keep_previous: bool = True
    ) -> AbstractContextManager[SnapshotUrl]:
        """See AsyncClient.write_snapshot."""
        return BlockingSnapshotWrite(SnapshotWrite(self, name, ttl, keep_previous))

    @overload
    def list_keys(
        self,
        prefix: str = "",
        *,
        start_after: Key = "",
        limit: int | None = None,
        delimiter: Key = "",
    ) -> list[str]: ...

    @overload
    def list_keys(
        self, prefix: bytes, *, start_after: Key = "", limit: int | None = None, delimiter: Key = ""
    ) -> list[bytes]: ...

    def list_keys(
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
        return run_coroutine(fetch_names(self, prefix, start_after, limit, delimiter))

    @overload
    def list_page(
        self,
        prefix: str = "",
        *,
        start_after: Key = "",
        limit: int | None = None,
        delimiter: Key = "",
    ) -> ListPage[str]: ...

    @overload
    def list_page(
        self, prefix: bytes, *, start_after: Key = "", limit: int | None = None, delimiter: Key = ""
    ) -> ListPage[bytes]: ...

    def list_page(
        self,
        prefix: Key = "",
        *,
        start_after: Key = "",
        limit: int | None = None,
        delimiter: Key = "",
    ) -> ListPage[str] | ListPage[bytes]:
        """Like list_keys, with the metadata of each object and the start of the next page."""
        return run_coroutine(fetch_page(self, prefix, start_after, limit, delimiter))

    async def _run_computation(
        self,
        compute: Callable[[], object],
        identity: Hashable = None,
        on_delay: Callable[[], None] | None = None,
    ) -> object:
        value = compute()
        if inspect.iscoroutine(value):
            value.close()
            raise TypeError("compute is a coroutine function, which requires AsyncClient")
        return value

    def _adapt_function(self, function: Callable[..., Coroutine[Any, Any, T]]) -> Callable[..., T]:
        return lambda *arguments, **options: run_coroutine(function(*arguments, **options))
