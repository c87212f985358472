"""The Python client against a running cluster."""

import array
import concurrent.futures
import ctypes
import multiprocessing
import os
import pickle
import signal
import subprocess
import sys
import textwrap
from datetime import UTC, datetime, timedelta

import numpy as np
import pandas as pd
import pytest
from secured_cluster import SecuredCluster

import stripecache

from harness import wait_until

MIB = 2**20


@pytest.fixture
def cache(shared_cluster):
    with stripecache.Client(shared_cluster.address, timeout=60) as client:
        yield client


def run_script(cluster, source):
    """Runs `source` in a new interpreter, in which `cache` is a client. Returns its output."""
    prologue = f"import stripecache; cache = stripecache.Client({cluster.address!r}, timeout=600)\n"
    command = [sys.executable, "-c", prologue + textwrap.dedent(source)]
    return subprocess.check_output(command, text=True, timeout=120)


def pause_all_nodes(cluster):
    for node in cluster.read_description()["nodes"]:
        cluster.inject_fault("pause", node["index"])


@pytest.mark.parametrize("size", [0, 1, 4097, 3 * MIB + 1, 64 * MIB])
def test_value_round_trips(cache, shared_cluster, size):
    value = os.urandom(size)
    cache.set("value", value)
    actual = cache.get("value")
    assert type(actual) is bytes
    assert actual == value
    assert cache.get_object("value") == value
    assert shared_cluster.get_value("value") == value
    buffer = bytearray(b"x" * (size + 100))
    assert cache.get_into("value", buffer) == size
    assert buffer == value + b"x" * 100


def test_deleted_key_misses(cache):
    cache.set("deleted", b"value")
    cache.delete("deleted")
    cache.delete("deleted")
    assert cache.get("deleted") is None
    assert cache.get_object("deleted") is None
    assert cache.get_into("deleted", bytearray()) is None
    assert cache.stat("deleted") is None


def test_list_of_buffers_is_concatenated(cache):
    dates = np.array(["2027-01-07"], "datetime64[D]")
    parts = [b"a", bytearray(), memoryview(b"bc"), array.array("i", [1]), np.ones((300, 500))]
    cache.set("parts", [*parts, dates])
    assert cache.get("parts") == b"".join(parts) + dates.tobytes()


def test_get_into_fills_a_datetime_array(cache):
    dates = np.array(["2027-01-07", "NaT"], "datetime64[ns]")
    cache.set("dates", dates)
    actual = np.zeros_like(dates)
    assert cache.get_into("dates", actual) == 16
    np.testing.assert_array_equal(actual, dates)


@pytest.mark.parametrize(
    ("buffer", "error", "cause"),
    [
        (np.ones((2, 3), order="F"), ValueError, "Fortran"),
        (np.ones(6)[::2], ValueError, "strided"),
        (memoryview(bytearray(6))[::2], ValueError, "strided"),
        (np.array([1, "a"], object), TypeError, "pointers"),
        (memoryview(np.zeros(1, [("a", "O")])), TypeError, "pointers"),
        ((ctypes.c_char_p * 1)(b"a"), TypeError, "pointers"),
        ("text", TypeError, "not str"),
        (None, TypeError, "not NoneType"),
    ],
)
def test_unsuitable_buffer_is_rejected(cache, buffer, error, cause):
    cache.set("kept", b"old")
    for method in cache.set, cache.get_into:
        with pytest.raises(error, match=cause):
            method("kept", buffer)
    assert cache.get("kept") == b"old"


def test_get_into_rejects_short_or_read_only_buffer(cache):
    cache.set("long", bytes(12345))
    with pytest.raises(ValueError, match="12345"):
        cache.get_into("long", bytearray(12344))
    with pytest.raises(TypeError, match="read-only"):
        cache.get_into("long", bytes(12345))


@pytest.mark.parametrize(
    ("arguments", "error", "cause"),
    [
        (("", b""), ValueError, "key"),
        (("é" * 513, b""), ValueError, "1026"),
        ((5, b""), TypeError, "str or bytes"),
        (("k", [bytes(MIB)] * 1025), ValueError, "limit"),
        (("k", b"", 0), ValueError, "ttl"),
        (("k", b"", float("nan")), ValueError, "ttl"),
        (("k", b"", 10**30), ValueError, "ttl"),
        (("k", b"", "1h"), TypeError, "ttl"),
        (("k", b"", np.timedelta64(10**9, "ns")), TypeError, "ttl"),
    ],
)
def test_invalid_argument_names_its_cause(cache, arguments, error, cause):
    with pytest.raises(error, match=cause):
        cache.set(*arguments)


