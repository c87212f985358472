"""AsyncClient, and the calls with many keys."""

import asyncio
import inspect
import os
import pickle
import threading

import numpy as np
import pytest

import stripecache


@pytest.fixture
def cache(shared_cluster):
    return stripecache.AsyncClient(shared_cluster.address, timeout=60)


def run_on_event_loop(test):
    def run_test(**fixtures):
        asyncio.run(test(**fixtures))

    run_test.__signature__ = inspect.signature(test)
    return run_test


def test_both_clients_have_the_same_methods_and_parameters():
    def describe_methods(client_type):
        names = [name for name in dir(client_type) if not name.startswith("_")]
        return {x: list(inspect.signature(getattr(client_type, x)).parameters) for x in names}

    assert describe_methods(stripecache.AsyncClient) == describe_methods(stripecache.Client)


@run_on_event_loop
async def test_each_method(cache):
    value, buffer = os.urandom(3_000_000), bytearray(3_000_001)
    async with cache:
        await cache.set("each/bytes", value, ttl=3600)
        await cache.set_object("each/array", np.arange(100_000))
        assert await cache.get("each/bytes") == value
        assert await cache.get_range("each/bytes", 5, 7) == value[5:12]
        assert await cache.get_into("each/bytes", buffer) == len(value) and buffer[:-1] == value
        assert (await cache.stat("each/bytes")).size == len(value)
        assert (await cache.get_object("each/array"))[-1] == 99_999
        assert await cache.list_keys("each/") == ["each/array", "each/bytes"]
        await cache.delete("each/bytes")
        assert await cache.get("each/bytes") is None
        assert await cache.delete_prefix("each/") == 1
        with pytest.raises(ValueError, match="key"):
            await cache.get("")
    with pytest.raises(ValueError, match="closed"):
        await cache.get("each/bytes")


@run_on_event_loop
async def test_1000_concurrent_calls_need_no_python_threads(cache):
    values = {f"concurrent/{index}": os.urandom(1000) for index in range(1000)}
    thread_count = threading.active_count()
    await asyncio.gather(*(cache.set(*item) for item in values.items()))
    assert await asyncio.gather(*map(cache.get, values)) == list(values.values())
    assert threading.active_count() <= thread_count


def test_client_outlives_event_loops_and_is_picklable(cache):
    asyncio.run(cache.set("loops", b"value"))
    for client in cache, pickle.loads(pickle.dumps(cache)):
        assert asyncio.run(client.get("loops")) == b"value"


@run_on_event_loop
async def test_cancelled_call_stops_writing_to_its_buffer(cache):
    value, buffer = os.urandom(8_000_000), bytearray(8_000_000)
    await cache.set("cancelled", value)
    for delay in 0, 0.0005, 0.001, 0.002:
        task = asyncio.create_task(cache.get_into("cancelled", buffer))
        other_task = asyncio.create_task(cache.get("cancelled"))
        await asyncio.sleep(delay)
        task.cancel()
        await asyncio.wait([task])
        buffer[:] = bytes(len(value))
        assert await other_task == value
        assert buffer == bytes(len(value))


@run_on_event_loop
async def test_100_tasks_compute_once(cache):
    calls = []

    @cache.memoize(ttl=60)
    async def compute_square(value):
        calls.append(value)
        await asyncio.sleep(0.1)
        return value * value

    assert await asyncio.gather(*(compute_square(7) for _ in range(100))) == [49] * 100
    assert calls == [7]


@run_on_event_loop
async def test_blocking_computation_does_not_block_the_event_loop(cache):
    loop = asyncio.get_running_loop()

    def compute():
        return asyncio.run_coroutine_threadsafe(asyncio.sleep(0, "result"), loop).result(60)

    assert await cache.get_or_compute("blocking", compute) == "result"
    assert await cache.get_or_compute("lambda", lambda: asyncio.sleep(0, "result")) == "result"


@run_on_event_loop
async def test_cancelled_computation_releases_its_lease(cache):
    started = asyncio.Event()

    async def compute():
        started.set()
        await asyncio.Future()

    holder = asyncio.create_task(cache.get_or_compute("released", compute))
    await started.wait()
    with pytest.raises(stripecache.WaitTimeoutError):
        await cache.get_or_compute("released", pytest.fail, wait_timeout=0.1)
    holder.cancel()
    assert await cache.get_or_compute("released", lambda: 2, wait_timeout=60) == 2


def test_many_keys_keep_their_order(shared_cluster):
    cache = stripecache.Client(shared_cluster.address, timeout=60)
    values = {f"many/{index}": os.urandom(index * 10_000) for index in range(64)}
    cache.set_many(values, ttl=3600)
    cache.set_object("many/object", {"a": None})
    keys = ["many/absent", *reversed(values), "many/1"]
    assert cache.get_many(iter(keys)) == list(map(values.get, keys))
    assert cache.stat("many/63").ttl > 3000
    objects = cache.get_objects(["many/object", "many/absent", b"many/0"], default=0)
    assert objects == [{"a": None}, 0, b""]
    assert cache.get_many([]) == [] and cache.set_many({}) is None
    with pytest.raises(TypeError, match="not one key"):
        cache.get_many("many/1")


@run_on_event_loop
async def test_error_names_the_keys_that_failed(cache, reserve_address):
    with pytest.raises(ValueError, match=r"1 of 2 keys failed \(''\)") as failure:
        await cache.set_many({"": b"invalid", "valid": b"stored"})
    assert list(failure.value.errors) == [""]
    assert await cache.get_objects(["valid"]) == [b"stored"]
    unreachable = stripecache.AsyncClient(reserve_address(), timeout=0.2)
    with pytest.raises(stripecache.UnavailableError, match="'a', 'b'"):
        await unreachable.get_many(["a", "b"])
    with pytest.raises(stripecache.RefusedError, match="'a', 'b'"):
        await unreachable.set_many({"a": b"", "b": b""})


@pytest.mark.parametrize("compression", ["auto", "none", "lz4", "zstd"])
@run_on_event_loop
async def test_every_write_applies_its_compression(cache, compression):
    value, prefix = bytes(1_000_000), f"compression/{compression}/"
    await cache.set(f"{prefix}set", value, compression=compression)
    await cache.set_many({f"{prefix}many": value}, compression=compression)
    await cache.set_object(f"{prefix}object", [value], compression=compression)
    await cache.get_or_compute(f"{prefix}computed", lambda: value, compression=compression)
    await cache.memoize(prefix=prefix, compression=compression)(lambda: value)()
    infos = [await cache.stat(key) for key in await cache.list_keys(prefix)]
    assert [info.stored_size == info.size for info in infos] == [compression == "none"] * 5
    with pytest.raises(ValueError, match="gzip"):
        await cache.get_or_compute("invalid", pytest.fail, compression="gzip")
