"""Hashes the definitions, options and inputs that a worker must have in common with its caller."""

import contextlib
import importlib.util
import inspect
import multiprocessing
import sys
import uuid
from collections.abc import Iterable
from typing import Any

from stripecache._memoize.call_hasher import CallHasher
from stripecache._memoize.hashing.content_hash import compute_digest
from stripecache._memoize.hashing.definitions import UNBOUND
from stripecache._memoize.hashing.packages import identify_module
from stripecache._memoize.hashing.reference_hash import (
    MODULE_REFERENCE_PREFIX,
    normalize_module_name,
)
from stripecache._memoize.inference.duckdb_state import (
    DEFAULT_CONNECTION_NAME,
    DEFAULT_CONNECTION_USE,
    list_user_objects,
    read_duckdb_settings,
    read_initial_settings,
)
from stripecache._memoize.inference.library_options import (
    DISPLAY_OPTION_PATTERN,
    FORMATTING_NAMES,
    LOCAL_TIME_NAMES,
    PLOTTING_NAMES,
    WORKING_DIRECTORY_NAMES,
    ZARR_NAMES,
    read_library_options,
)
from stripecache._memoize.inference.observations import (
    ALL_NAMES,
    EnvironmentReader,
    HashScope,
    Observations,
    WorkerCheck,
)
from stripecache._memoize.inference.observed_inputs import (
    DEFINITION_PREFIX,
    ENVIRONMENT_PREFIX,
    VARIABLE_PREFIX,
    list_namespaces,
    read_input,
    resolve_reference,
)
from stripecache._memoize.inference.option_scopes import OPTION_SCOPES

OPTION_NAMES = {
    *FORMATTING_NAMES,
    *LOCAL_TIME_NAMES,
    *PLOTTING_NAMES,
    *WORKING_DIRECTORY_NAMES,
    *ZARR_NAMES,
    *OPTION_SCOPES,
}
MAX_STATE_COUNT = 64

LazyVariables = dict[tuple[int, str], dict[str, Any]]  # The namespace, by its id and the name.


def list_module_references(hasher: CallHasher, function: Any) -> tuple[str, ...]:
    """Returns the names through which a worker can reach the definitions in the key."""
    definitions: list[Any] = [entry.function for entry in hasher.user_functions]
    references = {
        f"{normalize_module_name(x.__module__)}:{x.__qualname__}"
        for x in definitions + hasher.user_classes
        if "<" not in x.__qualname__ and identify_module(x.__module__) is None
    }
    if function.__name__ not in hasher.used_names:  # It runs only in the caller.
        references.discard(f"{normalize_module_name(function.__module__)}:{function.__qualname__}")
    for name in hasher.used_names:
        if name.startswith(MODULE_REFERENCE_PREFIX):
            references.add(name.removeprefix(MODULE_REFERENCE_PREFIX))
    for entry in hasher.user_functions:
        for statement in entry.analysis.imports:
            with contextlib.suppress(ImportError):
                module = importlib.util.resolve_name(
                    "." * statement.level + statement.module,
                    entry.function.__globals__.get("__package__"),
                )
                if statement.from_names and identify_module(module) is None:
                    references.add(f"{module}:{'.'.join(statement.attributes)}")
    return tuple(sorted(references))


def find_lazy_variables(hasher: CallHasher) -> LazyVariables:
    namespaces = {id(x): x for x in list_namespaces(hasher)}
    return {x: namespaces[x[0]] for x in hasher.find_lazy_globals() if x[0] in namespaces}


def hash_or_randomize(value: object) -> bytes:
    try:
        return compute_digest(value)
    except (TypeError, RecursionError):
        return uuid.uuid4().bytes  # It equals no other digest.


def hash_options(scope: HashScope, used_names: frozenset[str]) -> frozenset[tuple[str, bytes]]:
    return frozenset(
        (name, hash_or_randomize(value))
        for name, value in read_library_options(OPTION_NAMES & used_names, list)
        if name not in scope.ignored_names
    )


def has_duckdb_settings(hasher: CallHasher) -> bool:
    """The first option with this name has the settings, and the variables that the code reads."""
    options = (value for name, value in hasher.library_options if name == DEFAULT_CONNECTION_NAME)
    if (settings := next(options, None)) is None:
        return False
    return settings != read_initial_settings(hasher.collect_strings())