def test_stat_describes_the_value(cache):
    cache.set("described", b"a")
    first = cache.stat("described")
    cache.set_object("described", np.ones(8), ttl=timedelta(hours=1), recompute_cost=600)
    second = cache.stat("described")
    now = datetime.now(UTC)
    assert (first.size, first.ttl, first.expiry_time, first.content_type) == (1, None, None, "")
    assert (second.content_type, second.recompute_cost) == ("application/x-npy", 600)
    assert first.version < second.version
    assert now - timedelta(minutes=5) < second.creation_time <= now
    assert timedelta(minutes=55) < second.expiry_time - now <= timedelta(hours=1)


def test_value_expires(cache):
    cache.set("expiring", b"a", ttl=0.2)
    wait_until(lambda: cache.get("expiring") is None, "the value expires")


def test_prefix_operations_accept_any_key(cache):
    keys = [b"p/\0", b"p/a", "p/é".encode(), b"p/\xff"]
    for key in [*keys, b"p0"]:
        cache.set(key, key)
    assert cache.list_keys(b"p/") == keys
    assert [cache.get(key) for key in cache.list_keys("p/")] == keys
    with pytest.raises(ValueError, match="empty"):
        cache.delete_prefix("")
    assert cache.delete_prefix("p/") == 4
    assert cache.list_keys("p/") == []
    assert "p0" in cache.list_keys()


def test_large_array_and_frame_round_trip(cache):
    frame = pd.DataFrame({name: np.random.default_rng(1).random(MIB) for name in "abcdefgh"})
    cache.set_object("large", frame)
    pd.testing.assert_frame_equal(cache.get_object("large"), frame, check_exact=True)
    matrix = np.asfortranarray(frame.to_numpy() * np.arange(8))
    cache.set_object("large", matrix)
    actual = cache.get_object("large")
    assert actual.ctypes.data % 64 == 0
    actual -= matrix
    assert not actual.any()


def test_address_comes_from_the_environment(shared_cluster, monkeypatch):
    with pytest.raises(ValueError, match="STRIPECACHE_ADDRESS"):
        stripecache.Client()
    with pytest.raises(ValueError, match="port"):
        stripecache.Client("127.0.0.1:http-")
    monkeypatch.setenv("STRIPECACHE_ADDRESS", shared_cluster.address)
    with stripecache.Client() as client:
        assert client.get("absent") is None
    with pytest.raises(ValueError, match="closed"):
        client.get("absent")


def test_token_determines_what_a_client_may_do(tmp_path, start_daemon, reserve_address):
    address = SecuredCluster(tmp_path, start_daemon, reserve_address).address
    for token_file in None, tmp_path / "wrong":
        with pytest.raises(stripecache.AuthenticationError):
            stripecache.Client(address, token_file=token_file).get_or_compute("key", pytest.fail)
    reader = pickle.loads(pickle.dumps(stripecache.Client(address, token_file=tmp_path / "read")))
    for method, *arguments in (
        (reader.set, b""),
        (reader.delete_prefix,),
        (reader.get_or_compute, pytest.fail),
    ):
        with pytest.raises(stripecache.AuthenticationError, match="write token"):
            method("k", *arguments)
    assert reader.get_or_compute("key", pytest.fail) == b"old"


def test_threads_share_a_client(cache):
    def check_round_trip(index):
        value = os.urandom(index * 1000)
        cache.set(f"thread/{index}", value)
        return cache.get(f"thread/{index}") == value

    with concurrent.futures.ThreadPoolExecutor(16) as pool:
        assert all(pool.map(check_round_trip, range(200)))


def test_pickled_client_works_in_a_spawned_process(cache):
    cache.set("spawned", b"value")
    assert pickle.loads(pickle.dumps(cache)).get("spawned") == b"value"
    with multiprocessing.get_context("spawn").Pool(1) as pool:
        assert pool.apply(cache.get, ["spawned"]) == b"value"


