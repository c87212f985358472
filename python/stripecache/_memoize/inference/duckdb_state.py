"""Reads the state of DuckDB's default connection on which a query can depend."""

import contextlib
import functools
import os
import re
import sys
import threading
import time
from collections.abc import Collection, Iterator
from typing import Any

from stripecache._memoize.inference.held_locks import is_held_by_caller

DEFAULT_CONNECTION_NAME = "duckdb.default_connection"  # For memoize's `ignore`.
# In a hasher's used_names if code that does not ignore it can use the default connection.
DEFAULT_CONNECTION_USE = "<default connection>"
# There too, unless the code only opens cursors. These have their own session, and are thread-safe.
DEFAULT_SESSION_USE = "<default session>"
GENERATOR_NAME = "duckdb.random"  # For memoize's `ignore`.
# The SQL that draws from the session's generator. A sample can have a seed of its own.
DRAW_PATTERN = re.compile(
    r"\b(random|uuid|uuidv\d|gen_random_uuid)\s*\(|\b(using\s+sample|tablesample)\b"
    r"(?![\w\s%.()]{0,32}(repeatable|\(\s*(bernoulli|reservoir|system)\s*,))",
    re.IGNORECASE,
)
LOCK_TIMEOUT_SECONDS = 60
NESTED_LOCK_TIMEOUT_SECONDS = 0.05  # While the key holds another lock of the user.
# Counts as an object.
LOCKED_STATE = "the state that a lock or a queue can reserve for another thread"
MAX_PROBED_NAMES = 256  # For more, reading the catalog is faster.
# Such a database fails where another would load or download an extension.
ISOLATED_SETTINGS = {
    "autoinstall_known_extensions": False,
    "enable_external_access": False,
    "threads": 1,
}
# These differ between hosts, or affect only resources and diagnostics. All other settings count.
OMITTED_SETTING_PATTERN = re.compile(
    "allocator|cache|checkpoint|duckdb_api|extension|http_|log_|logging|memory|password|profil|"
    "progress|secret|streaming_buffer|temp_|thread|user"
)
FUNCTIONS_QUERY = "select distinct function_name from duckdb_functions() where internal"
# By the table function, which older versions may lack.
OBJECT_QUERIES = {
    "duckdb_tables": "table_name from {} where not internal",
    "duckdb_views": "view_name from {} where not internal and not (temporary and {is_replaced})",
    "duckdb_functions": "function_name from {} where not internal",
    # Each PIVOT leaves a type with a random name.
    "duckdb_types": "type_name from {} where not internal and not type_name ^@ '__pivot_enum_'",
    "duckdb_sequences": "sequence_name from {}",
    "duckdb_databases": "database_name from {} where not internal and database_name != 'memory'",
    "duckdb_prepared_statements": "name from {}",
    "duckdb_variables": "'$' || name from {}",
    "duckdb_settings": "name from {} where name = 'python_scan_all_frames' and value = 'true'",
}


session_lock = threading.RLock()  # Concurrent queries of one session end each other's results.
os.register_at_fork(after_in_child=session_lock._at_fork_reinit)  # type: ignore[attr-defined]


def read_column(connection: Any, query: str) -> set[str]:
    return {name for (name,) in connection.sql(query).fetchall()}


@functools.cache
def list_result_settings() -> list[str]:
    with sys.modules["duckdb"].connect() as connection:
        names = read_column(connection, "select name from duckdb_settings()")
    return sorted(name for name in names if not OMITTED_SETTING_PATTERN.search(name))


@functools.cache
def list_builtin_functions(extensions: frozenset[str] = frozenset()) -> set[str]:
    duckdb = sys.modules["duckdb"]
    with duckdb.connect(config={"autoinstall_known_extensions": False}) as connection:
        for extension in extensions:
            with contextlib.suppress(duckdb.Error):  # Its functions then count as the user's.
                connection.load_extension(extension)
        return read_column(connection, FUNCTIONS_QUERY)


def list_variable_names(strings: list[str]) -> list[str]:
    text = "\0".join(strings)
    return sorted(set(re.findall(r"\w+", text))) if "getvariable" in text.lower() else []


def read_settings(connection: Any, strings: list[str]) -> list[str]:
    """Includes the variables that `strings` read.

    Running a query would discard the connection's pending result, so this only binds one, whose
    column name contains the values.
    """
    values = [f"current_setting('{name}')" for name in list_result_settings()]
    for name in list_variable_names(strings):
        values += f"getvariable('{name}')", f"typeof(getvariable('{name}'))"
    query = f"from query('select 1 as x' || hex(row({', '.join(values)})::varchar))"
    return list(connection.sql(query).columns)


def read_duckdb_settings(strings: list[str], uses_session: bool) -> list[str]:
    duckdb = sys.modules["duckdb"]
    with contextlib.nullcontext(duckdb) if uses_session else duckdb.cursor() as connection:
        return read_settings(connection, strings)


def read_initial_settings(strings: list[str]) -> list[str]:
    with sys.modules["duckdb"].connect() as connection:
        return read_settings(connection, strings)


def list_loaded_extensions() -> frozenset[str]:
    """Uses a cursor, because the query fails if the file system is not accessible."""
    duckdb = sys.modules["duckdb"]
    with duckdb.cursor() as cursor, contextlib.suppress(duckdb.Error):
        query = "select extension_name from duckdb_extensions() where loaded"
        return frozenset(read_column(cursor, query))
    return frozenset()


