"""Records the inputs that a memoized call reads while it runs, and that its code does not show."""

import contextlib
import dataclasses
import dis
import enum
import functools
import os
import re
import sys
import threading
import uuid
from collections.abc import Callable, Iterator
from concurrent.futures import Future
from contextvars import ContextVar
from types import CodeType
from typing import Any, NamedTuple, Self

from stripecache._memoize.files import python_hooks
from stripecache._memoize.files.conditions import DIRECTORY_NAME
from stripecache._memoize.hashing.packages import identify_namespace, is_own_namespace
from stripecache._memoize.inference.pandas_scopes import find_local_names

ALL_NAMES = "*"
# Names for memoize's `ignore`. The first is also that of an input, like DIRECTORY_NAME.
ARGUMENTS_NAME = "sys.argv"
WORKERS_NAME = "multiprocessing"
PROGRAM_NAME = "sys.argv.0"  # Another input, which `ignore` covers with ARGUMENTS_NAME.
ARGUMENT_PARSERS = frozenset({"argparse", "optparse"})  # Their results can contain sys.argv[0].
# These read the environment on behalf of their caller.
ENVIRONMENT_ACCESSORS = frozenset(
    {"_collections_abc", "collections", "collections.abc", "copy", "os", "posixpath", "string"}
)
# These start the workers of pools, and pass sys.argv to them.
SPAWNING_MODULE_PATTERN = re.compile(r"multiprocessing\.\w+|.*\bloky\.backend\.\w+")
# These start a process on behalf of their caller.
SYSTEM_WRAPPER_PATTERN = re.compile(
    r"(asyncio|os|subprocess)(\.\w+)?"
    r"|concurrent\.futures\.\w+|joblib\.(_utils|parallel)|multiprocessing\.pool|threading"
)
# These call the user's tasks.
TASK_RUNNERS = (
    "dask._task_spec",
    "dask.bag.core",
    "pandas.core.algorithms",
    "pandas.core.apply",
    f"{__package__}.worker_checks",
)
# Matches a command in which any word is an interpreter or a script.
PYTHON_COMMAND_PATTERN = re.compile(r"""((?<![\w.-])(i?python|pypy)[\d.]*|\.py)([\s;&|)"']|$)""")
MAX_EXPRESSION_LENGTH = 64 * 1024


class EnvironmentReader(enum.Enum):
    USER = enum.auto()
    LIBRARY = enum.auto()
    LIBRARY_WITH_ARGUMENT = enum.auto()  # Other code passed os.environ to it.


class HashScope(NamedTuple):
    """The options of a memoized function that determine the digest of a value."""

    address: str
    is_async: bool
    ignored_names: frozenset[str]


class WorkerCheck(NamedTuple):
    """Tells another process which definitions and options must equal those of the caller."""

    call_id: str
    scope: HashScope
    references: tuple[str, ...]  # Such as "features:Model.predict".
    lazy_globals: frozenset[tuple[str, str]]  # The module and name of those that are still None.
    option_names: frozenset[str]  # The used names that select options.
    options: frozenset[tuple[str, bytes]]  # The name and digest of those that are not the default.
    has_duckdb_settings: bool  # Whether the caller has changed those of the default connection.


@dataclasses.dataclass
class Observations:
    inputs: set[str] = dataclasses.field(default_factory=set)  # As observed_inputs names them.
    # Each name with its value at the time of the read.
    environment: set[tuple[str, str | None, EnvironmentReader]] = dataclasses.field(
        default_factory=set
    )
    # Each source with the names in it that are known to be no globals.
    expressions: set[tuple[str, frozenset[str]]] = dataclasses.field(default_factory=set)
    unpickled_names: set[tuple[str, str]] = dataclasses.field(default_factory=set)
    # The names of definitions or inputs, and their digest in a worker.
    worker_digests: set[tuple[HashScope, tuple[str, ...], bytes]] = dataclasses.field(
        default_factory=set
    )
    worker_errors: set[str] = dataclasses.field(default_factory=set)
    missing_display_options: set[str] = dataclasses.field(default_factory=set)  # In a worker.

    def merge_from(self, other: Self) -> None:
        for name, entries in vars(other).items():
            vars(self)[name].update(entries)

    def remove_ignored(self, names: frozenset[str]) -> None:
        self.inputs -= names | {PROGRAM_NAME} if ARGUMENTS_NAME in names else names
        self.environment -= {
            x for x in self.environment.copy() if x[0] in names or "os.environ" in names
        }
        if WORKERS_NAME in names:
            self.worker_digests.clear()
            self.worker_errors.clear()
            self.missing_display_options.clear()


