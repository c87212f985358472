"""Lazy and single-use query results as stored values."""

import asyncio
import inspect
import queue
import subprocess
import sys
import threading
import time

import pytest

import stripecache
from stripecache._codecs import query_results

duckdb = pytest.importorskip("duckdb")
pa = pytest.importorskip("pyarrow")

QUERY = "select {} as number from range(100)"
RESULT_MAKERS = {
    "reader": lambda connection, query: connection.sql(query).arrow(),
    "relation": lambda connection, query: connection.sql(query),
}


@pytest.fixture
def cache(shared_cluster):
    with stripecache.Client(shared_cluster.address, timeout=60) as client:
        yield client


@pytest.fixture
def async_cache(shared_cluster):
    return stripecache.AsyncClient(shared_cluster.address, timeout=60)


@pytest.mark.parametrize("kind", RESULT_MAKERS)
def test_set_object_fetches_before_its_coroutine_starts(cache, async_cache, kind):
    connection = duckdb.connect()
    connection.execute("create table source as " + QUERY.format(0))

    async def store_results():
        calls = []
        for number in range(3):
            connection.execute("update source set number = ?", [number])
            result = RESULT_MAKERS[kind](connection, "from source")
            calls.append(async_cache.set_object(f"eager/{kind}/{number}", result))
        for call in calls:
            await call

    asyncio.run(store_results())
    for number in range(3):
        assert cache.get_object(f"eager/{kind}/{number}")["number"].to_pylist() == [number] * 100


def test_only_async_set_object_is_a_coroutine_function(cache, async_cache):
    assert asyncio.iscoroutinefunction(async_cache.set_object)
    assert inspect.iscoroutinefunction(async_cache.set_object)
    assert not asyncio.iscoroutinefunction(cache.set_object)


@pytest.mark.parametrize("method", ["get_or_compute", "memoize", "refresh"])
def test_result_of_a_coroutine_is_fetched_before_other_callbacks_run(async_cache, method):
    events = []

    def generate_batches():
        time.sleep(0.2)  # An event loop that is not blocked runs its callback meanwhile.
        events.append("fetch")
        yield pa.record_batch({"number": [1]})

    async def compute():
        asyncio.get_running_loop().call_soon(events.append, "callback")
        schema = pa.schema({"number": pa.int64()})
        return pa.RecordBatchReader.from_batches(schema, generate_batches())

    memoized = async_cache.memoize(version=method, ignore=["events", "generate_batches"])(compute)
    call = {
        "get_or_compute": lambda: async_cache.get_or_compute("coroutine/reader", compute),
        "memoize": memoized,
        "refresh": memoized.refresh,
    }[method]
    assert asyncio.run(call()).to_pydict() == {"number": [1]}
    assert events == ["fetch", "callback"]


def test_partly_fetched_relation_is_stored_whole(cache):
    relation = duckdb.connect().sql("from range(5000)")
    relation.fetchone()
    cache.set_object("partly_fetched", relation)
    assert cache.get_object("partly_fetched").num_rows == 5000


def test_repeated_call_does_not_store_a_consumed_reader(cache):
    reader = pa.table({"number": [1, 2]}).to_reader()
    cache.set_object("consumed/first", reader)
    with pytest.raises(ValueError, match="consumed"):
        cache.set_object("consumed/first", reader)
    with pytest.raises(ValueError, match="consumed"):
        cache.get_or_compute("consumed/second", lambda: reader)
    assert cache.get_object("consumed/first").num_rows == 2
    assert cache.get_object("consumed/second") is None


@pytest.mark.parametrize("template", ["{}", "[{{'field': {}}}]"])
@pytest.mark.parametrize(
    "expression", ["'12:00:00+05'::timetz", f"'{2**127}'::uhugeint", "interval 3000000 hours"]
)
def test_value_that_duckdb_exports_changed_is_refused(cache, template, expression):
    result = duckdb.connect().sql(f"select {template.format(expression)} as a")
    with pytest.raises(TypeError, match=r"column 'a'.*VARCHAR"):
        cache.set_object("changed_by_export", result)
    assert cache.get_object("changed_by_export") is None


def test_uhugeint_that_duckdb_exports_unchanged_is_stored(cache):
    query = f"select '{2**127 - 1}'::uhugeint as a, null::uhugeint as b, -1::hugeint as c"
    cache.set_object("uhugeint", duckdb.connect().sql(query))
    assert cache.get_object("uhugeint").to_pylist() == [{"a": 2**127 - 1, "b": None, "c": -1}]


def test_interval_that_duckdb_exports_unchanged_is_stored(cache):
    query = "from (values (interval '1000 years 3 days -5 microseconds'), (null)) as source(a)"
    cache.set_object("interval", duckdb.connect().sql(query))
    assert cache.get_object("interval")["a"].to_pylist() == [(12000, 3, -5000), None]


def test_async_set_object_raises_only_when_awaited(async_cache):
    call = async_cache.set_object("failing", duckdb.connect().sql("select error('no rows')"))
    with pytest.raises(duckdb.Error, match="no rows"):
        asyncio.run(call)


