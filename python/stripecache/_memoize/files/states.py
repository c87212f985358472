"""The states of a path that a stored result requires, and their comparison with the present.

A state is a JSON list that starts with the operation whose outcome it describes:

    [TEST_EXISTENCE, kind]
    [STAT, size, version]
    [READ, size, version]                                    for a file in the cache
    [READ, size, version, identity, sample size, digest]     for a local file
    [LIST or MATCH_PATTERN, digest of the entries]
    [RESOLVE, real path]
    [STAT_DIRECTORY, modification time]
"""

import functools
import glob
import hashlib
import os
import time
from collections.abc import Iterable
from typing import Any

from stripecache import _native
from stripecache._errors import Error
from stripecache._memoize.files.accesses import (
    LISTINGS,
    FileAccess,
    FileStatus,
    Kind,
    Operation,
    describe_local_access,
)
from stripecache._memoize.files.cache_files import (
    CacheAddresses,
    describe_cache_access,
    is_cache_path,
    list_cache_entries,
    read_cache_status,
)

State = list[Any]
FileCondition = tuple[str, list[State]]  # The path must have one of the states.

DIGEST_LENGTH = 32
HASH_BLOCK_SIZE = 1024 * 1024


def hash_entries(entries: Iterable[str]) -> str:
    return hashlib.sha256(ascii(sorted(entries)).encode()).hexdigest()[:DIGEST_LENGTH]


def format_identity(status: FileStatus) -> str:
    return f"{status.change_time_ns}.{status.inode}.{status.device}"


def read_local_status(path: str, must_be_settled: bool = False) -> FileStatus:
    return FileStatus(*_native.read_file_statuses([os.fsencode(path)], must_be_settled)[0])


@functools.lru_cache(maxsize=65536)
def hash_file(path: str, status: FileStatus, sample_size: int) -> str:
    """Hashes the first and last `sample_size` / 2 bytes. Raises OSError unless it has `status`."""
    read_local_status(path, must_be_settled=True)
    digest, head_size = hashlib.sha256(), min(status.size, sample_size // 2)
    with open(path, "rb", buffering=0) as file:
        for start, end in (0, head_size), (max(head_size, status.size - head_size), status.size):
            for offset in range(start, end, HASH_BLOCK_SIZE):
                digest.update(os.pread(file.fileno(), min(HASH_BLOCK_SIZE, end - offset), offset))
    if read_local_status(path) != status:
        raise OSError(f"{path!r} changed while it was hashed")
    return digest.hexdigest()[:DIGEST_LENGTH]


def match_pattern(pattern: str) -> frozenset[str]:
    return frozenset(glob.glob(pattern, recursive=True))


def describe_pattern_match(pattern: str) -> FileAccess:
    directory = "" if os.path.isabs(pattern) else os.getcwd()
    paths = pattern, directory, os.path.join(directory, pattern)
    details = FileStatus(Kind.DIRECTORY), match_pattern(pattern), time.time_ns()
    return FileAccess(Operation.MATCH_PATTERN, *paths, *details)


def describe_directory_time(access: FileAccess) -> FileAccess:
    """The status of a directory otherwise has no modification time."""
    status = FileStatus(Kind.DIRECTORY, version=os.stat(access.real_path).st_mtime_ns)
    return access._replace(operation=Operation.STAT_DIRECTORY, status=status)


class PathReader:
    """Reads the present state of local paths and of files in the cache, each once."""

    def __init__(self, addresses: CacheAddresses) -> None:
        self.addresses = addresses
        self.statuses: dict[str, FileStatus] = {}

    def load_local_statuses(self, paths: Iterable[str]) -> None:
        """Is faster than a read_status for each, and releases the GIL only once."""
        paths = [x for x in paths if x not in self.statuses and not is_cache_path(x)]
        statuses = _native.read_file_statuses(list(map(os.fsencode, paths)), False)
        self.statuses.update(zip(paths, map(FileStatus._make, statuses), strict=True))

    def read_status(self, path: str, operation: Operation) -> FileStatus:
        if is_cache_path(path):
            client, key = self.addresses.find_client(path)
            return read_cache_status(client._get_native(), operation, key)
        if path not in self.statuses:
            self.statuses[path] = read_local_status(path)
        return self.statuses[path]

    def list_entries(self, path: str, operation: Operation) -> frozenset[str]:
        if is_cache_path(path):
            client, prefix = self.addresses.find_client(path)
            return list_cache_entries(client._get_native(), prefix)
        if operation == Operation.MATCH_PATTERN:
            return match_pattern(path)
        return frozenset(_native.list_directory(os.fsencode(path)))

    def has_state(self, path: str, state: State) -> bool:
        operation = state[0]
        if operation == Operation.RESOLVE:
            return bool(os.path.realpath(path) == state[1])
        if operation == Operation.STAT_DIRECTORY:
            return bool(os.stat(path).st_mtime_ns == state[1])
        if operation in LISTINGS:
            return bool(hash_entries(self.list_entries(path, operation)) == state[1])
        status = self.read_status(path, operation)
        if operation == Operation.TEST_EXISTENCE:
            return bool(status.kind == state[1])
        if status.size != state[1] or status.version != state[2]:
            return False
        # A copy on another host has another identity, and so has a rewrite that kept the time.
        if len(state) == 3 or format_identity(status) == state[3]:
            return True
        return bool(hash_file(os.path.abspath(path), status, state[4]) == state[5])

    def meets_conditions(self, conditions: list[FileCondition]) -> bool:
        try:
            self.load_local_statuses(path for path, _ in conditions)
            return all(any(self.has_state(path, x) for x in states) for path, states in conditions)
        except (Error, LookupError, OSError, TypeError, ValueError):
            return False

    def describe_accesses(self, conditions: list[FileCondition]) -> list[FileAccess]:
        """Returns the accesses that a computation with these conditions would make now."""
        accesses = []
        for path, states in conditions:
            for operation in {Operation(state[0]) for state in states}:
                if is_cache_path(path):
                    client, key = self.addresses.find_client(path)
                    accesses.append(describe_cache_access(client, operation, key))
                elif operation is Operation.MATCH_PATTERN:
                    accesses.append(describe_pattern_match(path))
                elif operation is Operation.STAT_DIRECTORY:
                    lookups = describe_local_access(Operation.STAT, path)
                    accesses += map(describe_directory_time, lookups)
                else:
                    accesses += describe_local_access(operation, path)
        return accesses
