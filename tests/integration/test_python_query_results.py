"""Lazy and single-use query results as stored values."""

import asyncio

import pytest

import stripecache

duckdb = pytest.importorskip("duckdb")
pa = pytest.importorskip("pyarrow")

QUERY = "select {} as number from range(100)"
RESULT_MAKERS = {
    "connection": lambda connection, query: connection.execute(query),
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
    assert not asyncio.iscoroutinefunction(cache.set_object)


@pytest.mark.parametrize("method", ["get_or_compute", "memoize", "refresh"])
def test_result_of_a_coroutine_is_fetched_before_other_callbacks_run(async_cache, method):
    events = []

    def generate_batches():
        # Another thread would give the event loop time for its callback.
        if asyncio._get_running_loop() is None:
            events.append("other thread")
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


@pytest.mark.parametrize("kind", ["connection", "relation"])
@pytest.mark.parametrize("template", ["{}", "[{{'field': {}}}]"])
@pytest.mark.parametrize(
    "expression", ["'12:00:00+05'::timetz", f"'{2**127}'::uhugeint", "interval 3000000 hours"]
)
def test_value_that_duckdb_exports_changed_is_refused(cache, kind, template, expression):
    result = RESULT_MAKERS[kind](duckdb.connect(), f"select {template.format(expression)} as a")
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
