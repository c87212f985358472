"""Hashes the code, the values and the options that a memoized call can reach."""

import contextlib
import inspect
import threading
from collections.abc import Callable, Iterator
from typing import Any, Self

from stripecache._calls.client_base import ClientBase
from stripecache._memoize.hashing.bytecode import analyze_code
from stripecache._memoize.hashing.code_summary import CLICK_CONTEXT_READER, SummaryCache
from stripecache._memoize.hashing.content_hash import ContentHasher, compute_digest
from stripecache._memoize.hashing.data_hash import DataHasher, UnhashableError
from stripecache._memoize.hashing.definitions import read_defaults
from stripecache._memoize.hashing.packages import (
    STANDARD_LIBRARY,
    identify_module,
    user_packages,
)
from stripecache._memoize.hashing.reference_hash import normalize_module_name
from stripecache._memoize.inference.duckdb_state import (
    DEFAULT_CONNECTION_NAME,
    DEFAULT_CONNECTION_USE,
    DEFAULT_SESSION_USE,
    LOCKED_STATE,
    list_database_objects,
    lock_session,
    probe_default_connection,
    read_default_connection,
)
from stripecache._memoize.inference.library_assignments import get_program_scan
from stripecache._memoize.inference.library_options import (
    CLICK_CONTEXT_NAME,
    PANDAS_OPTIONS_PREFIX,
    read_click_contexts,
    read_library_options,
)
from stripecache._memoize.inference.lru_caches import (
    LRU_CACHE_TYPE,
    Entry,
    describe_arguments,
    get_tracked_entries,
    read_entries,
    subtract_entries,
)
from stripecache._memoize.inference.named_locks import (
    MUTEX_TYPES,
    find_named_values,
    find_unused_locks,
    has_unacquirable_lock,
    read_function_variables,
    select_locks,
)
from stripecache._memoize.inference.observations import HashScope
from stripecache._memoize.inference.option_scopes import find_option_scopes
from stripecache._memoize.inference.registered_views import find_registered_views

# Increase it when keys start to cover an input, so that results stored without it never hit.
KEY_FORMAT = 5


class SessionUseError(Exception):
    """The key needs DuckDB's default session, which the current thread must not use."""


def list_wrapped_functions(function: Any) -> list[Any]:
    """Returns the wrapper of each decorator, and then the function that they decorate."""
    functions = [function]
    while (wrapped := getattr(functions[-1], "__wrapped__", function)) not in functions:
        functions.append(wrapped)
    return functions


class MemoizedFunction:
    """The attributes of a memoized function that count in a key, also in that of its caller."""

    function: Any
    is_declared: bool  # By key_policy.
    settings: dict[str, object]  # The options of memoize, by name.
    inputs: tuple[str, ...] | Callable[..., object]
    ignored_parameters: frozenset[str]
    ignored_variables: frozenset[str]
    user_package: str | None


