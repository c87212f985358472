"""get_or_compute: reads an object, or computes and stores it under a lease."""

import contextlib
import logging
import os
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
from stripecache._errors import DecodeError, UnavailableError, WaitTimeoutError
from stripecache._leased_computation import LeasedComputation
from stripecache._object_calls import TypedValue, decode_typed_value
from stripecache._objects import decode_object

logger = logging.getLogger("stripecache")

# The process id, address and key of each get_or_compute call that encloses the running code.
enclosing_computations: ContextVar[tuple[tuple[int, str, bytes], ...]] = ContextVar(
    "enclosing_computations", default=()
)


class ResultLabels:
    """A subclass can record in the content type of a result which callers may use it."""

    def label_content_type(self, content_type: str) -> str:
        return content_type

    def accept_content_type(self, content_type: str) -> bool:
        return True


NO_LABELS = ResultLabels()


async def read_or_acquire_lease(
    client: ClientBase,
    key: Key,
    wait_timeout_ns: int | None,
    allow_pickle: bool,
    labels: ResultLabels,
) -> Any:
    """Returns the stored object, or a _native.Lease."""
    typed_values: list[TypedValue] = []
    objects = []

    def accept_any_value(content_type: str, data: bytes | memoryview) -> bool:
        typed_values.append((content_type, data))
        return True

    def accept_decodable_value(content_type: str, data: bytes | memoryview) -> bool:
        try:
            if labels.accept_content_type(content_type):
                objects.append(decode_object(content_type, data, allow_pickle))
        except DecodeError as error:
            logger.warning("the stored value of %r counts as a miss: %s", key, error)
        return bool(objects)

    async def request_lease(accept_value: Callable[[str, bytes | memoryview], bool]) -> Any:
        try:
            return await client._call(
                "read_or_acquire_lease", encode_key(key), accept_value, wait_timeout_ns
            )
        except UnavailableError as error:
            raise WaitTimeoutError(str(error)) from None

    # The first attempt decodes outside of the callback, which would block an event loop.
    with contextlib.suppress(DecodeError):
        if lease := await request_lease(accept_any_value):
            return lease
        if labels.accept_content_type(typed_values[-1][0]):
            return await decode_typed_value(client, typed_values.pop(), allow_pickle)
    return await request_lease(accept_decodable_value) or objects[0]


async def read_or_compute(
    client: ClientBase,
    key: Key,
    compute: Callable[[], object],
    ttl: Seconds | None,
    wait_timeout: Seconds | None,
    compression: Compression,
    allow_pickle: bool,
    labels: ResultLabels = NO_LABELS,
) -> Any:
    def make_options(content_type: str) -> _native.SetOptions:
        return make_set_options(ttl, None, compression, labels.label_content_type(content_type))

    if not callable(compute):
        raise TypeError(f"compute must be callable, not {type(compute).__name__}")
    computation = (os.getpid(), client._address, encode_key(key))
    if computation in enclosing_computations.get():
        raise ValueError(f"the computation of {key!r} would wait for its own result")
    make_set_options(ttl, None, compression)  # Validates them before the computation.
    wait_timeout_ns = None
    if wait_timeout is not None:
        wait_timeout_ns = convert_duration("wait_timeout", wait_timeout, allow_zero=True)
    outcome = await read_or_acquire_lease(client, key, wait_timeout_ns, allow_pickle, labels)
    if not isinstance(outcome, _native.Lease):
        return outcome
    leased_computation = LeasedComputation(outcome, key, compute, make_options, allow_pickle)
    token = enclosing_computations.set((*enclosing_computations.get(), computation))
    try:
        return await leased_computation.compute_result(client)
    finally:
        # The garbage collector destroys an unfinished coroutine in another context.
        with contextlib.suppress(ValueError):
            enclosing_computations.reset(token)
