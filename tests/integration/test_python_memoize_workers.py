"""Memoized functions that send work to other processes."""

import subprocess
import sys

import pytest

HEADER = """
import concurrent.futures, decimal, importlib, multiprocessing, os, pathlib, uuid
import numpy, stripecache, rates

def draw_number(_): return numpy.random.random()
def read_constant(_): return rates.CONSTANT
def edit_module(source):
    pathlib.Path("rates.py").write_text(source)
    importlib.reload(rates)
"""
# The library, an expression that starts one reusable worker, and one that runs TASK there.
POOLS = {
    "fork": ("os", "multiprocessing.get_context('fork').Pool(1)", "pool.map(TASK, [1])[0]"),
    "spawn": ("os", "multiprocessing.get_context('spawn').Pool(1)", "pool.apply(TASK, [1])"),
    "executor": (
        "os",
        "concurrent.futures.ProcessPoolExecutor(1)",
        "pool.submit(TASK, 1).result()",
    ),
    "joblib": (
        "joblib.externals.loky",
        "joblib.externals.loky.get_reusable_executor(1, timeout=600)",
        "pool.submit(TASK, 1).result()",
    ),
    "distributed": (
        "distributed",
        "distributed.Client(n_workers=1, host='127.0.0.1', dashboard_address=None)",
        "pool.submit(TASK, 1, pure=False).result()",
    ),
}


@pytest.fixture
def run_script(shared_cluster, tmp_path):
    def run_source(library, body):
        pytest.importorskip(library)
        (tmp_path / "rates.py").write_text("CONSTANT = 1\ndef get_rate(_): return 1")
        lines = [
            f"cache = stripecache.Client({shared_cluster.address!r}, timeout=60)",
            f"memoize = cache.memoize(prefix={tmp_path.name!r})",
            *body.splitlines(),
        ]
        source = f"import {library}{HEADER}\nif __name__ == '__main__':\n " + "\n ".join(lines)
        (tmp_path / "job.py").write_text(source)
        subprocess.run([sys.executable, "-B", "job.py"], cwd=tmp_path, check=True, timeout=600)

    return run_source


@pytest.mark.parametrize("name", POOLS)
def test_result_of_a_worker_is_stored_only_if_its_code_is_current(run_script, name):
    library, pool, expression = POOLS[name]
    run_script(
        library,
        f"""
get_rate = memoize(lambda: ({expression.replace("TASK", "rates.get_rate")}, uuid.uuid4()))
get_constant = memoize(lambda: {expression.replace("TASK", "read_constant")})
with {pool} as pool:
    assert get_rate() == get_rate() and get_constant() == 1
    edit_module("CONSTANT = 20\\ndef get_rate(_): return 20")
    assert get_rate()[0] == get_constant() == 1
    assert cache.stat(get_rate.get_key()) is cache.stat(get_constant.get_key()) is None
""",
    )


@pytest.mark.parametrize("name", POOLS)
def test_pool_that_the_call_starts_does_not_prevent_storing(run_script, name):
    library, pool, expression = POOLS[name]
    run_script(
        library,
        f"""
@memoize
def get_rate():
    with {pool} as pool:
        return {expression.replace("TASK", "rates.get_rate")}, uuid.uuid4()
numpy.random.seed(1)
assert get_rate() == get_rate()
""",
    )


def test_joblib_and_dask_tasks_do_not_prevent_storing(run_script):
    pytest.importorskip("dask")
    run_script(
        "joblib",
        """
import dask
@memoize
def get_rates():
    rates_of_joblib = joblib.Parallel(2)(joblib.delayed(rates.get_rate)(x) for x in range(100))
    rate_of_dask = dask.delayed(rates.get_rate)(1).compute(scheduler="processes", num_workers=1)
    return rates_of_joblib, rate_of_dask, uuid.uuid4()
assert get_rates() == get_rates()
""",
    )


