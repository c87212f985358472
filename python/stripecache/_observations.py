"""Records the inputs that a memoized call reads while it runs, and that its code does not show."""

import contextlib
import dataclasses
import functools
import os
import sys
import threading
import uuid
from collections.abc import Callable, Iterator
from contextvars import ContextVar
from typing import Any, NamedTuple, Self

from stripecache._packages import identify_namespace

ALL_NAMES = "*"
# Names for memoize's `ignore`. The first two are also those of inputs.
ARGUMENTS_NAME = "sys.argv"
DIRECTORY_NAME = "os.getcwd"
WORKERS_NAME = "multiprocessing"
# These read the environment on behalf of their caller.
ENVIRONMENT_ACCESSORS = frozenset(
    {"_collections_abc", "collections", "collections.abc", "copy", "os", "posixpath", "string"}
)
MAX_EXPRESSION_LENGTH = 64 * 1024


class HashScope(NamedTuple):
    """The options of a memoized function that determine the digest of a value."""

    address: str
    is_async: bool
    ignored_names: frozenset[str]


class WorkerCheck(NamedTuple):
    """Tells another process which definitions must equal those of the caller."""

    call_id: str
    scope: HashScope
    references: tuple[str, ...]  # Such as "features:Model.predict".


@dataclasses.dataclass
class Observations:
    inputs: set[str] = dataclasses.field(default_factory=set)  # As _observed_inputs names them.
    # Each name with its value at the time of the read, and whether the user's code read it.
    environment: set[tuple[str, str | None, bool]] = dataclasses.field(default_factory=set)
    expressions: set[str] = dataclasses.field(default_factory=set)
    unpickled_names: set[tuple[str, str]] = dataclasses.field(default_factory=set)
    # The references that a worker could resolve, and their digest there.
    worker_digests: set[tuple[HashScope, tuple[str, ...], bytes]] = dataclasses.field(
        default_factory=set
    )
    worker_errors: set[str] = dataclasses.field(default_factory=set)

    def merge_from(self, other: Self) -> None:
        for name, entries in vars(other).items():
            vars(self)[name].update(entries)

    def remove_ignored(self, names: frozenset[str]) -> None:
        self.inputs -= names
        self.environment -= {
            x for x in self.environment.copy() if x[0] in names or "os.environ" in names
        }
        if WORKERS_NAME in names:
            self.worker_digests.clear()
            self.worker_errors.clear()


class CallObserver:
    def __init__(self, scope: HashScope, references: tuple[str, ...]) -> None:
        self.check = WorkerCheck(uuid.uuid4().hex, scope, references)
        self.observations = Observations()
        self.pending_task_ids: set[object] = set()

    @contextlib.contextmanager
    def observe_inputs(self) -> Iterator[None]:
        """Afterwards, the calls that can depend on this one get its observations."""
        token = enclosing_calls.set((*enclosing_calls.get(), self))
        with activation_lock:
            install_hooks()
            active_calls.add(self)
            if type(sys.argv) is list:
                sys.argv = ObservedArguments(sys.argv)
        try:
            yield
        finally:
            with activation_lock:
                active_calls.discard(self)
                if not active_calls and type(sys.argv) is ObservedArguments:
                    sys.argv = sys.argv.update_original()
            # The garbage collector destroys an unfinished coroutine in another context.
            with contextlib.suppress(ValueError):
                enclosing_calls.reset(token)
            if self.pending_task_ids:
                self.observations.worker_errors.add("a task of a worker failed or did not finish")
            self.observations.remove_ignored(self.check.scope.ignored_names)
            for observer in find_observers():
                observer.observations.merge_from(self.observations)


enclosing_calls: ContextVar[tuple[CallObserver, ...]] = ContextVar("enclosing_calls", default=())
active_calls: set[CallObserver] = set()  # Of all threads and tasks.
activation_lock = threading.RLock()
os.register_at_fork(after_in_child=activation_lock._at_fork_reinit)  # type: ignore[attr-defined]
wrapped_methods: set[tuple[object, str]] = set()


def find_observers() -> list[CallObserver]:
    """A thread inherits no context, so code outside of all calls may work for any of them."""
    enclosing = [x for x in enclosing_calls.get() if x in active_calls]
    return enclosing[-1:] or list(active_calls)


def record_input(name: str) -> None:
    for observer in find_observers():
        observer.observations.inputs.add(name)