def has_other_duckdb_state(check: WorkerCheck) -> bool:
    """A query of the default connection is safe only in a spawned worker that runs no task."""
    if check.has_duckdb_settings or "duckdb" not in sys.modules:
        return check.has_duckdb_settings
    dask_worker_class = getattr(sys.modules.get("distributed.worker"), "Worker", None)
    is_forked = multiprocessing.get_start_method(True) == "fork"
    return (
        any(x.state.executing_count for x in getattr(dask_worker_class, "_instances", ()))
        or is_forked
        or read_duckdb_settings([], uses_session=True) != read_initial_settings([])
        or bool(list_user_objects(sys.modules["duckdb"]))
    )


def make_worker_check(hasher: CallHasher) -> WorkerCheck:
    option_names = frozenset({*OPTION_NAMES, DEFAULT_CONNECTION_USE} & hasher.list_option_names())
    lazy_globals = frozenset(
        (str(namespace.get("__name__")), name)
        for (_, name), namespace in find_lazy_variables(hasher).items()
    )
    return WorkerCheck(
        "",
        hasher.scope,
        list_module_references(hasher, hasher.called_function),
        lazy_globals,
        option_names,
        hash_options(hasher.scope, option_names),
        has_duckdb_settings(hasher),
    )


def hash_names(hasher: CallHasher, names: Iterable[str]) -> bytes:
    """`names` are those of observed_inputs."""
    try:
        for name in names:
            hasher.write_named(name.removeprefix(DEFINITION_PREFIX), read_input(name))
        hasher.set_orders.clear()  # A spawned worker has its own hash seed.
        hasher.write_indirect_references()
    except (TypeError, ValueError, OSError, RecursionError):
        return uuid.uuid4().bytes
    return hasher.get_digest()


def is_loaded(reference: str) -> bool:
    """cloudpickle sends the definitions of __main__ by value, so a worker need not have them."""
    module = reference.partition(":")[0]
    if module != "__main__":
        return module in sys.modules
    main_name = getattr(getattr(sys.modules[module], "__spec__", None), "name", "")
    return (
        not main_name.endswith("popen_loky_posix") and resolve_reference(reference) is not UNBOUND
    )


def record_worker_inputs(check: WorkerCheck, observations: Observations) -> None:
    """The conditions of the result will have the caller's values of the inputs that a task read."""
    scope = check.scope
    names = {x for x in observations.inputs.copy() if not x.startswith(VARIABLE_PREFIX)}
    if (ALL_NAMES, None, EnvironmentReader.USER) in observations.environment:
        names.add(ENVIRONMENT_PREFIX + ALL_NAMES)
    names.update(
        f"{DEFINITION_PREFIX}{normalize_module_name(module)}:{name}"
        for module, name in observations.unpickled_names.copy()
        if module in sys.modules
        and identify_module(module) is None
        and scope.ignored_names.isdisjoint((name, f"{module}.{name}"))
    )
    for name in names.difference(DEFINITION_PREFIX + x for x in check.references):
        observations.worker_digests.add((scope, (name,), hash_names(CallHasher(scope), [name])))


