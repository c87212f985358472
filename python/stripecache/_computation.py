"""get_or_compute: reads an object, or computes and stores it under a lease."""

import contextlib
import logging
import os
import weakref
from collections.abc import Callable
from contextvars import ContextVar
from typing import Any

from stripecache import _native
from stripecache._arguments import (
    Compression,
    Key,
    Seconds,
    convert_duration,
    encode_key,
    make_set_options,
)
from stripecache._client_base import ClientBase
from stripecache._computation_threads import record_nested_wait
from stripecache._errors import DecodeError, UnavailableError, WaitTimeoutError
from stripecache._leased_computation import LeasedComputation
from stripecache._object_calls import decode_typed_value
from stripecache._objects import decode_object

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
    """A subclass can record in the content type of a result which callers may use it."""

    def label_content_type(self, content_type: str) -> str:
        return content_type

    def accept_content_type(self, content_type: str) -> bool:
        return True


NO_LABELS = ResultLabels()


async def request_lease(client: ClientBase, key: bytes, *arguments: object) -> Any:
    try:
        with record_nested_wait():
            return await client._call("read_or_acquire_lease", key, *arguments)
    except UnavailableError as error:
        raise WaitTimeoutError(str(error)) from None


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


async def read_usable_value_or_acquire_lease(
    client: ClientBase, key: Key, options: ComputeOptions, labels: ResultLabels
) -> Any:
    """Returns the stored object, or a _native.Lease."""
    objects = []

    def accept_value(content_type: str, data: bytes | memoryview) -> bool:
        try:
            if labels.accept_content_type(content_type):
                objects.append(decode_object(content_type, data, options.allow_pickle))
        except DecodeError as error:
            logger.warning("the stored value of %r counts as a miss: %s", key, error)
        return bool(objects)

    lease = await request_lease(client, encode_key(key), accept_value, options.wait_timeout_ns)
    return lease or objects[0]


async def read_or_compute(
    client: ClientBase,
    key: Key,
    compute: Callable[[], object],
    options: ComputeOptions,
    labels: ResultLabels = NO_LABELS,
) -> Any:
    if not callable(compute):
        raise TypeError(f"compute must be callable, not {type(compute).__name__}")
    encoded_key = encode_key(key)
    identity = (os.getpid(), client._address, encoded_key)
    if identity in get_enclosing_computations():
        raise ValueError(f"the computation of {key!r} would wait for its own result")

    def make_options(content_type: str) -> _native.SetOptions:
        content_type = labels.label_content_type(content_type)
        return make_set_options(options.ttl, None, options.compression, content_type)

    outcome: Any = None
    computation = None
    try:
        # The first attempt decodes outside of a callback, which would block an event loop.
        outcome = await request_lease(client, encoded_key, None, options.wait_timeout_ns)
        if type(outcome) is tuple:
            try:
                if labels.accept_content_type(outcome[0]):
                    return await decode_typed_value(client, outcome, options.allow_pickle)
            except DecodeError:
                pass  # The second attempt logs it.
            outcome = await read_usable_value_or_acquire_lease(client, key, options, labels)
        if not isinstance(outcome, _native.Lease):
            return outcome
        computation = LeasedComputation(outcome, key, compute, make_options, options.allow_pickle)
        return await run_enclosed_computation(client, identity, computation)
    except BaseException:
        # A KeyboardInterrupt can occur between any two steps, and its traceback keeps the lease.
        if computation:
            computation.detach_caller()
        elif isinstance(outcome, _native.Lease):
            outcome.release_in_background()
        raise
