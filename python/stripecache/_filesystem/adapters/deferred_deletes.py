"""Postpones the deletes with which PyArrow empties a partition until its new file is saved.

The state belongs to one call of write_dataset, so that it ends with a call that fails.
"""

from __future__ import annotations

import contextlib
import posixpath
import re
import threading
import time
import weakref
from collections.abc import Callable
from dataclasses import dataclass, field
from types import FrameType
from typing import Any

from stripecache._errors import Error, RefusedError
from stripecache._filesystem.adapters.callers import (
    get_method_owner,
    get_module_name,
    get_thread_frames,
    iterate_frames,
)
from stripecache._filesystem.directory_tree import DirectoryTree
from stripecache._filesystem.listing import (
    Listing,
    fetch_listing,
    get_directory_prefix,
)
from stripecache._native import get_hive_prefix, get_replacement_marker_key

MAX_LISTING_AGE_SECONDS = 1.0
# A frame's f_locals accepts additional names, and keeps them until the call returns.
STATE_VARIABLE_NAME = "_stripecache_replacement"
FORWARDING_MODULES = ("fsspec.implementations.dirfs", "fsspec.implementations.cached")


@dataclass
class Partition:
    old_keys: set[str]
    """Those that the listing may lack."""
    lock: threading.Lock = field(default_factory=threading.Lock)
    is_replaced: bool = False
    has_failed: bool = False


class DatasetReplacement:
    """One call of write_dataset with existing_data_behavior="delete_matching"."""

    def __init__(self, filesystem: DirectoryTree, prefix: str) -> None:
        self._filesystem, self._prefix = filesystem, prefix
        self.partitions: dict[str, Partition] = {}
        self._new_keys: set[str] = set()
        self._lock = threading.Lock()
        self._listing: Listing | None = None
        self._listing_deadline = 0.0

    def has_partition(self, filesystem: DirectoryTree, directory: str) -> bool:
        is_same_cluster = filesystem.client._address == self._filesystem.client._address
        return is_same_cluster and directory in self.partitions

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
        if directory and listing.native.may_lack_files():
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
        marker_key = get_replacement_marker_key(key)
        if marker_key not in old_keys:
            # If deletes are refused, this fails while the old partition is still readable.
            filesystem._delete_value(marker_key)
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


# Includes those of failed calls, whose frames a traceback can keep.
live_replacements: set[weakref.ref[DatasetReplacement]] = set()


def list_running_writes() -> list[dict[str, Any]]:
    """Returns the variables of each thread's calls of write_dataset with delete_matching."""
    return [
        frame.f_locals
        for top_frame in (None, *get_thread_frames().values())
        for frame in iterate_frames(top_frame)
        if (get_module_name(frame), frame.f_code.co_name) == ("pyarrow.dataset", "write_dataset")
        and frame.f_locals["existing_data_behavior"] == "delete_matching"
    ]


def resolve_target(variables: dict[str, Any]) -> tuple[Any, str]:
    """Returns the handler and the directory of a call of write_dataset."""
    filesystem, directory = variables["filesystem"], str(variables["base_dir"])
    while hasattr(filesystem, "base_fs"):  # A SubTreeFileSystem.
        filesystem, directory = filesystem.base_fs, filesystem.base_path + directory
    return getattr(filesystem, "handler", None), directory


def list_calling_frames() -> list[FrameType]:
    """Returns the frames of this thread up to PyArrow's native code, innermost first."""
    frames = []
    for frame in iterate_frames():
        if get_module_name(frame) == "pyarrow.dataset":
            break
        frames.append(frame)
    return frames


def find_emptying_handler(filesystem: DirectoryTree) -> Any:
    """Returns the handler whose delete_dir_contents PyArrow has called, if it can be deferred.

    The new files must arrive before write_dataset returns. That is unknown for a wrapper from
    outside of fsspec, and false for one that is in a transaction of its own.
    """
    if all(x.f_code.co_qualname != "FSSpecHandler._delete_dir_contents" for x in iterate_frames()):
        return None
    frames = list_calling_frames()
    handlers = [get_method_owner(x) for x in frames if x.f_code.co_name == "delete_dir_contents"]
    # Only PyArrow's native code calls a handler without a frame of Python code below it.
    if frames[-1].f_code.co_name != "delete_dir_contents":
        return None
    wrapper: Any = getattr(handlers[0], "fs", None)
    while wrapper is not filesystem:
        classes = type(wrapper).__mro__
        if not any(x.__module__ in FORWARDING_MODULES for x in classes) or wrapper._intrans:
            return None
        wrapper = wrapper.fs
    return handlers[-1]


def defer_partition_deletes(filesystem: DirectoryTree, directory: str) -> bool:
    """Returns False unless write_dataset is emptying `directory` in order to write it."""
    if (calling_handler := find_emptying_handler(filesystem)) is None:
        return False
    replacements = []
    for variables in list_running_writes():
        handler, base_directory = resolve_target(variables)
        if handler is not calling_handler:
            continue
        prefix = get_directory_prefix(filesystem._strip_protocol(base_directory))
        if getattr(handler, "fs", None) is not filesystem:  # A wrapper may have changed the path.
            prefix = get_hive_prefix(f"{directory}/") or get_directory_prefix(directory)
        if get_directory_prefix(directory).startswith(prefix):
            replacement = DatasetReplacement(filesystem, prefix)
            replacement = variables.setdefault(STATE_VARIABLE_NAME, replacement)
            live_replacements.add(weakref.ref(replacement, live_replacements.discard))
            replacements.append(replacement)
    if replacements:
        partition = Partition(set(filesystem._history.remove_directory(directory)))
        for replacement in replacements:
            replacement.partitions[directory] = partition
    return bool(replacements)


def find_partition_replacement(filesystem: DirectoryTree, key: str) -> DatasetReplacement | None:
    """Finds the running call of write_dataset to which the file `key` belongs.

    Either its handler is opening the file, or the name matches its basename_template, because a
    wrapper such as simplecache opens `key` only when PyArrow closes its own file.
    """
    directory, name = posixpath.split(key)
    replacements = filter(None, (reference() for reference in live_replacements.copy()))
    if not any(x.has_partition(filesystem, directory) for x in replacements):
        return None
    frames = (x for x in list_calling_frames() if x.f_code.co_name == "open_output_stream")
    handlers, name_match = [get_method_owner(frame) for frame in frames], None
    for variables in list_running_writes():
        replacement: DatasetReplacement | None = variables.get(STATE_VARIABLE_NAME)
        if replacement and replacement.has_partition(filesystem, directory):
            if any(x is resolve_target(variables)[0] for x in handlers):
                return replacement
            template_parts = variables["basename_template"].split("{i}")
            if re.search(r"\d+".join(map(re.escape, template_parts)), name):
                name_match = replacement
    return name_match
