"""The files that this process has written through fsspec, and not deleted since."""

import functools
import posixpath
from collections import OrderedDict
from typing import NamedTuple, TypeVar

T = TypeVar("T")

MAX_ENTRY_COUNT = 65_536


class FileWrite(NamedTuple):
    key: str
    start_time: float


def insert_entry(entries: OrderedDict[str, T], key: str, value: T) -> None:
    entries.pop(key, None)
    entries[key] = value
    if len(entries) > MAX_ENTRY_COUNT:
        entries.popitem(last=False)


def get_group_name(key: str) -> str:
    return f"{posixpath.dirname(key)}/{posixpath.splitext(key)[1]}"


class WriteHistory:
    """Takes no lock, because a finalizer can write a file inside any method."""

    def __init__(self) -> None:
        self._start_times: OrderedDict[str, float] = OrderedDict()
        self._last_writes: OrderedDict[str, FileWrite] = OrderedDict()
        # By directory, if it has had only one write.
        self._only_keys: OrderedDict[str, str] = OrderedDict()
        # The keys that may have been lost with their names, by directory and extension.
        self._suspect_groups: dict[str, list[str]] = {}

    def record_write(self, write: FileWrite, directories: list[str]) -> None:
        insert_entry(self._start_times, *write)
        for directory in directories:
            if directory in self._last_writes:
                self._only_keys.pop(directory, None)
            else:
                insert_entry(self._only_keys, directory, write.key)
            insert_entry(self._last_writes, directory, write)

    def get_last_write(self, directory: str) -> FileWrite | None:
        """Returns the last write at any depth of `directory`, whose file may have been deleted."""
        return self._last_writes.get(directory)

    def get_write(self, key: str) -> FileWrite | None:
        start_time = self._start_times.get(key)
        return None if start_time is None else FileWrite(key, start_time)

    def add_suspect_keys(self, keys: list[str]) -> None:
        groups: dict[str, list[str]] = {}
        for key in keys:
            groups.setdefault(get_group_name(key), []).append(key)
        # Groups whose writes have left the history would otherwise accumulate.
        for name, group in self._suspect_groups.copy().items():
            if not any(map(self.get_write, group)):
                self._suspect_groups.pop(name, None)
        self._suspect_groups.update(groups)

    def list_suspect_groups(self, key: str) -> list[list[str]]:
        """Returns those in the top-level directory of `key`."""
        prefix = f"{key.partition('/')[0]}/"
        return [x for name, x in self._suspect_groups.copy().items() if name.startswith(prefix)]

    def remove_suspect_group(self, key: str) -> None:
        self._suspect_groups.pop(get_group_name(key), None)

    def list_writes(self, prefix: str) -> list[FileWrite]:
        keys = [key for key in list(self._start_times) if key.startswith(prefix)]
        return [FileWrite(key, time) for key in keys if (time := self._start_times.get(key))]

    def remove_key(self, key: str) -> None:
        self._start_times.pop(key, None)
        # Saves the lookup of the last write when a partition is replaced.
        if self._only_keys.get(directory := key.rpartition("/")[0]) == key:
            self._last_writes.pop(directory, None)

    def remove_prefix(self, prefix: str) -> list[str]:
        """Returns the removed keys."""
        keys = [write.key for write in self.list_writes(prefix)]
        for key in keys:
            self.remove_key(key)
        return keys

    def remove_directory(self, directory: str) -> list[str]:
        """Returns the removed keys."""
        return self.remove_prefix(f"{directory}/") if self._last_writes.pop(directory, None) else []


@functools.cache
def get_write_history(address: str) -> WriteHistory:
    return WriteHistory()