def has_failed(future: Future[Any]) -> bool:
    return future.done() and not future.cancelled() and future.exception() is not None


class CallObserver:
    def __init__(self, check: WorkerCheck) -> None:
        self.check = check._replace(call_id=uuid.uuid4().hex)
        self.observations = Observations()
        self.pending_task_ids: set[object] = set()
        self.ambiguous_futures: set[Future[Any]] = set()  # Their tasks can be another call's.

    def has_unreported_task(self) -> bool:
        return bool(self.pending_task_ids) or any(map(has_failed, self.ambiguous_futures.copy()))

    def start_observing(self) -> None:
        with activation_lock:
            install_hooks()
            is_first_call = not active_calls
            active_calls.add(self)
            if is_first_call:
                hide_arguments()
            elif "argv" in vars(sys):
                # Another call assigned it, and may delete it again. No read is observed meanwhile.
                self.observations.inputs.update((ARGUMENTS_NAME, PROGRAM_NAME))

    def stop_observing(self) -> None:
        with activation_lock:
            active_calls.discard(self)
            if not active_calls:
                restore_arguments()

    @contextlib.contextmanager
    def observe_inputs(self) -> Iterator[None]:
        """Afterwards, the calls that can depend on this one get its observations."""
        token = enclosing_calls.set((*enclosing_calls.get(), self))
        self.start_observing()
        try:
            yield
        finally:
            self.stop_observing()
            # The garbage collector destroys an unfinished coroutine in another context.
            with contextlib.suppress(ValueError):
                enclosing_calls.reset(token)
            if self.has_unreported_task():
                self.observations.worker_errors.add("a task of a worker failed or did not finish")
            self.observations.remove_ignored(self.check.scope.ignored_names)
            for observer in find_observers():
                observer.observations.merge_from(self.observations)


enclosing_calls: ContextVar[tuple[CallObserver, ...]] = ContextVar("enclosing_calls", default=())
active_calls: set[CallObserver] = set()  # Of all threads and tasks.
activation_lock = threading.RLock()
os.register_at_fork(after_in_child=activation_lock._at_fork_reinit)  # type: ignore[attr-defined]
wrapped_methods: dict[tuple[object, str], object] = {}  # The originals, by owner and name.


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
        method = wrapped_methods[owner, name] = getattr(owner, name)

        @functools.wraps(method)
        def call_observed(*arguments: object, **keywords: object) -> object:
            if active_calls:
                return call_method(method, *arguments, **keywords)
            return method(*arguments, **keywords)

        setattr(owner, name, call_observed)


def hide_arguments() -> None:
    """Moves sys.argv behind the module's __getattr__. Libraries reject a subclass of list."""
    if (arguments := vars(sys).get("argv")) is not None:
        vars(sys)["__getattr__"] = functools.partial(read_hidden_attribute, arguments)
        vars(sys).pop("argv", None)


def restore_arguments() -> None:
    if read_attribute := vars(sys).get("__getattr__"):
        vars(sys).setdefault("argv", read_attribute("argv"))
        del vars(sys)["__getattr__"]


@functools.lru_cache(maxsize=256)
def is_program_name_read(code: CodeType, offset: int) -> bool:
    """Returns whether [0] follows the instruction at `offset`, as in the messages of libraries."""
    following = [x for x in dis.get_instructions(code) if x.offset > offset][:2]
    is_subscript = any(x.opname == "BINARY_SUBSCR" or x.argrepr == "[]" for x in following[1:])
    return is_subscript and following[0].argrepr in ("", "0") and following[0].argval == 0


