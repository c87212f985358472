"""Checks the code, the variables and the generators of processes that work for a memoized call.

pickle sends a function by name, and a worker can have another version of its module. Each task of a
pool therefore returns a report together with its result.
"""

import contextlib
import functools
import importlib
import os
import sys
import threading
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

from stripecache._memoize.call_hasher import CallHasher
from stripecache._memoize.files.accesses import FileLog
from stripecache._memoize.files.recording import FileRecorder, pause_recording, report_to_callers
from stripecache._memoize.inference.dask_workers import DaskCheck, finish_dask_call, start_dask_call
from stripecache._memoize.inference.global_generators import GENERATORS, DrawObserver
from stripecache._memoize.inference.observations import (
    WORKERS_NAME,
    CallObserver,
    EnvironmentReader,
    Observations,
    WorkerCheck,
    find_observers,
    has_failed,
    record_worker_error,
    wrap_method,
    wrapped_methods,
)
from stripecache._memoize.inference.observed_inputs import DEFINITION_PREFIX
from stripecache._memoize.inference.text_references import find_environment_variables
from stripecache._memoize.inference.worker_state import (
    get_worker_state,
    hash_names,
    record_worker_inputs,
)

EXECUTOR_MODULES = (
    "concurrent.futures.process",
    "joblib.externals.loky.process_executor",
    "loky.process_executor",
)
# The processes of these run no code of the user outside of checked tasks.
SERVER_MODULES = "distributed.process", "multiprocessing.managers", "multiprocessing.pool"
SAMPLING_NAMES = frozenset({"random", "rvs", "sample"})
SEEDING_NAMES = frozenset({"seed", "set_random_seed"})


class WorkerObserver(CallObserver):
    """Observes a call or a task, together with the tasks that it sends to other processes."""

    def __init__(
        self, check: WorkerCheck, file_log: FileLog, hasher: CallHasher | None = None
    ) -> None:
        """`hasher` has the key of the call, and is None in a worker."""
        super().__init__(check)
        self.hasher = hasher or CallHasher(check.scope)
        self.file_recorder = FileRecorder(file_log, self.hasher.can_call)
        self.draw_observer = DrawObserver(check.scope.ignored_names)
        self.dask_clients: set[Any] = set()
        self.dask_lock = threading.RLock()  # No task may start before the workers are prepared.

    @contextlib.contextmanager
    def observe_call(self) -> Iterator[None]:
        install_worker_hooks()
        observers_by_id[self.check.call_id] = self
        try:
            with (
                self.observe_inputs(),
                self.draw_observer.observe_draws(),
                self.file_recorder.record_context(),
            ):
                try:
                    yield
                except Exception:
                    self.check_dask_clients()  # Otherwise the workers would keep observing.
                    raise
                self.check_dask_clients()
        finally:
            del observers_by_id[self.check.call_id]

    def check_dask_clients(self) -> None:
        for client in self.dask_clients.copy():
            self.check_dask_workers(client)

    def make_dask_check(self) -> DaskCheck:
        references = tuple(x for x in self.check.references if not x.startswith("__main__:"))
        names = self.hasher.used_names
        return DaskCheck(
            self.check._replace(references=references),
            can_sample=not SAMPLING_NAMES.isdisjoint(names),
            can_seed=not SEEDING_NAMES.isdisjoint(names),
        )

    def prepare_dask_workers(self, client: Any) -> None:
        # On the client's loop, waiting would block the request of the lock's owner.
        with contextlib.nullcontext() if client.asynchronous else self.dask_lock:
            if client not in self.dask_clients:
                self.dask_clients.add(client)
                self.run_in_dask_workers(client, start_dask_call)

    def run_in_dask_workers(self, client: Any, function: Callable[[DaskCheck], Any]) -> list[Any]:
        errors = self.observations.worker_errors
        if client.asynchronous:
            errors.add("the workers of an asynchronous Dask client cannot be checked")
            return []
        try:
            with pause_recording():
                return list(client.run(function, self.make_dask_check()).values())
        except Exception as error:  # A worker can raise any exception, or lack this package.
            errors.add(f"the Dask workers cannot be checked ({error!r})")
            return []

    def check_dask_workers(self, client: Any) -> None:
        self.dask_clients.discard(client)
        names = self.hasher.used_names
        for observations, file_log, environment in self.run_in_dask_workers(
            client, finish_dask_call
        ):
            self.file_recorder.log.add_accesses(file_log.list_accesses())
            self.observations.merge_from(observations)
            if "environ" in names:
                named = find_environment_variables(
                    self.hasher.collect_strings(), names, environment
                )
                self.observations.environment.update(
                    (name, environment.get(name), EnvironmentReader.USER)
                    for name in named + self.hasher.environment_names
                )

    def explain_worker_state(self, has_formatted_result: Callable[[], bool]) -> str | None:
        """Returns why a result that other processes helped to compute must not be stored."""
        reasons = sorted(self.observations.worker_errors.copy())
        if (options := self.observations.missing_display_options) and has_formatted_result():
            reasons.append(f"a worker lacks {sorted(options)}")
        for scope, names, digest in self.observations.worker_digests.copy():
            # The call may have initialized this process's definitions too.
            hashers = CallHasher(scope, self.hasher), CallHasher(scope)
            if names and all(hash_names(hasher, names) != digest for hasher in hashers):
                owners = sorted(
                    {x.removeprefix(DEFINITION_PREFIX).partition(":")[0] for x in names}
                )
                reasons.append(f"a worker has other code or values in {owners}; restart it")
                break
        if not reasons:
            return None
        return (
            f"{reasons[0]}; if other processes run the same code on the same inputs, pass "
            f"ignore=[{WORKERS_NAME!r}] to memoize"
        )