@pytest.mark.parametrize("has_duckdb", [False, True])
@pytest.mark.parametrize("method", ["set_object", "get_or_compute", "memoize"])
def test_event_loop_can_feed_a_reader(cache, async_cache, monkeypatch, method, has_duckdb):
    monkeypatch.setattr(query_results, "READER_CHECK_INTERVAL_SECONDS", 0.02)
    if not has_duckdb:
        monkeypatch.delitem(sys.modules, "duckdb")
    key, batch, batches = f"fed/{method}/{has_duckdb}", pa.record_batch({"a": [1]}), queue.Queue()

    def generate_batches():
        # The loop cannot supply a batch while its own thread waits for it.
        yield batches.get(block=asyncio._get_running_loop() is None, timeout=60)

    async def make_reader():
        asyncio.get_running_loop().call_soon(batches.put, batch)
        return pa.RecordBatchReader.from_batches(batch.schema, generate_batches())

    if method == "memoize":
        memoized = async_cache.memoize(ignore=["batches", "generate_batches"])(make_reader)
        assert asyncio.run(memoized()).to_pydict() == {"a": [1]}
        return

    async def store_reader():
        value = await make_reader() if method == "set_object" else make_reader
        await getattr(async_cache, method)(key, value)

    asyncio.run(store_reader())
    assert cache.get_object(key).to_pydict() == {"a": [1]}


@pytest.mark.parametrize(
    "make_source",
    [
        pytest.param(lambda batches: (batches.get(timeout=60) for _ in range(1)), id="generator"),
        pytest.param(
            lambda batches: map(batches.get, [True], [1]),
            id="builtin_iterator",
            marks=pytest.mark.xfail(
                strict=True, raises=queue.Empty, reason="DuckDB also waits in C code"
            ),
        ),
    ],
)
def test_event_loop_can_feed_a_reader_that_waits_in_c_code(async_cache, monkeypatch, make_source):
    monkeypatch.setattr(query_results, "READER_CHECK_INTERVAL_SECONDS", 0.02)
    batch, batches = pa.record_batch({"a": [1]}), queue.SimpleQueue()

    async def store_reader():
        asyncio.get_running_loop().call_soon(batches.put, batch)
        reader = pa.RecordBatchReader.from_batches(batch.schema, make_source(batches))
        await async_cache.set_object("fed/simple_queue", reader)
        return await async_cache.get_object("fed/simple_queue")

    assert asyncio.run(store_reader()).to_pydict() == {"a": [1]}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like a wait for the loop")
def test_event_loop_is_blocked_while_a_duckdb_function_waits(async_cache, monkeypatch):
    monkeypatch.setattr(query_results, "READER_CHECK_INTERVAL_SECONDS", 0.02)
    has_callback_run, is_fetching, wait_results = threading.Event(), threading.Event(), []

    def look_up(values):
        if is_fetching.is_set() and not wait_results:
            wait_results.append(has_callback_run.wait(30))
        return values

    connection = duckdb.connect(config={"threads": 1})
    connection.create_function("look_up", look_up, ["BIGINT"], "BIGINT", type="arrow")

    async def store_reader():
        reader = connection.execute("select look_up(range) from range(1000000)").arrow()
        is_fetching.set()
        asyncio.get_running_loop().call_soon(has_callback_run.set)
        await async_cache.set_object("waiting_function", reader)

    asyncio.run(store_reader())
    assert not any(wait_results)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it would race with other queries")
def test_event_loop_runs_during_the_query_of_a_relation(async_cache):
    events, connection = [], duckdb.connect()
    connection.create_function(
        "mark", lambda: events.append("query") or 1, [], int, side_effects=True
    )

    async def store_relation():
        asyncio.get_running_loop().call_soon(events.append, "callback")
        await async_cache.set_object("blocks_loop", connection.sql("select mark()"))

    asyncio.run(store_relation())
    assert events == ["callback", "query"]


@pytest.mark.parametrize("allow_pickle", [False, True])
@pytest.mark.parametrize("method", ["set_object", "get_or_compute", "memoize"])
def test_connection_is_refused_and_keeps_its_rows(cache, async_cache, method, allow_pickle):
    connection, key = duckdb.connect().execute("from range(5000)"), f"connection/{method}"
    connection.fetchone()

    def store_connection(client):
        if method == "memoize":
            return client.memoize(lambda: duckdb.connect().execute("from range(5000)"))()
        value = connection if method == "set_object" else lambda: connection
        return getattr(client, method)(key, value, allow_pickle=allow_pickle)

    with pytest.raises(TypeError, match=r"use the relation connection\.sql"):
        store_connection(cache)
    with pytest.raises(TypeError, match=r"use the relation connection\.sql"):
        asyncio.run(store_connection(async_cache))
    assert len(connection.fetchall()) == 4999
    assert cache.get_object(key) is None


def test_relation_with_parameters_is_stored(cache):
    cache.set_object("parameters", duckdb.connect().sql("select ? as a", params=[7]))
    assert cache.get_object("parameters").to_pylist() == [{"a": 7}]


