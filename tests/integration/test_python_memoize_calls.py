"""Calls of memoized functions and methods: refresh, ttl, ignore, and inputs that change."""

import asyncio
import collections
import functools
import inspect
import itertools
import logging
import pickle
import random
import sqlite3
import sys
import threading
import types
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest

import stripecache

logger = logging.getLogger(__name__)
call_count = 0
call_counts = collections.Counter()
durations = collections.defaultdict(list)
last_tokens = {}
identifiers = itertools.count()
lazy_rates = None
MISSING = object()


@pytest.fixture
def cache(shared_cluster):
    with stripecache.Client(shared_cluster.address, timeout=60) as client:
        yield client


@pytest.fixture
def connection():
    connection = sqlite3.connect(":memory:")
    yield connection
    connection.close()


def make_token():
    """Two equal results that contain a token come from one computation."""
    return uuid.uuid4().hex


def get_identifier():
    return next(identifiers)


def load_rates():
    global lazy_rates
    if lazy_rates is None:
        lazy_rates = {"EUR": 2}
    return lazy_rates


def test_variables_are_read_at_each_call(cache):
    @cache.memoize
    def load_table():
        return f"rows of {table_name}"

    table_name = "sales"
    assert load_table() == "rows of sales"
    table_name = "costs"
    assert load_table() == "rows of costs"


def test_loggers_locks_counters_and_the_cache_need_no_ignore(cache):
    lock, executor = threading.Lock(), ThreadPoolExecutor(1)

    @cache.memoize
    def compute_value(option=MISSING):
        global call_count
        with lock:
            call_count += 1
            call_counts["compute_value"] += 1
            durations[make_token.__name__].append(1)
            last_tokens[option] = make_token()
        logger.info("computing")
        print("computing", file=sys.stderr)
        return option is MISSING, cache.get("absent"), executor.submit(make_token).result()

    with executor:
        assert compute_value() == compute_value()
    assert call_count == call_counts["compute_value"] == 1


def test_computed_increments_need_no_ignore(cache):
    class Statistics:
        count = 0

    total, totals, usage = 0, collections.Counter(), types.SimpleNamespace(days=0)

    @cache.memoize
    def compute_value(day):
        nonlocal total
        Statistics.count += 1
        usage.days += day
        total += len(make_token()) - day
        totals[f"day {day:02}"] += 1
        return make_token()

    assert compute_value(1) == compute_value(1) and (total, totals) == (31, {"day 01": 1})


def test_lazy_initialization_does_not_prevent_storing(cache):
    class Report:
        def __init__(self):
            self._rows = None

        @functools.cached_property
        def title(self):
            return "sales"

        @cache.memoize
        def render_text(self):
            self._rows = self._rows or [load_rates()]
            return self.title, self._rows, make_token()

    key = Report().render_text.get_key()
    assert Report().render_text() == cache.get_object(key)


def test_recursive_function(cache):
    @cache.memoize
    def count_paths(size):
        return 1 if size < 2 else count_paths(size - 1) + count_paths(size - 2)

    assert count_paths(30) == cache.get_object(count_paths.get_key(30)) == 1346269


def test_long_call_chain_is_hashed(cache):
    namespace = {"__name__": "chain"}
    exec("".join(f"def f{x}(): return f{x + 1}()\n" for x in range(2000)), namespace)
    get_key = cache.memoize(namespace["f0"]).get_key
    key = get_key()
    namespace["f2000"] = int
    assert get_key() != key


def test_keyword_order_counts_only_for_variable_keywords(cache):
    list_names = cache.memoize(lambda first=0, second=0, **others: list(others))
    assert [list_names(a=1, b=1), list_names(b=1, a=1)] == [["a", "b"], ["b", "a"]]
    assert list_names.get_key(second=2, first=1) == list_names.get_key(1, 2)


def test_ttl_does_not_return_a_value_stored_with_another(cache):
    results = [cache.memoize(ttl=ttl)(make_token)() for ttl in (None, 7200, 3600, 3600.0)]
    assert len(set(results)) == 3 and results[2] == results[3]


def test_client_of_another_cluster_counts(cache):
    get_key = cache.memoize(lambda source: source.get("key")).get_key
    assert len({get_key(stripecache.Client(f"127.0.0.1:{port}")) for port in (1, 2)}) == 2


