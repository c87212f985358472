"""The host cache with real processes. src/client/host_cache has the tests of its protocol."""

import asyncio
import hashlib
import mmap
import os
import pickle
import resource
import signal
import subprocess
import sys
import uuid
from pathlib import Path

import numpy as np
import pytest

import stripecache

from harness import wait_until

SIZE = 6 << 20
LIMIT = 32 << 20

WORKER = """
import hashlib, os, pickle, resource, sys
import stripecache
cache = stripecache.Client(sys.argv[1], token_file=sys.argv[2] or None, timeout=60)
def digest(value):
    return hashlib.sha256(value).digest()
def count(name):
    return cache._get_native().get_counters().get(name, 0)
while True:
    try:
        statements, _, expression = pickle.load(sys.stdin.buffer).rpartition("\\n")
    except EOFError:
        break
    try:
        exec(statements)
        result = eval(expression)
    except Exception as error:
        result = type(error).__name__
    pickle.dump(result, sys.stdout.buffer)
    sys.stdout.flush()
"""


class Worker(subprocess.Popen):
    def send_code(self, *lines):
        pickle.dump("\n".join(lines), self.stdin)
        self.stdin.flush()

    def receive_result(self):
        return pickle.load(self.stdout)

    def run_code(self, *lines):
        """Returns the value of the last line, or the name of the exception."""
        self.send_code(*lines)
        return self.receive_result()

    def count_hits(self):
        return self.run_code("count('host_cache.hit')")

    def find_memory(self):
        """Returns the path of the host cache's file, or None."""
        paths = Path(f"/proc/{self.pid}/fd").iterdir()
        return next((path for path in paths if "host-cache" in str(path.resolve())), None)


@pytest.fixture
def start_worker(shared_cluster, exit_stack):
    """A function that starts a process of a host that only this test uses."""
    link = uuid.uuid4().hex

    def start(address=shared_cluster.address, token_file="", size=LIMIT):
        variables = {"STRIPECACHE_LINK": link, "STRIPECACHE_HOST_CACHE_SIZE": str(size)}
        worker = Worker(
            [sys.executable, "-c", WORKER, address, token_file],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            env=os.environ | variables,
        )
        exit_stack.enter_context(worker)
        exit_stack.callback(worker.kill)
        return worker

    return start


@pytest.fixture
def cache(shared_cluster):
    with stripecache.Client(shared_cluster.address, timeout=60) as client:
        yield client


def store_array(cache, key="array", size=SIZE):
    array = np.frombuffer(os.urandom(size), np.uint8)
    cache.set_object(key, array)
    return array.tobytes()


def read_array(worker, key="array"):
    return worker.run_code(f"cache.get_object({key!r}).tobytes()")


def cache_array(cache, worker, key="array"):
    """Two reads admit a value."""
    expected = store_array(cache, key)
    assert read_array(worker, key) == read_array(worker, key) == expected
    return expected


@pytest.mark.parametrize("compression", ["none", "zstd"])
def test_every_call_reads_a_cached_value(cache, start_worker, compression):
    first, second = start_worker(), start_worker()
    value = bytes(np.random.default_rng(1).integers(0, 16, SIZE, np.uint8))
    cache.set("key", value, compression=compression)
    assert first.run_code("cache.get('key') == cache.get('key')")
    second.run_code("buffer = bytearray(8 << 20)", "cache.stat('key').size")
    received_size = second.run_code("count('net.received_bytes')")

    calls = [
        "cache.get('key')",
        "cache.get_object('key')",
        "cache.get_many(['key'])[0]",
        "buffer[:cache.get_into('key', buffer)]",
        "cache.get_range('key', 0, 7) + cache.get_range('key', 7, 8 << 20)",
        "cache.get_or_compute('key', bytes)",
    ]
    for call in calls:
        assert second.run_code(call) == value, call

    assert second.count_hits() == len(calls) + 1
    assert second.run_code("count('net.received_bytes')") - received_size < SIZE / 20


