"""Checks the code, the variables and the generators of processes that work for a memoized call.

pickle sends a function by name, and a worker can have another version of its module. Each task of a
pool therefore returns a report together with its result.
"""

import contextlib
import functools
import importlib.util
import os
import sys
import uuid
from collections.abc import Callable, Iterable, Iterator
from typing import Any, NamedTuple

from stripecache._call_keys import CallHasher
from stripecache._definitions import UNBOUND
from stripecache._global_generators import GENERATORS, NUMPY_GENERATOR, DrawObserver
from stripecache._observations import (
    WORKERS_NAME,
    CallObserver,
    HashScope,
    Observations,
    WorkerCheck,
    find_observers,
    record_worker_error,
    wrap_method,
    wrapped_methods,
)
from stripecache._observed_inputs import resolve_reference
from stripecache._packages import identify_module
from stripecache._reference_hash import MODULE_REFERENCE_PREFIX, normalize_module_name

EXECUTOR_MODULES = (
    "concurrent.futures.process",
    "joblib.externals.loky.process_executor",
    "loky.process_executor",
)
# The processes of these run no code of the user outside of checked tasks.
SERVER_MODULES = "distributed.process", "multiprocessing.managers", "multiprocessing.pool"
SAMPLING_NAMES = frozenset({"random", "rvs", "sample"})

WorkerDigest = tuple[HashScope, tuple[str, ...], bytes]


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


def hash_references(scope: HashScope, references: Iterable[str]) -> bytes:
    hasher = CallHasher(scope)
    try:
        for reference in references:
            hasher.write_named(reference, resolve_reference(reference))
        hasher.write_indirect_references()
    except (TypeError, RecursionError):
        return uuid.uuid4().bytes  # It equals no other digest.
    return hasher.get_digest()


@functools.lru_cache(maxsize=64)
def hash_once_per_call(check: WorkerCheck, references: tuple[str, ...]) -> WorkerDigest:
    return check.scope, references, hash_references(check.scope, references)


def hash_loaded_references(check: WorkerCheck) -> WorkerDigest:
    """cloudpickle sends the definitions of __main__ by value, so a worker need not have them."""
    loaded = (
        x
        for x in check.references
        if x.partition(":")[0] in sys.modules
        and not (x.startswith("__main__:") and resolve_reference(x) is UNBOUND)
    )
    return hash_once_per_call(check, tuple(loaded))


class WorkerObserver(CallObserver):
    """Observes a call or a task, together with the tasks that it sends to other processes."""

    def __init__(self, scope: HashScope, references: tuple[str, ...]) -> None:
        super().__init__(scope, references)
        self.draw_observer = DrawObserver(scope.ignored_names)
        self.dask_clients: set[Any] = set()
        self.can_sample = False  # Whether the code names a way to draw, and none to seed.

    @contextlib.contextmanager
    def observe_call(self) -> Iterator[None]:
        install_worker_hooks()
        observers_by_id[self.check.call_id] = self
        try:
            with self.observe_inputs(), self.draw_observer.observe_draws():
                yield
                for client in self.dask_clients.copy():
                    self.check_dask_workers(client)
        finally:
            del observers_by_id[self.check.call_id]

    def check_dask_workers(self, client: Any) -> None:
        self.dask_clients.discard(client)
        references = tuple(x for x in self.check.references if not x.startswith("__main__:"))
        if WORKERS_NAME in self.check.scope.ignored_names or not (references or self.can_sample):
            return
        errors = self.observations.worker_errors
        if client.asynchronous:
            errors.add("the workers of an asynchronous Dask client cannot be checked")
            return
        try:
            reports = client.run(inspect_dask_worker, self.check._replace(references=references))
        except Exception as error:  # A worker can raise any exception, or lack this package.
            errors.add(f"the Dask workers cannot be checked ({error!r})")
            return
        for digest, is_seeded in reports.values():
            self.observations.worker_digests.add(digest)
            if is_seeded and self.can_sample:
                errors.add("numpy.random has a seed in a Dask worker")

    def explain_worker_state(self) -> str | None:
        """Returns why a result that other processes helped to compute must not be stored."""
        reasons = sorted(self.observations.worker_errors.copy())
        for scope, references, digest in self.observations.worker_digests.copy():
            if references and hash_references(scope, references) != digest:
                modules = sorted({x.partition(":")[0] for x in references})
                reasons.append(f"a worker has other code or variables in {modules}; restart it")
                break
        if not reasons:
            return None
        return (
            f"{reasons[0]}; if other processes run the same code on the same inputs, pass "
            f"ignore=[{WORKERS_NAME!r}] to memoize"
        )


observers_by_id: dict[str, WorkerObserver] = {}  # A forked worker inherits these.


def inspect_dask_worker(check: WorkerCheck) -> tuple[WorkerDigest, bool]:
    is_seeded = (
        NUMPY_GENERATOR.name not in check.scope.ignored_names and NUMPY_GENERATOR.is_seeded()
    )
    return hash_loaded_references(check), is_seeded


class TaskReport(NamedTuple):
    call_id: str
    task_id: bytes
    observations: Observations
    drawn_generators: list[str]


