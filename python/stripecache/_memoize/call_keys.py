"""Derives the key of a memoized call from the function and its arguments."""

import builtins
import inspect
from collections.abc import Iterator
from contextlib import AbstractAsyncContextManager
from types import FunctionType
from typing import Any

from stripecache._calls.arguments import convert_ttl
from stripecache._calls.client_base import ClientBase
from stripecache._concurrency.blocking import StepRunner, run_coroutine
from stripecache._memoize.call_hasher import CallHasher, MemoizedFunction, list_wrapped_functions
from stripecache._memoize.declared_hasher import DeclaredHasher
from stripecache._memoize.files.declared_inputs import convert_input_paths
from stripecache._memoize.files.recording import pause_recording
from stripecache._memoize.hashing.bytecode import analyze_code
from stripecache._memoize.hashing.code_summary import SummaryCache
from stripecache._memoize.hashing.content_hash import ContentHasher
from stripecache._memoize.hashing.data_hash import UnhashableError
from stripecache._memoize.hashing.definitions import read_defaults
from stripecache._memoize.hashing.packages import (
    STANDARD_LIBRARY,
    identify_export,
    identify_module,
    identify_namespace,
    user_packages,
)
from stripecache._memoize.hashing.reference_hash import normalize_module_name
from stripecache._memoize.inference.global_generators import enable_generator_reports
from stripecache._memoize.inference.observations import HashScope
from stripecache._memoize.key_explanation import explain_key
from stripecache._memoize.options import MemoizeOptions
from stripecache._memoize.token_scope import UNLIMITED_SCOPE, TokenScope, fetch_token_scope

Arguments = tuple[tuple[object, ...], dict[str, object]]  # Positional and keyword arguments.


def get_own_signature(function: FunctionType) -> inspect.Signature:
    """Disregards __wrapped__ and __signature__, because a decorator can change the arguments."""
    copy = FunctionType(function.__code__, {}, None, function.__defaults__, function.__closure__)
    copy.__kwdefaults__ = function.__kwdefaults__
    return inspect.signature(copy)


def find_user_package(function: Any) -> str | None:
    """Returns the package that defines `function`, unless it is a library's public function."""
    functions = list_wrapped_functions(function)
    module, name = str(functions[-1].__module__), getattr(functions[-1], "__qualname__", "")
    is_standard = identify_module(module) == STANDARD_LIBRARY
    if is_standard or any(identify_export(x, module, name) for x in functions):
        return None
    return module.partition(".")[0] if inspect.isfunction(functions[-1]) else None