def test_error_names_the_value_and_ignore_accepts_that_name(cache, connection):
    class Source:
        def __init__(self):
            self.connection, self.table = connection_holder[0], "sales"

    connection_holder = [connection]
    source, options = Source(), {"connection": connection, "day": 1}
    connection_holder.clear()
    for function, arguments, name in [
        (lambda: connection, [], "connection"),
        (lambda: get_identifier(), [], "identifiers"),
        (lambda: source.connection, [], "source.connection"),
        (lambda self: self, [source], "self.connection"),
        (lambda sources: sources, [[source]], "Source.connection"),
        (lambda: options, [], "options['connection']"),
        (lambda database=connection: database, [], "database"),
        (lambda name: globals()[name], ["call_count"], "globals"),
        (lambda name: sys.modules[name], ["os"], "sys.modules"),
    ]:
        with pytest.raises(TypeError, match="cannot be hashed") as error:
            cache.memoize(function)(*arguments)
        assert f"ignore=[{name!r}]" in str(error.value)
        get_key = cache.memoize(ignore=[name])(function).get_key
        assert get_key(*arguments) == get_key(*arguments)

    get_table = cache.memoize(ignore=["self.connection"])(lambda self: self.table)
    get_captured_table = cache.memoize(lambda: source.table)
    assert get_table(source) == get_captured_table() == "sales"
    source.table = "costs"
    assert get_table(source) == get_captured_table() == "costs"


def test_ignored_names_hide_nothing_else(cache):
    def get_limit():
        return limit

    ignore_parameter = cache.memoize(ignore=["limit"])(lambda limit: get_limit())
    ignore_variable = cache.memoize(ignore=["limit"])(lambda: get_limit() * 0)
    add_limits = cache.memoize(lambda: ignore_variable() + get_limit())
    ignore_internals = cache.memoize(ignore=["calls", "function"])(lambda: add_limits())
    for limit in 1, 2:
        assert ignore_parameter(0) == add_limits() == ignore_internals() == limit


def test_ignore_of_a_called_function_applies_to_its_caller(cache, connection):
    @cache.memoize(ignore=["connection"])
    def run_query(text):
        return connection.execute(text).fetchall()

    assert cache.memoize(lambda: run_query("select 1"))() == [(1,)]


def test_attribute_that_a_called_function_ignores_counts_for_its_caller(cache):
    class Options:
        def get_size(self):
            return 1

    options = Options()
    get_size = cache.memoize(ignore=["Options.rate"])(lambda: options.get_size())
    get_total = cache.memoize(lambda argument: get_size() * argument.rate)
    for options.rate in 1, 2:
        assert get_total(options) == options.rate


def test_ignored_parameter_of_a_decorated_function(cache, connection):
    def log_calls(function):
        return functools.wraps(function)(lambda *values, **options: function(*values, **options))

    def supply_database(function):
        return functools.wraps(function)(lambda *values: function("database", *values))

    def load_day(database, day=0):
        return day, make_token()

    logged = cache.memoize(ignore=["database"])(log_calls(load_day))
    assert logged(connection, 1) == logged(None, 1) != logged(connection, 2)
    supplied = cache.memoize(ignore=["database"])(supply_database(load_day))
    assert [supplied(1)[0], supplied(2)[0]] == [1, 2]


def test_result_is_not_stored_if_another_task_changes_an_input(shared_cluster, caplog):
    cache = stripecache.AsyncClient(shared_cluster.address, timeout=60)
    settings = {"customer": "A"}

    @cache.memoize(ignore=["barrier"])
    async def get_customer(barrier):
        await barrier.wait()
        await barrier.wait()
        return settings["customer"]

    async def run_calls():
        barrier = asyncio.Barrier(2)
        task = asyncio.create_task(get_customer(barrier))
        await barrier.wait()
        settings["customer"] = "B"
        await barrier.wait()
        assert await task == "B"
        settings["customer"] = "A"
        assert await get_customer(asyncio.Barrier(1)) == "A"

    asyncio.run(run_calls())
    assert "settings['customer'] changed during the call" in caplog.text


def test_draws_from_a_shared_generator_are_not_repeated(cache):
    draw_number = cache.memoize(lambda generator: generator.random())
    for _ in range(2):
        generator, reference = random.Random(1), random.Random(1)
        for _ in range(3):
            assert draw_number(generator) == reference.random()


def test_result_from_a_stale_lru_cache_is_not_stored(cache, caplog):
    get_table = functools.lru_cache(lambda: f"rows of {customer}")
    load_rows = cache.memoize(lambda: get_table())
    customer = "A"
    assert load_rows() == "rows of A"
    customer = "B"
    assert load_rows() == get_table() == "rows of A" and "cache_clear()" in caplog.text
    get_table.cache_clear()
    assert load_rows() == cache.get_object(load_rows.get_key()) == "rows of B"