def read_hidden_attribute(arguments: list[str], name: str) -> list[str]:
    if name != "argv":
        raise AttributeError(f"module 'sys' has no attribute {name!r}")
    frame = sys._getframe(1)
    module = str(frame.f_globals.get("__name__"))
    is_own_read = is_own_namespace(frame.f_globals)
    if is_own_read or SPAWNING_MODULE_PATTERN.fullmatch(module):
        return arguments
    if not is_program_name_read(frame.f_code, frame.f_lasti):
        record_input(ARGUMENTS_NAME)
    elif module in ARGUMENT_PARSERS:
        record_input(PROGRAM_NAME)
    return arguments


def record_environment_read(name: str, value: str | None) -> None:
    frame: Any = sys._getframe(3)  # The caller of call_observed.
    code_names = frame.f_code.co_names
    while frame.f_back and frame.f_globals.get("__name__") in ENVIRONMENT_ACCESSORS:
        frame = frame.f_back
        code_names += frame.f_code.co_names
    if is_own_namespace(frame.f_globals):
        return
    if identify_namespace(frame.f_globals) is None:
        reader = EnvironmentReader.USER
    elif "environ" in code_names or "environb" in code_names:
        reader = EnvironmentReader.LIBRARY
    else:
        reader = EnvironmentReader.LIBRARY_WITH_ARGUMENT
    for observer in find_observers():
        observer.observations.environment.add((name, value, reader))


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
        text = os.fsdecode(source)  # type: ignore[arg-type]
        expression = text, find_local_names(text, sys._getframe(1).f_back)
        for observer in find_observers():
            observer.observations.expressions.add(expression)


def record_unpickled_name(module: str, name: str) -> None:
    for observer in find_observers():
        observer.observations.unpickled_names.add((module, name))


def is_called_by_user() -> bool:
    """Returns False if a library caused the running hook, other than as the task of a pool."""
    frame: Any = sys._getframe()
    while frame and (
        frame.f_globals is globals()
        or SYSTEM_WRAPPER_PATTERN.fullmatch(str(frame.f_globals.get("__name__")))
    ):
        frame = frame.f_back
    is_task = frame is None or frame.f_globals.get("__name__") in TASK_RUNNERS
    return is_task or identify_namespace(frame.f_globals) is None


def record_command(command: Any) -> None:
    """Other programs count as services, but Python can run another version of the user's code."""
    words = command if isinstance(command, (list, tuple)) else [command]
    if is_called_by_user():
        record_input(DIRECTORY_NAME)  # Its files are not observed.
        if PYTHON_COMMAND_PATTERN.search(" ".join(map(os.fsdecode, words))):
            record_worker_error("the call started a Python subprocess")


def record_fork() -> None:
    if not SPAWNING_MODULE_PATTERN.fullmatch(str(sys._getframe(2).f_globals.get("__name__"))):
        record_worker_error("the call used os.fork")


AUDIT_HANDLERS: dict[str, Callable[..., None]] = {
    **python_hooks.AUDIT_HANDLERS,
    "compile": record_expression,
    "os.fork": record_fork,
    "os.posix_spawn": lambda _, command, environment: record_command(command),
    "os.system": record_command,
    "pickle.find_class": record_unpickled_name,
    "subprocess.Popen": lambda _, command, *options: record_command(command),
}


def handle_audit_event(event: str, arguments: tuple[object, ...]) -> None:
    if active_calls and event in AUDIT_HANDLERS:
        AUDIT_HANDLERS[event](*arguments)


@functools.cache
def install_hooks() -> None:
    sys.addaudithook(handle_audit_event)
    wrap_method(type(os.environ), "__getitem__", read_environment_variable)
    wrap_method(type(os.environ), "__iter__", list_environment_variables)
    wrap_method(os.DirEntry, "stat", python_hooks.read_entry_status)
    python_hooks.install_file_hooks()
