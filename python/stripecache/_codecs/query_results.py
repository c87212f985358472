"""Fetches the rows of lazy and single-use results.

DuckDB ends or replaces a result, without an error, when its connection runs another query. Its
rows must therefore be fetched before the thread that received the result runs other code.
"""

import asyncio
import contextvars
import functools
import sys
import threading
import time
import weakref
from concurrent.futures import Future, ThreadPoolExecutor, wait
from typing import Any

from stripecache._codecs.conversions import Types
from stripecache._concurrency.blocking import StepRunner
from stripecache._concurrency.fork_guard import get_conversion_lock
from stripecache._concurrency.thread_stacks import get_called_method, get_stack_modules

CONNECTION_TYPES = Types("duckdb", "DuckDBPyConnection")
RELATION_TYPES = Types("duckdb", "DuckDBPyRelation")
READER_TYPES = Types("pyarrow", "RecordBatchReader", includes_subclasses=True)
PLAIN_READER_TYPES = Types("pyarrow", "RecordBatchReader")

READER_CHECK_INTERVAL_SECONDS = 1.0

# A reader that has ended looks like one without rows.
consumed_readers = weakref.WeakSet[Any]()


class LossyExportError(TypeError):
    column_names: list[str]
    changed_indices: list[int]


class UnstorableResultError(Exception):
    """Carries a result that its caller gets, but that must not be stored."""

    def __init__(self, reason: str, result: object) -> None:
        super().__init__(reason)
        self.result = result


def fetch_relation(relation: Any) -> Any:
    # DuckDB would import PyArrow during the query, for which a fork must not wait.
    with get_conversion_lock():
        from stripecache._codecs.duckdb_export import export_relation, find_changed_columns

    @functools.cache
    def get_types() -> list[Any]:
        # A relation keeps its types when a table is altered, but a projection binds it again.
        return list(relation.select("*").types)

    table, indices = export_relation(relation, get_types)
    if indices := sorted({*indices, *find_changed_columns(table, get_types)}):
        error = LossyExportError(
            f"column {table.column_names[indices[0]]!r}: DuckDB changes values of type "
            f"{get_types()[indices[0]]} when it exports them to Arrow; cast them to VARCHAR in "
            "the query"
        )
        error.column_names, error.changed_indices = table.column_names, indices
        raise error
    return table


def fetch_query_result(value: Any) -> Any:
    """Returns the rows of a lazy or single-use result as a pyarrow.Table, or else `value`."""
    if RELATION_TYPES.contains_type(type(value)):
        return fetch_relation(value)
    if CONNECTION_TYPES.contains_type(type(value)):
        raise TypeError(
            "a DuckDB connection is not a value, because its export can omit rows and change "
            "intervals: use the relation connection.sql(query, params=parameters) instead of "
            "connection.execute(query, parameters)"
        )
    if READER_TYPES.contains_type(type(value)):
        if value in consumed_readers:
            raise ValueError(
                "an earlier call consumed this RecordBatchReader; pass the table from its "
                "read_all() to a call that may be repeated"
            )
        consumed_readers.add(value)
        return value.read_all()
    return value


def fetch_computed_result(value: Any) -> Any:
    """Like fetch_query_result, but raises UnstorableResultError for a lossy relation."""
    try:
        return fetch_query_result(value)
    except LossyExportError as error:
        expressions = (
            f"#{index + 1}" + ("::VARCHAR" if index in error.changed_indices else "")
            for index in range(len(error.column_names))
        )
        table = fetch_query_result(value.select("*").select(", ".join(expressions)))
        raise UnstorableResultError(
            f"{error}. The caller gets such columns as text",
            table.rename_columns(error.column_names),
        ) from None


def can_read_from_duckdb(value: object) -> bool:
    """PyArrow does not show the source of a reader, but DuckDB's is no subclass."""
    types = RELATION_TYPES, PLAIN_READER_TYPES
    return "duckdb" in sys.modules and any(x.contains_type(type(value)) for x in types)


async def await_computed_result(runner: StepRunner, value: object) -> Any:
    """Runs fetch_computed_result, and suspends only for a reader that no DuckDB query can end."""
    is_reader = READER_TYPES.contains_type(type(value))
    if is_reader and can_read_from_duckdb(value) and runner._runs_on_event_loop():
        future = start_fetch(value)
        return future.result() if future.done() else await asyncio.wrap_future(future)
    return await runner._run_function(not is_reader, fetch_computed_result, value)


def start_fetch(value: object) -> Future[object]:
    """Blocks until `value` is fetched, or until its reader waits for the caller's event loop."""
    if not READER_TYPES.contains_type(type(value)):
        future = Future[object]()
        try:
            future.set_result(fetch_query_result(value))
        except Exception as error:
            future.set_exception(error)
        return future
    executor = ThreadPoolExecutor(1, "stripecache")
    thread_id = executor.submit(threading.get_ident).result()
    future = executor.submit(contextvars.copy_context().run, fetch_query_result, value)
    try:
        wait_for_reader(future, thread_id)
    finally:
        executor.shutdown(wait=False)
    return future


def wait_for_reader(future: Future[object], thread_id: int) -> None:
    """Returns when `future` is done, or when its thread may be waiting for the caller."""
    clock_id, cpu_time_ns = time.pthread_getcpuclockid(thread_id), None
    while wait([future], READER_CHECK_INTERVAL_SECONDS).not_done:
        # Queues, events and futures wait in `threading`. DuckDB does so only to read a file.
        packages = [name.partition(".")[0] for name in get_stack_modules(thread_id)]
        previous_time_ns, cpu_time_ns = cpu_time_ns, time.clock_gettime_ns(clock_id)
        # SimpleQueue.get has no frame. Unlike dict.get, it can last for an interval.
        is_in_queue = cpu_time_ns == previous_time_ns and get_called_method(thread_id) == "get"
        if (packages[:1] == ["threading"] or is_in_queue) and "fsspec" not in packages:
            return