def record_reports(reports: list[TaskReport], result: object) -> object:
    for report in reports:
        if observer := observers_by_id.get(report.call_id):
            observer.observations.merge_from(report.observations)
            observer.draw_observer.drawn_generators.update(
                GENERATORS[name] for name in report.drawn_generators
            )
            observer.pending_task_ids.discard(report.task_id)
    return result


class ReportedResult:
    """Unpickling it records the reports, and yields the task's own result."""

    def __init__(self, reports: list[TaskReport], result: object) -> None:
        self.arguments = reports, result

    def __reduce__(self) -> tuple[object, ...]:
        return record_reports, self.arguments


@contextlib.contextmanager
def observe_task(check: WorkerCheck, task_id: bytes) -> Iterator[TaskReport]:
    observer = WorkerObserver(check.scope, check.references)
    report = TaskReport(check.call_id, task_id, observer.observations, [])
    digests = report.observations.worker_digests
    # A process that the call forked has the call's own code, variables and seeds.
    if parent := observers_by_id.get(check.call_id):
        observer.draw_observer.reseeded_generators |= parent.draw_observer.reseeded_generators
    else:
        digests.add(hash_loaded_references(check))
    with observer.observe_call():
        yield report
    if not parent:  # The task may have imported more modules.
        digests.add(hash_loaded_references(check))
    report.drawn_generators.extend(x.name for x in observer.draw_observer.drawn_generators)
    if reason := observer.draw_observer.explain_seeded_draws():
        report.observations.worker_errors.add(f"in a worker, {reason}")


def run_checked_task(
    checks: list[WorkerCheck],
    task_id: bytes,
    function: Callable[..., object],
    /,
    *arguments: object,
    **keywords: object,
) -> ReportedResult:
    with contextlib.ExitStack() as stack:
        reports = [stack.enter_context(observe_task(check, task_id)) for check in checks]
        result = function(*arguments, **keywords)
    return ReportedResult(reports, result)


def find_checking_observers() -> list[CallObserver]:
    return [x for x in find_observers() if WORKERS_NAME not in x.check.scope.ignored_names]


def make_checked_task(function: Any, observers: list[CallObserver]) -> Any:
    if not observers:
        return function
    task_id = os.urandom(16)
    for observer in observers:
        observer.pending_task_ids.add(task_id)
    return functools.partial(run_checked_task, [x.check for x in observers], task_id, function)


def is_thread_pool(pool: object) -> bool:
    return isinstance(pool, sys.modules["multiprocessing.pool"].ThreadPool)


def submit_task(method: Any, executor: object, task: object, /, *values: Any, **named: Any) -> Any:
    return method(executor, make_checked_task(task, find_checking_observers()), *values, **named)


def apply_task(method: Any, pool: object, func: object, *values: Any, **named: Any) -> Any:
    """The parameter `func` has the name that it has in Pool.apply_async."""
    observers = [] if is_thread_pool(pool) else find_checking_observers()
    return method(pool, make_checked_task(func, observers), *values, **named)


def generate_tasks(method: Any, pool: object, *arguments: object) -> Iterator[object]:
    observers = [] if is_thread_pool(pool) else find_checking_observers()
    return (
        (job, index, make_checked_task(function, observers), *others)
        for job, index, function, *others in method(pool, *arguments)
    )


def start_process(method: Any, process: Any) -> Any:
    module = getattr(getattr(process, "_target", None), "__module__", None)
    executor = getattr(sys.modules.get(str(module)), "ProcessPoolExecutor", None)
    is_checked = module in EXECUTOR_MODULES and (executor, "submit") in wrapped_methods
    if not is_checked and module not in SERVER_MODULES:
        record_worker_error("the call started a process outside of a pool")
    install_worker_hooks()  # The call may have imported a module.
    return method(process)


def submit_dask_graph(method: Any, client: object, /, *values: Any, **named: Any) -> Any:
    for observer in find_observers():
        if isinstance(observer, WorkerObserver):
            observer.dask_clients.add(client)
    return method(client, *values, **named)


def close_dask_client(method: Any, client: object, /, *values: Any, **named: Any) -> Any:
    for observer in list(observers_by_id.values()):
        if client in observer.dask_clients:
            observer.check_dask_workers(client)
    return method(client, *values, **named)


def install_worker_hooks() -> None:
    with contextlib.suppress(RuntimeError):  # It is refused after the main thread has ended.
        importlib.import_module(EXECUTOR_MODULES[0])
    pool = importlib.import_module("multiprocessing.pool").Pool
    wrap_method(pool, "apply_async", apply_task)
    wrap_method(pool, "_guarded_task_generation", generate_tasks)
    wrap_method(sys.modules["multiprocessing.process"].BaseProcess, "start", start_process)
    for module in map(sys.modules.get, EXECUTOR_MODULES):
        wrap_method(getattr(module, "ProcessPoolExecutor", None), "submit", submit_task)
    client = getattr(sys.modules.get("distributed.client"), "Client", None)
    wrap_method(client, "_graph_to_futures", submit_dask_graph)
    wrap_method(client, "close", close_dask_client)
