"""joblib.Memory shares its results through the cache."""

import importlib
import pickle
import subprocess
import sys
import uuid

import pytest

from stripecache import Client

joblib = pytest.importorskip("joblib")
importlib.import_module("stripecache.joblib")

SCRIPT = """
import sys, uuid, joblib, stripecache.joblib
options = dict(address=sys.argv[1], timeout=120)
@joblib.Memory(sys.argv[2], backend="stripecache", backend_options=options, verbose=0).cache
def scale(number):
    return number * {factor}, uuid.uuid4().hex
print(*{call}(1), *{call}(2))
"""


@pytest.fixture
def location():
    return uuid.uuid4().hex


def create_memory(cluster, location, **options):
    options |= {"address": cluster.address, "timeout": 120}
    return joblib.Memory(location, backend="stripecache", backend_options=options, verbose=0)


def test_processes_share_results_but_never_those_of_other_code(shared_cluster, location, tmp_path):
    def run_script(factor, call="scale"):
        (tmp_path / "script.py").write_text(SCRIPT.format(factor=factor, call=call))
        command = [sys.executable, tmp_path / "script.py", shared_cluster.address, location]
        return subprocess.check_output(command, text=True).split()

    first = run_script(3)
    run_script(4, call="scale.call")
    assert run_script(3) == first
    cache = Client(shared_cluster.address, timeout=120)
    (code_key,) = (x for x in cache.list_keys(location) if x.endswith("/code"))
    cache.delete(code_key)  # As an eviction would.
    assert run_script(5)[::2] == ["5", "10"]


def draw_id(label):
    return uuid.uuid4()


def test_results_are_shelved_validated_and_cleared(shared_cluster, location):
    memory = create_memory(shared_cluster, location, ttl=3600)
    function = memory.cache(draw_id, cache_validation_callback=lambda x: x["duration"] >= 0)
    first = function("a")
    assert function("a") == first != function("b")
    shelved = pickle.loads(pickle.dumps(function.call_and_shelve("a")))
    assert shelved.get() == first
    shelved.clear()
    assert not function.check_call_in_cache("a") and function.check_call_in_cache("b")
    memory.clear(warn=False)
    assert not Client(shared_cluster.address, timeout=120).list_keys(location)


def make_range():
    return range(uuid.uuid4().int)


def test_pickle_is_opt_in(shared_cluster, location):
    function = create_memory(shared_cluster, location).cache(make_range)
    with pytest.warns(RuntimeWarning, match="allow_pickle"):
        assert function() != function()
    function = create_memory(shared_cluster, location, allow_pickle=True).cache(make_range)
    assert function() == function()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="joblib checks no code before call")
@pytest.mark.parametrize("backend", ["stripecache", "local"])
def test_call_of_a_redefined_function_keeps_the_earlier_result(
    shared_cluster, location, tmp_path, backend
):
    memory = joblib.Memory(tmp_path, verbose=0)
    if backend == "stripecache":
        memory = create_memory(shared_cluster, location)

    def scale(number):
        return number * 3

    earlier_function = memory.cache(scale)
    earlier_function(13)

    def scale(number):
        return number * 4

    memory.cache(scale).call(13)
    assert earlier_function(13) == 39
