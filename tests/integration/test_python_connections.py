"""A Python process with more connections than descriptors, and with a pre-shared key."""

import subprocess
import sys

import pytest

import stripecache

# A quarter of 64 descriptors cannot hold two connections to each of 16 nodes.
LIMITED_PROGRAM = """
import os, resource, select, sys, stripecache
from concurrent.futures import ThreadPoolExecutor

resource.setrlimit(resource.RLIMIT_NOFILE, (64, 64))
cache = stripecache.Client(sys.argv[1], 120, tls="required")
def check_round_trip(index):
    value = os.urandom(1 << 20)
    cache.set(f"parked/{index}", value)
    assert cache.get(f"parked/{index}") == value

for index in range(20):
    check_round_trip(index)
assert cache._get_native().get_counters()["net.connection_unparked"] > 0
files = [open(os.devnull) for _ in range(10)]
assert select.select(files, [], [], 0)[0] == files
with ThreadPoolExecutor(4) as executor:
    list(executor.map(check_round_trip, range(20)))
if (pid := os.fork()) == 0:
    check_round_trip(0)
    os._exit(0)
assert os.waitpid(pid, 0)[1] == 0
check_round_trip(1)
"""


def test_process_parks_connections_and_keeps_its_own_descriptors(shared_cluster):
    command = [sys.executable, "-c", LIMITED_PROGRAM, shared_cluster.address]
    subprocess.run(command, check=True, timeout=300)


SMALL_LIMIT_PROGRAM = """
import os, resource, sys, stripecache
from concurrent.futures import ThreadPoolExecutor

resource.setrlimit(resource.RLIMIT_NOFILE, (48, 48))
files = [open(os.devnull) for _ in range(10)]
cache = stripecache.Client(sys.argv[1], 120)
def check_round_trip(index):
    value = os.urandom(1 << 20)
    cache.set(f"limited/{index}", value)
    assert cache.get(f"limited/{index}") == value

with ThreadPoolExecutor(4) as executor:
    futures = [executor.submit(check_round_trip, index) for index in range(40)]
    while not futures[-1].done():
        open(os.devnull).close()
    for future in futures:
        future.result()
"""


def test_calls_leave_descriptors_to_a_program_with_a_small_limit(shared_cluster):
    command = [sys.executable, "-c", SMALL_LIMIT_PROGRAM, shared_cluster.address]
    subprocess.run(command, check=True, timeout=300)


def test_named_token_keeps_its_prefixes_on_connections_with_a_pre_shared_key(teams):
    sales = stripecache.Client(**teams.get_client_options("sales"), tls="required")
    sales.set("sales/report", b"value")
    assert sales.get("sales/report") == b"value"
    assert sales._get_native().get_counters()["net.tls_pre_shared_key"] > 0
    with pytest.raises(stripecache.AuthenticationError, match="'sales' may not"):
        sales.get("finance/payroll")
