"""The memoize decorator, which derives the key of a call from the function and its arguments."""

import abc
import contextlib
import functools
import inspect
import re
import textwrap
from collections.abc import Callable, Collection, Coroutine
from types import CodeType
from typing import Any, TypeVar, overload

from stripecache._arguments import Compression, Seconds, make_set_options
from stripecache._client_base import ClientBase
from stripecache._computation import read_or_compute
from stripecache._content_hash import compute_digest
from stripecache._object_calls import is_small_scalar

F = TypeVar("F", bound=Callable[..., object])

DEFINITION_PATTERN = re.compile(r"^[ \t]*(async +)?def .*", re.MULTILINE | re.DOTALL)


def describe_bytecode(code: CodeType) -> object:
    constants = [
        describe_bytecode(value)
        if isinstance(value, CodeType)
        else sorted(map(repr, value))
        if isinstance(value, frozenset)
        else repr(value)
        for value in code.co_consts
    ]
    return code.co_code, code.co_names, constants


def describe_code(code: CodeType) -> object:
    """Prefers the source text, which is the same in every Python version."""
    with contextlib.suppress(OSError):
        # The source of a lambda is its whole line, which may contain others.
        if code.co_name != "<lambda>" and (
            match := DEFINITION_PATTERN.search(inspect.getsource(code))
        ):
            return textwrap.dedent(match[0])
    return describe_bytecode(code)


def describe_function(function: Any, callers: tuple[object, ...] = ()) -> object:
    """A name is not enough: notebooks reuse names, and one definition can make many closures."""
    captured: dict[str, object] = {}
    for name, cell in zip(function.__code__.co_freevars, function.__closure__ or (), strict=True):
        # Like a global variable, a cell that is empty or cannot be hashed is not part of the key.
        with contextlib.suppress(ValueError, TypeError):
            value = cell.cell_contents
            if not inspect.isfunction(value):
                captured[name] = compute_digest(value)
            elif value not in callers:
                captured[name] = describe_function(value, (*callers, function))
    with contextlib.suppress(TypeError):
        captured[""] = compute_digest([function.__defaults__, function.__kwdefaults__])
    return describe_code(function.__code__), captured


class CallKeys:
    """The keys of the calls of one function."""

    def __init__(
        self, function: Callable[..., object], prefix: str, version: object, ignore: Collection[str]
    ) -> None:
        if not inspect.isfunction(function):
            raise TypeError(f"memoize requires a def or a lambda, not {type(function).__name__}")
        self.signature = inspect.signature(function)
        self.ignored_names = {ignore} if isinstance(ignore, str) else set(ignore)
        if unknown := sorted(self.ignored_names - set(self.signature.parameters)):
            raise ValueError(f"ignore names {unknown}, which {function.__qualname__} does not take")
        # multiprocessing imports the main module of a spawned process under another name.
        module = str(function.__module__).replace("__mp_main__", "__main__")
        self.prefix = prefix + f"{module}.{function.__qualname__}/"
        self.function_digest = compute_digest([version, describe_function(function)])

    def get_key(self, /, *arguments: object, **keyword_arguments: object) -> str:
        call = self.signature.bind(*arguments, **keyword_arguments)
        call.apply_defaults()
        digests = [self.function_digest]
        for name, value in call.arguments.items():
            try:
                digests.append(b"" if name in self.ignored_names else compute_digest(value))
            except TypeError as error:
                raise TypeError(
                    f"argument {name!r} cannot be hashed by content: {error}; if the result does "
                    f"not depend on it, pass ignore=[{name!r}] to memoize"
                ) from None
        return self.prefix + compute_digest(digests).hex()


class MemoizingClient(ClientBase):
    @overload
    def memoize(self, function: F, /) -> F: ...

    @overload
    def memoize(
        self,
        ttl: Seconds | None = None,
        *,
        version: object = None,
        prefix: str = "memoize/",
        ignore: Collection[str] = (),
        wait_timeout: Seconds | None = None,
        compression: Compression = "auto",
        allow_pickle: bool = False,
    ) -> Callable[[F], F]: ...

    def memoize(
        self,
        ttl: Any = None,
        *,
        version: object = None,
        prefix: str = "memoize/",
        ignore: Collection[str] = (),
        wait_timeout: Seconds | None = None,
        compression: Compression = "auto",
        allow_pickle: bool = False,
    ) -> Any:
        """Returns a decorator that passes each call of a function through get_or_compute.

        The key is `prefix`, the function's name, and a digest of its code, of `version` and of the
        contents of all arguments except those in `ignore`. The decorated function's `get_key`
        returns it. Change `version` when anything else that the result depends on changes.
        """
        if callable(ttl):  # The decorator has no parentheses.
            return self.memoize(
                version=version,
                prefix=prefix,
                ignore=ignore,
                wait_timeout=wait_timeout,
                compression=compression,
                allow_pickle=allow_pickle,
            )(ttl)
        make_set_options(ttl, 0, compression)  # Validates them.

        def decorate_function(function: Callable[..., object]) -> object:
            keys = CallKeys(function, prefix, version, ignore)

            async def call_function(*arguments: object, **options: object) -> object:
                is_quick = all(map(is_small_scalar, (*arguments, *options.values())))
                key = await self._run_function(
                    is_quick, lambda: keys.get_key(*arguments, **options)
                )
                compute = functools.partial(function, *arguments, **options)
                return await read_or_compute(
                    self, key, compute, ttl, wait_timeout, compression, allow_pickle
                )

            wrapper: Any = functools.wraps(function)(self._adapt_function(call_function))
            wrapper.get_key = keys.get_key
            return wrapper

        return decorate_function

    @abc.abstractmethod
    def _adapt_function(self, function: Callable[..., Coroutine[Any, Any, Any]]) -> Any:
        """Returns `function` in the form that the users of this client call."""
