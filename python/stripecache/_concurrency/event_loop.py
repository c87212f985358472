"""Awaits the asynchronous calls of the extension module on an asyncio event loop."""

import asyncio
import functools
import weakref
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

from stripecache import _native


class ConversionExecutor(ThreadPoolExecutor):
    """Runs a function on the caller's thread if the process has reached its thread limit."""

    def submit(
        self, function: Callable[..., Any], /, *arguments: Any, **options: Any
    ) -> Future[Any]:
        future = Future[Any]()
        # A failed submission stays in the queue, so whoever pops the call runs it.
        unstarted_calls = [(functools.partial(function, *arguments, **options), future)]

        def run_once() -> None:
            try:
                call, result = unstarted_calls.pop()
            except IndexError:
                return
            if result.set_running_or_notify_cancel():
                try:
                    result.set_result(call())
                except BaseException as error:
                    result.set_exception(error)

        try:
            super().submit(run_once)
        except RuntimeError:
            run_once()
        return future


class LoopResources:
    """What all clients on one event loop share."""

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self.loop = loop
        self.queue = _native.CompletionQueue()
        # Keeps the waiting tasks alive. The garbage collector cannot see references from `queue`.
        self.futures: set[CallFuture] = set()
        # Computations may occupy every thread of the default executor for minutes.
        self.conversion_executor = ConversionExecutor(thread_name_prefix="stripecache")
        self.close_callbacks: set[Callable[[], None]] = set()

    def close(self) -> None:
        self.queue.cancel_all_calls()
        self.conversion_executor.shutdown(wait=False, cancel_futures=True)
        while self.futures:
            self.futures.pop().release_undelivered_lease()
        while self.close_callbacks:
            self.close_callbacks.pop()()


class QueueReader:
    """asyncio reports the end of a loop only by dropping its readers, so only a loop holds one."""

    def __init__(self, resources: LoopResources) -> None:
        self.resources = resources

    def __call__(self) -> None:
        queue = self.resources.queue
        del self  # The traceback of a KeyboardInterrupt would keep it.
        queue.run_callbacks()

    def __del__(self) -> None:
        self.resources.close()


class CallFuture(asyncio.Future[Any]):
    call: _native.Call

    def cancel(self, msg: object = None) -> bool:
        # Task.cancel calls this at once, but the task resumes only in a later iteration.
        self.call.cancel()
        return super().cancel(msg)

    def release_undelivered_lease(self) -> None:
        has_result = self.done() and not self.cancelled() and self.exception() is None
        if has_result and isinstance(lease := self.result(), _native.Lease):
            lease.release_in_background()


resources_by_loop_id = weakref.WeakValueDictionary[int, LoopResources]()


def get_loop_resources() -> LoopResources:
    loop = asyncio.get_running_loop()
    resources = resources_by_loop_id.get(id(loop))
    if resources is None:
        resources = resources_by_loop_id[id(loop)] = LoopResources(loop)
        loop.add_reader(resources.queue.fileno(), QueueReader(resources))
    return resources


def complete_future(reference: weakref.ref[CallFuture], outcome: object) -> None:
    future = reference()
    if future is None:
        return
    if isinstance(outcome, BaseException):
        future.set_exception(outcome)
    else:
        future.set_result(outcome)


async def await_native_call(start_call: Callable[..., _native.Call], *arguments: object) -> Any:
    resources = get_loop_resources()
    future = CallFuture(loop=resources.loop)
    on_done = functools.partial(complete_future, weakref.ref(future))
    future.call = start_call(resources.queue, on_done, *arguments)
    resources.futures.add(future)
    try:
        return await future
    except BaseException:
        future.release_undelivered_lease()
        raise
    finally:
        resources.futures.discard(future)
        del future  # Avoids a cycle through the traceback of its exception.