class WorkerState:
    """A worker's definitions as they were before the tasks of one kind of call ran.

    The lazy globals and the lru_cache entries that only those tasks have set do not count.
    """

    def __init__(self, check: WorkerCheck) -> None:
        self.check = check
        self.digests: dict[tuple[str, ...], bytes] = {}  # By the names that were loaded.
        self.lazy_variables: LazyVariables = {}
        self.untracked_entries: dict[Any, Any] = {}  # By the wrapper of each lru_cache.
        self.parameterized_names: set[str] = set()  # A function with parameters assigns them.
        self.initializer_inputs = Observations()  # Of the tasks that initialized something.
        self.lazy_names: list[str] = []  # Of the values in lazy_digest.
        self.lazy_digest = hash_or_randomize([])
        self.is_reusable = True
        self.fingerprint = self.read_fingerprint()
        self.start_call(check)

    def start_call(self, check: WorkerCheck) -> None:
        self.call_id = check.call_id
        self.initial_modules = frozenset(sys.modules)
        options = hash_options(check.scope, check.option_names)
        names = {name for name, _ in options ^ check.options}
        # A script often sets these for its own output, and a spawned worker has the defaults.
        self.missing_display_options = set(filter(DISPLAY_OPTION_PATTERN.match, names))
        self.missing_display_options -= {name for name, _ in options}
        self.different_options = sorted(names - self.missing_display_options)
        if DEFAULT_CONNECTION_USE in check.option_names and has_other_duckdb_state(check):
            self.different_options.append(DEFAULT_CONNECTION_NAME)

    def read_lazy_values(self) -> list[tuple[str, object]]:
        values = ((name, x.get(name)) for (_, name), x in self.lazy_variables.items())
        return [(name, value) for name, value in values if value is not None]

    def read_fingerprint(self) -> object:
        counts = ((x, x.cache_info()) for x in self.untracked_entries)
        return (
            [(name, id(value)) for name, value in self.read_lazy_values()],
            [(x, count.misses, count.currsize) for x, count in counts if count.misses],
        )

    def hash_definitions(self, names: tuple[str, ...]) -> bytes:
        """A module that a task imported can have been initialized before it is first hashed."""
        for module, name in self.check.lazy_globals:
            if module in sys.modules and module not in self.initial_modules:
                namespace = vars(sys.modules[module])
                self.lazy_variables[id(namespace), name] = namespace
        hasher = CallHasher(self.check.scope)
        hasher.lazy_globals = set(self.lazy_variables)
        hasher.untracked_entries = self.untracked_entries
        digest = hash_names(hasher, names)
        self.lazy_variables |= find_lazy_variables(hasher)
        for function, analysis, *_ in hasher.user_functions:
            if any(inspect.getargs(function.__code__)):
                self.parameterized_names |= analysis.assigned_names
        new_caches = {
            wrapper: list[object]()
            for wrapper, entries in self.untracked_entries.items()
            if entries and wrapper.__module__ in sys.modules.keys() - self.initial_modules
        }
        self.untracked_entries |= new_caches
        return self.hash_definitions(names) if new_caches else digest

    def report_definitions(self, observations: Observations, can_reuse: bool = True) -> None:
        names = tuple(DEFINITION_PREFIX + x for x in self.check.references if is_loaded(x))
        digest = self.digests.get(names) if can_reuse else None
        digest = digest or self.hash_definitions(names)
        self.digests.setdefault(names, digest)
        observations.worker_digests.add((self.check.scope, names, digest))

    def start_task(self, observations: Observations) -> None:
        self.report_definitions(observations)
        self.fingerprint = self.read_fingerprint()
        observations.merge_from(self.initializer_inputs)
        observations.missing_display_options |= self.missing_display_options
        if self.different_options:
            observations.worker_errors.add(f"a worker has other {self.different_options}")

    def finish_task(self, observations: Observations, has_draws: bool) -> None:
        self.report_definitions(observations)  # The task may have imported more modules.
        if (fingerprint := self.read_fingerprint()) != self.fingerprint:
            self.fingerprint = fingerprint
            self.initializer_inputs.merge_from(observations)
            values = self.read_lazy_values()
            if has_draws or any(name in self.parameterized_names for name, _ in values):
                self.is_reusable = False
            elif [name for name, _ in values] != self.lazy_names:
                self.lazy_names = [name for name, _ in values]
                self.lazy_digest = hash_or_randomize(values)

    def resume_state(self, check: WorkerCheck) -> bool:
        """Returns False if other code has changed the state since the last task."""
        if self.read_fingerprint() != self.fingerprint:
            return False
        if check.call_id == self.call_id:
            return True
        self.start_call(check)
        return (
            self.is_reusable
            and hash_or_randomize(self.read_lazy_values()) == self.lazy_digest
            and all(self.hash_definitions(x) == digest for x, digest in self.digests.items())
        )


worker_states: dict[WorkerCheck, WorkerState] = {}


def get_worker_state(check: WorkerCheck) -> WorkerState:
    key = check._replace(call_id="")
    state = worker_states.pop(key, None)
    worker_states[key] = state if state and state.resume_state(check) else WorkerState(check)
    if len(worker_states) > MAX_STATE_COUNT:
        del worker_states[next(iter(worker_states))]
    return worker_states[key]