def list_user_objects(connection: Any, replaced_views: Collection[str] = ()) -> set[str]:
    literals = ("'" + name.replace("'", "''") + "'" for name in ("", *replaced_views))
    is_replaced = f"lower(view_name) in ({', '.join(literals)})"
    builtin_functions = list_builtin_functions()
    queries = (
        "select " + query.format(f"{function}()", is_replaced=is_replaced)
        for function, query in OBJECT_QUERIES.items()
        if function in builtin_functions
    )
    # The catalog marks Python functions as internal, like those of extensions.
    functions = read_column(connection, FUNCTIONS_QUERY) - builtin_functions
    if functions:
        functions -= list_builtin_functions(list_loaded_extensions())
    return functions | read_column(connection, " union ".join(queries))


def list_database_objects() -> set[str]:
    """Omits the temporary and the uncommitted objects of the default session."""
    with sys.modules["duckdb"].cursor() as cursor:
        return list_user_objects(cursor)


acquisition_locks: dict[tuple[int, ...], Any] = {}  # By the ids of the user's locks.
os.register_at_fork(after_in_child=acquisition_locks.clear)


def acquire_locks(locks: list[Any]) -> contextlib.ExitStack:
    """Raises TimeoutError. The order in which other threads acquire `locks` is not known.

    So a lock that stays busy becomes the first of a new attempt, after the others are released.
    Calls with equal `locks` run one at a time, because different orders would block each other.
    Each attempt waits twice as long, because several locks can be busy most of the time.
    """
    deadline = time.monotonic() + LOCK_TIMEOUT_SECONDS
    nested_timeout = NESTED_LOCK_TIMEOUT_SECONDS
    with contextlib.ExitStack() as acquisition:
        if len(locks) > 1:
            key = tuple(map(id, locks))
            acquisition.push(acquire_locks([acquisition_locks.setdefault(key, threading.Lock())]))
        while True:
            with contextlib.ExitStack() as stack:
                for index, lock in enumerate(locks):
                    timeout = max(0, deadline - time.monotonic())
                    if not lock.acquire(timeout=min(timeout, nested_timeout) if index else timeout):
                        nested_timeout *= 2
                        locks = locks[index:] + locks[:index]
                        break
                    stack.callback(lock.release)
                else:
                    return stack.pop_all()
            if time.monotonic() >= deadline:
                raise TimeoutError


@contextlib.contextmanager
def lock_session(locks: Collection[Any]) -> Iterator[None]:
    """One of the user's `locks` may guard the session. Raises TimeoutError.

    DuckDB deadlocks if a thread binds a query while another thread's query scans a frame.
    """
    other_locks = [lock for lock in locks if not is_held_by_caller(lock)]
    with acquire_locks(other_locks), acquire_locks([session_lock]):
        yield


def read_default_connection(strings: list[str], replaced_views: Collection[str]) -> set[str]:
    """Returns the objects that read_duckdb_settings does not cover. Discards a pending result."""
    names = list_user_objects(sys.modules["duckdb"], replaced_views)
    return names - {f"${name}" for name in list_variable_names(strings)}


def format_macro_probe(catalog: str, name: str) -> str:
    return f'select {catalog}.main."{name}"(undeclared_parameter := 0)'


@functools.lru_cache(maxsize=256)
def can_probe_macros(names: frozenset[str]) -> bool:
    """Tries the probes on a private database. Looking up an extension's function would load it."""
    duckdb = sys.modules["duckdb"]
    with duckdb.connect(config=ISOLATED_SETTINGS) as connection:
        try:
            for name in names:
                with contextlib.suppress(duckdb.BinderException, duckdb.CatalogException):
                    connection.sql(format_macro_probe("memory", name))
        except duckdb.Error:
            return False
    return True


def probe_default_connection(strings: list[str], replaced_views: Collection[str]) -> Iterator[str]:
    """Yields the objects that queries made of `strings` can use. The probes keep a pending result.

    Any error but a catalog or binder error would abort the user's transaction. So these queries are
    not run, scan no Python variable, load no extension, and bind the body of no view or macro.
    """
    duckdb = sys.modules["duckdb"]
    text = "\0".join(strings)
    names = set(re.findall(r"\b[^\W\d]\w*", text))
    called_names = frozenset(re.findall(r"\b([^\W\d]\w*)\s*\(", text))
    if (
        len(names) > MAX_PROBED_NAMES
        or list_database_objects()  # A probe could reach an attached database.
        or (called_names and not can_probe_macros(called_names))
    ):
        yield from read_default_connection(strings, replaced_views)
        return
    for name in names:
        with contextlib.suppress(duckdb.BinderException, duckdb.CatalogException):
            schema = "memory.main." if name.lower() in replaced_views else ""
            duckdb.sql(f"from pragma_table_info('{schema}\"{name}\"')")
            yield name
    for name in called_names:
        for catalog in "memory", "temp":
            try:
                duckdb.sql(format_macro_probe(catalog, name))
            except (duckdb.BinderException, duckdb.CatalogException) as error:
                if not re.match(r".*(Macro|is a table function)", str(error)):
                    continue
            yield name