@pytest.mark.parametrize("name", ["fork", "executor"])
def test_seeded_draw_of_a_forked_worker_is_not_shared(run_script, name):
    _, pool, expression = POOLS[name]
    run_script(
        "os",
        f"""
multiprocessing.set_start_method("fork")
@memoize
def run_simulation(seed=None):
    if seed:
        numpy.random.seed(seed)
    with {pool} as pool:
        return {expression.replace("TASK", "draw_number")}, uuid.uuid4()
for seed in 1, 2:
    numpy.random.seed(seed)
    assert run_simulation()[0] == numpy.random.RandomState(seed).random()
assert run_simulation(3) == run_simulation(3)
""",
    )


@pytest.mark.parametrize("name", ["spawn", "distributed"])
def test_draw_of_a_worker_that_an_earlier_task_seeded_is_not_stored(run_script, name):
    library, pool, expression = POOLS[name]
    run_script(
        library,
        f"""
edit_module("import numpy\\ndef set_seed(seed): numpy.random.seed(seed)")
run_simulation = memoize(lambda: {expression.replace("TASK", "draw_number")})
with {pool} as pool:
    {expression.replace("TASK", "rates.set_seed")}
    assert [run_simulation(), run_simulation()] == list(numpy.random.RandomState(1).random(2))
""",
    )


def test_draw_of_an_inner_call_in_a_worker_is_a_condition_of_the_caller(run_script):
    _, pool, expression = POOLS["spawn"]
    run_script(
        "os",
        f"""
draw_in_worker = memoize(lambda: {expression.replace("TASK", "draw_number")})
run_simulation = memoize(lambda: draw_in_worker())
with {pool} as pool:
    run_simulation()
assert "numpy.random" in cache.stat(run_simulation.get_key()).content_type
""",
    )


# Statements that make a worker differ, and an expression that depends on the difference.
WORKER_STATES = {
    "directory": ("os.chdir('other')", "open('rates.py').read()"),
    "arguments": ("sys.argv.append('1')", "argparse.ArgumentParser().parse_known_args()"),
    "decimal_context": ("decimal.getcontext().prec = 3", "decimal.Decimal(1) / 3"),
    "pandas_option": (
        "pandas.set_option('mode.string_storage', 'pyarrow')",
        "pandas.Series([1]).sum()",
    ),
    "environment": ("os.environ['RATE'] = '1'", "os.getenv('RATE')"),
    "unpickled_class": ("Model.rate = 2", "pickle.loads(b'crates\\nModel\\n.').rate"),
    "computed_environment_name": ("os.environ['RATE'] = '1'", "os.getenv('ETAR'[::-1])"),
    "duckdb_table": (
        "duckdb.sql('create table t as select 1')",
        "duckdb.sql('show tables').fetchall()",
    ),
    "lazy_global": ("global model; model = 2", "load_model()"),
    "optional_seed": ("numpy.random.seed(1)", "seed and numpy.random.seed(1), numpy.random.rand()"),
}


@pytest.mark.parametrize(
    "name, state",
    [("joblib", x) for x in WORKER_STATES if x != "optional_seed"]
    + [("distributed", x) for x in WORKER_STATES if x != "decimal_context"],
)
def test_result_of_a_worker_with_another_state_is_not_stored(run_script, tmp_path, name, state):
    library, pool, expression = POOLS[name]
    statement, value = WORKER_STATES[state]
    module = pytest.importorskip("duckdb" if state == "duckdb_table" else "pandas").__name__
    (tmp_path / "other").mkdir()
    (tmp_path / "other/rates.py").write_text("")
    source = f"""
import argparse, decimal, os, pickle, sys, numpy, {module}
class Model: rate = 1
model = None
def load_model():
    global model
    model = model or 1
    return model
def modify_state(_): {statement}
def read_state(_, seed=None): return {value}
"""
    # A lambda is sent by value, so the worker does not hash it with its own environment.
    task = f"lambda _: {value}" if state == "environment" else "rates.read_state"
    run_script(
        library,
        f"""
edit_module({source!r})
read_state = memoize(lambda: [{expression.replace("TASK", task)}] and uuid.uuid4())
with {pool} as pool:
    assert read_state() == read_state()
    {expression.replace("TASK", "rates.modify_state")}
    read_state.refresh()
    assert cache.stat(read_state.get_key()) is None
""",
    )


