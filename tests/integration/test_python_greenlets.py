"""Greenlets of one thread that wait for each other's leases."""

import importlib.util
import subprocess
import sys

import pytest

import stripecache

GEVENT_SET_UP = "import gevent, gevent.monkey; {}; sleep, spawn = gevent.sleep, gevent.spawn; "
SET_UPS = {
    "gevent": GEVENT_SET_UP.format("gevent.monkey.patch_all()"),
    "gevent-native-threads": GEVENT_SET_UP.format("gevent.monkey.patch_all(thread=False)"),
    "gevent-unpatched": GEVENT_SET_UP.format("pass"),
    "gevent-patched-late": "import stripecache; "
    + GEVENT_SET_UP.format("gevent.monkey.patch_all()"),
    "eventlet": "import eventlet; eventlet.monkey_patch(); "
    "sleep, spawn = eventlet.sleep, eventlet.spawn; ",
}
PROGRAM = """
import threading
import stripecache
from stripecache.filesystem import StripecacheFileSystem

address, prefix = sys.argv[2:]
cache, filesystem = stripecache.Client(address, 60), StripecacheFileSystem(address, 60)
calls = []

def compute_value():
    calls.append(1)
    sleep(0.2)
    return 42

def run_greenlets(*functions):
    calls.clear()
    greenlets = [spawn(function) for function in functions]
    return [x.get() if hasattr(x, "get") else x.wait() for x in greenlets]

def wait_for_holder():
    while not calls:
        sleep(0.01)

def get_value(name, **options):
    return cache.get_or_compute(f"{prefix}/{name}", compute_value, **options)

assert run_greenlets(*[lambda: get_value("a")] * 3) == [42] * 3 and len(calls) == 1

memoized = cache.memoize(version=prefix, ignore=["calls", "sleep"])(compute_value)
assert run_greenlets(*[memoized] * 3) == [42] * 3 and len(calls) == 1

def create_file():
    wait_for_holder()
    try:
        filesystem.pipe_file(f"{prefix}/b", b"file", mode="create")
    except FileExistsError:
        return "exists"

assert run_greenlets(lambda: get_value("b"), create_file) == [42, "exists"]

def wait_briefly():
    wait_for_holder()
    try:
        cache.get_or_compute(f"{prefix}/c", compute_value, wait_timeout=0.05)
    except stripecache.WaitTimeoutError:
        calls.append("timeout")

def compute_until_timeout():
    calls.append(1)
    while "timeout" not in calls:
        sleep(0.01)

run_greenlets(lambda: cache.get_or_compute(f"{prefix}/c", compute_until_timeout), wait_briefly)

# A call that needs no wait does not switch, so it may hold a lock of native threads.
lock = threading.Lock()

def get_under_lock():
    with lock:
        return cache.get_or_compute(f"{prefix}/d", lambda: 7)

assert run_greenlets(get_under_lock, get_under_lock) == [7, 7]

# Killing a waiter and then the holder leaves the lease to the next caller.
def compute_forever():
    calls.append(1)
    sleep(3600)

calls.clear()
holder = spawn(cache.get_or_compute, f"{prefix}/e", compute_forever)
wait_for_holder()
waiter = spawn(get_value, "e")
sleep(0.1)
waiter.kill()
holder.kill()
assert get_value("e", wait_timeout=60) == 42 and len(calls) == 2
"""


@pytest.mark.parametrize("set_up", SET_UPS)
def test_greenlet_that_waits_for_a_lease_lets_its_holder_run(shared_cluster, tmp_path, set_up):
    pytest.importorskip("fsspec")
    if not importlib.util.find_spec(set_up.partition("-")[0]):
        pytest.skip("the package is not installed")
    script = tmp_path / "worker.py"
    script.write_text(f"import sys; sys.path.insert(0, sys.argv[1]); {SET_UPS[set_up]}{PROGRAM}")
    arguments = stripecache.__path__[0] + "/..", shared_cluster.address, set_up
    subprocess.run([sys.executable, script, *arguments], check=True, timeout=180)
