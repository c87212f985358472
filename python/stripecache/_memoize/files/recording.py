"""Assigns the file accesses of all threads to the running memoized calls."""

import contextlib
import functools
import os
import re
import sys
import threading
from collections.abc import Callable, Iterator
from contextvars import ContextVar

from stripecache import _native
from stripecache._memoize.files.accesses import (
    WRITES,
    FileAccess,
    FileLog,
    Origin,
    convert_native_access,
)

# Libraries read these for their own needs. They differ between hosts that have the same versions.
LIBRARY_FILE_PATTERN = re.compile(
    r"/(site-packages|dist-packages|__pycache__|\.duckdb|\.ipython|\.aws|\.netrc)(/|$)"
    r"|/(dask-scratch-space|dask-worker-space|joblib_memmapping_folder)"
    r"|/share/(ca-certificates|fonts|locale|zoneinfo)(/|$)"
    r"|/(\.cache|\.config)/(fontconfig|matplotlib)(/|$)"
    r"|^/etc/(fonts|localtime|mime\.types|os-release|pki|ssl|timezone)(/|$)"
    rf"|^{re.escape(os.path.dirname(os.__file__))}(/|$)"
    rf"|^{re.escape(os.path.join(sys.prefix, 'ssl'))}/"
)


class FileRecorder:
    """Records the accesses of one computation, or of one task in a worker."""

    def __init__(self, log: FileLog, can_call: Callable[[object], bool] = lambda _: True) -> None:
        """`can_call` tells whether the computation's code can reach a memoized function."""
        self.log, self.can_call = log, can_call
        self.context_id = -1
        self.enclosing: tuple[FileRecorder, ...] = ()
        self.owns_all_threads = False  # Whether any other thread is one that the call started.
        self.cache_accesses: set[object] = set()  # Each would cost another request.

    def add_accesses(self, accesses: list[FileAccess], origin: Origin) -> None:
        if self.owns_all_threads:
            origin = Origin.CALL
        if origin is not Origin.CALL:
            accesses = [x._replace(origin=origin) for x in accesses]
        self.log.add_accesses(accesses)

    def start_recording(self) -> None:
        with recording_lock:
            _native.install_library_file_hooks()
            collect_library_accesses()
            active_recorders.append(self)
            _native.set_file_recording(True)

    def stop_recording(self) -> None:
        with recording_lock:
            collect_library_accesses()
            active_recorders.remove(self)
            _native.set_file_recording(bool(active_recorders))

    @contextlib.contextmanager
    def record_context(self) -> Iterator[None]:
        self.enclosing = enclosing_recorders.get()
        token = enclosing_recorders.set((*self.enclosing, self))
        self.context_id = _native.get_context_id()
        asyncio = sys.modules.get("asyncio")
        has_event_loop = asyncio and asyncio._get_running_loop()
        self.owns_all_threads = threading.active_count() == 1 and not has_event_loop
        self.start_recording()
        try:
            yield
        finally:
            self.stop_recording()
            # The garbage collector destroys an unfinished coroutine in another context.
            with contextlib.suppress(ValueError):
                enclosing_recorders.reset(token)


active_recorders: list[FileRecorder] = []  # Of all threads and tasks, the outermost first.
enclosing_recorders: ContextVar[tuple[FileRecorder, ...]] = ContextVar("recorders", default=())
is_paused: ContextVar[bool] = ContextVar("is_paused", default=False)
recording_lock = threading.RLock()
os.register_at_fork(after_in_child=recording_lock._at_fork_reinit)  # type: ignore[attr-defined]


@contextlib.contextmanager
def pause_recording(is_pause: bool = True) -> Iterator[None]:
    """What Python code reads meanwhile in this context is no input of any call."""
    token = is_paused.set(is_pause)
    try:
        yield
    finally:
        with contextlib.suppress(ValueError):  # As in record_context.
            is_paused.reset(token)


def find_enclosing_recorder() -> FileRecorder | None:
    return next((x for x in reversed(enclosing_recorders.get()) if x in active_recorders), None)


@functools.lru_cache(maxsize=4096)
def is_library_file(path: str) -> bool:
    return LIBRARY_FILE_PATTERN.search(path) is not None


def assign_accesses(accesses: list[FileAccess], owner: FileRecorder | None, origin: Origin) -> None:
    """A thread inherits no context, so without an `owner` it may work for any call."""
    accesses = [x for x in accesses if not is_library_file(x.get_absolute_path())]
    for recorder in active_recorders.copy():
        if owner is None or recorder is owner:
            recorder.add_accesses(accesses, Origin.CALL if owner else origin)
        elif recorder not in owner.enclosing:
            recorder.add_accesses([x for x in accesses if x.operation in WRITES], Origin.OTHER_CALL)


def record_accesses(accesses: list[FileAccess]) -> None:
    assign_accesses(accesses, find_enclosing_recorder(), Origin.PYTHON_THREAD)


def collect_library_accesses() -> None:
    """Runs before each change of `active_recorders`."""
    owners = {recorder.context_id: recorder for recorder in active_recorders}
    for context_id, fields in _native.take_library_file_accesses():
        origin = Origin.PYTHON_THREAD if context_id else Origin.LIBRARY_THREAD
        assign_accesses([convert_native_access(fields)], owners.get(context_id), origin)


def find_callers(function: object) -> list[FileRecorder]:
    """Returns the computations that can depend on the running call of a memoized function."""
    if recorder := find_enclosing_recorder():
        return [recorder]
    return [x for x in active_recorders.copy() if x.can_call(function)]


def report_to_callers(function: object, accesses: list[FileAccess]) -> None:
    if recorder := find_enclosing_recorder():
        recorder.log.add_accesses(accesses)
        return
    for recorder in find_callers(function):
        recorder.add_accesses(accesses, Origin.PYTHON_THREAD)
