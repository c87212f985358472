"""get_or_compute with real processes."""

import concurrent.futures
import ctypes
import multiprocessing
import os
import signal
import threading
import time

import numpy as np
import pytest

import stripecache
from stripecache._calls.arguments import make_set_options
from stripecache._codecs.objects import FORMATS, PICKLE_CONTENT_TYPE

from harness import wait_until

FORK = multiprocessing.get_context("fork")
LEASE_DURATION_SECONDS = 10


@pytest.fixture
def cache(shared_cluster):
    with stripecache.Client(shared_cluster.address, timeout=60) as client:
        yield client


@pytest.fixture
def start_process(exit_stack):
    def start(function):
        process = FORK.Process(target=function)
        process.start()
        exit_stack.callback(process.join)
        exit_stack.callback(process.kill)
        return process

    return start


def run_in_thread(function, *arguments, **options):
    with concurrent.futures.ThreadPoolExecutor() as pool:
        return pool.submit(function, *arguments, **options).result()


def test_100_processes_compute_once_and_one_takes_over_after_a_kill(cache, start_process):
    barrier, results = FORK.Barrier(100), FORK.Queue()
    computation_count = FORK.Value("i")

    def compute():
        with computation_count.get_lock():
            computation_count.value += 1
            is_first = computation_count.value == 1
        if is_first:
            os.kill(os.getpid(), signal.SIGKILL)
        return b"%d" % os.getpid()

    def request_value():
        barrier.wait()
        results.put(cache.get_or_compute("stampede", compute))

    for _ in range(100):
        start_process(request_value)
    assert {results.get(timeout=120) for _ in range(99)} == {cache.get("stampede")}
    assert computation_count.value == 2


def test_lease_is_renewed_while_the_computation_holds_the_gil(cache, start_process):
    results = FORK.Queue()

    def compute():
        start_process(lambda: results.put(cache.get_or_compute("slow", lambda: b"waiter")))
        ctypes.PyDLL(None).sleep(LEASE_DURATION_SECONDS + 2)
        return b"holder"

    assert cache.get_or_compute("slow", compute, ttl=3600) == b"holder"
    assert results.get(timeout=120) == b"holder"
    info = cache.stat("slow")
    assert info.recompute_cost >= LEASE_DURATION_SECONDS + 2
    assert 3000 < info.ttl <= 3600


def test_result_is_stored_after_members_die_and_are_replaced(start_cluster):
    cluster = start_cluster(nodes=19, memory="64MB")
    cache = stripecache.Client(cluster.address, timeout=60)
    killed_ids = set(cluster.inspect_key("key")["members"][:3])

    def compute():
        for node in cluster.read_description()["nodes"]:
            if node["id"] in killed_ids:
                cluster.inject_fault("kill", node["index"])
        wait_until(
            lambda: killed_ids.isdisjoint(cluster.inspect_key("key")["members"]),
            "the members are replaced",
        )
        return b"computed"

    assert cache.get_or_compute("key", compute) == cache.get("key")


def test_lost_value_is_computed_again(start_cluster):
    cluster = start_cluster(memory="64MB")
    cache = stripecache.Client(cluster.address, timeout=60)
    cache.set("key", b"lost")
    holder_ids = {chunk["node_id"] for chunk in cluster.inspect_key("key")["chunks"]}
    for node in cluster.read_description()["nodes"]:
        if node["id"] in holder_ids:
            cluster.inject_fault("kill", node["index"])
    assert cache.get_or_compute("key", lambda: b"computed") == cache.get("key") == b"computed"


def test_none_is_a_result(cache):
    assert cache.get_object("none", default="miss") == "miss"
    assert cache.get_or_compute("none", lambda: None) is None
    assert cache.get_or_compute("none", pytest.fail) is None
    assert cache.get_object("none", default="miss") is None


def test_duckdb_result_is_the_same_table_after_a_miss_and_a_hit(cache):
    connection = pytest.importorskip("duckdb").connect()
    query = "select range as number, [range::text] as texts from range(3)"
    for index, compute in enumerate(
        [
            lambda: connection.sql(query),
            lambda: connection.sql(query).arrow(),
        ]
    ):
        table = cache.get_or_compute(f"duckdb/{index}", compute)
        assert table.to_pydict() == {"number": [0, 1, 2], "texts": [["0"], ["1"], ["2"]]}
        assert cache.get_or_compute(f"duckdb/{index}", pytest.fail).equals(table)


def test_hit_returns_the_stored_type_without_computing(cache):
    cache.get_or_compute("array", lambda: np.arange(3))
    assert cache.get_or_compute("array", pytest.fail).tolist() == [0, 1, 2]


@pytest.mark.parametrize(
    ("write", "expected"),
    [
        (lambda cache: cache.delete("raced/key"), None),
        (lambda cache: cache.delete_prefix("raced/"), None),
        (lambda cache: cache.set("raced/key", b"newer"), b"newer"),
    ],
)
def test_result_never_replaces_a_write_during_the_computation(cache, caplog, write, expected):
    def compute():
        write(cache)
        return b"computed"

    cache.delete("raced/key")
    assert cache.get_or_compute("raced/key", compute) == b"computed"
    assert cache.get("raced/key") == expected
    assert "was not saved" in caplog.text