def test_fork_during_gets_of_other_threads(shared_cluster):
    script = """
        import concurrent.futures, os
        value = os.urandom(8 * 2**20)
        cache.set("fork", value)
        is_forking = True

        def read_repeatedly():
            while is_forking:
                assert cache.get("fork") == value

        with concurrent.futures.ThreadPoolExecutor() as pool:
            readers = [pool.submit(read_repeatedly) for _ in range(2)]
            statuses = []
            for index in range(20):
                if (pid := os.fork()) == 0:
                    cache.set(f"fork/{index}", b"child")
                    is_correct = cache.get("fork") == value
                    cache.close()
                    os._exit(0 if is_correct else 1)
                statuses.append(os.waitpid(pid, 0)[1])
            is_forking = False
        print(set(statuses), [reader.result() for reader in readers], len(cache.list_keys("fork/")))
    """
    assert run_script(shared_cluster, script) == "{0} [None, None] 20\n"


def test_descriptors_above_1023(shared_cluster):
    script = """
        import os, resource
        _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (2048, hard_limit))
        while os.open(os.devnull, os.O_RDONLY) < 1100:
            pass
        cache.set("descriptor", b"value")
        print(cache.get("descriptor"))
    """
    assert run_script(shared_cluster, script) == "b'value'\n"


def test_interpreter_exits_while_daemon_threads_read(shared_cluster):
    script = """
        import threading
        cache.set("daemon", bytes(4 * 2**20))
        has_read = threading.Event()

        def read_forever():
            while cache.get("daemon"):
                has_read.set()

        for _ in range(8):
            threading.Thread(target=read_forever, daemon=True).start()
        print(has_read.wait())
    """
    assert run_script(shared_cluster, script) == "True\n"


def test_calls_to_a_paused_cluster_time_out_or_are_interrupted(start_cluster):
    cluster = start_cluster(nodes=7, memory="64MB")
    pause_all_nodes(cluster)
    client = stripecache.Client(cluster.address, timeout=0.3)
    with pytest.raises(stripecache.UnavailableError, match="timeout"):
        client.get("key")
    with pytest.raises(stripecache.RefusedError):
        client.set("key", b"value")
    assert client.get_or_compute("key", lambda: b"computed") == b"computed"

    # The timer thread can send the signal only if the call has released the GIL.
    script = f"""
        import os, threading
        for method, *arguments in (cache.get,), (cache.set, b""), (cache.get_or_compute, bytes):
            try:
                threading.Timer(0.2, os.kill, [os.getpid(), {signal.SIGINT:d}]).start()
                method("key", *arguments)
            except KeyboardInterrupt:
                print(method.__name__)
    """
    assert run_script(cluster, script).split() == ["get", "set", "get_or_compute"]


@pytest.mark.parametrize("options", [{}, {"recompute_cost": 0}, {"recompute_cost": 120}])
def test_recompute_cost_of_zero_differs_from_unknown(cache, options):
    cache.set("cost", b"value", **options)
    assert cache.stat("cost").recompute_cost == options.get("recompute_cost")


@pytest.mark.parametrize("method", ["set", "get"])
def test_address_space_limit_fails_a_call_but_not_the_process(cache, shared_cluster, method):
    expression = 'b"".join(b"%d,row" % index for index in range(100_000)) * 8'
    cache.set("limited", eval(expression))
    script = f"""
        import os, resource
        value = {expression}
        for headroom_mib in range(10, 400, 5):
            if os.fork() == 0:
                cache.stat("limited")
                size = int(open("/proc/self/statm").read().split()[0]) * resource.getpagesize()
                resource.setrlimit(resource.RLIMIT_AS, (size + (headroom_mib << 20),) * 2)
                try:
                    if {method == "set"}:
                        cache.set("limited", value)
                    elif cache.get("limited") != value:
                        os._exit(2)
                except (stripecache.Error, MemoryError):
                    os._exit(1)
                os._exit(0)
            print(os.waitstatus_to_exitcode(os.wait()[1]), flush=True)
    """
    assert set(run_script(shared_cluster, script).split()) - {"1"} == {"0"}


def test_library_thread_needs_address_space_for_its_malloc_arena(cache, shared_cluster):
    """An arena takes 64 MiB, which could be all that the check for its thread's stack had left."""
    script = """
        import os, resource
        cache.stat("limited")
        thread_count = len(os.listdir("/proc/self/task"))
        value = b"".join(b"%d,row" % index for index in range(100_000)) * 8
        size = int(open("/proc/self/statm").read().split()[0]) * resource.getpagesize()
        resource.setrlimit(resource.RLIMIT_AS, (size + (128 << 20),) * 2)
        cache.set("limited", value)
        print(cache.get("limited") == value, len(os.listdir("/proc/self/task")) - thread_count)
    """
    assert run_script(shared_cluster, script).split() == ["True", "0"]
