"""get_or_compute calls that start inside a computation, or after an interrupted one."""

import asyncio
import itertools
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

import stripecache

TIMEOUT_SECONDS = 60


@pytest.fixture
def cache(shared_cluster):
    with stripecache.Client(shared_cluster.address, timeout=TIMEOUT_SECONDS) as client:
        yield client


@pytest.fixture
def async_cache(shared_cluster):
    return stripecache.AsyncClient(shared_cluster.address, timeout=TIMEOUT_SECONDS)


@pytest.mark.parametrize("waits_for_store", [False, True])
def test_task_started_by_compute_can_read_its_key(async_cache, waits_for_store):
    key, workers, is_stored = f"worker/{waits_for_store}", [], asyncio.Event()

    async def run_worker():
        if waits_for_store:
            await is_stored.wait()
        return await async_cache.get_or_compute(key, pytest.fail)

    async def compute():
        workers.append(asyncio.create_task(run_worker()))
        return 42

    async def run_calls():
        await async_cache.get_or_compute(key, compute)
        is_stored.set()
        return await workers[0]

    assert asyncio.run(run_calls()) == 42


def test_nested_computation_runs_although_the_executor_is_full(async_cache):
    async def run_calls():
        loop = asyncio.get_running_loop()
        loop.set_default_executor(ThreadPoolExecutor(1))

        def compute_outer():
            call = async_cache.get_or_compute("full/inner", lambda: 1)
            return asyncio.run_coroutine_threadsafe(call, loop).result(TIMEOUT_SECONDS) + 1

        return await async_cache.get_or_compute("full/outer", compute_outer)

    assert asyncio.run(run_calls()) == 2


def test_nested_call_gets_the_result_of_a_queued_computation(cache, async_cache):
    is_started, is_queued = threading.Event(), threading.Event()

    class Executor(ThreadPoolExecutor):
        def submit(self, *arguments):
            if is_started.is_set():
                is_queued.set()
            return super().submit(*arguments)

    def compute_outer():
        is_started.set()
        assert is_queued.wait(TIMEOUT_SECONDS)
        return cache.get_or_compute("queued/inner", pytest.fail, wait_timeout=TIMEOUT_SECONDS) + 1

    async def run_calls():
        asyncio.get_running_loop().set_default_executor(Executor(1))
        outer = asyncio.create_task(async_cache.get_or_compute("queued/outer", compute_outer))
        while not is_started.is_set() and not outer.done():
            await asyncio.sleep(0.01)
        return await asyncio.gather(outer, async_cache.get_or_compute("queued/inner", lambda: 1))

    assert asyncio.run(run_calls()) == [2, 1]


def interrupt_call(event_index, function, *arguments):
    """Returns the KeyboardInterrupt raised at that function call or return, or None if too late."""
    counter = itertools.count()

    def raise_interrupt(_frame, event, _argument):
        if event in ("call", "c_return") and next(counter) == event_index:
            raise KeyboardInterrupt

    try:
        sys.setprofile(raise_interrupt)
        function(*arguments)
        sys.setprofile(None)
    except KeyboardInterrupt as error:
        return error
    assert next(counter) <= event_index + 1
    return None


@pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")
def test_interruption_at_any_step_leaves_the_key_usable(cache):
    cache.get_or_compute("interrupted/first", lambda: b"1")
    errors = []  # A notebook keeps the exception, and so the variables of its frames.
    for index in itertools.count():
        error = interrupt_call(index, cache.get_or_compute, f"interrupted/{index}", lambda: b"1")
        if error is None:
            break
        errors.append(error)
    assert len(errors) > 30
    for index in range(len(errors)):
        key = f"interrupted/{index}"
        assert cache.get_or_compute(key, lambda: b"1", wait_timeout=TIMEOUT_SECONDS) == b"1"
