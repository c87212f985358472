"""Memoized functions that draw from the global generator of `random` or of NumPy."""

import asyncio
import pickle
import random
import subprocess
import sys
import uuid

import numpy as np
import pandas as pd
import pytest

import stripecache
from stripecache._memoize.inference.global_generators import has_entropy_seed

MODULES = pytest.mark.parametrize("module", [random, np.random], ids=lambda x: x.__name__)


@pytest.fixture
def cache(shared_cluster):
    with stripecache.Client(shared_cluster.address, timeout=60) as client:
        yield client


def run_script(cluster, source, preamble=""):
    """A new process has generators without a seed."""
    client = f"import stripecache\ncache = stripecache.Client({cluster.address!r}, timeout=60)"
    script = f"import random, uuid, numpy, pandas\n{preamble}\n{client}\n{source}"
    return subprocess.check_output([sys.executable, "-c", script], text=True)


def run_after_seeds(module, function):
    results = []
    for seed in 1, 2, 1:
        module.seed(seed)
        results += [function(), function()]
    return results


@MODULES
def test_seed_outside_the_function_counts(cache, caplog, module):
    def draw_number():
        return module.random()

    def seed_optionally(seed=None):
        if seed is not None:
            module.seed(seed)
        return module.random()

    def draw_before_seeding():
        return module.random(), module.seed(3)

    def draw_after_restoring():
        names = ("getstate", "setstate") if module is random else ("get_state", "set_state")
        state = getattr(module, names[0])()
        module.seed(3)
        getattr(module, names[1])(state)
        return module.random()

    for function in draw_number, seed_optionally, draw_before_seeding, draw_after_restoring:
        expected = run_after_seeds(module, function)
        assert run_after_seeds(module, cache.memoize(function)) == expected
    assert f"ignore=[{module.__name__!r}]" in caplog.text
    ignoring = cache.memoize(ignore=[module.__name__])(draw_number)
    assert ignoring() == ignoring()


@MODULES
def test_result_that_is_independent_of_the_outer_seed_is_stored(cache, module):
    def draw_numbers(count):
        module.seed(1)
        return *(module.random() for _ in range(count)), uuid.uuid4()

    for function in lambda: draw_numbers(1), lambda: draw_numbers(2), lambda: uuid.uuid4():
        assert len(set(run_after_seeds(module, cache.memoize(function)))) == 1


def test_result_is_not_stored_if_another_task_seeds_the_generator(shared_cluster):
    @stripecache.AsyncClient(shared_cluster.address, timeout=60).memoize
    async def draw_number(seed, barrier):
        random.seed(seed)
        await barrier.wait()
        return random.random()

    async def run_calls():
        barrier = asyncio.Barrier(2)
        await asyncio.gather(draw_number(1, barrier), draw_number(2, barrier))
        return [await draw_number(seed, asyncio.Barrier(1)) for seed in (1, 2)]

    assert asyncio.run(run_calls()) == [random.Random(seed).random() for seed in (1, 2)]


def test_draw_inside_a_library_counts(cache):
    def sample_rows():
        return pd.Series(range(1000)).sample(3).tolist()

    expected = run_after_seeds(np.random, sample_rows)
    assert run_after_seeds(np.random, cache.memoize(sample_rows)) == expected


def test_seed_counts_for_a_coroutine(shared_cluster):
    @stripecache.AsyncClient(shared_cluster.address, timeout=60).memoize
    async def draw_number():
        await asyncio.sleep(0)
        return random.random()

    expected = run_after_seeds(random, random.random)
    assert run_after_seeds(random, lambda: asyncio.run(draw_number())) == expected


@MODULES
def test_draw_without_a_seed_is_shared_only_without_a_seed(shared_cluster, module):
    source = """
draw_frame = cache.memoize(lambda: pandas.DataFrame({"a": [MODULE.random()], "b": 0}))
draw_number = cache.memoize(lambda: draw_frame().a[0])
draw_bytes = cache.memoize(lambda: str(MODULE.random()).encode())
assert draw_frame().a[0] == draw_number()
assert cache.get_object(draw_frame.get_key(), columns=["a"]).equals(draw_frame()[["a"]])
assert draw_bytes.refresh() == draw_bytes() == cache.get_object(draw_bytes.get_key())
print(draw_number())
MODULE.seed(1)
actual = draw_frame().a[0], draw_number(), float(draw_bytes())
MODULE.seed(1)
assert actual == (MODULE.random(), MODULE.random(), MODULE.random())
""".replace("MODULE", module.__name__)
    assert run_script(shared_cluster, source) == run_script(shared_cluster, source)


@pytest.mark.parametrize(
    "before_import, after_import",
    [("seed(5)", ""), ("seed('text'); random.random()", ""), ("", "seed(5)")],
)
def test_seed_counts_in_any_order_with_the_import(shared_cluster, before_import, after_import):
    source = f"""
{after_import}
draw_number = cache.memoize(lambda: random.random())
assert draw_number() != draw_number()
seed()
assert draw_number() == draw_number()
"""
    run_script(shared_cluster, source, f"from random import seed\n{before_import}")


def test_state_shows_whether_its_seed_filled_it():
    for seed in 0, 42, 2**64, 0.5, "text" * 100:
        assert not has_entropy_seed(random.Random(seed).getstate()[1])
    for seed in range(20):
        assert has_entropy_seed(random.Random(random.Random(seed).getrandbits(19968)).getstate()[1])


@pytest.mark.parametrize(
    "module, cls", [(random, random.Random), (np.random, np.random.RandomState)]
)
def test_observed_generator_keeps_its_sequence_and_its_pickle(cache, module, cls):
    module.seed(7)
    cache.memoize(lambda: module.seed).refresh()
    pickled = pickle.dumps(module.random.__self__)
    assert b"stripecache" not in pickled
    assert pickle.loads(pickled).random() == module.random() == cls(7).random()


def test_numpy_seed_from_the_operating_system_does_not_prevent_storing(shared_cluster):
    source = """
numpy.random.seed()
draw_number = cache.memoize(lambda day: numpy.random.random())
assert [draw_number(1), draw_number(2)] == [draw_number(1), draw_number(2)]
numpy.random.seed([1, 2])
assert draw_number(1) == numpy.random.RandomState([1, 2]).random()
"""
    run_script(shared_cluster, source)


def test_restored_numpy_state_counts_as_a_seed(shared_cluster):
    source = """
draw_number = cache.memoize(lambda: numpy.random.random())
for seed in 1, 2:
    numpy.random.set_state(numpy.random.RandomState(seed).get_state())
    assert draw_number() == numpy.random.RandomState(seed).random()
"""
    run_script(shared_cluster, source)


def test_draws_of_the_dask_scheduler_do_not_prevent_storing(shared_cluster):
    pytest.importorskip("distributed")
    source = """
import dask, distributed
random.seed(1)
run_task = cache.memoize(lambda: dask.delayed(uuid.uuid4)().compute())
with distributed.Client(processes=False, protocol="tcp", host="127.0.0.1", dashboard_address=None):
    assert run_task() == run_task()
"""
    run_script(shared_cluster, source)


@pytest.mark.parametrize("statement, is_shared", [("pass", True), ("random.seed(5)", False)])
def test_draws_before_the_first_use_of_memoize_are_no_seed(shared_cluster, statement, is_shared):
    source = f"""
{statement}
[random.random() for _ in range(2000)]
draw_number = cache.memoize(version="after draws")(lambda: random.random())
assert (draw_number() == draw_number()) is {is_shared}
"""
    run_script(shared_cluster, source)
