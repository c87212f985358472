"""The memoize decorator. Its first use imports the rest of this subpackage."""

import abc
import functools
from collections.abc import Callable, Collection, Coroutine
from typing import Any, TypeVar, overload

from stripecache._calls.arguments import (
    Compression,
    Seconds,
)
from stripecache._calls.client_base import ClientBase
from stripecache._calls.computation import ComputeOptions
from stripecache._concurrency.fork_guard import get_conversion_lock
from stripecache._memoize import import_state  # noqa: F401
from stripecache._memoize.options import Inputs, KeyPolicy, MemoizeOptions

F = TypeVar("F", bound=Callable[..., object])


class BoundMethod(functools.partial[Any]):
    """Binds `refresh` and the key methods to the instance too, unlike types.MethodType.

    As a partial object, it is a coroutine function to `inspect` if its function is one.
    """

    def __getattr__(self, name: str) -> Any:
        if name in ("refresh", "get_key", "explain_key"):
            return functools.partial(getattr(self.func, name), *self.args)
        if name in ("__name__", "__qualname__") or not self.args:
            return getattr(self.func, name)
        raise AttributeError(f"a memoized method has no attribute {name!r}")


class MemoizedMethod(BoundMethod):
    # Pydantic takes a descriptor for a field without an annotation, unless it is from functools.
    __class__ = functools.partial  # type: ignore[assignment]

    def __get__(self, instance: object, owner: type | None = None) -> Any:
        return self.func if instance is None else BoundMethod(self.func, instance)


class MemoizedClassMethod(MemoizedMethod):
    def __get__(self, instance: object, owner: type | None = None) -> Any:
        return BoundMethod(self.func, owner or type(instance))


def is_defined_in_class(function: Any) -> bool:
    scope = function.__qualname__.rpartition(".")[0]
    return bool(scope) and not scope.endswith(">")


class MemoizingClient(ClientBase):
    @overload
    def memoize(self, function: F, /) -> F: ...

    @overload
    def memoize(
        self,
        ttl: Seconds | None = None,
        *,
        version: object = None,
        prefix: str | None = None,
        ignore: Collection[str] = (),
        inputs: Inputs = (),
        key_policy: KeyPolicy = "inferred",
        wait_timeout: Seconds | None = None,
        compression: Compression = "auto",
        allow_pickle: bool = False,
    ) -> Callable[[F], F]: ...

    def memoize(
        self,
        ttl: Any = None,
        *,
        version: object = None,
        prefix: str | None = None,
        ignore: Collection[str] = (),
        inputs: Inputs = (),
        key_policy: KeyPolicy = "inferred",
        wait_timeout: Seconds | None = None,
        compression: Compression = "auto",
        allow_pickle: bool = False,
    ) -> Any:
        """Returns a decorator that passes each call of a function through get_or_compute.

        `prefix` defaults to "memoize/", after the prefix of a token that is limited to one. A token
        that only reads uses stored results, and stores none.

        The key is `prefix`, the function's name, and a digest of `version`, `ttl`, the arguments,
        the running code and all that it references, except the names in `ignore`. A result is used
        only while the files that its call read are unchanged. `inputs` has further files,
        directories or patterns, or is a function of the arguments that returns them. Change
        `version` when a database or a service changes the result.

        With key_policy="declared", only the name, the function's own code, the arguments, `inputs`,
        `version` and `ttl` count, and no hook is installed.

        The decorated function's `get_key` returns the key of a call, `explain_key` its named parts,
        and `refresh` computes, stores and returns a new result.
        """
        is_bare = callable(ttl) or isinstance(ttl, classmethod)  # It has no parentheses.
        compute_options = ComputeOptions(
            None if is_bare else ttl, wait_timeout, compression, allow_pickle
        )
        options = MemoizeOptions(version, prefix, ignore, inputs, key_policy, compute_options)
        with get_conversion_lock():
            from stripecache._memoize.memoized_calls import MemoizedCalls

        def wrap_function(function: Any) -> Any:
            calls = MemoizedCalls(self, function, options)

            async def call_function(*arguments: object, **keyword_arguments: object) -> object:
                return await calls.run_call((arguments, keyword_arguments), is_refresh=False)

            async def refresh_result(*arguments: object, **keyword_arguments: object) -> object:
                return await calls.run_call((arguments, keyword_arguments), is_refresh=True)

            wrapper: Any = functools.wraps(function)(self._adapt_function(call_function))
            wrapper.get_key, wrapper.explain_key = calls.get_key, calls.explain_key
            wrapper.refresh = self._adapt_function(refresh_result)
            return wrapper

        def decorate_function(function: Any) -> object:
            if isinstance(function, staticmethod):
                return staticmethod(wrap_function(function.__func__))
            if isinstance(function, classmethod):
                return MemoizedClassMethod(wrap_function(function.__func__))
            wrapper = wrap_function(function)
            return MemoizedMethod(wrapper) if is_defined_in_class(function) else wrapper

        return decorate_function(ttl) if is_bare else decorate_function

    @abc.abstractmethod
    def _adapt_function(self, function: Callable[..., Coroutine[Any, Any, Any]]) -> Any:
        """Returns `function` in the form that the users of this client call."""
