"""The record of what a call did to a local path or to a file in the cache."""

import enum
import os
from collections.abc import Iterable
from typing import Any, NamedTuple

from stripecache import _native

AT_FDCWD = -100


class Kind(enum.IntEnum):
    """FileKind in file_access.h."""

    MISSING = 0
    FILE = 1
    UNREADABLE = 2
    DIRECTORY = 3
    OTHER = 4


class Operation(enum.IntEnum):
    """FileOperation in file_access.h, followed by those that only Python records."""

    READ = 0
    STAT = 1
    TEST_EXISTENCE = 2
    LIST = 3
    RESOLVE = 4
    GET_WORKING_DIRECTORY = 5
    CHANGE_WORKING_DIRECTORY = 6
    REPLACE = 7
    MAKE_DIRECTORY = 8
    REMOVE = 9
    OPEN = 10
    LINK = 11
    MATCH_PATTERN = 12
    STAT_DIRECTORY = 13


WRITES = frozenset({Operation.REPLACE, Operation.MAKE_DIRECTORY, Operation.REMOVE})
LISTINGS = frozenset({Operation.LIST, Operation.MATCH_PATTERN})


class Origin(enum.Enum):
    CALL = enum.auto()  # The call's own thread or task.
    LIBRARY_THREAD = enum.auto()  # A thread that a compiled library started, for any caller.
    PYTHON_THREAD = enum.auto()  # A thread or task that may work for the call.
    OTHER_CALL = enum.auto()


class FileStatus(NamedTuple):
    kind: int
    size: int = 0
    version: int | str = 0  # The modification time in nanoseconds, or the version in the cache.
    change_time_ns: int = 0
    inode: int = 0
    device: int = 0

    def is_same_file(self, other: "FileStatus") -> bool:
        """A worker on another host has another device number for a shared file system."""
        return self[:-1] == other[:-1]


class FileAccess(NamedTuple):
    operation: Operation
    path: str
    working_directory: str  # Empty unless `path` is relative.
    real_path: str
    status: FileStatus  # From before the operation.
    entries: frozenset[str]  # Of a listing. A null character or a slash ends an entry's name.
    time_ns: int
    origin: Origin = Origin.CALL
    is_by_user: bool = False  # A library also tests the paths that it is about to write.

    def get_absolute_path(self) -> str:
        return os.path.join(self.working_directory, self.path)


class FileLog:
    """Keeps the first of the accesses that repeat. Thread-safe."""

    def __init__(self) -> None:
        self.accesses_by_key: dict[object, FileAccess] = {}

    def add_accesses(self, accesses: Iterable[FileAccess]) -> None:
        for access in accesses:
            time_ns = access.status.change_time_ns if access.operation is Operation.REPLACE else 0
            key = *access[:4], access.status.kind, time_ns, access.origin, access.is_by_user
            if self.accesses_by_key.setdefault(key, access).time_ns > access.time_ns:
                self.accesses_by_key[key] = access

    def list_accesses(self) -> list[FileAccess]:
        return sorted(self.accesses_by_key.copy().values(), key=lambda access: access.time_ns)


def convert_native_access(fields: tuple[Any, ...]) -> FileAccess:
    operation, path, directory, real_path, status, entries, time_ns = fields
    details = FileStatus(*status), frozenset(entries), time_ns
    return FileAccess(Operation(operation), path, directory, real_path, *details)


def describe_local_access(
    operation: Operation, path: str | bytes, descriptor: int = AT_FDCWD, open_flags: int = 0
) -> list[FileAccess]:
    accesses = _native.describe_file_access(operation, descriptor, os.fsencode(path), open_flags)
    return list(map(convert_native_access, accesses))