@pytest.mark.parametrize("name", ["fork", "joblib", "distributed"])
def test_lazy_initialization_in_a_worker_does_not_prevent_storing(run_script, name):
    library, pool, expression = POOLS[name]
    source = """
import functools
model = first_argument = None
def load_model():
    global model
    model = model or [1]
    return model
load_rate = functools.lru_cache(lambda: 2)
def get_rate(_): return load_model(), load_rate()
def keep_argument(value):
    global first_argument
    first_argument = first_argument or value
    return first_argument
"""
    run_script(
        library,
        f"""
edit_module({source!r})
get_rate = memoize(lambda _: ({expression.replace("TASK", "rates.get_rate")}, uuid.uuid4()))
get_first = memoize(lambda _: ({expression.replace("TASK", "rates.keep_argument")}, uuid.uuid4()))
with {pool} as pool:
    assert all(get_rate(index) == get_rate(index) for index in range(3))
    assert get_first(0) == get_first(0) and get_first(1) != get_first(1)
""",
    )


def test_dask_task_that_seeds_before_it_draws_is_stored(run_script):
    run_script(
        "distributed",
        """
def run_trial(seed): return numpy.random.seed(seed), numpy.random.random()
@memoize
def run_trials():
    with distributed.LocalCluster(n_workers=1, host="127.0.0.1", dashboard_address=None) as cluster:
        return cluster.get_client().submit(run_trial, 1).result(), uuid.uuid4()
assert run_trials() == run_trials()
""",
    )


def test_function_of_the_script_is_not_confused_with_one_of_loky(run_script):
    run_script(
        "joblib",
        """
def process(value): return value
run_jobs = memoize(lambda: (joblib.Parallel(2)([joblib.delayed(process)(1)]), uuid.uuid4()))
assert run_jobs() == run_jobs()
""",
    )


def test_fork_that_starts_a_worker_of_an_old_loky_does_not_prevent_storing(run_script):
    run_script(
        "os",
        """
edit_module("import os\\ndef fork_exec(): os.waitpid(os.fork() or os._exit(0), 0)")
rates.__name__ = "joblib.externals.loky.backend.fork_exec"
run_jobs = memoize(lambda: (rates.fork_exec(), uuid.uuid4()))
assert run_jobs() == run_jobs()
""",
    )


# The modules, and statements whose `result` is False because a worker differs from the caller.
UNOBSERVED_WORKERS = {
    "other_framework": (
        "subprocess, sys",
        """
pathlib.Path("rates.py").write_text("def get_rate(_): return 20")
command = [sys.executable, "-Bc", "import rates; print(rates.get_rate(input()))"]
worker = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
get_value = cache.memoize(prefix=os.getcwd(), ignore=["worker"])(
    lambda: int(worker.communicate(b"0")[0]) == rates.get_rate(0))
result = get_value()""",
    ),
    "duckdb_session": (
        "duckdb",
        """
edit_module("import duckdb\\ndef run_query(text): return duckdb.execute(text).fetchall()")
get_value = memoize(lambda: pool.apply(rates.run_query, ["select 1 / 2"]) == [(0.5,)])
with multiprocessing.get_context("spawn").Pool(1) as pool:
    pool.apply(rates.run_query, ["set integer_division = true"])
    result = get_value()""",
    ),
    "default_option_of_a_spawned_worker": (
        "os",
        """
edit_module("import decimal\\ndef get_precision(): return decimal.getcontext().prec")
decimal.getcontext().prec = 3
get_value = memoize(lambda: pool.apply(rates.get_precision) == 3)
with multiprocessing.get_context("spawn").Pool(1) as pool:
    result = get_value()""",
    ),
}


IS_A_SERVICE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is a service")


