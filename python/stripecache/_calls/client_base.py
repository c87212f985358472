"""The options and the C++ client that Client and AsyncClient both have."""

import abc
import functools
import os
from collections.abc import Callable, Hashable, MutableSet
from typing import Any, Self

from stripecache import _native
from stripecache._calls.arguments import Seconds, convert_duration
from stripecache._calls.tls_options import resolve_tls_options
from stripecache._concurrency.blocking import StepRunner


class ClientBase(StepRunner, abc.ABC):
    """Subclasses decide how to wait. The coroutines of a blocking client never suspend."""

    def __init__(
        self,
        address: str | None = None,
        timeout: Seconds = 10.0,
        *,
        deadline: Seconds | None = None,
        token_file: str | os.PathLike[str] | None = None,
        tls: str | None = None,
        tls_ca_file: str | os.PathLike[str] | None = None,
        tls_server_name: str | None = None,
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
        self._deadline = deadline
        self._token_file = os.path.abspath(token_file) if token_file else ""
        self._tls_options = resolve_tls_options(tls, tls_ca_file, tls_server_name)
        self._native_client: _native.Client | None = _native.Client(
            address,
            convert_duration("timeout", timeout),
            os.fsencode(self._token_file),
            self._tls_options["tls"] or "preferred",
            os.fsencode(self._tls_options["tls_ca_file"] or ""),
            self._tls_options["tls_server_name"] or "",
            None if deadline is None else convert_duration("deadline", deadline),
        )

    def __repr__(self) -> str:
        return f"stripecache.{type(self).__name__}({self._address!r})"

    def __reduce__(self) -> tuple[Callable[..., Self], tuple[str, Seconds]]:
        # The pickle holds the path of the token file, never the token.
        constructor = functools.partial(
            type(self), deadline=self._deadline, token_file=self._token_file, **self._tls_options
        )
        return constructor, (self._address, self._timeout)

    def _get_native(self) -> _native.Client:
        native = self._native_client
        if native is None:
            raise ValueError("the client is closed")
        return native

    async def _call(self, method: str, *arguments: object) -> Any:
        return await self._call_method(self._get_native(), method, *arguments)

    def _get_close_callbacks(self) -> MutableSet[Callable[[], None]]:
        """Returns the functions to call if the caller's event loop closes."""
        return set()

    @abc.abstractmethod
    async def _run_computation(
        self,
        compute: Callable[[], object],
        identity: Hashable = None,
        on_delay: Callable[[], None] | None = None,
    ) -> object:
        """Calls the `compute` argument of get_or_compute. run_on_thread takes the others."""
