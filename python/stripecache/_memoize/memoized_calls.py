"""Runs the calls of a memoized function, and stores each result under a key from CallKeys."""

import contextlib
import copy
import inspect
import logging
import math
import threading
import time
from collections.abc import Awaitable, Callable
from typing import Any, cast

from stripecache._calls.arguments import (
    encode_key,
    make_set_options,
)
from stripecache._calls.client_base import ClientBase
from stripecache._calls.computation import read_or_compute
from stripecache._calls.object_calls import decode_typed_value, encode_typed_value, is_small_scalar
from stripecache._codecs.query_results import (
    UnstorableResultError,
    await_computed_result,
    fetch_computed_result,
)
from stripecache._errors import AuthenticationError, DecodeError, UnavailableError, WaitTimeoutError
from stripecache._memoize.call_hasher import CallHasher, SessionUseError
from stripecache._memoize.call_keys import Arguments, CallKeys
from stripecache._memoize.files.recording import pause_recording
from stripecache._memoize.inference.held_locks import is_held_by_caller
from stripecache._memoize.inference.observations import enclosing_calls
from stripecache._memoize.inference.worker_checks import observers_by_id
from stripecache._memoize.options import MemoizeOptions
from stripecache._memoize.result_conditions import ResultConditions
from stripecache._memoize.result_store import ResultStore
from stripecache._memoize.token_scope import UNLIMITED_SCOPE, TokenScope, fetch_token_scope

logger = logging.getLogger("stripecache")

# An asynchronous client hashes on another thread if the previous call's key took longer.
MAX_INLINE_HASH_SECONDS = 0.001
FIRST_DEADLOCK_CHECK_NS = 10**9


class InputChangedError(UnstorableResultError):
    """Carries a result that must not be stored.

    If another thread changed the input, the result may not be that of the key. If the function did,
    as by drawing from a random generator, a hit would omit an effect on which later calls depend.
    """


def holds_referenced_lock(hasher: CallHasher) -> bool:
    can_have_lock = (
        "RLock" in hasher.used_names
        or "Condition" in hasher.used_names
        or hasher.has_ignored_values()
    )
    return can_have_lock and any(map(is_held_by_caller, hasher.list_locks()))


def holds_lock_of_another_call() -> bool:
    observers = set(observers_by_id.copy().values()).difference(enclosing_calls.get())
    return any(holds_referenced_lock(observer.hasher) for observer in observers)


