"""get_or_compute: reads an object, or computes and stores it under a lease."""

import contextlib
import functools
import logging
import os
import weakref
from collections.abc import Callable
from contextvars import ContextVar
from typing import Any

from stripecache import _native
from stripecache._calls.arguments import (
    Compression,
    Key,
    Seconds,
    convert_duration,
    encode_key,
    make_set_options,
)
from stripecache._calls.client_base import ClientBase
from stripecache._calls.leased_computation import (
    LeasedComputation,
    LeaseTakenError,
    QueueDelay,
    StoreArguments,
)
from stripecache._calls.object_calls import TypedValue, decode_typed_value
from stripecache._codecs.objects import decode_object
from stripecache._concurrency.blocking import StepRunner
from stripecache._concurrency.computation_threads import run_queued_job
from stripecache._concurrency.greenlets import call_cooperatively, find_green_select
from stripecache._errors import DecodeError, UnavailableError, WaitTimeoutError

logger = logging.getLogger("stripecache")

ComputationIdentity = tuple[int, str, bytes]  # The process id, the address and the key.
ComputationEntry = tuple[ComputationIdentity, weakref.ref[LeasedComputation]]

# An entry outlives its computation in a task that `compute` started, and after an interruption.
enclosing_computations: ContextVar[tuple[ComputationEntry, ...]] = ContextVar(
    "enclosing_computations", default=()
)


def get_enclosing_computations() -> dict[ComputationIdentity, weakref.ref[LeasedComputation]]:
    """Returns the unfinished computations that started the running code."""
    return {
        identity: reference
        for identity, reference in enclosing_computations.get()
        if (computation := reference()) and computation.is_computing()
    }


async def run_enclosed_computation(
    client: ClientBase, identity: ComputationIdentity, computation: LeasedComputation
) -> object:
    entries = *get_enclosing_computations().items(), (identity, weakref.ref(computation))
    token = enclosing_computations.set(entries)
    try:
        return await computation.compute_result(client)
    finally:
        # The garbage collector destroys an unfinished coroutine in another context.
        with contextlib.suppress(ValueError):
            enclosing_computations.reset(token)


class ResultLabels:
    """A subclass can record in the stored value which callers may use a result."""

    async def prepare_value(
        self, runner: StepRunner, content_type: str, parts: list[Any]
    ) -> tuple[str, list[Any]]:
        """Returns the content type and the buffers to store for an encoded result."""
        return content_type, parts

    def accept_value(self, content_type: str, data: bytes | memoryview) -> bool:
        """Must not block. Raises LeaseTakenError to have resolve_value called again."""
        return True

    async def resolve_value(self, value: TypedValue) -> TypedValue | None:
        """Returns the encoded result that the stored `value` has for this caller."""
        return value if self.accept_value(*value) else None


NO_LABELS = ResultLabels()


class ComputeOptions:
    """The validated options of get_or_compute."""

    def __init__(
        self,
        ttl: Seconds | None,
        wait_timeout: Seconds | None,
        compression: Compression,
        allow_pickle: bool,
    ) -> None:
        make_set_options(ttl, None, compression)
        self.ttl = ttl
        self.compression = compression
        self.allow_pickle = allow_pickle
        self.wait_timeout_ns = None
        if wait_timeout is not None:
            self.wait_timeout_ns = convert_duration("wait_timeout", wait_timeout, allow_zero=True)


class LeaseRequests:
    """The reads and lease requests of one get_or_compute call."""

    def __init__(
        self, client: ClientBase, key: Key, options: ComputeOptions, labels: ResultLabels
    ) -> None:
        self.client, self.key, self.options, self.labels = client, key, options, labels
        self.native_client = client._get_native()  # A running call outlives `close`.
        self.queue_delay = QueueDelay()

    async def request_lease(self, accept_value: Callable[..., bool] | None) -> Any:
        method, arguments = "read_or_acquire_lease", (encode_key(self.key), accept_value)
        timeout_ns = self.options.wait_timeout_ns
        try:
            if self.client._runs_on_event_loop() or not find_green_select():
                return await self.client._call_method(
                    self.native_client, method, *arguments, timeout_ns
                )
            # A call that needs no wait must not switch: its caller may hold an unpatched lock.
            with contextlib.suppress(UnavailableError):
                return await self.client._call_method(self.native_client, method, *arguments, 0)
            return call_cooperatively(self.native_client, method, *arguments, timeout_ns)
        except UnavailableError as error:
            raise WaitTimeoutError(str(error)) from None

    def accept_value(
        self, objects: list[object], content_type: str, data: bytes | memoryview
    ) -> bool:
        """Appends the decoded value to `objects` if the caller can use it."""
        try:
            if self.labels.accept_value(content_type, data):
                objects.append(decode_object(content_type, data, self.options.allow_pickle))
        except DecodeError as error:
            logger.warning("the stored value of %r counts as a miss: %s", self.key, error)
        return bool(objects)

    async def read_usable_value_or_acquire_lease(self) -> Any:
        """Returns the stored object, or a _native.Lease."""
        objects: list[object] = []
        lease = await self.request_lease(functools.partial(self.accept_value, objects))
        return lease or objects[0]

    def reacquire_lease(self) -> _native.Lease:
        accept_value = functools.partial(self.accept_value, [])
        with contextlib.suppress(UnavailableError):
            lease = self.native_client.read_or_acquire_lease(encode_key(self.key), accept_value, 0)
            if isinstance(lease, _native.Lease):
                return lease
        raise LeaseTakenError


async def read_or_compute(
    client: ClientBase,
    key: Key,
    compute: Callable[[], object],
    options: ComputeOptions,
    labels: ResultLabels = NO_LABELS,
) -> Any:
    if not callable(compute):
        raise TypeError(f"compute must be callable, not {type(compute).__name__}")
    identity = (os.getpid(), client._address, encode_key(key))
    if identity in get_enclosing_computations():
        raise ValueError(f"the computation of {key!r} would wait for its own result")
    requests = LeaseRequests(client, key, options, labels)
    run_queued_job(identity)
    while True:
        with contextlib.suppress(LeaseTakenError):
            return await try_read_or_compute(requests, identity, compute)


async def try_read_or_compute(
    requests: LeaseRequests, identity: ComputationIdentity, compute: Callable[[], object]
) -> Any:
    client, key, options, labels = requests.client, requests.key, requests.options, requests.labels

    async def prepare_store(
        runner: StepRunner, content_type: str, parts: list[Any]
    ) -> StoreArguments:
        content_type, parts = await labels.prepare_value(runner, content_type, parts)
        return parts, make_set_options(options.ttl, None, options.compression, content_type)

    outcome: Any = None
    computation = None
    try:
        # The first attempt decodes outside of a callback, which would block an event loop.
        outcome = await requests.request_lease(None)
        if type(outcome) is tuple:
            try:
                if value := await labels.resolve_value(outcome):
                    return await decode_typed_value(client, value, options.allow_pickle)
            except DecodeError:
                pass  # The second attempt logs it.
            outcome = await requests.read_usable_value_or_acquire_lease()
        if not isinstance(outcome, _native.Lease):
            return outcome
        computation = LeasedComputation(
            outcome,
            key,
            compute,
            prepare_store,
            options.allow_pickle,
            identity,
            requests.reacquire_lease,
            requests.queue_delay,
        )
        return await run_enclosed_computation(client, identity, computation)
    except BaseException:
        # A KeyboardInterrupt can occur between any two steps, and its traceback keeps the lease.
        if computation:
            computation.detach_caller()
        elif isinstance(outcome, _native.Lease):
            outcome.release_in_background()
        raise