observers_by_id: dict[str, WorkerObserver] = {}  # A forked worker inherits these.


class TaskReport(NamedTuple):
    call_id: str
    task_id: bytes
    observations: Observations
    file_log: FileLog
    drawn_generators: list[str]


def record_reports(reports: list[TaskReport], result: object) -> object:
    for report in reports:
        if observer := observers_by_id.get(report.call_id):
            observer.observations.merge_from(report.observations)
            observer.file_recorder.log.add_accesses(report.file_log.list_accesses())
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
    observer = WorkerObserver(check, file_log := FileLog())
    report = TaskReport(check.call_id, task_id, observer.observations, file_log, [])
    state = None
    # A process that the call forked has the call's own code, variables and seeds.
    if parent := observers_by_id.get(check.call_id):
        observer.draw_observer.reseeded_generators |= parent.draw_observer.reseeded_generators
    else:
        state = get_worker_state(check)
        state.start_task(report.observations)
    with observer.observe_call(), pause_recording(False):
        yield report
    report_to_callers(None, file_log.list_accesses())  # The task can have several checks.
    if state:
        record_worker_inputs(check, observer.observations)
        state.finish_task(report.observations, observer.draw_observer.has_used_generator())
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
    with pause_recording(), contextlib.ExitStack() as stack:
        reports = [stack.enter_context(observe_task(check, task_id)) for check in checks]
        result = function(*arguments, **keywords)
    return ReportedResult(reports, result)


def find_checking_observers() -> list[CallObserver]:
    return [x for x in find_observers() if WORKERS_NAME not in x.check.scope.ignored_names]


def make_checked_task(
    function: Any, observers: list[CallObserver], must_finish: bool = True
) -> Any:
    if not observers:
        return function
    task_id = os.urandom(16)
    for observer in observers if must_finish else ():
        observer.pending_task_ids.add(task_id)
    return functools.partial(run_checked_task, [x.check for x in observers], task_id, function)


def is_thread_pool(pool: object) -> bool:
    return isinstance(pool, sys.modules["multiprocessing.pool"].ThreadPool)


def submit_task(method: Any, executor: object, task: object, /, *values: Any, **named: Any) -> Any:
    """joblib submits from a thread without a context, which can work for any active call."""
    observers = find_checking_observers()
    is_ambiguous = len(observers) > 1
    task = make_checked_task(task, observers, must_finish=not is_ambiguous)
    future = method(executor, task, *values, **named)
    for observer in observers if is_ambiguous else ():
        observer.ambiguous_futures.add(future)
        future.add_done_callback(functools.partial(release_result, observer))
    return future


def release_result(observer: CallObserver, future: Any) -> None:
    if not has_failed(future):
        observer.ambiguous_futures.discard(future)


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


def prepare_dask_client(client: object) -> None:
    for observer in find_checking_observers():
        if isinstance(observer, WorkerObserver):
            observer.prepare_dask_workers(client)


def submit_dask_graph(method: Any, client: object, /, *values: Any, **named: Any) -> Any:
    prepare_dask_client(client)
    return method(client, *values, **named)


def run_joblib_tasks(method: Any, parallel: object, /, *values: Any, **named: Any) -> Any:
    """The Dask backend submits on the client's loop, where nothing can wait for the workers."""
    backend: Any = getattr(parallel, "_backend", None)
    if type(backend).__module__ == "joblib._dask":
        prepare_dask_client(backend.client)
    return method(parallel, *values, **named)


def close_dask_owner(method: Any, owner: object, /, *values: Any, **named: Any) -> Any:
    """`owner` is a client or a cluster."""
    for observer in list(observers_by_id.values()):
        for client in observer.dask_clients.copy():
            if owner is client or owner is client.cluster:
                observer.check_dask_workers(client)
    return method(owner, *values, **named)


def install_worker_hooks() -> None:
    with contextlib.suppress(RuntimeError):  # It is refused after the main thread has ended.
        importlib.import_module(EXECUTOR_MODULES[0])
    pool = importlib.import_module("multiprocessing.pool").Pool
    wrap_method(pool, "apply_async", apply_task)
    wrap_method(pool, "_guarded_task_generation", generate_tasks)
    wrap_method(sys.modules["multiprocessing.process"].BaseProcess, "start", start_process)
    for module in map(sys.modules.get, EXECUTOR_MODULES):
        wrap_method(getattr(module, "ProcessPoolExecutor", None), "submit", submit_task)
    parallel = getattr(sys.modules.get("joblib.parallel"), "Parallel", None)
    wrap_method(parallel, "__call__", run_joblib_tasks)
    client = getattr(sys.modules.get("distributed.client"), "Client", None)
    wrap_method(client, "_graph_to_futures", submit_dask_graph)
    wrap_method(client, "close", close_dask_owner)
    wrap_method(client, "shutdown", close_dask_owner)
    cluster = getattr(sys.modules.get("distributed.deploy.cluster"), "Cluster", None)
    wrap_method(cluster, "close", close_dask_owner)