class MemoizedCalls(CallKeys):
    """Runs the calls of one function."""

    def __init__(self, client: ClientBase, function: object, options: MemoizeOptions) -> None:
        super().__init__(client, function, options)
        self.options = options.compute_options
        self.last_hash_seconds = math.inf
        self.uses_duckdb_session = False

    def make_store(self, hasher: CallHasher, scope: TokenScope) -> ResultStore:
        store_class = ResultStore if self.is_declared else ResultConditions
        return store_class(self.client, self.format_key(hasher, scope), self.options, hasher)

    async def hash_inputs(self, arguments: Arguments) -> CallHasher:
        """Only the thread that would run the function may use DuckDB's default session."""

        def hash_and_measure(can_use_session: bool = True) -> CallHasher:
            start_time = time.perf_counter()
            hasher = self.hash_call(arguments, can_use_session=can_use_session)
            self.last_hash_seconds = time.perf_counter() - start_time
            return hasher

        if not self.uses_duckdb_session:
            try:
                runs_inline = self.can_hash_inline(arguments)
                return await self.client._run_function(
                    runs_inline, hash_and_measure, not self.is_async
                )
            except SessionUseError:
                self.uses_duckdb_session = True
        if inspect.iscoroutinefunction(self.function):
            return hash_and_measure()
        return cast(CallHasher, await self.client._run_computation(hash_and_measure))

    def can_hash_inline(self, arguments: Arguments) -> bool:
        is_small = all(map(is_small_scalar, (*arguments[0], *arguments[1].values())))
        return is_small and self.last_hash_seconds < MAX_INLINE_HASH_SECONDS

    def verify_result(self, result: object, arguments: Arguments, store: ResultStore) -> object:
        """Returns `result`, or raises InputChangedError."""
        before = store.hasher
        try:
            after = self.hash_call(arguments, before)
            is_unchanged = after.get_digest() == before.get_digest()
            stale_reason = None
            if is_unchanged:
                reason = store.record_result(result)
                is_key_complete = not (reason or store.conditions or store.file_conditions)
                stale_reason = before.track_lru_caches(is_key_complete) or reason
        except TypeError as error:
            raise InputChangedError(f"after the call, {error}", result) from None
        if not is_unchanged:
            raise InputChangedError(
                f"{before.find_changed_name(after)} changed during the call; modify a copy, or "
                "list it in memoize's `ignore` if the result does not depend on it",
                result,
            )
        if stale_reason:
            raise InputChangedError(stale_reason, result)
        return result

    def make_computation(self, arguments: Arguments, store: ResultStore) -> Callable[[], object]:
        def call_function() -> Any:
            return self.function(*arguments[0], **arguments[1])

        async def await_result(pending: Awaitable[object] | None = None) -> object:
            if pending is None:
                is_quick = self.can_hash_inline(arguments) and not store.hasher.input_paths
                runs_inline = self.uses_duckdb_session or is_quick
                await self.client._run_function(runs_inline, store.prepare_call)
            with store.observe_call():
                result = await (call_function() if pending is None else pending)
                # After a suspension, another task's query could have ended or replaced its rows.
                result = await await_computed_result(self.client, result)
            runs_inline = (
                self.can_hash_inline(arguments)
                and is_small_scalar(result)
                and not store.file_log.accesses_by_key
            )
            return await self.client._run_function(
                runs_inline or self.uses_duckdb_session,
                self.verify_result,
                result,
                arguments,
                store,
            )

        def compute_result() -> object:
            store.prepare_call()
            with store.observe_call():
                result = fetch_computed_result(call_function())
            if not inspect.isawaitable(result):
                return self.verify_result(result, arguments, store)
            return await_result(result) if self.is_async else result

        is_coroutine = self.is_async and inspect.iscoroutinefunction(self.function)
        return await_result if is_coroutine else compute_result

    async def run_call(self, arguments: Arguments, is_refresh: bool) -> object:
        with pause_recording():
            return await (self.refresh_result if is_refresh else self.read_or_compute)(arguments)

    async def read_or_compute(self, arguments: Arguments) -> object:
        try:
            scope = await fetch_token_scope(self.client, self.client)
        except UnavailableError as error:
            logger.warning(
                "a result of %s will not be saved: %s", self.function.__qualname__, error
            )
            scope = None
        hasher = await self.hash_inputs(arguments)
        store = self.make_store(hasher, scope or UNLIMITED_SCOPE)
        key = store.key
        compute = self.make_computation(arguments, store)
        try:
            if not scope:
                return await self.client._run_computation(compute)
            if not scope.can_write(key):
                return await self.read_or_compute_without_lease(store, compute)
            if not self.is_async and threading.active_count() > 1 and holds_referenced_lock(hasher):
                return await self.read_or_compute_under_lock(key, compute, store)
            return await read_or_compute(self.client, key, compute, self.options, store)
        except UnstorableResultError as error:
            logger.warning("the computed value of %r was not saved: %s", key, error)
            return error.result

    async def read_or_compute_without_lease(
        self, store: ResultStore, compute: Callable[[], object]
    ) -> object:
        with contextlib.suppress(DecodeError, UnavailableError):
            value = await self.client._call("get_typed", encode_key(store.key))
            if value := value and await store.resolve_value(value):
                return await decode_typed_value(self.client, value, self.options.allow_pickle)
        return await self.client._run_computation(compute)

    async def read_or_compute_under_lock(
        self, key: str, compute: Callable[[], object], store: ResultStore
    ) -> object:
        """Does not wait for a lease while another thread's computation may wait for the lock."""
        options, interval_ns = copy.copy(self.options), FIRST_DEADLOCK_CHECK_NS
        remaining_ns = math.inf if options.wait_timeout_ns is None else options.wait_timeout_ns
        while True:
            options.wait_timeout_ns = int(min(interval_ns, remaining_ns))
            try:
                return await read_or_compute(self.client, key, compute, options, store)
            except WaitTimeoutError:
                if store.has_started_call:
                    raise
                if holds_lock_of_another_call():
                    break
                if (remaining_ns := remaining_ns - interval_ns) <= 0:
                    raise
            interval_ns *= 2  # Without a quorum, a call computes only after the client's timeout.
        return compute()

    async def refresh_result(self, arguments: Arguments) -> object:
        scope = await fetch_token_scope(self.client, self.client)
        hasher = await self.hash_inputs(arguments)
        store = self.make_store(hasher, scope)
        key, start_time = store.key, time.monotonic()
        if not scope.can_write(key):
            raise AuthenticationError(f"refresh needs a token that may write the key {key!r}")
        store.replaces_all_results = True
        try:
            result = await self.client._run_computation(self.make_computation(arguments, store))
        except UnstorableResultError as error:
            return await self.discard_stored_value(key, error.result, error)
        cost = time.monotonic() - start_time
        try:
            content_type, parts = await encode_typed_value(
                self.client, result, self.options.allow_pickle
            )
        except Exception as error:  # Pickling can raise any exception.
            return await self.discard_stored_value(key, result, error)
        content_type, parts = await store.prepare_value(self.client, content_type, parts)
        options = make_set_options(self.options.ttl, cost, self.options.compression, content_type)
        await self.client._call("set", encode_key(key), parts, options)
        return result

    async def discard_stored_value(self, key: str, result: object, error: Exception) -> object:
        """After a refresh returns, no call may return the previous result."""
        logger.warning("the computed value of %r was not saved: %s", key, error)
        await self.client._call("delete", encode_key(key))
        return result
