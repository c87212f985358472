"""Awaits the asynchronous calls of the extension module on an asyncio event loop."""

import asyncio
import functools
import weakref
from collections.abc import Callable
from typing import Any

from stripecache import _native

completion_queues: weakref.WeakKeyDictionary[asyncio.AbstractEventLoop, _native.CompletionQueue]
completion_queues = weakref.WeakKeyDictionary()


def complete_future(future: asyncio.Future[Any], outcome: object) -> None:
    if future.cancelled():
        return
    if isinstance(outcome, BaseException):
        future.set_exception(outcome)
    else:
        future.set_result(outcome)


async def await_native_call(start_call: Callable[..., _native.Call], *arguments: object) -> Any:
    loop = asyncio.get_running_loop()
    queue = completion_queues.get(loop)
    if queue is None:
        queue = completion_queues[loop] = _native.CompletionQueue()
        loop.add_reader(queue.fileno(), queue.run_callbacks)
    future = loop.create_future()
    call = start_call(queue, functools.partial(complete_future, future), *arguments)
    try:
        return await future
    except asyncio.CancelledError:
        call.cancel()
        raise
    finally:
        # A traceback must not keep a lease that arrived together with the cancellation.
        del future