def test_refresh_replaces_the_result(cache, tmp_path):
    path = tmp_path / "number"
    decorate = cache.memoize(ttl=3600, ignore=[str(path)])  # It stands for a database.
    read_number = decorate(lambda path: int(path.read_text()) or object())
    path.write_text("1")
    assert read_number(path) == 1
    path.write_text("2")
    assert [read_number(path), read_number.refresh(path), read_number(path)] == [1, 2, 2]
    assert 3000 < cache.stat(read_number.get_key(path)).ttl <= 3600
    path.write_text("invalid")
    with pytest.raises(ValueError, match="invalid"):
        read_number.refresh(path)
    assert read_number(path) == 2
    path.write_text("0")  # The result cannot be stored.
    assert type(read_number.refresh(path)) is type(read_number(path)) is object


def test_methods_bind_refresh_and_get_key(cache):
    class Report:
        def __init__(self, customer):
            self.customer, self.logger, self.lock = customer, logger, threading.RLock()

        @cache.memoize
        def load_rows(self, day):
            return self.customer, day, make_token()

        @cache.memoize
        @classmethod
        def load_schema(cls, day):
            return cls.__name__, day, make_token()

        @staticmethod
        @cache.memoize
        def load_calendar(day):
            return day, make_token()

    assert [Report(customer).load_rows(7)[0] for customer in "AB"] == ["A", "B"]
    assert Report.load_rows(Report("A"), 7) == Report("A").load_rows(7)
    for name in "load_rows", "load_schema", "load_calendar":
        method = getattr(Report("A"), name)
        assert method(7) != method.refresh(7) == getattr(Report("A"), name)(7)
        assert cache.get_object(method.get_key(7)) == method(day=7)
        assert method.__name__ == name and list(inspect.signature(method).parameters) == ["day"]


def test_asynchronous_refresh(shared_cluster):
    cache = stripecache.AsyncClient(shared_cluster.address, timeout=60)

    class Service:
        @cache.memoize
        async def fetch_token(self):
            await asyncio.sleep(0)
            return make_token()

    async def run_calls(function):
        assert inspect.iscoroutinefunction(function)
        assert await function() == await function() != await function.refresh() == await function()

    asyncio.run(run_calls(Service().fetch_token))
    asyncio.run(run_calls(cache.memoize(make_token)))


class Account:
    @stripecache.Client("127.0.0.1:1").memoize
    def get_balance(self, day):
        return day


def test_bound_method_is_picklable():
    method = Account().get_balance
    assert pickle.loads(pickle.dumps(method)).get_key(1) == method.get_key(1)


@pytest.mark.parametrize("ignore", [["has_started"], ["has_started", "lock"]])
def test_owner_of_an_rlock_does_not_wait_for_a_computation_that_needs_it(cache, ignore):
    lock, has_started = threading.RLock(), threading.Event()

    @cache.memoize(ignore=ignore, wait_timeout=30)
    def load_table(day):
        has_started.set()
        with lock:
            return day

    with ThreadPoolExecutor(1) as pool, lock:
        future = pool.submit(load_table, 1)
        assert has_started.wait(60) and load_table(1) == 1
    assert future.result() == cache.get_object(load_table.get_key(1)) == 1


def test_owner_of_an_rlock_does_not_wait_while_it_blocks_another_key(cache):
    lock, has_started = threading.RLock(), threading.Semaphore(0)

    def load_table(day):
        has_started.release()
        with lock:
            return day

    memoized = cache.memoize(ignore=["has_started"], wait_timeout=30)(load_table)
    with ThreadPoolExecutor(2) as pool, lock:
        pool.submit(memoized, 1)
        # This stands for another process, which waits for the result of day 1.
        pool.submit(cache.get_or_compute, memoized.get_key(2), lambda: load_table(2))
        assert all(has_started.acquire(timeout=60) for _ in range(2)) and memoized(2) == 2


def test_owner_of_an_rlock_waits_for_another_holder_of_the_lease(cache):
    lock, has_started, can_finish = threading.RLock(), threading.Event(), threading.Event()
    load_table = cache.memoize(wait_timeout=1.5)(lambda: bool(lock))

    def hold_lease():
        has_started.set()
        can_finish.wait()

    with ThreadPoolExecutor(1) as pool, lock:
        pool.submit(cache.get_or_compute, load_table.get_key(), hold_lease)
        try:
            assert has_started.wait(60)
            with pytest.raises(stripecache.WaitTimeoutError):
                load_table()
        finally:
            can_finish.set()
