"""The methods that DuckDB calls, which it expects to behave like those of its own file systems."""

from __future__ import annotations

import contextlib
import itertools
import posixpath
import threading
from collections import OrderedDict
from dataclasses import dataclass
from datetime import UTC, datetime
from typing import TYPE_CHECKING, Any

from stripecache._callers import CallSite, find_calling_frame, get_call_site, get_thread_frames
from stripecache._duckdb_writer import DuckDbWriter
from stripecache._errors import Error, VersionChangedError
from stripecache._listing import Details
from stripecache._paths import LiteralPath, is_valid_file_key
from stripecache._write_history import insert_entry

if TYPE_CHECKING:
    from stripecache.filesystem import StripecacheFileSystem

NATIVE_THREAD_ID = 0
COMPRESSED_SUFFIXES = (".gz", ".zst")

# The last version of each key that any DuckDB database has seen, and its reported second.
reported_seconds: dict[str, tuple[str, int]] = {}
reported_seconds_lock = threading.RLock()


def get_distinct_second(file: Details) -> int:
    """DuckDB validates its caches by the modification time, which it truncates to seconds."""
    with reported_seconds_lock:
        version, second = reported_seconds.get(file["name"], ("", -1))
        if version != file["version"]:
            second = max(int(file["mtime"]), second + 1)
            reported_seconds[file["name"]] = file["version"], second
        return second


@dataclass
class VersionBinding:
    call_site: CallSite | None
    """Of the query, until its thread has been seen elsewhere."""
    version: str = ""


class QueryVersionGuard:
    """Binds a query to the version that it opens first. Each query starts with a glob."""

    def __init__(self) -> None:
        # By key and by the thread of the query. The latest query is last.
        self._bindings: OrderedDict[str, dict[int, VersionBinding]] = OrderedDict()
        self._lock = threading.RLock()

    def start_query(self, keys: list[str]) -> None:
        caller = find_calling_frame()
        thread_id = threading.get_ident() if caller else NATIVE_THREAD_ID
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

    def check_version(self, key: str, version: str) -> None:
        with self._lock:
            for binding in self._select_bindings(key):
                binding.version = binding.version or version
                if binding.version != version:
                    raise VersionChangedError(
                        f"version {binding.version!r} of {key!r} was replaced while DuckDB was "
                        "reading it: run the query again"
                    )


@dataclass
class WriteState:
    sequence_number: int
    has_old_file: bool
    is_saved: bool = False


def get_temporary_key(key: str) -> str:
    """COPY writes this key instead of one that exists, and then moves it."""
    directory, name = posixpath.split(key)
    return posixpath.join(directory, f"tmp_{name}")


class DuckDbAdapter:
    """Each public method replaces that of the file system. Only `glob` takes a pattern."""

    def __init__(self, filesystem: StripecacheFileSystem) -> None:
        self._filesystem = filesystem
        self._guard = QueryVersionGuard()
        self._writes: OrderedDict[str, WriteState] = OrderedDict()
        self._sequence_numbers = itertools.count()
        # The temporary key of each file that isfile has reported. The values have no meaning.
        self._temporary_keys: OrderedDict[str, bool] = OrderedDict()
        # The key and data of the last temporary file that each thread has released unclosed.
        self._released_files: dict[int, tuple[str, list[bytes]]] = {}

    def _get_key(self, url: str) -> str:
        """DuckDB appends a slash and a name even to a directory that ends with a slash."""
        key: str = self._filesystem._strip_protocol(url)
        if not key or is_valid_file_key(key) or self._filesystem.client.stat(key):
            return key
        return posixpath.normpath(key)

    def _get_file(self, url: str) -> Details:
        file = self._filesystem._get_file(self._get_key(url))
        self._guard.check_version(file["name"], file["version"])
        return file

    def glob(self, url: str) -> list[str]:
        keys: list[str] = self._filesystem.glob(self._get_key(url))
        self._guard.start_query(keys)
        return keys

    def size(self, url: str) -> int:
        return int(self._get_file(url)["size"])

    def modified(self, url: str) -> datetime:
        return datetime.fromtimestamp(get_distinct_second(self._get_file(url)), UTC)

    def isfile(self, url: str) -> bool:
        """Reports a compressed file as present, so that COPY uses a temporary file for it.

        DuckDB derives an invalid temporary path from a URL without a directory.
        """
        key = self._get_key(url)
        self._temporary_keys.pop(key, None)
        if ("/" in key and key.endswith(COMPRESSED_SUFFIXES)) or self._filesystem.isfile(key):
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

    def ls(self, url: str, **options: Any) -> list[Details]:
        """DuckDB appends each name to `url`, and removes the files for OVERWRITE."""
        try:
            entries = self._filesystem.ls(self._get_key(url))
        except FileNotFoundError:
            return []
        for entry in entries:
            for key in entry["name"], get_temporary_key(entry["name"]):
                self._writes.pop(key, None)
        return [{**entry, "name": posixpath.basename(entry["name"])} for entry in entries]

    def open(self, url: str, mode: str) -> Any:
        filesystem, key = self._filesystem, self._get_key(url)
        if mode != "wb":
            file = filesystem.open(key, mode)
            self._guard.check_version(key, file.details["version"])
            return file
        store_value = filesystem._prepare_write(key, False, {})
        write = WriteState(next(self._sequence_numbers), has_old_file=filesystem.isfile(key))
        insert_entry(self._writes, key, write)

        def store_parts(parts: list[bytes]) -> None:
            filesystem._apply_change(lambda: store_value(parts), key)
            write.is_saved = True

        def keep_released_parts(parts: list[bytes]) -> None:
            self._released_files[threading.get_ident()] = key, parts

        is_temporary = self._temporary_keys.pop(key, False)
        return DuckDbWriter(key, store_parts, keep_released_parts if is_temporary else None)

    def rm(self, url: str, recursive: bool = False) -> None:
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

    def mv(self, source_url: str, target_url: str) -> None:
        filesystem, source = self._filesystem, self._get_key(source_url)
        target = self._get_key(target_url)
        self._temporary_keys.pop(source, None)
        write = self._writes.pop(source, None)
        released_key, parts = self._released_files.pop(threading.get_ident(), ("", []))
        if released_key == source and write and not write.is_saved:
            store_value = filesystem._prepare_write(target, False, {})
            filesystem._apply_change(lambda: store_value(parts), target)
            return
        try:
            filesystem.mv([source], [target])
        except Exception:
            # A reader of the directory would get the rows of both files.
            if write:
                with contextlib.suppress(Error):
                    filesystem.rm_file(source)
            raise
