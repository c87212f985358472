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
from typing import TYPE_CHECKING

from stripecache._callers import get_module_name, get_thread_frames, iterate_frames
from stripecache._errors import Error, RefusedError
from stripecache._listing import Listing, fetch_listing, get_directory_prefix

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

    def __init__(self, filesystem: StripecacheFileSystem, directory: str) -> None:
        self._filesystem, self._prefix = filesystem, get_directory_prefix(directory)
        self.partitions: dict[str, Partition] = {}
        self._new_keys: set[str] = set()
        self._lock = threading.Lock()
        self._listing: Listing | None = None
        self._listing_deadline = 0.0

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


def find_replacements(
    filesystem: StripecacheFileSystem, directory: str, method_name: str
) -> list[DatasetReplacement]:
    """Returns the running calls that replace partitions such as `directory`.

    Returns none unless native code of PyArrow has called `method_name` of their FSSpecHandler.
    """
    qualified_name = f"FSSpecHandler.{method_name}"
    caller = next((x for x in iterate_frames() if x.f_code.co_qualname == qualified_name), None)
    if not caller or (caller.f_back and not is_write_dataset_frame(caller.f_back)):
        return []
    frames = (x for top in (caller, *get_thread_frames().values()) for x in iterate_frames(top))
    replacements = []
    for frame in filter(is_write_dataset_frame, frames):
        variables = frame.f_locals
        arrow_filesystem, base_directory = variables["filesystem"], str(variables["base_dir"])
        while hasattr(arrow_filesystem, "base_fs"):  # A SubTreeFileSystem.
            base_directory = arrow_filesystem.base_path + base_directory
            arrow_filesystem = arrow_filesystem.base_fs
        base_directory = filesystem._strip_protocol(base_directory)
        if (
            variables["existing_data_behavior"] == "delete_matching"
            and getattr(arrow_filesystem, "handler", None) is caller.f_locals["self"]
            and f"{directory}/".startswith(get_directory_prefix(base_directory))
        ):
            replacement = DatasetReplacement(filesystem, base_directory)
            replacements.append(variables.setdefault(STATE_VARIABLE_NAME, replacement))
    return replacements


def defer_partition_deletes(filesystem: StripecacheFileSystem, directory: str) -> bool:
    """Returns False unless write_dataset is emptying `directory` in order to write it."""
    if not (replacements := find_replacements(filesystem, directory, "delete_dir_contents")):
        return False
    partition = Partition(set(filesystem._history.remove_directory(directory)))
    for replacement in replacements:
        replacement.partitions[directory] = partition
    return True


def find_partition_replacement(
    filesystem: StripecacheFileSystem, key: str
) -> DatasetReplacement | None:
    directory = posixpath.dirname(key)
    replacements = find_replacements(filesystem, directory, "open_output_stream")
    return next((x for x in replacements if directory in x.partitions), None)
