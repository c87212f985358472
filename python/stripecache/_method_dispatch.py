"""Selects another implementation of a method for a library that has no frame on the stack."""

import functools
import itertools
import sys
import threading
from collections.abc import Callable
from typing import Any, TypeVar, cast

from stripecache._callers import (
    CallSite,
    get_call_site,
    get_module_name,
    get_package_name,
    iterate_frames,
)
from stripecache._paths import URL_PREFIX

Method = TypeVar("Method", bound=Callable[..., Any])


class LookupState(threading.local):
    call_site: CallSite | None = None


def get_outer_call_site() -> CallSite:
    """Returns the position of the frame that has called the caller of this function."""
    return get_call_site(sys._getframe(1).f_back)


def is_duckdb_path(arguments: tuple[Any, ...]) -> bool:
    is_url = any(isinstance(x, str) and x.startswith(URL_PREFIX) for x in arguments[:1])
    return is_url and "duckdb" in sys.modules


def is_called_by_async_wrapper() -> bool:
    packages = ("stripecache", "fsspec")
    frames = itertools.takewhile(lambda x: get_package_name(x) in packages, iterate_frames())
    return "fsspec.implementations.asyn_wrapper" in map(get_module_name, frames)


class MethodDispatcher:
    """A descriptor that passes DuckDB's calls of `method` to the file system's DuckDbAdapter.

    Python code looks a method up with one instruction and calls it with another. Native code does
    both within one instruction of the innermost frame, or on a thread without frames.
    """

    def __init__(
        self, method: Callable[..., Any], async_wrapper_method: Callable[..., Any] | None
    ) -> None:
        lookup = self._lookup = LookupState()

        @functools.wraps(method)
        def call_method(filesystem: Any, *arguments: Any, **options: Any) -> Any:
            lookup_site, lookup.call_site = lookup.call_site, None
            if lookup_site == get_outer_call_site() and is_duckdb_path(arguments):
                adapter = filesystem._get_duckdb_adapter()
                return getattr(adapter, method.__name__)(*arguments, **options)
            return method(filesystem, *arguments, **options)

        self._method: Any = call_method
        self._async_wrapper_method = async_wrapper_method

    def __get__(self, instance: object, owner: type | None = None) -> Any:
        if self._async_wrapper_method and is_called_by_async_wrapper():
            return self._async_wrapper_method.__get__(instance, owner)
        self._lookup.call_site = get_outer_call_site()
        return self._method.__get__(instance, owner)


def dispatch_by_caller(
    method: Method, async_wrapper_method: Callable[..., Any] | None = None
) -> Method:
    """fsspec's AsyncFileSystemWrapper, which Zarr uses, gets `async_wrapper_method` if given."""
    return cast("Method", MethodDispatcher(method, async_wrapper_method))
