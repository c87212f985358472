"""Runs the blocking computations of AsyncClient on the event loop's default executor.

A queued computation already holds its lease, so nested calls that wait for it could occupy all of
the executor's threads forever. For each computation that waits in a nested call, one queued
computation may therefore run on an extra thread.
"""

import asyncio
import contextlib
import contextvars
import os
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

QUEUE_CHECK_INTERVAL_SECONDS = 1.0


class ThreadJob:
    def __init__(self, function: Callable[[], object]) -> None:
        # Whoever pops the function decides which thread runs it.
        self.unstarted_functions = [function]
        self.context = contextvars.copy_context()
        self.nested_waits: set[object] = set()

    def run_function(self, function: Callable[[], object]) -> object:
        running_jobs.add(self)
        try:
            self.context.run(current_job.set, self)
            return self.context.run(function)
        finally:
            running_jobs.discard(self)

    def start_on_extra_thread(self) -> asyncio.Future[object]:
        """Raises IndexError if the job has started."""
        function = self.unstarted_functions.pop()
        executor = ThreadPoolExecutor(1, "stripecache")
        jobs_on_extra_threads.add(self)
        future = executor.submit(self.run_function, function)
        future.add_done_callback(lambda _: jobs_on_extra_threads.discard(self))
        executor.shutdown(wait=False)
        return asyncio.wrap_future(future)


current_job = contextvars.ContextVar[ThreadJob | None]("current_job", default=None)
running_jobs: set[ThreadJob] = set()
jobs_on_extra_threads: set[ThreadJob] = set()
os.register_at_fork(after_in_child=running_jobs.clear)
os.register_at_fork(after_in_child=jobs_on_extra_threads.clear)


@contextlib.contextmanager
def record_nested_wait() -> Iterator[None]:
    job, token = current_job.get(), object()
    waits = job.nested_waits if job else set()
    waits.add(token)
    try:
        yield
    finally:
        waits.discard(token)


def can_start_extra_thread() -> bool:
    return len(jobs_on_extra_threads) < sum(bool(job.nested_waits) for job in running_jobs.copy())


async def run_on_thread(function: Callable[[], object]) -> object:
    job = ThreadJob(function)
    future = asyncio.get_running_loop().run_in_executor(
        None, lambda: job.run_function(job.unstarted_functions.pop())
    )
    try:
        with record_nested_wait():
            while job.unstarted_functions and not future.done():
                await asyncio.wait([future], timeout=QUEUE_CHECK_INTERVAL_SECONDS)
                if job.unstarted_functions and can_start_extra_thread():
                    with contextlib.suppress(IndexError):
                        queued_future, future = future, job.start_on_extra_thread()
                        queued_future.cancel()
        return await future
    finally:
        future.cancel()