def test_waiter_returns_a_value_that_is_set_during_the_computation(cache, start_process):
    results = FORK.Queue()

    def compute():
        start_process(lambda: results.put(cache.get_or_compute("supplied", pytest.fail)))
        time.sleep(0.3)  # The result is the same if the waiter starts after the set.
        cache.set("supplied", b"set")
        return results.get(timeout=120)

    assert cache.get_or_compute("supplied", compute) == b"set"


def test_exception_releases_the_lease(cache):
    with pytest.raises(ZeroDivisionError):
        cache.get_or_compute("raises", lambda: 1 / 0)
    timeout = LEASE_DURATION_SECONDS / 2
    assert cache.get_or_compute("raises", lambda: b"second", wait_timeout=timeout) == b"second"
    assert cache.get("raises") == b"second"


def test_wait_ends_at_wait_timeout_or_a_signal(cache, start_process):
    def wait_until_interrupted():
        signal.signal(signal.SIGALRM, signal.default_int_handler)
        with pytest.raises(KeyboardInterrupt):
            signal.setitimer(signal.ITIMER_REAL, 0.3)
            cache.get_or_compute("waited", pytest.fail)

    def compute():
        with pytest.raises(stripecache.WaitTimeoutError, match="wait_timeout of 0.2 s"):
            run_in_thread(cache.get_or_compute, "waited", pytest.fail, wait_timeout=0.2)
        waiter = start_process(wait_until_interrupted)
        waiter.join(120)
        return b"%d" % waiter.exitcode

    assert cache.get_or_compute("waited", compute) == b"0"


def test_result_that_cannot_be_stored_is_returned(cache, caplog):
    assert cache.get_or_compute("slice", lambda: slice(1)) == slice(1)
    assert "allow_pickle" in caplog.text
    assert cache.get_or_compute("slice", lambda: slice(2), allow_pickle=True) == slice(2)
    assert cache.get_object("slice", allow_pickle=True) == slice(2)


@pytest.mark.parametrize("make_result", [object, lambda: np.zeros(2**30 + 1, np.uint8)])
def test_waiters_compute_together_after_a_result_that_cannot_be_stored(cache, make_result):
    waiter_count = 6
    started, computing = threading.Barrier(waiter_count + 1), threading.Barrier(waiter_count)
    waiters = []

    def compute_as_waiter():
        computing.wait(timeout=60)
        return make_result()

    def request_value():
        started.wait()
        cache.get_or_compute("unstorable", compute_as_waiter)

    def compute_as_holder():
        waiters.extend(pool.submit(request_value) for _ in range(waiter_count))
        started.wait()
        time.sleep(2)  # No event shows that a call has begun to wait.
        return make_result()

    with concurrent.futures.ThreadPoolExecutor(waiter_count) as pool:
        cache.get_or_compute("unstorable", compute_as_holder)
        for waiter in waiters:
            waiter.result()


@pytest.mark.parametrize("content_type", [*FORMATS, PICKLE_CONTENT_TYPE])
def test_value_that_cannot_be_decoded_is_computed_again(cache, caplog, content_type):
    options = make_set_options(None, 0, "auto", content_type)
    cache._get_native().set(b"undecodable", b"truncated", options)
    with pytest.raises(stripecache.DecodeError):
        cache.get_object("undecodable")
    assert cache.get_or_compute("undecodable", lambda: b"computed") == b"computed"
    assert "counts as a miss" in caplog.text
    assert cache.get_or_compute("undecodable", pytest.fail) == b"computed"


@pytest.mark.parametrize("method", ["delete", "delete_prefix"])
def test_delete_ends_the_lease(cache, method):
    key = f"ended/{method}/key"

    def compute():
        getattr(cache, method)(key)
        assert run_in_thread(cache.get_or_compute, key, lambda: b"new", wait_timeout=60) == b"new"
        return b"outdated"

    assert cache.get_or_compute(key, compute) == b"outdated"
    assert cache.get(key) == b"new"


def test_invalid_call_fails_before_computing(cache):
    with pytest.raises(ValueError, match="ttl"):
        cache.get_or_compute("invalid", pytest.fail, ttl=-1)
    with pytest.raises(TypeError, match="callable"):
        cache.get_or_compute("invalid", b"value")
    with pytest.raises(ValueError, match="its own result"):
        cache.get_or_compute("invalid", lambda: cache.get_or_compute("invalid", pytest.fail))


def replace_every_member(cluster):
    cluster.run_command("drain", "--wait", *cluster.inspect_key("key")["members"])


def grow_to_16_members(cluster):
    cluster.add_nodes(9)
    wait_until(lambda: len(cluster.inspect_key("key")["members"]) == 16, "the group has grown")


def shrink_to_7_members(cluster):
    cluster.run_command("drain", "--wait", *cluster.inspect_key("key")["members"][7:])


@pytest.mark.parametrize(
    ("node_count", "change_members"),
    [(32, replace_every_member), (7, grow_to_16_members), (16, shrink_to_7_members)],
)
def test_lease_outlasts_changes_of_the_members(start_cluster, node_count, change_members):
    cluster = start_cluster(nodes=node_count, groups=1, memory="64MB")
    cache = stripecache.Client(cluster.address, timeout=60)
    waiter_results = []

    with concurrent.futures.ThreadPoolExecutor() as pool:

        def compute():
            waiter_results.append(pool.submit(cache.get_or_compute, "key", lambda: b"waiter"))
            change_members(cluster)
            return b"holder"

        assert cache.get_or_compute("key", compute) == b"holder"
    assert waiter_results[0].result() == cache.get("key") == b"holder"