def record_worker_error(reason: str) -> None:
    for observer in find_observers():
        observer.observations.worker_errors.add(reason)


def wrap_method(owner: object, name: str, call_method: Callable[..., Any]) -> None:
    """During memoized calls, `call_method` gets the original method and its arguments."""
    with activation_lock:
        if (owner, name) in wrapped_methods or not hasattr(owner, name):
            return
        wrapped_methods.add((owner, name))
        method = getattr(owner, name)

        @functools.wraps(method)
        def call_observed(*arguments: object, **keywords: object) -> object:
            if active_calls:
                return call_method(method, *arguments, **keywords)
            return method(*arguments, **keywords)

        setattr(owner, name, call_observed)


class ObservedArguments(list[str]):
    """Replaces sys.argv during memoized calls."""

    def __init__(self, original: list[str]) -> None:
        super().__init__(original)
        self.original, self.initial_values = original, original.copy()

    def update_original(self) -> list[str]:
        if (values := list.copy(self)) != self.initial_values:
            self.original[:] = self.initial_values = values
        return self.original

    def __reduce__(self) -> tuple[type, tuple[list[str]]]:
        return list, (list.copy(self),)  # multiprocessing passes it to its workers.

    def __getitem__(self, index: Any) -> Any:
        if index != 0:  # Libraries read the name of the program for their messages.
            record_input(ARGUMENTS_NAME)
        return super().__getitem__(index)


def read_arguments(method: Callable[..., Any], *arguments: object) -> object:
    record_input(ARGUMENTS_NAME)
    return method(*arguments)


def record_environment_read(name: str, value: str | None) -> None:
    frame: Any = sys._getframe(3)  # The caller of call_observed.
    while frame.f_back and frame.f_globals.get("__name__") in ENVIRONMENT_ACCESSORS:
        frame = frame.f_back
    if frame.f_globals.get("__package__") != __package__:
        is_user_code = identify_namespace(frame.f_globals) is None
        for observer in find_observers():
            observer.observations.environment.add((name, value, is_user_code))


def read_environment_variable(method: Callable[..., Any], environment: object, name: Any) -> object:
    try:
        value = method(environment, name)
    except KeyError:
        record_environment_read(os.fsdecode(name), None)
        raise
    record_environment_read(os.fsdecode(name), os.fsdecode(value))
    return value


def list_environment_variables(method: Callable[..., Any], environment: object) -> object:
    record_environment_read(ALL_NAMES, None)
    return method(environment)


def record_expression(source: object, file_name: object) -> None:
    """pandas, Patsy and numexpr compile an expression, and look its names up in their caller."""
    is_short = isinstance(source, bytes) and len(source) <= MAX_EXPRESSION_LENGTH
    if is_short and str(file_name).startswith("<"):
        for observer in find_observers():
            observer.observations.expressions.add(os.fsdecode(source))  # type: ignore[arg-type]


def record_unpickled_name(module: str, name: str) -> None:
    for observer in find_observers():
        observer.observations.unpickled_names.add((module, name))


def record_opened_path(path: object, mode: object, flags: int) -> None:
    """`mode` is None for os.open, whose path can be relative to a descriptor."""
    is_read = mode is not None and flags & os.O_ACCMODE != os.O_WRONLY
    if is_read and isinstance(path, (str, bytes, os.PathLike)) and not os.path.isabs(path):
        record_input(DIRECTORY_NAME)


def record_fork() -> None:
    if not str(sys._getframe(2).f_globals.get("__name__")).startswith("multiprocessing."):
        record_worker_error("the call used os.fork")


AUDIT_HANDLERS: dict[str, Callable[..., None]] = {
    "compile": record_expression,
    "open": record_opened_path,
    "os.fork": record_fork,
    "pickle.find_class": record_unpickled_name,
}


def handle_audit_event(event: str, arguments: tuple[object, ...]) -> None:
    if active_calls and event in AUDIT_HANDLERS:
        AUDIT_HANDLERS[event](*arguments)


@functools.cache
def install_hooks() -> None:
    sys.addaudithook(handle_audit_event)
    wrap_method(type(os.environ), "__getitem__", read_environment_variable)
    wrap_method(type(os.environ), "__iter__", list_environment_variables)
    for name in "__add__", "__contains__", "__iter__", "__len__", "__repr__", "copy", "index":
        wrap_method(ObservedArguments, name, read_arguments)
