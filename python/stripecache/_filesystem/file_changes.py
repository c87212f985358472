"""The sets and deletes of single files, and their deferral in a transaction."""

import errno
import time
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

from stripecache import _native
from stripecache._calls.arguments import Seconds, encode_key, make_set_options
from stripecache._client import Client
from stripecache._concurrency.greenlets import call_cooperatively
from stripecache._errors import DataLostError, RefusedError
from stripecache._filesystem.adapters.deferred_deletes import find_partition_replacement
from stripecache._filesystem.directory_tree import (
    DirectoryTree,
    get_literal_prefix,
)
from stripecache._filesystem.listing import get_store

LOST_FILE_OPTIONS = _native.make_lost_file_options()
WRITE_OPTIONS = {"ttl", "recompute_cost"}
StoreMethod = Callable[[str, _native.SetOptions, object], None]


def reject_unknown_options(options: dict[str, Any], known_names: set[str]) -> None:
    if unknown_names := sorted(options.keys() - known_names):
        raise TypeError(f"the stripecache file system has no option {unknown_names[0]!r} here")


@dataclass
class DeferredChange:
    """A write or delete in a transaction."""

    commit: Callable[[], object]
    path: str | None
    """The file or directory that it writes, if any."""

    def discard(self) -> None:
        pass


class FileChanges(DirectoryTree):
    """Only _apply_change waits for a transaction. The other methods take effect at once."""

    def __init__(self, client: Client, ttl: Seconds | None, recompute_cost: Seconds | None) -> None:
        super().__init__(client)
        self.ttl, self.recompute_cost = ttl, recompute_cost

    def _apply_change(self, change: Callable[[], object], written_path: str | None = None) -> None:
        if self._intrans:
            self.transaction.files.append(DeferredChange(change, written_path))
        else:
            change()

    def _check_deferred_change(self, path: Any, check: Callable[[], object]) -> None:
        """Raises the error of `check` early, unless the transaction may write a file of `path`."""
        if not self._intrans:
            return
        try:
            check()
        except (FileNotFoundError, DataLostError):
            keys = self._strip_protocol(path if isinstance(path, list) else [path])
            written_paths = [x.path for x in self.transaction.files if x.path is not None]
            prefixes = [get_literal_prefix(key) for key in keys]
            if not any(x.startswith(y) or y.startswith(x) for x in written_paths for y in prefixes):
                raise

    def _make_set_options(self, options: dict[str, Any]) -> _native.SetOptions:
        reject_unknown_options(options, WRITE_OPTIONS)
        options = {"ttl": self.ttl, "recompute_cost": self.recompute_cost, **options}
        return make_set_options(compression="auto", **options)

    def _mark_as_lost(self, keys: list[str]) -> None:
        """Replaces the values, so that the files are listed and raise until a write or delete."""
        items = [(encode_key(key), b"", LOST_FILE_OPTIONS) for key in keys]
        if error := next(filter(None, self.client._get_native().set_many(items)), None):
            raise error

    def _delete_value(self, key: str) -> None:
        if key not in self._token_directories:
            self.client.delete(key)

    def _mark_version_as_lost(self, key: str, version: str) -> None:
        """Keeps a later value, even one whose set is still in progress. So does _delete_version."""
        self.client._get_native().expire_version(encode_key(key), version)

    def _delete_version(self, key: str, version: str) -> None:
        self._history.remove_key(key)
        self.client._get_native().delete_version(encode_key(key), version)

    def _wrap_store(
        self, key: str, store: StoreMethod, options: _native.SetOptions
    ) -> Callable[[object], None]:
        """Returns the function that stores a value, and runs the deletes that wait for it."""
        if replacement := find_partition_replacement(self, key):
            return lambda value: replacement.store_file(key, lambda: store(key, options, value))
        return lambda value: store(key, options, value)

    def _set_value(self, key: str, options: _native.SetOptions, value: object) -> None:
        start_time_ns = self._start_write(key)
        self.client._get_native().set(encode_key(key), value, options)
        self._finish_write(key, start_time_ns)

    def _create_value(self, key: str, options: _native.SetOptions, value: object) -> None:
        start_time_ns = self._start_write(key)
        if not self._create_if_absent(key, options, value):
            raise FileExistsError(errno.EEXIST, "the key has a value", key)
        self._finish_write(key, start_time_ns)

    def _create_if_absent(self, key: str, options: _native.SetOptions, value: object) -> bool:
        native = self.client._get_native()
        return bool(call_cooperatively(native, "create", encode_key(key), value, options))

    def _start_write(self, key: str) -> int:
        """Returns the start time."""
        get_store(self.client).check_snapshot_write(key)
        return time.monotonic_ns()

    def _finish_write(self, key: str, start_time_ns: int) -> None:
        """Creates the lost files here, because another greenlet may hold one of their leases."""
        store, refusal = get_store(self.client), None
        while lost_keys := self._history.finish_write(store, self._misses, key, start_time_ns):
            if refusal:
                raise refusal
            for lost_key in lost_keys:
                try:
                    self._create_if_absent(lost_key, LOST_FILE_OPTIONS, b"")
                except RefusedError as error:
                    refusal = error
