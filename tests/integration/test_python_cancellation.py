"""Cancelled calls, closed event loops and blocking computations of AsyncClient."""

import asyncio
import contextlib
import gc
import os
import socket
import threading
import weakref
from concurrent.futures import ThreadPoolExecutor

import pytest

import stripecache

from harness import wait_until

pytestmark = pytest.mark.filterwarnings("error::pytest.PytestUnraisableExceptionWarning")


@pytest.fixture
def cache(shared_cluster):
    return stripecache.AsyncClient(shared_cluster.address, timeout=60)


@pytest.fixture
def silent_address():
    with socket.create_server(("127.0.0.1", 0)) as server:
        yield f"127.0.0.1:{server.getsockname()[1]}"


def test_set_returns_its_source_before_cancel_returns(silent_address):
    async def cancel_set():
        unreachable, source = stripecache.AsyncClient(silent_address, 600), bytearray(2**20)
        task = asyncio.create_task(unreachable.set("key", source))
        await asyncio.sleep(0)
        with pytest.raises(BufferError):
            source.clear()
        task.cancel()
        source.clear()

    asyncio.run(cancel_set())


def test_cancellation_at_any_step_of_the_acquisition_releases_the_lease(start_cluster):
    cache = stripecache.AsyncClient(start_cluster(nodes=7, network_delay="30ms").address, 60)

    async def cancel_and_compute(key, delay):
        task = asyncio.create_task(cache.get_or_compute(key, asyncio.Event().wait))
        await asyncio.sleep(delay)
        task.cancel()
        # An abandoned lease would last for 10 s.
        assert await cache.get_or_compute(key, lambda: 1, wait_timeout=8) == 1

    async def cancel_calls():
        await cache.set("connect", b"")
        await asyncio.gather(*(cancel_and_compute(str(x), x / 100) for x in range(30)))

    asyncio.run(cancel_calls())


@pytest.mark.parametrize("iteration_count", range(1, 5))
def test_closed_loop_releases_the_lease_of_a_task_that_still_exists(
    cache, shared_cluster, iteration_count
):
    """Each iteration moves the lease one step from the C++ client towards the computation."""

    def count_acquisitions():
        return cache._get_native().get_counters().get("lease.acquired", 0)

    key, other_client = f"closed/{iteration_count}", stripecache.Client(shared_cluster.address, 60)
    with contextlib.closing(asyncio.new_event_loop()) as loop:
        task = loop.create_task(cache.get_or_compute(key, asyncio.Event().wait))
        for _ in range(iteration_count):
            loop.stop()
            loop.run_forever()
            wait_until(count_acquisitions, "the lease is acquired")
    assert other_client.get_or_compute(key, lambda: 1, wait_timeout=60) == 1
    loop_reference = weakref.ref(loop)
    del loop, task
    gc.collect()
    assert loop_reference() is None


def test_loops_that_close_during_a_call_leak_no_descriptors(silent_address):
    def count_event_descriptors():
        gc.collect()
        paths = [os.path.realpath(entry.path) for entry in os.scandir("/proc/self/fd")]
        return sum("eventfd" in path for path in paths)

    unreachable = stripecache.AsyncClient(silent_address, timeout=600)
    initial_count = count_event_descriptors()
    for _ in range(30):
        with contextlib.closing(asyncio.new_event_loop()) as loop:
            task = loop.create_task(unreachable.get("key"))
            loop.run_until_complete(asyncio.sleep(0))
            assert not task.done()
    del unreachable, task
    assert count_event_descriptors() < initial_count + 10


def test_blocking_computation_outlives_its_caller_and_does_not_delay_hits(cache):
    has_started, may_finish = threading.Event(), threading.Event()
    large_value = list(range(100_000))

    def compute():
        has_started.set()
        assert may_finish.wait(120)
        return "first"

    async def cancel_computation():
        asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(1))
        task = asyncio.create_task(cache.get_or_compute("blocking", compute))
        while not has_started.is_set():
            await asyncio.sleep(0.01)
        task.cancel()
        await cache.set_object("large", large_value)
        assert await cache.get_or_compute("large", pytest.fail) == large_value
        with pytest.raises(stripecache.WaitTimeoutError):
            await cache.get_or_compute("blocking", pytest.fail, wait_timeout=0.1)
        may_finish.set()
        assert await cache.get_or_compute("blocking", lambda: "second") == "first"

    asyncio.run(cancel_computation())


def test_stop_iteration_from_a_blocking_computation_releases_the_lease(cache):
    with pytest.raises(RuntimeError, match="StopIteration"):
        asyncio.run(cache.get_or_compute("stop", iter([]).__next__))
    assert asyncio.run(cache.get_or_compute("stop", lambda: 1, wait_timeout=60)) == 1


def test_one_waiter_takes_over_from_a_holder_that_is_cancelled_during_its_store(start_cluster):
    cache = stripecache.AsyncClient(start_cluster(nodes=7, network_delay="100ms").address, 60)
    computations = []

    async def cancel_store():
        async def compute_first():
            is_computing.set()
            await asyncio.sleep(2)
            # The store takes four round trips.
            asyncio.get_running_loop().call_later(0.05, holder.cancel)
            return b"first"

        async def compute_again():
            computations.append(None)
            await asyncio.sleep(2)
            return b"second"

        is_computing = asyncio.Event()
        holder = asyncio.create_task(cache.get_or_compute("key", compute_first))
        await is_computing.wait()
        waiters = [cache.get_or_compute("key", compute_again) for _ in range(5)]
        return set(await asyncio.gather(*waiters))

    assert len(asyncio.run(cancel_store())) == 1
    assert len(computations) <= 1


def test_cancel_of_a_store_does_not_wait_for_a_cluster_without_a_quorum(start_cluster):
    cluster = start_cluster(nodes=7)
    cache = stripecache.AsyncClient(cluster.address, 600)

    async def cancel_stores():
        """Each wait for a release would block the loop for the timeout of a lease round."""
        barrier = asyncio.Barrier(201)

        async def compute():
            await barrier.wait()
            await barrier.wait()
            return b"value"

        tasks = [asyncio.create_task(cache.get_or_compute(str(x), compute)) for x in range(200)]
        await barrier.wait()
        for index in range(7):
            cluster.inject_fault("pause", index)
        await barrier.wait()
        await asyncio.sleep(0.3)
        return [task.cancel() for task in tasks]

    with ThreadPoolExecutor() as executor:
        assert all(executor.submit(asyncio.run, cancel_stores()).result(timeout=60))
