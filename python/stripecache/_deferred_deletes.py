"""Postpones the deletes with which PyArrow empties a partition until its new file is saved.

The state belongs to one call of write_dataset, so that it ends with a call that fails.
"""

from __future__ import annotations

import contextlib
import posixpath
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from types import FrameType
from typing import TYPE_CHECKING, Any

from stripecache._callers import get_module_name, get_thread_frames, iterate_frames
from stripecache._errors import Error, RefusedError
from stripecache._listing import Listing, fetch_listing, get_directory_prefix
from stripecache._lost_names import get_hive_prefix

if TYPE_CHECKING:
    from stripecache.filesystem import StripecacheFileSystem

MAX_LISTING_AGE_SECONDS = 1.0
# A frame's f_locals accepts additional names, and keeps them until the call returns.
STATE_VARIABLE_NAME = "_stripecache_replacement"


@dataclass
class Partition:
    old_keys: set[str]
    """Those that the listing may lack."""
    lock: threading.Lock = field(default_factory=threading.Lock)
    is_replaced: bool = False
    has_failed: bool = False


def get_marker_key(key: str) -> str:
    """Returns a key that matches the usual patterns for `key`, such as part-*.parquet."""
    directory, name = posixpath.split(key)
    stem, dot, extension = name.partition(".")
    return posixpath.join(directory, f"{stem}.incomplete{dot}{extension}")


class DatasetReplacement:
    """One call of write_dataset with existing_data_behavior="delete_matching"."""

    def __init__(self, filesystem: StripecacheFileSystem, prefix: str) -> None:
        self._filesystem, self._prefix = filesystem, prefix
        self.partitions: dict[str, Partition] = {}
        self._new_keys: set[str] = set()
        self._lock = threading.Lock()
        self._listing: Listing | None = None
        self._listing_deadline = 0.0

    def has_partition(self, filesystem: StripecacheFileSystem, directory: str) -> bool:
        return filesystem is self._filesystem and directory in self.partitions

    def _list_partition(self, directory: str) -> Listing:
        """Partitions share a listing, because each listing asks every group."""
        client, prefix = self._filesystem.client, get_directory_prefix(directory)
        with self._lock:
            if not self._listing or time.monotonic() > self._listing_deadline:
                self._listing = fetch_listing(client, self._prefix)
                self._listing_deadline = time.monotonic() + MAX_LISTING_AGE_SECONDS
            listing = self._listing
        return listing.select_prefix(prefix) or fetch_listing(client, prefix)

    def store_file(self, key: str, store_value: Callable[[], None]) -> None:
        partition = self.partitions[posixpath.dirname(key)]
        self._new_keys.add(key)
        with partition.lock:
            if partition.has_failed:
                raise RefusedError(
                    f"{key!r} was not saved, because its partition's first file failed"
                )
            if not partition.is_replaced:
                partition.has_failed = True
                self._replace_files(partition, key, store_value)
                partition.has_failed, partition.is_replaced = False, True
                return
        self._store_or_mark_as_lost(key, store_value)

    def _store_or_mark_as_lost(self, key: str, store_value: Callable[[], None]) -> None:
        """For a partition whose old files are gone."""
        try:
            store_value()
        except BaseException:
            with contextlib.suppress(Error):
                self._filesystem._mark_as_lost([key])
            raise

    def _replace_files(
        self, partition: Partition, key: str, store_value: Callable[[], None]
    ) -> None:
        filesystem, directory = self._filesystem, posixpath.dirname(key)
        listing = self._list_partition(directory)
        if directory and listing.may_lack_files():
            filesystem.client.delete_prefix(listing.prefix)
            self._store_or_mark_as_lost(key, store_value)
            return
        old_keys = partition.old_keys | {file["name"] for file in listing.files}
        # Another file of this partition waits for the lock, so its key still has the old value.
        deleted_keys = {
            x
            for x in old_keys - {key}
            if x not in self._new_keys or posixpath.dirname(x) == directory
        }
        if not deleted_keys:
            store_value()
            return
        # While the partition has files of both versions, this lost file makes its readers raise.
        marker_key = get_marker_key(key)
        filesystem._mark_as_lost([marker_key])
        try:
            store_value()
        except Exception as error:
            is_refused = isinstance(error, RefusedError | ValueError)
            with contextlib.suppress(Error):
                if not is_refused and key not in old_keys:
                    filesystem._delete_value(key)
                if (is_refused or key not in old_keys) and marker_key not in old_keys:
                    filesystem._delete_value(marker_key)
            raise
        for old_key in [*sorted(deleted_keys - {marker_key}), marker_key]:
            filesystem._delete_value(old_key)


def is_write_dataset_frame(frame: FrameType) -> bool:
    return (get_module_name(frame), frame.f_code.co_name) == ("pyarrow.dataset", "write_dataset")


def list_running_writes(method_name: str) -> list[dict[str, Any]]:
    """Returns the variables of the calls of write_dataset with delete_matching that may be calling.

    Their FSSpecHandler must be in `method_name`, unless the calling thread is in no such handler.
    """
    handler, forwarding_modules = None, ("stripecache.", "fsspec.", "pyarrow.fs")
    for frame in iterate_frames():
        if frame.f_code.co_qualname == f"FSSpecHandler.{method_name}":
            handler = frame.f_locals["self"]
        elif is_write_dataset_frame(frame):
            break
        elif not get_module_name(frame).startswith(forwarding_modules):
            return []
    frames = (x for top in (frame, *get_thread_frames().values()) for x in iterate_frames(top))
    return [
        variables
        for variables in (x.f_locals for x in frames if is_write_dataset_frame(x))
        if variables["existing_data_behavior"] == "delete_matching"
        and (handler is None or handler is resolve_target(variables)[0])
    ]


def resolve_target(variables: dict[str, Any]) -> tuple[Any, str]:
    """Returns the handler and the directory of a call of write_dataset."""
    filesystem, directory = variables["filesystem"], str(variables["base_dir"])
    while hasattr(filesystem, "base_fs"):  # A SubTreeFileSystem.
        filesystem, directory = filesystem.base_fs, filesystem.base_path + directory
    return getattr(filesystem, "handler", None), directory


def defer_partition_deletes(filesystem: StripecacheFileSystem, directory: str) -> bool:
    """Returns False unless write_dataset is emptying `directory` in order to write it."""
    if all(x.f_code.co_qualname != "FSSpecHandler.delete_dir_contents" for x in iterate_frames()):
        return False
    replacements = []
    for variables in list_running_writes("delete_dir_contents"):
        handler, base_directory = resolve_target(variables)
        prefix = get_directory_prefix(filesystem._strip_protocol(base_directory))
        if handler.fs is not filesystem:  # A wrapper may have changed the path.
            prefix = get_hive_prefix(f"{directory}/") or get_directory_prefix(directory)
        if get_directory_prefix(directory).startswith(prefix):
            replacement = DatasetReplacement(filesystem, prefix)
            replacements.append(variables.setdefault(STATE_VARIABLE_NAME, replacement))
    if replacements:
        partition = Partition(set(filesystem._history.remove_directory(directory)))
        for replacement in replacements:
            replacement.partitions[directory] = partition
    return bool(replacements)


def find_partition_replacement(
    filesystem: StripecacheFileSystem, key: str
) -> DatasetReplacement | None:
    """A wrapper such as simplecache opens `key` only when PyArrow closes its own file."""
    for variables in list_running_writes("open_output_stream"):
        replacement: DatasetReplacement | None = variables.get(STATE_VARIABLE_NAME)
        if replacement and replacement.has_partition(filesystem, posixpath.dirname(key)):
            return replacement
    return None