@pytest.mark.parametrize(
    "name",
    [
        pytest.param(x, marks=IS_A_SERVICE if x == "other_framework" else ())
        for x in UNOBSERVED_WORKERS
    ],
)
def test_result_of_an_unobserved_worker_is_not_stored(run_script, tmp_path, name):
    libraries, body = UNOBSERVED_WORKERS[name]
    run_script(
        libraries.partition(",")[0],
        f"""import {libraries}{body}
if not result and cache.stat(get_value.get_key()):
    pathlib.Path("stored").touch()""",
    )
    assert not (tmp_path / "stored").exists()


def test_display_option_that_a_worker_lacks_prevents_storing_only_text(run_script):
    run_script(
        "numpy",
        """
import numpy
edit_module("import numpy\\ndef describe(cls): return cls(str(numpy.ones(1) / 3).encode())")
numpy.set_printoptions(3)
describe = memoize(lambda cls: pool.apply(rates.describe, [cls]))
with multiprocessing.get_context("spawn").Pool(1) as pool:
    describe(bool), describe(bytes)
    assert cache.stat(describe.get_key(bool)) and not cache.stat(describe.get_key(bytes))
""",
    )


def test_result_of_a_process_outside_of_a_pool_is_not_stored(run_script):
    run_script(
        "os",
        """
@memoize
def run_simulation():
    context = multiprocessing.get_context("fork")
    queue = context.Queue()
    context.Process(target=lambda: queue.put(draw_number(0))).start()
    return queue.get()
for seed in 1, 2:
    numpy.random.seed(seed)
    assert run_simulation() == numpy.random.RandomState(seed).random()
""",
    )


@pytest.mark.parametrize(
    "expression, is_stored",
    [
        ("subprocess.check_output([sys.executable, 'rates.py'])", False),
        ("subprocess.call(f'RATE=1 {sys.executable} -m rates', shell=True)", False),
        ("os.system('./rates.py')", False),
        ("os.popen('timeout 60 ./rates.py').read()", False),
        (
            "concurrent.futures.ThreadPoolExecutor()"
            ".submit(subprocess.call, [sys.executable, 'rates.py']).result()",
            False,
        ),
        (
            "concurrent.futures.ProcessPoolExecutor(1)"
            ".submit(subprocess.call, [sys.executable, 'rates.py']).result()",
            False,
        ),
        ("subprocess.check_output(['wc', pathlib.Path(os.devnull)])", True),
        ("platform.architecture()", True),
    ],
)
def test_result_of_a_subprocess_is_stored_unless_it_runs_python(run_script, expression, is_stored):
    run_script(
        "subprocess",
        f"""
import platform, sys
run_command = lambda: ({expression}, uuid.uuid4())
assert (memoize(run_command)() == memoize(run_command)()) == {is_stored}
run_unchecked = cache.memoize(prefix=os.getcwd(), ignore=["multiprocessing"])(run_command)
assert run_unchecked() == run_unchecked()
""",
    )


def test_result_of_a_python_subprocess_that_pandas_maps_is_not_stored(run_script):
    run_script(
        "pandas",
        """
import subprocess, sys
commands = pandas.Series([[sys.executable, "rates.py"]])
run_commands = memoize(lambda: (commands.apply(subprocess.call).tolist(), uuid.uuid4()))
assert run_commands() != run_commands()
""",
    )


def test_native_read_of_a_worker_in_another_directory_is_stored_only_if_absolute(run_script):
    run_script(
        "polars",
        r"""
edit_module("import polars\ndef read_rate(path): return polars.read_csv(path).item()")
read_rate = memoize(lambda path: pool.apply(rates.read_rate, [path]))
pathlib.Path("rate.csv").write_text("rate\n1")
absolute_path = os.path.abspath("rate.csv")
with multiprocessing.get_context("spawn").Pool(1) as pool:
    os.mkdir("other")
    os.chdir("other")
    pathlib.Path("rate.csv").write_text("rate\n2")
    assert read_rate("rate.csv") == read_rate(absolute_path) == 1
    assert cache.stat(read_rate.get_key("rate.csv")) is None
    assert cache.stat(read_rate.get_key(absolute_path))
""",
    )


