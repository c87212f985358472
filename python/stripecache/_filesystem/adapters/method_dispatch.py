"""Selects another implementation of a method for a library that has no frame on the stack."""

import functools
import itertools
import sys
import threading
from collections.abc import Callable
from types import FrameType
from typing import Any, TypeVar, cast

from stripecache import _native
from stripecache._calls.snapshot_urls import URL_PREFIX
from stripecache._filesystem.adapters.callers import (
    CallSite,
    get_call_site,
    get_method_owner,
    get_module_name,
    get_package_name,
    is_filesystem_method,
    iterate_frames,
)

Method = TypeVar("Method", bound=Callable[..., Any])


class LookupState(threading.local):
    call_site: CallSite | None = None


def get_outer_call_site() -> CallSite:
    """Returns the position of the frame that has called the caller of this function."""
    return get_call_site(sys._getframe(1).f_back)


def is_duckdb_path(arguments: tuple[Any, ...]) -> bool:
    is_url = any(isinstance(x, str) and x.startswith(URL_PREFIX) for x in arguments[:1])
    return is_url and "duckdb" in sys.modules


def list_duckdb_wrappers(caller: FrameType | None, method_name: str) -> list[Any]:
    """Returns the file systems through which DuckDB has called, innermost first, if it has."""
    frames = []
    while caller and caller.f_code.co_name.lstrip("_") == method_name:
        if not is_filesystem_method(caller):
            break
        frames.append(caller)
        caller = caller.f_back
    if not frames or "duckdb" not in sys.modules or get_package_name(caller) == "stripecache":
        return []
    # A Python function that a query calls has DuckDB on its stack too. DuckDB passes only URLs.
    has_url = any(isinstance(x, str) and "://" in x for x in frames[-1].f_locals.values())
    is_native_call = has_url or not caller or method_name not in caller.f_code.co_names
    if not is_native_call or not _native.is_library_on_stack("duckdb"):
        return []
    return list(map(get_method_owner, frames))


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
            is_direct = lookup_site == get_outer_call_site() and is_duckdb_path(arguments)
            wrappers = list_duckdb_wrappers(sys._getframe().f_back, method.__name__)
            if is_direct or wrappers:
                adapter = filesystem._get_duckdb_adapter()
                if method.__name__ == "ls":
                    options["wrappers"] = wrappers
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


class InstanceRedirection:
    def __init__(self, class_method: Any, method_name: str) -> None:
        self._class_method, self._method_name = class_method, method_name

    def __get__(self, instance: object, owner: type | None = None) -> Any:
        if instance is None:
            return self._class_method.__get__(None, owner)
        return getattr(instance, self._method_name)


def redirect_instance_calls(method_name: str) -> Callable[[Method], Method]:
    """Decorates a class method, for which an instance uses its method `method_name` instead."""

    def decorate_method(class_method: Method) -> Method:
        return cast("Method", InstanceRedirection(class_method, method_name))

    return decorate_method
