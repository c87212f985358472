"""The methods that DuckDB calls, which it expects to behave like those of its own file systems."""

from __future__ import annotations

import contextlib
import itertools
import posixpath
import re
import threading
from collections import OrderedDict
from dataclasses import dataclass
from datetime import UTC, datetime
from types import FrameType
from typing import Any, TypeVar

from fsspec.implementations.dirfs import DirFileSystem

from stripecache._errors import Error, RefusedError, VersionChangedError
from stripecache._filesystem.adapters.callers import (
    CallSite,
    find_calling_frame,
    get_call_site,
    get_module_name,
    get_thread_frames,
)
from stripecache._filesystem.adapters.duckdb_writer import DuckDbWriter, ThreadFiles
from stripecache._filesystem.file_changes import WRITE_OPTIONS
from stripecache._filesystem.listing import Details
from stripecache._filesystem.paths import LiteralPath
from stripecache._filesystem.tree_operations import TreeOperations

T = TypeVar("T")

MAX_ENTRY_COUNT = 65_536
NATIVE_THREAD_ID = 0
# The modules and names of functions that block a thread without calling DuckDB.
WAITING_FUNCTIONS = {
    ("concurrent.futures.thread", "_worker"),
    ("selectors", "select"),
    ("threading", "_wait_for_tstate_lock"),
    ("threading", "join"),
    ("threading", "wait"),
}
COMPRESSED_SUFFIXES = (".gz", ".zst")
UUID_PATTERN = re.compile("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}")

# The last version of each key that any DuckDB database has seen, and its reported second.
reported_seconds: dict[str, tuple[str, int]] = {}
reported_seconds_lock = threading.RLock()


def insert_entry(entries: OrderedDict[str, T], key: str, value: T) -> None:
    entries.pop(key, None)
    entries[key] = value
    if len(entries) > MAX_ENTRY_COUNT:
        entries.popitem(last=False)


def get_distinct_second(file: Details) -> int:
    """DuckDB validates its caches by the modification time, which it truncates to seconds."""
    with reported_seconds_lock:
        version, second = reported_seconds.get(file["name"], ("", -1))
        if version != file["version"]:
            second = max(int(file["mtime"]), second + 1)
            reported_seconds[file["name"]] = file["version"], second
        return second


def find_query_caller() -> tuple[int, FrameType | None]:
    """Returns the thread and frame that run the current query, or NATIVE_THREAD_ID and None."""
    if caller := find_calling_frame():
        return threading.get_ident(), caller
    candidates = [
        (thread_id, caller)
        for thread_id, frame in get_thread_frames().items()
        if (caller := find_calling_frame(frame)) and not is_thread_waiting(frame)
    ]
    return candidates[0] if len(candidates) == 1 else (NATIVE_THREAD_ID, None)


def is_thread_waiting(frame: FrameType) -> bool:
    return (get_module_name(frame), frame.f_code.co_name) in WAITING_FUNCTIONS


@dataclass
class VersionBinding:
    call_site: CallSite | None
    """Of the query, until its thread has been seen elsewhere."""
    file: Details | None = None


class QueryVersionGuard:
    """Binds a query to the version that it opens first. Each query starts with a glob."""

    def __init__(self) -> None:
        # By key and by the thread of the query. The latest query is last.
        self._bindings: OrderedDict[str, dict[int, VersionBinding]] = OrderedDict()
        self._lock = threading.RLock()

    def start_query(self, keys: list[str]) -> None:
        thread_id, caller = find_query_caller()
        with self._lock:
            for key in keys:
                bindings = self._bindings.get(key, {})
                bindings.pop(thread_id, None)
                bindings[thread_id] = VersionBinding(get_call_site(caller) if caller else None)
                insert_entry(self._bindings, key, bindings)

    def _select_bindings(self, key: str) -> list[VersionBinding]:
        """A worker thread of DuckDB can run a task of any query."""
        bindings = self._bindings.get(key, {})
        if binding := bindings.get(threading.get_ident()):
            return [binding]
        earlier_bindings = [x for x in list(bindings.items())[:-1] if x[1].call_site]
        frames = get_thread_frames() if earlier_bindings else {}
        for thread_id, binding in earlier_bindings:
            frame = frames.get(thread_id)
            if not frame or binding.call_site != get_call_site(find_calling_frame(frame)):
                binding.call_site = None
        return [*(x for _, x in earlier_bindings if x.call_site), *list(bindings.values())[-1:]]

    def find_bound_file(self, key: str) -> Details | None:
        """Returns the file that each query which can be the caller has opened, if there is one."""
        with self._lock:
            files = [binding.file for binding in self._select_bindings(key)]
        return files[0] if files and files.count(files[0]) == len(files) else None

    def check_version(self, file: Details) -> None:
        with self._lock:
            for binding in self._select_bindings(file["name"]):
                binding.file = binding.file or file
                if (version := binding.file["version"]) != file["version"]:
                    raise VersionChangedError(
                        f"version {version!r} of {file['name']!r} was replaced while DuckDB was "
                        "reading it: run the query again"
                    )


@dataclass
class WriteState:
    sequence_number: int
    has_old_file: bool
    options: dict[str, Any]
    is_saved: bool = False


def get_temporary_key(key: str) -> str:
    """COPY writes this key instead of one that exists, and then moves it."""
    directory, name = posixpath.split(key)
    return posixpath.join(directory, f"tmp_{name}")