class CallKeys(MemoizedFunction):
    """The keys of the calls of one function."""

    def __init__(self, client: ClientBase, function: object, options: MemoizeOptions) -> None:
        ignore, inputs = options.ignore, options.inputs
        if not isinstance(function, FunctionType):
            raise TypeError(f"memoize requires a def or a lambda, not {type(function).__name__}")
        names = frozenset([ignore] if isinstance(ignore, str) else ignore)
        if not all(isinstance(name, str) for name in names):
            raise TypeError(f"ignore must contain names as str, but is {ignore!r}")
        if not isinstance(options.prefix, str | None):
            raise TypeError(f"prefix must be a str, not {type(options.prefix).__name__}")
        self.client = client
        self.is_async = isinstance(client, AbstractAsyncContextManager)
        self.function = function
        self.user_package = find_user_package(function)
        self.is_declared = options.key_policy == "declared"
        self.inputs = inputs if callable(inputs) else convert_input_paths(inputs)
        self.settings = {
            "version": options.version,
            "ttl": convert_ttl(options.compute_options.ttl),
            "ignore": tuple(sorted(names)),
            "key_policy": options.key_policy,
        }
        self.summaries = SummaryCache()
        self.prefix = options.prefix
        self.key_directory = (
            f"{normalize_module_name(function.__module__)}.{function.__qualname__}/"
        )
        self.cached_signature: tuple[object, inspect.Signature] = (None, inspect.Signature())
        declared = inspect.signature(function).parameters
        self.ignored_parameters = names & {*declared, *get_own_signature(function).parameters}
        self.ignored_variables = names - self.ignored_parameters
        # The names of the elements of a decorator's *args, if it is known to pass them on.
        self.forwarded_names: list[str] = []
        wrappers = list_wrapped_functions(function)[:-1]
        if wrappers and all(
            inspect.isfunction(x) and analyze_code(x.__code__).forwards_arguments for x in wrappers
        ):
            self.forwarded_names = [x.name for x in declared.values() if x.kind < x.VAR_POSITIONAL]
        self.check_ignored_variables()
        if not self.is_declared:
            user_packages.add(self.user_package)
            enable_generator_reports()
        self.is_library_function = identify_namespace(function.__globals__) is not None

    def check_ignored_variables(self) -> None:
        """Any name can belong to a function that this one references, and that is defined later."""
        code = self.function.__code__
        analysis = analyze_code(code)
        has_globals = any(not hasattr(builtins, x.variable) for x in analysis.global_references)
        has_keywords = code.co_flags & inspect.CO_VARKEYWORDS
        if has_globals or has_keywords or code.co_freevars or analysis.imports:
            return
        names = self.ignored_variables - self.function.__globals__.keys() - analysis.names
        if unknown := sorted(filter(str.isidentifier, names)):
            raise ValueError(
                f"ignore names {unknown}, which {self.function.__qualname__} neither takes nor "
                "references; write a global variable of another module as 'module.name'"
            )

    def bind_arguments(self, arguments: Arguments) -> Iterator[tuple[str, str, object]]:
        """Yields the parameter, the name and the value of each argument or default."""
        code = self.function.__code__
        is_variadic = code.co_flags & (inspect.CO_VARARGS | inspect.CO_VARKEYWORDS)
        has_keywords = arguments[1] or code.co_kwonlyargcount
        if len(arguments[0]) == code.co_argcount and not is_variadic and not has_keywords:
            yield from zip(code.co_varnames, code.co_varnames, arguments[0], strict=False)
            return
        defaults = read_defaults(self.function)
        definition = analyze_code(code).digest, tuple(defaults)
        if self.cached_signature[0] != definition:  # %autoreload modifies functions in place.
            self.cached_signature = definition, get_own_signature(self.function)
        signature = self.cached_signature[1]
        values = defaults | signature.bind(*arguments[0], **arguments[1]).arguments
        for name, parameter in signature.parameters.items():
            if parameter.kind is parameter.VAR_POSITIONAL:
                names = iter(self.forwarded_names)
                for index, value in enumerate(values.get(name, ())):
                    yield name, next(names, f"{name}[{index}]"), value
            elif parameter.kind is parameter.VAR_KEYWORD:
                for keyword, value in values.get(name, {}).items():
                    yield name, keyword, value
            else:
                yield name, name, values[name]

    def list_input_paths(self, arguments: Arguments) -> tuple[str, ...]:
        """`inputs` gets the parameters that it names, or else the arguments of the call."""
        if not callable(self.inputs):
            return self.inputs
        bound = inspect.signature(self.function).bind(*arguments[0], **arguments[1])
        bound.apply_defaults()
        parameters = inspect.signature(self.inputs).parameters.values()
        if all(
            x.name in bound.arguments and x.kind in (x.POSITIONAL_OR_KEYWORD, x.KEYWORD_ONLY)
            for x in parameters
        ):
            arguments = (), {x.name: bound.arguments[x.name] for x in parameters}
        return convert_input_paths(self.inputs(*arguments[0], **arguments[1]))

    def hash_call(
        self,
        arguments: Arguments,
        previous: CallHasher | None = None,
        can_use_session: bool = True,
    ) -> CallHasher:
        scope = HashScope(self.client._address, self.is_async, self.ignored_variables)
        # The check after a computation reuses nothing, so no result is stored under a stale key.
        hasher_class: type[Any] = DeclaredHasher if self.is_declared else CallHasher
        hasher: CallHasher = hasher_class(scope, previous, None if previous else self.summaries)
        hasher.passes_arguments_to_library = self.is_library_function
        hasher.called_function = self.function
        hasher.input_paths = self.list_input_paths(arguments)
        hasher.write_setting("inputs", ascii(hasher.input_paths).encode())
        ignored_names = self.ignored_parameters | self.ignored_variables
        name = ""
        try:
            hasher.write_value(self)
            for parameter, name, value in self.bind_arguments(arguments):
                if parameter not in ignored_names and name not in ignored_names:
                    hasher.tokens.append(("argument", parameter))
                    hasher.write_value(name)
                    hasher.write_named(name, value)
                    hasher.parameters_by_argument[name] = parameter
                else:
                    hasher.ignored_arguments.append(value)
            name = ""
            hasher.write_indirect_references()
            hasher.write_library_options(can_use_session)
        except UnhashableError as error:
            raise TypeError(self.explain_error(error, name)) from None
        except RecursionError:
            subject = f"argument {name!r}" if name else "a variable"
            raise TypeError(
                f"{subject} of {self.function.__qualname__} is nested too deeply to be hashed, at "
                f"{hasher.last_named[0]:.80}; "
                "if the result does not depend on it, list it in memoize's `ignore`"
            ) from None
        return hasher

    def explain_error(self, error: UnhashableError, argument_name: str) -> str:
        if not error.name:
            return f"version or inputs cannot be hashed by content: {error}"
        advice = ""
        if error.function_name or not argument_name:
            user = error.function_name or self.function.__qualname__
            subject = f"{error.name!r}, which {user} references,"
            advice = (
                '; or pass key_policy="declared" to hash only the function\'s own code, its '
                "arguments, `inputs` and `version`"
            )
        elif error.name == argument_name:
            subject = f"argument {argument_name!r}"
        else:
            subject = f"{error.name!r} in argument {argument_name!r}"
        return (
            f"{subject} cannot be hashed by content: {error}; if the result does not depend on it, "
            f"or `version` identifies it, pass ignore=[{error.name!r}] to memoize{advice}"
        )

    def format_key(self, hasher: ContentHasher, scope: TokenScope) -> str:
        prefix = scope.choose_prefix() if self.prefix is None else self.prefix
        return prefix + self.key_directory + hasher.get_digest().hex()

    def get_key(self, /, *arguments: object, **keyword_arguments: object) -> str:
        """Returns the key that a call with these arguments would use now."""
        with pause_recording():
            scope = UNLIMITED_SCOPE
            if self.prefix is None:
                scope = run_coroutine(fetch_token_scope(self.client, StepRunner()))
            return self.format_key(self.hash_call((arguments, keyword_arguments)), scope)

    def explain_key(self, /, *arguments: object, **keyword_arguments: object) -> dict[str, str]:
        """Returns a digest of each part of that key, or a package's version, by the part's name."""
        with pause_recording():
            return explain_key(self.hash_call((arguments, keyword_arguments)))