def test_asynchronous_gets_share_a_transfer(cache, shared_cluster):
    expected = store_array(cache)

    async def read_arrays():
        async with stripecache.AsyncClient(shared_cluster.address, timeout=60) as client:
            return await asyncio.gather(*(client.get_object("array") for _ in range(8)))

    arrays = asyncio.run(read_arrays())
    arrays[0][:] = 0
    assert all(array.tobytes() == expected for array in arrays[1:])
    counters = cache._get_native().get_counters()
    assert counters.get("host_cache.shared_transfer", 0) + counters.get("host_cache.hit", 0) > 0


def test_result_is_writable_and_the_write_is_private(cache, start_worker):
    first, second = start_worker(), start_worker()
    expected = cache_array(cache, first)
    code = "a, b = cache.get_objects(['array', 'array'])", "a[:] = 0", "a.ctypes.data % 64, a.any()"
    assert first.run_code(*code) == (0, False)
    assert "host-cache" in Path(f"/proc/{first.pid}/maps").read_text()
    assert first.run_code("b.tobytes()") == read_array(second) == expected
    assert (first.count_hits(), second.count_hits()) == (2, 1)


def test_result_of_a_forked_child_outlives_its_parent_and_eviction(cache, start_worker, tmp_path):
    parent, other = start_worker(), start_worker()
    expected = cache_array(cache, other)
    os.mkfifo(fifo := tmp_path / "result")
    code = f"open({str(fifo)!r}, 'wb', 0).write(array); os._exit(0)"
    parent.run_code("array = cache.get_object('array')", f"if os.fork() == 0: {code}", "0")
    assert parent.count_hits() == 1
    parent.kill()
    parent.wait()

    for index in range(2 * LIMIT // SIZE):
        cache_array(cache, other, "array" if index == 0 else f"other-{index}")

    assert fifo.read_bytes() == expected
    assert other.find_memory().stat().st_blocks * 512 < LIMIT + (4 << 20)


def test_overwrite_delete_and_expiry_end_a_cached_value(cache, start_worker):
    worker = start_worker()
    cache_array(cache, worker)
    cache_array(cache, worker)
    cache.delete("array")
    assert worker.run_code("cache.get('array')") is None
    cache.set("array", os.urandom(SIZE), ttl=1)
    wait_until(lambda: worker.run_code("cache.get('array') is None"), "the value expires")
    memory = worker.find_memory()
    wait_until(lambda: memory.stat().st_blocks * 512 < SIZE / 2, "the memory is returned")


@pytest.mark.parametrize("signal_number", [signal.SIGSTOP, signal.SIGKILL])
def test_gets_succeed_while_other_readers_are_paused_or_killed(cache, start_worker, signal_number):
    survivor = start_worker()
    for _ in range(3):
        victim = start_worker()
        expected = store_array(cache, size=4 * SIZE)
        victim.run_code("cache.get('missing')")
        for worker in victim, survivor:
            worker.send_code("cache.get_object('array').tobytes()")
        victim.send_signal(signal_number)
        assert survivor.receive_result() == expected


@pytest.mark.skipif(os.geteuid() != 0, reason="changes the user of processes")
def test_workers_that_change_their_user_share_only_with_that_user(cache, start_worker):
    workers = [start_worker() for _ in range(3)]
    value = os.urandom(SIZE)
    cache.set("key", value)
    for worker, user_id in zip(workers, [61001, 61001, 61002], strict=True):
        assert worker.run_code(f"os.setuid({user_id})", "cache.get('key') == cache.get('key')")
    assert [worker.count_hits() for worker in workers] == [0, 2, 0]


def test_memory_ends_with_the_last_process(cache, start_worker):
    first = start_worker()
    expected = cache_array(cache, first)
    first.kill()
    first.wait()
    second = start_worker()
    second.run_code("cache.get('missing')")
    assert second.find_memory().stat().st_blocks * 512 < SIZE / 2
    assert read_array(second) == expected


@pytest.mark.parametrize("call", ["cache.get_object('array').tobytes()", "cache.get('array')"])
@pytest.mark.parametrize("uses_mapping", [False, True])
def test_damaged_memory_is_bypassed(cache, start_worker, call, uses_mapping):
    worker = start_worker()
    cache_array(cache, worker)
    expected = worker.run_code(call)
    # A read of the file would make every later get verify its entry.
    descriptor = os.open(worker.find_memory(), os.O_RDWR | (0 if uses_mapping else os.O_NOATIME))
    with open(descriptor, "r+b", buffering=0) as file, mmap.mmap(descriptor, 128 << 20) as mapping:
        with pytest.raises(PermissionError):
            file.truncate(0)
        offset = mapping.find(expected[-100:])
        assert [worker.run_code(call) for _ in range(3)] == 3 * [expected]
        if uses_mapping:
            mapping[offset] ^= 1
        else:
            os.pwrite(descriptor, bytes([mapping[offset] ^ 1]), offset)
    assert [worker.run_code(call) for _ in range(3)] == 3 * [expected]
    assert worker.run_code("count('host_cache.damage')") == 1


def test_process_without_free_descriptors_bypasses_the_cache(cache, start_worker):
    worker = start_worker()
    expected = cache_array(cache, worker)
    for _ in range(8):  # Opens the connections.
        cache.set("array", cache.get("array"))
        value = worker.run_code("cache.get('array')")
    limit = resource.prlimit(worker.pid, resource.RLIMIT_NOFILE)
    resource.prlimit(worker.pid, resource.RLIMIT_NOFILE, (3, limit[1]))
    assert value.endswith(expected)
    assert [worker.run_code("cache.get('array')") for _ in range(3)] == 3 * [value]
    assert worker.run_code("count('host_cache.bypass')") > 0


@pytest.mark.parametrize("free_count", [2, 6, 10])
def test_first_get_with_few_free_descriptors_bypasses_the_cache(cache, start_worker, free_count):
    value = os.urandom(SIZE)
    cache.set("value", value)
    worker = start_worker()
    digests = worker.run_code(
        f"limit = len(os.listdir('/proc/self/fd')) - 1 + {free_count}",
        "resource.setrlimit(resource.RLIMIT_NOFILE, (limit, limit))",
        "{digest(cache.get('value')) for _ in range(3)}",
    )
    assert digests == {hashlib.sha256(value).digest()}
    assert "stripecache-host-cache" not in Path(f"/proc/{worker.pid}/maps").read_text()


def test_nodes_decide_who_reads_a_cached_value(teams, start_worker):
    options = {name: teams.get_client_options(name) for name in ("finance", "sales")}
    finance, sales = (
        start_worker(option["address"], str(option["token_file"])) for option in options.values()
    )
    with stripecache.Client(**options["finance"]) as client:
        expected = cache_array(client, finance, "finance/array")
    assert read_array(finance, "finance/array") == expected
    assert finance.count_hits() == 1
    assert read_array(sales, "finance/array") == "AuthenticationError"
    teams.run_admin("token", "revoke", "finance")
    assert read_array(finance, "finance/array") == "AuthenticationError"


@pytest.mark.parametrize("size", [0, "1MB"])
def test_size_below_the_value_keeps_nothing(cache, start_worker, size):
    worker = start_worker(size=size)
    expected = cache_array(cache, worker)
    assert read_array(worker) == expected
    assert worker.count_hits() == 0
    assert (worker.find_memory() is None) == (size == 0)


def test_invalid_size_is_an_error(shared_cluster, monkeypatch):
    monkeypatch.setenv("STRIPECACHE_HOST_CACHE_SIZE", "large")
    with pytest.raises(ValueError, match="STRIPECACHE_HOST_CACHE_SIZE"):
        stripecache.Client(shared_cluster.address).get("key")