class DuckDbAdapter:
    """Each public method replaces that of the file system. Only `glob` takes a pattern."""

    def __init__(self, filesystem: TreeOperations) -> None:
        self._filesystem = filesystem
        self._guard = QueryVersionGuard()
        self._writes: OrderedDict[str, WriteState] = OrderedDict()
        self._sequence_numbers = itertools.count()
        # The temporary key of each file that isfile has reported, which a prepared statement does
        # only once. The values have no meaning.
        self._temporary_keys: OrderedDict[str, bool] = OrderedDict()
        self._thread_files: ThreadFiles = {}
        # By thread, the absent key that isfile has just reported as present.
        self._pretended_keys: dict[int, str] = {}

    def _get_key(self, url: str) -> str:
        return str(self._filesystem._strip_protocol(url))

    def _get_file(self, url: str) -> Details:
        """DuckDB asks about six times for each `open`, which has just checked the version."""
        key = self._get_key(url)
        if not (file := self._guard.find_bound_file(key)):
            file = self._filesystem._get_file(key)
            self._guard.check_version(file)
        return file

    def glob(self, url: str, **options: Any) -> list[str]:
        paths = self._filesystem.glob(self._get_key(url), detail=True)
        keys = [key for key, details in paths.items() if details["type"] == "file"]
        self._guard.start_query(keys)
        return keys

    def size(self, url: str) -> int:
        return int(self._get_file(url)["size"])

    def modified(self, url: str) -> datetime:
        return datetime.fromtimestamp(get_distinct_second(self._get_file(url)), UTC)

    def isfile(self, url: str) -> bool:
        """Reports a compressed file as present, so that COPY uses a temporary file for it.

        DuckDB derives an invalid temporary path from a URL without a directory. With APPEND, it
        tries names that differ in a UUID until one is absent, so the second one gets the truth.
        """
        key = self._get_key(url)
        self._temporary_keys.pop(key, None)
        last_key = self._pretended_keys.pop(threading.get_ident(), key)
        is_retry = last_key != key and UUID_PATTERN.sub("", last_key) == UUID_PATTERN.sub("", key)
        is_present = self._filesystem.isfile(key)
        if not is_present and not is_retry and "/" in key and key.endswith(COMPRESSED_SUFFIXES):
            is_present, self._pretended_keys[threading.get_ident()] = True, key
        if is_present:
            insert_entry(self._temporary_keys, get_temporary_key(key), True)
            return True
        self._writes.pop(key, None)
        return False

    def isdir(self, url: str) -> bool:
        """Reports an absent Hive partition as an empty directory, which saves a listing."""
        key = self._get_key(url)
        if "=" in posixpath.basename(key):
            return not self._filesystem.client.stat(key)
        return self._filesystem.isdir(key)

    def ls(self, url: str, *, wrappers: list[Any], **options: Any) -> list[Details]:
        """DuckDB appends each name to `url`, and removes the files for OVERWRITE."""
        try:
            entries = self._filesystem.ls(self._get_key(url))
        except FileNotFoundError:
            return []
        for entry in entries:
            for key in entry["name"], get_temporary_key(entry["name"]):
                self._writes.pop(key, None)
        names = [posixpath.basename(entry["name"]) for entry in entries]
        for wrapper in reversed(wrappers):
            if isinstance(wrapper, DirFileSystem):  # It removes its directory from each name.
                names = wrapper._join(names)
        return [{**entry, "name": name} for entry, name in zip(entries, names, strict=True)]

    def open(self, url: str, mode: str = "rb", *arguments: Any, **options: Any) -> Any:
        filesystem, key = self._filesystem, self._get_key(url)
        if mode != "wb":
            file = filesystem.open(key, mode)
            self._guard.check_version(file.details)
            return file
        options = {name: options[name] for name in options.keys() & WRITE_OPTIONS}
        store_value = filesystem._prepare_write(key, False, options)
        write = WriteState(next(self._sequence_numbers), filesystem.isfile(key), options)
        insert_entry(self._writes, key, write)

        def store_parts(parts: list[bytes]) -> None:
            filesystem._apply_change(lambda: store_value(parts), key)
            write.is_saved = True

        is_temporary = key in self._temporary_keys
        return DuckDbWriter(key, store_parts, self._thread_files, is_temporary=is_temporary)

    def rm(self, url: str, recursive: bool = False, maxdepth: int | None = None) -> None:
        """The cleanup of a failed COPY leaves each old file, or a lost file in its place."""
        filesystem, key = self._filesystem, self._get_key(url)
        write = self._writes.pop(key, None)
        temporary_write = self._writes.get(get_temporary_key(key))
        last_number = write.sequence_number if write else -1
        if temporary_write and temporary_write.sequence_number > last_number and not recursive:
            return  # The move of the temporary file follows, and replaces the key atomically.
        if recursive or not write or not write.has_old_file:
            filesystem.rm(LiteralPath(key), recursive)
        elif write.is_saved:
            filesystem._apply_change(lambda: filesystem._mark_as_lost([key]), key)

    def mv(self, source_url: str, target_url: str, **options: Any) -> None:
        filesystem, source = self._filesystem, self._get_key(source_url)
        target = self._get_key(target_url)
        write = self._writes.pop(source, None)
        for thread_id, pretended_key in self._pretended_keys.copy().items():
            if pretended_key == target:
                self._pretended_keys.pop(thread_id, None)
        compressed_key, value = self._thread_files.pop(threading.get_ident(), ("", None))
        if value is not None and compressed_key == source:
            if (parts := value.take_parts()) is None:
                raise RefusedError(f"the file {target!r} was not saved, because a write failed")
            store_value = filesystem._prepare_write(target, False, write.options if write else {})
            filesystem._apply_change(lambda: store_value(parts), target)
            return
        if write and not write.is_saved:
            raise RefusedError(f"the file {target!r} was not saved, because it was never closed")
        try:
            filesystem.mv([source], [target])
        except Exception:
            # A reader of the directory would get the rows of both files.
            if write:
                with contextlib.suppress(Error):
                    filesystem.rm_file(source)
            raise