class CallHasher(ContentHasher):
    """Also hashes clients and memoized functions."""

    def __init__(
        self, scope: HashScope, previous: Self | None = None, cache: SummaryCache | None = None
    ) -> None:
        super().__init__(previous, cache)
        self.scope = scope
        self.summary_cache = cache
        self.ignored_names = scope.ignored_names
        self.tokens.append((STANDARD_LIBRARY, KEY_FORMAT))
        # Whether each lru_cache has tracked entries, by its wrapper and the names ignored there.
        self.lru_caches: dict[tuple[Any, frozenset[str]], bool] = {}
        self.untracked_entries: dict[object, list[Entry]] = (
            previous.untracked_entries if previous else {}
        )
        self.library_options: list[tuple[str, object]] = []
        self.ignored_arguments: list[object] = []
        self.input_paths: tuple[str, ...] = ()  # From memoize's `inputs`.
        self.memoized_functions: set[object] = set()

    def can_call(self, function: object) -> bool:
        """Returns whether the hashed code can call the memoized `function`."""
        if self.called_function is None or self.has_ignored_values():
            return True
        if function is self.called_function:
            return getattr(function, "__name__", "") in self.used_names
        return function in self.memoized_functions

    def write_object(self, value: Any) -> None:
        bases = type(value).__mro__
        if MemoizedFunction in bases:
            self.write_memoized_function(value)
        elif ClientBase in bases:
            # Processes can reach the cluster that stores the result through different seeds.
            is_own_cluster = value._address == self.scope.address
            self.tokens.append(("client", None if is_own_cluster else value._address))
            self.write_value(type(value))
        elif type(value) is threading.local and not self.scope.is_async:
            # An AsyncClient may hash and compute on different threads.
            self.write_attributes([self.get_name(value) or "local"], vars(value))
        else:
            super().write_object(value)
            if type(value) is LRU_CACHE_TYPE and not identify_module(value.__module__):
                self.write_untracked_entries(value)

    def write_untracked_entries(self, wrapper: Any) -> None:
        name = f"{getattr(wrapper, '__name__', 'lru_cache')}()"
        if name in self.ignored_names or (wrapper, self.ignored_names) in self.lru_caches:
            return
        entries = read_entries(wrapper)
        untracked = self.untracked_entries.setdefault(
            wrapper, subtract_entries(entries, get_tracked_entries(wrapper).entries)
        )
        self.lru_caches[wrapper, self.ignored_names] = len(entries) > len(untracked)
        if untracked:
            self.tokens.append(("lru_cache",))
            content = [(describe_arguments(key), x) for key, x in untracked]
            # Not a TypeError, because a memoized call on another thread may be about to track it.
            if error := self.try_write_named(name, content):
                self.tokens.pop()
                self.incomplete_reason = (
                    f"an earlier result in the lru_cache of {name} cannot be hashed by content: "
                    f"{error}; if it is up to date, pass ignore=[{name!r}] to memoize"
                )

    def try_write_named(self, name: str, value: object) -> str | None:
        """Writes nothing and returns the reason if `value` has no known content."""
        checkpoint, outer_state = (
            self.get_checkpoint(),
            (self.ignored_names, self.records_set_orders),
        )
        try:
            self.write_named(name, value)
        except UnhashableError as error:
            self.restore_checkpoint(checkpoint)
            self.ignored_names, self.records_set_orders = outer_state
            return str(error)
        return None

    def write_indirect_references(self) -> None:
        reads_context = CLICK_CONTEXT_READER in self.used_names
        if reads_context and CLICK_CONTEXT_NAME not in self.ignored_names:
            self.write_click_contexts()
        super().write_indirect_references()

    def write_click_contexts(self) -> None:
        self.tokens.append(("click",))
        error: str | None = "it belongs to one thread, and an AsyncClient uses several"
        if not self.scope.is_async:
            error = self.try_write_named(CLICK_CONTEXT_NAME, list(read_click_contexts()))
        if error:
            self.incomplete_reason = (
                f"the context of click cannot be hashed by content: {error}; pass its values as "
                f"arguments, and ignore=[{CLICK_CONTEXT_NAME!r}] to memoize"
            )

    def track_lru_caches(self, is_key_complete: bool) -> str | None:
        """Records the entries that the call added, or returns why an entry may be stale.

        Unless `is_key_complete`, they can depend on other inputs, so later keys hash their content.
        """
        for (wrapper, ignored_names), had_tracked_entries in self.lru_caches.items():
            hasher = CallHasher(self.scope, cache=self.summary_cache)
            hasher.ignored_names = ignored_names
            hasher.untracked_entries = self.untracked_entries | {wrapper: []}
            hasher.write_value(wrapper)
            hasher.write_indirect_references()
            hasher.write_value(hasher.read_options(includes_objects=False))
            tracked, digest = get_tracked_entries(wrapper), hasher.get_digest()
            if not had_tracked_entries:
                tracked.digests.clear()
            if tracked.digests.setdefault(ignored_names, digest) != digest:
                name = getattr(wrapper, "__qualname__", wrapper)
                return (
                    f"the lru_cache of {name} has results from before a change to what it "
                    f"references; call {name}.cache_clear()"
                )
            if is_key_complete:
                untracked = self.untracked_entries[wrapper]
                tracked.entries = subtract_entries(read_entries(wrapper), untracked)
        return None

    def read_duckdb_objects(self) -> set[str]:
        """Returns those of the default connection, if the code uses it."""
        if DEFAULT_CONNECTION_USE not in self.used_names:
            return set()
        if DEFAULT_SESSION_USE not in self.used_names:
            return list_database_objects()
        try:
            with self.lock_duckdb_session():
                views = set(find_registered_views(self))
                return read_default_connection(self.collect_strings(), views)
        except TimeoutError:
            return {LOCKED_STATE}

    def list_external_duckdb_objects(self) -> list[str]:
        """They can hide a variable or a built-in function that the stored result came from."""
        text, strings = self.query_text, self.collect_strings()
        if DEFAULT_SESSION_USE not in self.used_names:
            names = list_database_objects()
        elif text and text.is_known and not text.fragments:
            names = set(probe_default_connection(strings, set(find_registered_views(self))))
        else:
            names = read_default_connection(strings, set(find_registered_views(self)))
        return sorted(set(map(str.lower, names)))

    def list_option_names(self) -> set[str]:
        """Returns the names that select the options in the key."""
        packages, has_ignored_values = self.list_used_packages(), self.has_ignored_values()
        return self.used_names | find_option_scopes(self.used_names, packages, has_ignored_values)

    def read_options(self, includes_objects: bool) -> list[tuple[str, object]]:
        uses_session = DEFAULT_SESSION_USE in self.used_names
        try:
            with self.lock_duckdb_session() if uses_session else contextlib.nullcontext():
                options = list(read_library_options(self.list_option_names(), self.collect_strings))
                if includes_objects and DEFAULT_CONNECTION_USE in self.used_names:
                    options.append((DEFAULT_CONNECTION_NAME, self.list_external_duckdb_objects()))
                return options
        except TimeoutError:
            self.incomplete_reason = f"DuckDB's default connection has {LOCKED_STATE}"
            return [(DEFAULT_CONNECTION_NAME, LOCKED_STATE)]

    def hash_library_assignments(self) -> Iterator[tuple[str, object]]:
        """Yields digests, because the call can modify the values."""
        packages = self.list_used_packages()
        if not packages:
            return
        functions = {entry.function.__code__.co_qualname for entry in self.user_functions}
        omitted_names = self.ignored_names.union(name for name, _ in self.class_settings)
        for patch in get_program_scan().list_assignments(packages, functions):
            if patch.name in omitted_names or patch.name.startswith(PANDAS_OPTIONS_PREFIX):
                continue
            try:
                yield patch.name, compute_digest(patch.value)
            except (TypeError, RecursionError) as error:
                if patch.is_known_to_library():
                    yield patch.name, None
                    self.incomplete_reason = (
                        f"the program assigns {patch.name}, which cannot be hashed by content: "
                        f"{error}; if the result does not depend on it, pass "
                        f"ignore=[{patch.name!r}] to memoize"
                    )

    def has_ignored_values(self) -> bool:
        return bool(self.ignored_arguments) or any(x.ignored_names for x in self.user_functions)

    def list_referenced_values(self) -> list[Any]:
        """Includes those that the code names in ignored variables."""
        values = super().list_referenced_values()
        if self.has_ignored_values():
            variables = (x for entry in self.user_functions for x in read_function_variables(entry))
            names = self.used_names.union(self.collect_strings())
            values += find_named_values([*values, *self.ignored_arguments, *variables], names)
        return values

    def lock_duckdb_session(self) -> contextlib.AbstractContextManager[None]:
        """Raises TimeoutError if another thread can be using the default session."""
        if threading.active_count() > 1:
            name = getattr(self.called_function, "__name__", "")
            if has_unacquirable_lock(self.list_referenced_values(), self.user_functions, name):
                raise TimeoutError
        return lock_session(self.list_locks())

    def list_locks(self) -> list[Any]:
        values = self.list_referenced_values()
        locks = set(select_locks(values))
        if other_locks := {x for x in locks if type(x) not in MUTEX_TYPES}:
            lock_ids = set(map(id, other_locks))
            owners = [x for x in values if id(x) not in lock_ids]
            name = getattr(self.called_function, "__name__", "")
            locks -= other_locks & find_unused_locks(owners, self.user_functions, name)
        return sorted(locks, key=id)

    def write_library_options(self, can_use_session: bool = True) -> None:
        """Writes those from before the call, so that a function may set the options it needs."""
        if self.previous:
            self.library_options = self.previous.library_options
        else:
            if "duckdb.connect" in self.used_names and ":default:" in self.collect_strings():
                self.record_default_connection_use()
            if DEFAULT_SESSION_USE in self.used_names and not can_use_session:
                raise SessionUseError
            self.library_options = self.read_options(includes_objects=True) + self.class_settings
            self.library_options += self.hash_library_assignments()
        for name, value in self.library_options:
            if name not in self.ignored_names:
                self.tokens.append(("option", name))
                self.write_named(name, value)

    def write_setting(self, name: str, value: object) -> None:
        """Unlike write_named, leaves an UnhashableError without a name for `ignore`."""
        self.tokens.append(("setting", name))
        start = len(self.tokens)
        self.write_value(value)
        self.named_ranges.append((start, len(self.tokens), name))

    def write_settings(self, memoized: MemoizedFunction, includes_inputs: bool = True) -> None:
        self.memoized_functions.add(memoized.function)
        for name, value in memoized.settings.items():
            self.write_setting(name, value)
        if includes_inputs:
            self.write_setting("inputs", memoized.inputs)

    def write_own_code(self, function: Any) -> None:
        """Includes that of the decorators between memoize and the function."""
        name = f"{normalize_module_name(function.__module__)}.{function.__qualname__}"
        functions = filter(inspect.isfunction, list_wrapped_functions(function))
        self.write_setting(
            f"code {name}", tuple(analyze_code(x.__code__).digest for x in functions)
        )

    def write_memoized_function(self, memoized: MemoizedFunction) -> None:
        """Its `ignore` applies to its own code, also when another memoized function calls it."""
        outer_ignored_names = self.ignored_names
        self.ignored_names |= memoized.ignored_variables
        self.write_settings(memoized)
        if memoized.is_declared:
            self.write_own_code(memoized.function)
            defaults = read_defaults(list_wrapped_functions(memoized.function)[-1])
            for name in sorted(defaults.keys() - memoized.ignored_parameters):
                self.write_named(name, defaults[name])
        else:
            user_packages.add(memoized.user_package)  # It may have been unpickled.
            if memoized.ignored_parameters:
                for function in filter(
                    inspect.isfunction, list_wrapped_functions(memoized.function)
                ):
                    self.ignored_defaults[function] = memoized.ignored_parameters
            self.write_definition(memoized.function)
        self.ignored_names = outer_ignored_names

    def find_changed_name(self, other: Self) -> str:
        """Returns the innermost variable or attribute with the first token that differs."""
        index, name = find_changed_token(self, other)
        if index in self.summaries and index in other.summaries:
            name = find_changed_token(self.summaries[index], other.summaries[index])[1] or name
        return name or "a variable"


def find_changed_token(first: DataHasher, second: DataHasher) -> tuple[int, str]:
    pairs = enumerate(zip(first.tokens, second.tokens, strict=False))
    index = next((index for index, (old, new) in pairs if ascii(old) != ascii(new)), -1)
    ranges = [x for x in first.named_ranges + second.named_ranges if x[0] <= index < x[1]]
    return index, max(ranges, key=lambda x: x[0])[2] if ranges else ""
