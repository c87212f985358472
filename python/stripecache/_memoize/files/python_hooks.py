"""Records the paths that the interpreter opens, lists, tests and changes."""

import _imp
import contextlib
import functools
import os
import posix
import re
import sys
import urllib.parse
from collections.abc import Callable
from types import FrameType
from typing import Any

from stripecache import _native
from stripecache._memoize.files.accesses import (
    AT_FDCWD,
    WRITES,
    Kind,
    Operation,
    describe_local_access,
)
from stripecache._memoize.files.recording import is_paused, pause_recording, record_accesses
from stripecache._memoize.files.states import describe_directory_time
from stripecache._memoize.hashing.packages import identify_namespace

# These read code and the metadata of packages, which the key has, write logs or start workers.
UNRECORDED_MODULE_PATTERN = re.compile(
    r"_frozen_importlib|importlib\._bootstrap|importlib[._]metadata.*"
    r"|logging(\..*)?|mimetypes|stripecache\._memoize\.hashing.*|sysconfig"
    r"|multiprocessing\.spawn|.*loky\.backend\.spawn"
)
# These only make, test and remove paths that they own.
WRITING_FUNCTIONS = frozenset(
    {"tempfile._get_default_tempdir", "tempfile._mkstemp_inner", "tempfile.mkdtemp"}
    | {"tempfile.mkstemp", "os.makedirs", "shutil.rmtree"}
)
# Their callers are outside of the memoized call, and can be importing the module that makes it.
CALLING_FUNCTIONS = frozenset(
    {f"stripecache._memoize.memoized_calls.{name}" for name in ("await_result", "compute_result")}
    | {"stripecache._memoize.inference.worker_checks.run_checked_task"}
    | {"asyncio.events._run", "asyncio.runners.run"}
)
WRAPPER_MODULE = "stripecache._memoize.inference.observations"
# These access a path on behalf of their caller.
PATH_MODULE_PATTERN = re.compile(
    r"(genericpath|glob|linecache|os|pathlib|posixpath|tokenize)(\.\w+)?"
)
EXISTENCE_TESTS = frozenset(
    {"exists", "is_dir", "is_file", "is_symlink", "isdir", "isfile", "islink", "lexists"}
    | {"_joinrealpath", "realpath", "resolve"}
)
FILE_SYSTEM_LOOKUPS = frozenset({"exists", "info", "isdir", "isfile", "lexists", "size", "stat"})


def list_calling_frames() -> list[tuple[str, FrameType]]:
    """Returns the module name and the frame of each caller within the call, innermost first."""
    frames = []
    frame: FrameType | None = sys._getframe()
    while frame:
        module = str(frame.f_globals.get("__name__"))
        if f"{module}.{frame.f_code.co_name}" in CALLING_FUNCTIONS:
            break
        if frame.f_globals is not globals() and module != WRAPPER_MODULE:
            frames.append((module, frame))
        frame = frame.f_back
    return frames


@functools.lru_cache(maxsize=4096)
def is_unrecorded_module(module: str) -> bool:
    return UNRECORDED_MODULE_PATTERN.fullmatch(module) is not None


def is_lookup_by_user(frames: list[tuple[str, FrameType]]) -> bool:
    """Returns whether the user's code is asking an fsspec file system about a path."""
    method = ""
    for module, frame in frames:
        if module.partition(".")[0] not in ("fsspec", "genericpath", "stripecache"):
            return method in FILE_SYSTEM_LOOKUPS and identify_namespace(frame.f_globals) is None
        method = frame.f_code.co_name
    return False


def record_path(operation: Operation, path: Any, descriptor: Any = None, flags: int = 0) -> None:
    """Invalid arguments are left to the function that gets them."""
    if is_paused.get():
        return
    frames = list_calling_frames()
    if any(is_unrecorded_module(module) for module, _ in frames):
        return
    if operation is Operation.STAT and any(
        frame.f_code.co_name in EXISTENCE_TESTS and PATH_MODULE_PATTERN.fullmatch(module)
        for module, frame in frames[:3]
    ):
        operation = Operation.TEST_EXISTENCE
    try:
        descriptor = AT_FDCWD if descriptor in (None, -1) else descriptor
        accesses = describe_local_access(operation, os.fspath(path), descriptor, flags)
    except (TypeError, ValueError):
        return
    if any(f"{module}.{frame.f_code.co_name}" in WRITING_FUNCTIONS for module, frame in frames):
        accesses = [x for x in accesses if x.operation in WRITES]
    caller = next((x for module, x in frames if not PATH_MODULE_PATTERN.fullmatch(module)), None)
    if caller is None or identify_namespace(caller.f_globals) is None:
        accesses = [x._replace(is_by_user=True) for x in accesses]
        if operation is Operation.STAT and accesses and accesses[0].status.kind == Kind.DIRECTORY:
            with pause_recording(), contextlib.suppress(OSError):
                accesses.append(describe_directory_time(accesses[0]))
    elif is_lookup_by_user(frames):
        accesses = [x._replace(is_by_user=True) for x in accesses]
    elif any(module in ("inspect", "linecache") for module, _ in frames):
        return  # A library reads source code, as for a warning.
    record_accesses(accesses)