@pytest.mark.parametrize("old_type", ["text", "interval"])
def test_interval_that_overflows_in_an_altered_table_is_refused(cache, old_type):
    connection = duckdb.connect().execute(f"create table source as select null::{old_type} as a")
    relation = connection.sql("from source")
    connection.execute("alter table source add column b interval default to_hours(1)")
    cache.set_object("altered/interval", relation)
    assert cache.get_object("altered/interval").column_names == ["a", "b"]
    connection.execute("update source set b = to_hours(640511948)")  # Overflows 125 times.
    with pytest.raises(TypeError, match="column 'b'"):
        cache.set_object("altered/interval", relation)


@pytest.mark.parametrize(
    "template",
    [
        "{}",
        "[[null, {}], null]",
        "array_value({})",
        "{{'it''s': [{}], 'text': '123456789:00:00'}}",
        "row(1, {})",
        "map([{}], [1])",
        "[map([1], [{}])]",
        "union_value(b := {})::union(a int, b interval)",
    ],
)
def test_relation_is_refused_only_if_its_interval_overflows(cache, template):
    def make_relation(hour_count):
        value = template.format(f"to_hours({hour_count} * range)")
        return duckdb.connect().sql(f"select range a, {value} a from range(2) order by range desc")

    with pytest.raises(TypeError, match="column 'a'"):
        cache.set_object("overflow/relation", make_relation(-640511948))
    cache.set_object("overflow/relation", make_relation(2562047))
    assert cache.get_object("overflow/relation") == make_relation(2562047).to_arrow_table()


@pytest.mark.parametrize(
    "expression, expected", [("to_days(1)", (0, 1, 0)), ("'12:00:00+05'::timetz", "12:00:00+05")]
)
def test_join_by_column_name_keeps_its_columns(cache, expression, expected):
    connection = duckdb.connect()
    users, visits = connection.sql("select 1 id"), connection.sql(f"select 1 id, {expression} a")
    table = cache.get_or_compute(f"join/{expression}", lambda: users.join(visits, "id").order("id"))
    assert table.to_pylist() == [{"id": 1, "a": expected}]


def test_relation_is_validated_with_the_current_columns_of_its_table(cache):
    connection = duckdb.connect().execute("create table source as select '12:00'::time as a")
    relation = connection.sql("from source")
    connection.execute("alter table source add column b int")
    cache.set_object("altered", relation)
    assert cache.get_object("altered").column_names == ["a", "b"]
    connection.execute("alter table source alter a type timetz")
    with pytest.raises(TypeError, match="column 'a'"):
        cache.set_object("altered", relation)


@pytest.mark.parametrize(
    "template",
    [
        "{{'a': -1::hugeint, 'b': {}}}",
        "map([-1::hugeint], [[{}]::uhugeint[1]])",
        "[union_value(a := -1::hugeint)::union(a hugeint, b uhugeint), union_value(b := {})]",
    ],
)
def test_each_field_is_validated_with_its_own_type(cache, template):
    def make_result(number):
        expression = template.format(f"'{number}'::uhugeint")
        return duckdb.connect().sql(f"select {expression} as a")

    cache.set_object("fields", make_result(1))
    with pytest.raises(TypeError, match="VARCHAR"):
        cache.set_object("fields", make_result(2**127))


def test_caller_gets_a_result_that_duckdb_exports_changed(cache, caplog):
    key, query = "lossy/relation", "select 1 as a, '12:00:00+05'::timetz as b"
    table = cache.get_or_compute(key, lambda: duckdb.connect().sql(query))
    assert table.to_pylist() == [{"a": 1, "b": "12:00:00+05"}]
    assert "was not saved" in caplog.text
    assert cache.get_object(key) is None


def test_memoize_returns_a_result_that_duckdb_exports_changed(cache, caplog):
    @cache.memoize
    def select_time():
        return duckdb.connect().sql("select '12:00:00+05'::timetz as a")

    for call in select_time, select_time.refresh:
        caplog.clear()
        assert call().to_pylist() == [{"a": "12:00:00+05"}]
        assert "as text" in caplog.text


IMPORTS_OUTSIDE_FORK_GUARD = """
import sys
sys.path.insert(0, sys.argv[1])
import duckdb
from stripecache._concurrency.fork_guard import get_conversion_lock
from stripecache._codecs.objects import PICKLE_CONTENT_TYPE, decode_object, encode_object

query = "select -1::hugeint, '12:00'::time, interval 1 day, now()"
relation = duckdb.connect().sql(query)
modules = []

def record_import(event, arguments):
    if event == "import" and not get_conversion_lock()._is_owned():
        modules.append(arguments[0])

sys.addaudithook(record_import)
if sys.argv[2] == "pickle":
    decode_object(PICKLE_CONTENT_TYPE, b"ccolorsys\\nrgb_to_hls\\n.", True)
else:
    encode_object(relation, False)
assert not modules, modules
"""


@pytest.mark.parametrize("kind", ["pickle", "relation"])
def test_fork_waits_for_the_imports_of_a_conversion(kind):
    package_directory = stripecache.__path__[0] + "/.."
    command = [sys.executable, "-c", IMPORTS_OUTSIDE_FORK_GUARD, package_directory, kind]
    subprocess.run(command, check=True)
