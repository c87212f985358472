"""Runs the blocking computations of AsyncClient on the event loop's default executor.

Every thread of the executor may be waiting for a queued job, and a program may rely on
`max_workers` for mutual exclusion. So a queued job starts early only in place of a running job
that waits for it. Otherwise it reports its delay, so that its caller can release the lease.
"""

import asyncio
import contextlib
import contextvars
import os
import threading
import weakref
from collections.abc import Callable, Hashable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

from stripecache._concurrency.thread_stacks import get_stack_modules

QUEUE_CHECK_INTERVAL_SECONDS = 1.0


def get_initializer(pool: Any) -> tuple[Any, Any]:
    """Also returns its arguments. Since Python 3.14, a thread pool has them in a context."""
    if hasattr(pool, "_create_worker_context"):
        context = pool._create_worker_context()
        return getattr(context, "initializer", None), getattr(context, "initargs", ())
    return getattr(pool, "_initializer", None), getattr(pool, "_initargs", ())


class ThreadJob:
    def __init__(self, function: Callable[[], object]) -> None:
        # Whoever pops the function decides which thread runs it.
        self.unstarted_functions = [function]
        self.loop = asyncio.get_running_loop()
        self.context = contextvars.copy_context()
        self.parent = current_job.get()
        self.result = Future[object]()
        self.thread_id: int | None = None  # None unless the function is running.
        self.has_extra_thread = False

    def run_once(self) -> None:
        """Runs the function, unless another thread has started it or `result` is cancelled."""
        try:
            function = self.unstarted_functions.pop()
        except IndexError:
            return
        if not self.result.set_running_or_notify_cancel():
            return
        self.parent, self.thread_id = None, threading.get_ident()
        try:
            self.context.run(current_job.set, self)
            self.result.set_result(self.context.run(function))
        except BaseException as error:
            self.result.set_exception(error)
        finally:
            # A task that the function started keeps the job, but must not keep its result.
            self.thread_id = None
            del self.context, self.result

    def is_waiting_for_future(self) -> bool:
        """Tells whether the job's thread is blocked on a concurrent.futures.Future."""
        modules = [name for name in get_stack_modules(self.thread_id) if name != "threading"]
        return modules[:1] == [Future.__module__]

    def start_in_place_of_parent(self) -> bool:
        """Starts the job on an extra thread if the job that submitted its call is waiting."""
        parent = self.parent
        if not parent or parent.loop is not self.loop or parent.has_extra_thread:
            return False
        if not parent.is_waiting_for_future():
            return False
        # asyncio has no public access to the default executor or to its initializer.
        default_executor = getattr(self.loop, "_default_executor", None)
        executor = ThreadPoolExecutor(1, "stripecache", *get_initializer(default_executor))
        parent.has_extra_thread = True
        future = executor.submit(self.run_once)
        future.add_done_callback(lambda _: setattr(parent, "has_extra_thread", False))
        executor.shutdown(wait=False)
        return True


current_job = contextvars.ContextVar[ThreadJob | None]("current_job", default=None)
unfinished_jobs = weakref.WeakValueDictionary[Hashable, ThreadJob]()
os.register_at_fork(after_in_child=unfinished_jobs.clear)


def run_queued_job(identity: Hashable) -> None:
    """If the caller is a job, runs the job with `identity` that is queued on the same executor."""
    caller, job = current_job.get(), unfinished_jobs.get(identity)
    if caller and job and caller.loop is job.loop and caller.thread_id == threading.get_ident():
        with contextlib.suppress(RuntimeError):
            asyncio.get_running_loop()
            return  # The job would block the caller's own event loop.
        job.run_once()


async def run_on_thread(
    function: Callable[[], object], identity: Hashable, on_delay: Callable[[], None] | None
) -> object:
    """Calls `on_delay` after each QUEUE_CHECK_INTERVAL_SECONDS for which `function` is queued."""
    job = ThreadJob(function)
    result = asyncio.wrap_future(concurrent_result := job.result)
    unfinished_jobs[identity] = job
    submission = None
    try:
        submission = job.loop.run_in_executor(None, job.run_once)
        while job.unstarted_functions:
            await asyncio.wait(
                list[asyncio.Future[Any]]([result, submission]),
                timeout=QUEUE_CHECK_INTERVAL_SECONDS,
                return_when=asyncio.FIRST_COMPLETED,
            )
            if submission.done():
                submission.result()  # Raises if the executor has dropped the job.
            if job.unstarted_functions and not job.start_in_place_of_parent() and on_delay:
                on_delay()
        return await result
    finally:
        if unfinished_jobs.get(identity) is job:
            unfinished_jobs.pop(identity, None)
        result.cancel()
        concurrent_result.cancel()
        if submission:
            submission.cancel()
