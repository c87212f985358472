"""get_or_compute calls that start inside a computation, or after an interrupted one."""

import asyncio
import contextlib
import functools
import gc
import itertools
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import stripecache
from stripecache._concurrency import computation_threads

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


@pytest.fixture
def check_interval(monkeypatch):
    monkeypatch.setattr(computation_threads, "QUEUE_CHECK_INTERVAL_SECONDS", 0.02)
    return 0.02


@pytest.mark.parametrize("activity", ["other_key", "unawaited_call"])
def test_executor_of_one_thread_serializes_computations(
    cache, async_cache, check_interval, activity
):
    events, calls, is_leased = [], [], threading.Event()

    def compute_slowly():
        is_leased.set()
        time.sleep(25 * check_interval)

    async def run_calls():
        loop = asyncio.get_running_loop()
        loop.set_default_executor(ThreadPoolExecutor(1))

        def call_second():
            return async_cache.get_or_compute(f"{activity}/2", lambda: events.append("second"))

        def compute_first():
            events.append("first started")
            if activity == "unawaited_call":
                calls.append(asyncio.run_coroutine_threadsafe(call_second(), loop))
                compute_slowly()
            else:
                holder = threading.Thread(
                    target=cache.get_or_compute, args=["other_key/shared", compute_slowly]
                )
                holder.start()
                assert is_leased.wait(TIMEOUT_SECONDS)
                cache.get_or_compute("other_key/shared", pytest.fail)
                holder.join()
            events.append("first ended")

        first = asyncio.create_task(async_cache.get_or_compute(f"{activity}/1", compute_first))
        while not is_leased.is_set() and not first.done():
            await asyncio.sleep(0.01)
        await asyncio.gather(first, asyncio.wrap_future(calls[0]) if calls else call_second())

    asyncio.run(run_calls())
    assert events == ["first started", "first ended", "second"]


@pytest.mark.parametrize("waiter_fails", [False, True])
def test_waiter_outside_a_computation_takes_over_from_a_queued_one(
    cache, async_cache, check_interval, waiter_fails
):
    key, is_queued = f"takeover/{waiter_fails}", threading.Event()

    class Executor(ThreadPoolExecutor):
        def submit(self, function, *arguments):
            if function is not wait_for_key:
                is_queued.set()
            return super().submit(function, *arguments)

    def wait_for_key():
        assert is_queued.wait(TIMEOUT_SECONDS)
        with contextlib.suppress(ZeroDivisionError):
            cache.get_or_compute(key, lambda: 1 / (not waiter_fails), wait_timeout=TIMEOUT_SECONDS)

    async def run_calls():
        loop = asyncio.get_running_loop()
        loop.set_default_executor(Executor(1))
        waiter = loop.run_in_executor(None, wait_for_key)
        return (await asyncio.gather(waiter, async_cache.get_or_compute(key, lambda: 2)))[1]

    assert asyncio.run(run_calls()) == cache.get_object(key) == (2 if waiter_fails else 1)


def test_long_queue_computes_each_key_once(async_cache, check_interval):
    computed_indices = []

    def compute(index):
        computed_indices.append(index)
        time.sleep(3 * check_interval)
        return index

    async def run_calls():
        asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(2))
        return await asyncio.gather(
            *(
                async_cache.get_or_compute(f"long/{index}", functools.partial(compute, index))
                for index in [*range(10)] * 3
            )
        )

    assert asyncio.run(run_calls()) == [*range(10)] * 3
    assert sorted(computed_indices) == [*range(10)]


@pytest.mark.parametrize("caller_count", [3, 8])
def test_queued_callers_of_one_key_do_not_take_over_forever(
    async_cache, check_interval, caller_count
):
    key, computed_keys = f"backlog/{caller_count}", []

    class Executor(ThreadPoolExecutor):
        """Delays each job until another caller has acquired the lease, or for 25 intervals."""

        next_submission = threading.Event()

        def submit(self, function, *arguments):
            self.next_submission.set()
            self.next_submission = threading.Event()
            super().submit(self.next_submission.wait, 25 * check_interval)
            return super().submit(function, *arguments)

    async def run_calls():
        asyncio.get_running_loop().set_default_executor(Executor(1))
        calls = (
            async_cache.get_or_compute(key, lambda: computed_keys.append(key) or 1)
            for _ in range(caller_count)
        )
        return await asyncio.wait_for(asyncio.gather(*calls), TIMEOUT_SECONDS)

    assert asyncio.run(run_calls()) == [1] * caller_count
    assert computed_keys == [key]


def test_extra_thread_runs_the_initializer_of_the_executor(async_cache, check_interval):
    state = threading.local()

    async def run_calls():
        loop = asyncio.get_running_loop()
        loop.set_default_executor(ThreadPoolExecutor(1, "", setattr, (state, "number", 7)))

        def compute_outer():
            call = async_cache.get_or_compute("initializer/inner", lambda: state.number)
            return asyncio.run_coroutine_threadsafe(call, loop).result(TIMEOUT_SECONDS)

        return await async_cache.get_or_compute("initializer/outer", compute_outer)

    assert asyncio.run(run_calls()) == 7


def interrupt_call(event_index, function, *arguments):
    """Returns the KeyboardInterrupt raised at that function call or return, or None if too late."""
    counter = itertools.count()

    def raise_interrupt(_frame, event, _argument):
        if event in ("call", "c_return") and next(counter) == event_index:
            raise KeyboardInterrupt

    gc.disable()  # Python discards an exception in the finalizer of another test's garbage.
    try:
        sys.setprofile(raise_interrupt)
        function(*arguments)
        sys.setprofile(None)
    except KeyboardInterrupt as error:
        return error
    finally:
        gc.enable()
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
