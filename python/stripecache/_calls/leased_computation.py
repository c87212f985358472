"""Computes and stores one value under a lease, and releases the lease when neither needs it."""

from __future__ import annotations

import inspect
import logging
import threading
import time
import weakref
from collections.abc import Awaitable, Callable, Hashable
from dataclasses import dataclass, field
from typing import Any

from stripecache import _native
from stripecache._calls.arguments import Key
from stripecache._calls.client_base import ClientBase
from stripecache._calls.object_calls import encode_typed_value
from stripecache._codecs.query_results import UnstorableResultError, await_computed_result
from stripecache._concurrency.blocking import StepRunner, run_coroutine

logger = logging.getLogger("stripecache")

StoreArguments = tuple[list[Any], _native.SetOptions]


class LeaseTakenError(Exception):
    """Another caller took over while the computation was queued."""


@dataclass
class QueueDelay:
    seconds: float = 0


# The latest delay that ended in LeaseTakenError, by identity, while the call that had it lasts.
queue_delays = weakref.WeakValueDictionary[Hashable, QueueDelay]()


@dataclass(eq=False)
class LeasedComputation:
    """A cancellation cannot stop a blocking `compute`, so its thread also stores the result.

    The caller and that thread each change their own flag before they read the other's, so the last
    to leave releases the lease.
    """

    lease: _native.Lease
    key: Key
    compute: Callable[[], object]
    prepare_store: Callable[[StepRunner, str, list[Any]], Awaitable[StoreArguments]]
    allow_pickle: bool
    identity: Hashable
    reacquire_lease: Callable[[], _native.Lease]  # Blocks, and may raise LeaseTakenError.
    queue_delay: QueueDelay  # Shared by the attempts of one call.
    start_time: float = field(default_factory=time.monotonic)
    # Never unlocked. The first of run_blocking and release_queued_lease to lock it owns `lease`.
    lease_claim: threading.Lock = field(default_factory=threading.Lock)
    has_caller: bool = True
    has_thread: bool = False
    needs_store: bool = True
    has_result: bool = False

    def is_computing(self) -> bool:
        return (self.has_caller or self.has_thread) and not self.has_result

    async def compute_result(self, client: ClientBase) -> object:
        close_callbacks = client._get_close_callbacks()
        close_callbacks.add(self.detach_caller)
        try:
            is_async = inspect.iscoroutinefunction(self.compute)
            value = await client._run_computation(
                self.compute if is_async else self.run_blocking,
                self.identity,
                self.release_queued_lease,
            )
            return await self.store_result(client, value) if self.needs_store else value
        except GeneratorExit:
            self.detach_caller()  # A coroutine that is being destroyed cannot wait.
            raise
        finally:
            close_callbacks.discard(self.detach_caller)
            can_wait, self.has_caller = self.has_caller, False
            if can_wait and not self.has_thread:
                await client._call_method(self.lease, "release")

    def detach_caller(self) -> None:
        self.has_caller = False
        if not self.has_thread:
            self.lease.release_in_background()

    def release_queued_lease(self) -> None:
        """Lets a waiter take over, because it may occupy the thread that run_blocking needs.

        A job in `queue_delays` got a thread, so the queue moves. Callers that always released
        sooner than that would take the lease from each other forever.
        """
        delay = queue_delays.get(self.identity)
        if delay and time.monotonic() - self.start_time < 2 * delay.seconds:
            return
        if self.lease_claim.acquire(blocking=False):
            self.lease.release_in_background()

    def run_blocking(self) -> object:
        try:
            self.has_thread = True
            if self.has_caller and not self.lease_claim.acquire(blocking=False):
                try:
                    self.lease = self.reacquire_lease()
                except LeaseTakenError:
                    self.queue_delay.seconds = time.monotonic() - self.start_time
                    queue_delays[self.identity] = self.queue_delay
                    raise
            if not self.has_caller:
                return None
            value = self.compute()
            if not inspect.isawaitable(value):
                self.needs_store = False
                return run_coroutine(self.store_result(StepRunner(), value))
            if inspect.iscoroutine(value) and not self.has_caller:
                value.close()
            return value
        finally:
            self.has_thread = False
            if not self.has_caller:
                self.lease.release_in_background()

    async def store_result(self, runner: StepRunner, value: object) -> object:
        try:
            value = await await_computed_result(runner, value)
        except UnstorableResultError as error:
            await self.report_unstorable_result(runner, error)
            return error.result
        self.has_result = True
        try:
            content_type, parts = await encode_typed_value(runner, value, self.allow_pickle)
            arguments = await self.prepare_store(runner, content_type, parts)
            await runner._call_method(self.lease, "store", *arguments)
        except Exception as error:  # No failure to store may cost the caller its result.
            await self.report_unstorable_result(runner, error)
        return value

    async def report_unstorable_result(self, runner: StepRunner, error: Exception) -> None:
        self.has_result = True
        logger.warning("the computed value of %r was not saved: %s", self.key, error)
        await runner._call_method(self.lease, "report_unstorable_result")