def record_listing(path: Any) -> None:
    if isinstance(path, int):
        record_path(Operation.LIST, os.curdir, path)
    else:
        record_path(Operation.LIST, path or os.curdir)


def record_scan(path: Any) -> None:
    """The entries of a descriptor do not name their directory, so each counts as examined."""
    record_listing(path)
    if isinstance(path, int):
        for name in _native.list_directory(os.fsencode(f"/proc/self/fd/{path}")):
            record_path(Operation.STAT, name, path)


def record_open(path: Any, mode: object, flags: int) -> None:
    """The event of os.open has no mode, and lacks the directory of a relative path."""
    if mode is not None:
        record_path(Operation.OPEN, path, None, flags)


def record_link(source: Any, target: Any, source_descriptor: int, target_descriptor: int) -> None:
    record_path(Operation.READ, source, source_descriptor)
    record_path(Operation.LINK, target, target_descriptor)


def record_rename(source: Any, target: Any, source_descriptor: int, target_descriptor: int) -> None:
    record_link(source, target, source_descriptor, target_descriptor)
    record_path(Operation.REMOVE, source, source_descriptor)


def record_database(name: Any) -> None:
    """Some builds link SQLite into the interpreter, whose imports are not redirected."""
    if isinstance(name, str) and name.startswith("file:"):
        name = urllib.parse.unquote(urllib.parse.urlsplit(name).path)
    if name != ":memory:":
        record_path(Operation.READ, name)


def read_entry_status(method: Callable[..., Any], entry: os.DirEntry[Any], **keywords: Any) -> Any:
    """Wraps DirEntry.stat, which calls neither os.stat nor an audit hook."""
    if entry.path != entry.name:  # See record_scan.
        record_path(Operation.STAT, entry.path)
    return method(entry, **keywords)


AUDIT_HANDLERS: dict[str, Callable[..., None]] = {
    "open": record_open,
    "os.chdir": lambda _: record_path(Operation.CHANGE_WORKING_DIRECTORY, os.curdir),
    "os.link": record_link,
    "os.listdir": record_listing,
    "os.mkdir": lambda path, _, descriptor: record_path(Operation.MAKE_DIRECTORY, path, descriptor),
    "os.remove": functools.partial(record_path, Operation.REMOVE),
    "os.rename": record_rename,
    "os.rmdir": functools.partial(record_path, Operation.REMOVE),
    "os.scandir": record_scan,
    "os.symlink": lambda _, path, descriptor: record_path(Operation.LINK, path, descriptor),
    "sqlite3.connect": record_database,
}


def record_builtin_call(
    operation: Operation, path: Any = None, flags: Any = 0, *others: object, **keywords: object
) -> None:
    record_path(operation, path, keywords.get("dir_fd"), flags)


# These have no audit event, or an incomplete one.
BUILTIN_OPERATIONS = {
    posix.access: Operation.TEST_EXISTENCE,
    posix.lstat: Operation.STAT,
    posix.open: Operation.OPEN,
    posix.readlink: Operation.RESOLVE,
    posix.stat: Operation.STAT,
}


@functools.cache
def install_file_hooks() -> None:
    """The caller passes the audit events in AUDIT_HANDLERS."""
    for function, operation in BUILTIN_OPERATIONS.items():
        _native.hook_builtin(function, functools.partial(record_builtin_call, operation))
    record_directory = functools.partial(record_path, Operation.GET_WORKING_DIRECTORY, os.curdir)
    _native.hook_builtin(posix.getcwd, record_directory)
    _native.hook_builtin(posix.getcwdb, record_directory)
    # It runs after the library of an extension module has been loaded.
    _native.hook_builtin(_imp.exec_dynamic, lambda _: _native.install_library_file_hooks())