@pytest.mark.parametrize("has_task_failed", [False, True])
def test_task_of_an_unknown_call_prevents_storing_only_if_it_failed(run_script, has_task_failed):
    run_script(
        "threading",
        f"""
os.mkfifo("pipe")
path = pathlib.Path("missing" if {has_task_failed} else "pipe")
threads = concurrent.futures.ThreadPoolExecutor(2)
pool = concurrent.futures.ProcessPoolExecutor(1, multiprocessing.get_context("spawn"))
barrier = threading.Barrier(3)
@cache.memoize(prefix=os.getcwd(), ignore=["barrier"])
def wait_for_submission(index):
    barrier.wait(), barrier.wait()
    return index
results = threads.map(wait_for_submission, range(2))
barrier.wait()
future = pool.submit(path.read_text)
assert not {has_task_failed} or future.exception()
barrier.wait()
is_stored = [bool(cache.stat(wait_for_submission.get_key(index))) for index in results]
path.write_text("")
assert is_stored == [not {has_task_failed}] * 2
""",
    )


@pytest.mark.parametrize(
    "source, expression",
    [
        ("pool.scatter({'rate': 1})['rate']", "source.result()"),
        ("pool.submit(rates.get_rate, 1)", "source.result()"),
        ("dask.array.ones(1).persist()", "source.sum().compute()"),
        ("dask.dataframe.from_array(numpy.ones(1)).persist()", "source.sum().compute()"),
        ("(rate := distributed.Variable('rate')).set(1) or rate", "source.get()"),
    ],
    ids=["scatter", "submit", "array", "frame", "variable"],
)
def test_result_of_a_value_in_a_dask_cluster_is_not_stored(run_script, source, expression):
    run_script(
        "distributed",
        f"""
import dask.array, dask.dataframe
read_source = memoize(lambda source: float({expression}))
with {POOLS["distributed"][1]} as pool:
    source = {source}
    key = read_source.get_key(source)
    assert read_source(source) == 1 and cache.stat(key) is None
""",
    )


def test_dask_backend_of_joblib_is_stored_only_if_its_code_is_current(run_script):
    pytest.importorskip("joblib")
    run_script(
        "distributed",
        """
import joblib
@memoize
def get_rates():
    with joblib.parallel_config(backend="dask"):
        return joblib.Parallel(2)(joblib.delayed(rates.get_rate)(x) for x in range(2))
with distributed.Client(
    n_workers=1, threads_per_worker=2, host="127.0.0.1", dashboard_address=None
):
    assert get_rates() == [1, 1] and cache.stat(get_rates.get_key())
    edit_module("def get_rate(_): return 20")
    assert get_rates() == [1, 1] and not cache.stat(get_rates.get_key())
""",
    )


def test_set_order_of_a_spawned_worker_does_not_prevent_storing(run_script):
    run_script(
        "os",
        r"""
edit_module("WORDS = set(map(str, range(99)))\ndef count_words(x): return len({x} - WORDS)")
count_words = memoize(lambda: pool.apply(rates.count_words, ["a"]))
os.environ["PYTHONHASHSEED"] = "12345"
with multiprocessing.get_context("spawn").Pool(1) as pool:
    assert count_words() == 1 and cache.stat(count_words.get_key())
""",
    )


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="all definitions are compared")
def test_global_that_only_the_caller_reads_does_not_prevent_storing(run_script, tmp_path):
    run_script(
        "os",
        """
rates.CONSTANT = 5
get_rate = memoize(lambda: pool.apply(rates.get_rate, [rates.CONSTANT]))
with multiprocessing.get_context("spawn").Pool(1) as pool:
    if get_rate() and cache.stat(get_rate.get_key()):
        pathlib.Path("stored").touch()
""",
    )
    assert (tmp_path / "stored").exists()
