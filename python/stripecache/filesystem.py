"""An fsspec file system in which the path stripecache://KEY is the value of KEY."""

import errno
import functools
import os
import time
from collections.abc import Callable
from contextvars import ContextVar
from dataclasses import dataclass
from glob import has_magic
from typing import Any

from fsspec.compression import compr
from fsspec.core import get_compression
from fsspec.spec import AbstractBufferedFile, make_instance
from fsspec.utils import tokenize

from stripecache import _native
from stripecache._arguments import Seconds, encode_key, make_set_options
from stripecache._callers import find_calling_frame, get_package_name, is_called_by_dataset_writer
from stripecache._client import Client
from stripecache._deferred_deletes import DeferredDeletes
from stripecache._directory_tree import DirectoryTree, reuse_listings
from stripecache._errors import Error, VersionChangedError
from stripecache._file_reader import ValueReader
from stripecache._file_writer import CompressingWriter, ValueWriter
from stripecache._listing import (
    Details,
    describe_lost_file,
    describe_object,
    get_directory_prefix,
    list_ancestors,
)
from stripecache._losses import raise_if_lost
from stripecache._lost_names import create_value, restore_lost_names
from stripecache._version_guards import (
    FooterGuard,
    ShardIndexGuard,
    check_planned_version,
    select_footer_guard,
)
from stripecache._write_history import FileWrite

# The options that fsspec defines for all file systems. They tune caches that this one lacks.
GENERIC_OPTIONS = {
    "asynchronous",
    "loop",
    "use_listings_cache",
    "listings_expiry_time",
    "max_paths",
}
# Dask passes default_cache when it reads Parquet statistics.
GENERIC_OPEN_OPTIONS = {"block_size", "cache_type", "cache_options", "default_cache", "size"}
WRITE_OPTIONS = {"ttl", "recompute_cost"}
# A longer range is first limited to the file's size, because the read allocates its whole length.
MAX_UNCHECKED_RANGE_SIZE = 8 * 1024 * 1024

# Libraries create a file system for each path, and a new client would connect again.
get_shared_client = functools.lru_cache(maxsize=16)(Client)

# While set, cp_file adds its source and target here instead of copying.
planned_copies: ContextVar[list[tuple[str, str]] | None] = ContextVar("copies", default=None)


def reject_unknown_options(options: dict[str, Any], known_names: set[str]) -> None:
    if unknown_names := sorted(options.keys() - known_names):
        raise TypeError(f"the stripecache file system has no option {unknown_names[0]!r} here")


def reject_appending_writer(dask_variables: dict[str, Any]) -> None:
    """Dask's to_csv would replace the file with its first partition before it fails to append."""
    if dask_variables.get("single_file") and dask_variables["df"].npartitions > 1:
        raise NotImplementedError(
            "single_file=True needs mode 'a', which is not supported: call "
            "repartition(npartitions=1) first, or write a file for each partition"
        )


@dataclass
class DeferredChange:
    """A write or delete in a transaction."""

    commit: Callable[[], object]

    def discard(self) -> None:
        pass


class StripecacheFileSystem(DirectoryTree):
    """Takes the arguments of Client, and the `ttl` and `recompute_cost` of written files."""

    protocol = "stripecache"
    # fsspec's cache of instances would ignore a change of the environment variables.
    cachable = False

    def __init__(
        self,
        address: str | None = None,
        timeout: Seconds = 10.0,
        *,
        token_file: str | os.PathLike[str] | None = None,
        ttl: Seconds | None = None,
        recompute_cost: Seconds | None = None,
        **options: Any,
    ) -> None:
        reject_unknown_options(options, GENERIC_OPTIONS)
        make_set_options(ttl, recompute_cost, "auto")
        self.ttl, self.recompute_cost = ttl, recompute_cost
        if address is None:
            address = os.environ.get("STRIPECACHE_ADDRESS")
        if token_file is None:
            token_file = os.environ.get("STRIPECACHE_TOKEN_FILE", "")
        super().__init__(get_shared_client(address, timeout, token_file=os.fspath(token_file)))
        self._footer_guard = FooterGuard()
        self._index_guard = ShardIndexGuard()
        # Dask creates a file system for each collection.
        caller = find_calling_frame()
        self._is_owned_by_dask = get_package_name(caller) == "dask"
        if caller and self._is_owned_by_dask:
            reject_appending_writer(caller.f_locals)
        self._planned_versions: dict[str, str] = {}
        self._deferred_deletes = DeferredDeletes()

    @classmethod
    def _strip_protocol(cls, path: Any) -> Any:
        # Dask joins a top-level directory to its empty parent with a slash.
        key = super()._strip_protocol(path)
        return key if isinstance(key, list) else key.lstrip("/")

    def _get_resolved_options(self) -> dict[str, Any]:
        return {
            "address": self.client._address,
            "timeout": self.client._timeout,
            "token_file": self.client._token_file or None,
            "ttl": self.ttl,
            "recompute_cost": self.recompute_cost,
        }

    @property
    def _fs_token(self) -> Any:
        return tokenize(self._get_resolved_options())

    def __reduce__(self) -> tuple[Any, ...]:
        state = (
            self._is_owned_by_dask,
            self._planned_versions.copy(),
            self._misses.metadata_access_times.copy(),
        )
        return make_instance, (type(self), (), self._get_resolved_options()), state

    def __setstate__(self, state: tuple[bool, dict[str, str], dict[str, float]]) -> None:
        self._is_owned_by_dask, self._planned_versions, self._misses.metadata_access_times = state

    def info(self, path: str, **options: Any) -> Details:
        details = super().info(path)
        if self._is_owned_by_dask and "version" in details:
            self._planned_versions.setdefault(details["name"], details["version"])
        return details

    def checksum(self, path: str) -> int:
        """Dask calls this for each Parquet file that it plans to read."""
        details = self.info(path)
        if not self._is_owned_by_dask and "version" in details:
            self._planned_versions[details["name"]] = details["version"]
        return int(tokenize(details), 16)

    def _read_version(self, file: Details, start: int, end: int) -> bytes:
        key, length = file["name"], max(0, min(end, file["size"]) - start)
        try:
            data = self.client.get_range(key, start, length, version=file["version"])
        except VersionChangedError:
            if current_file := self._find_file(key):
                has_version = current_file.get("version") == file["version"]
                raise_if_lost(describe_lost_file(key, "lost") if has_version else current_file)
            raise
        assert data is not None
        return data

    def cat_file(
        self, path: str, start: int | None = None, end: int | None = None, **options: Any
    ) -> bytes:
        key, start = self._strip_protocol(path), start or 0
        if start == 0 and end is None:
            return self._read_or_raise(key, lambda: self.client.get(key))
        if self._misses.is_in_opened_zarr(key):
            return self._index_guard.read_range(
                key, start, lambda: self._read_slice(key, start, end)
            )
        length = -1 if end is None else end - start
        if start >= 0 and 0 <= length <= MAX_UNCHECKED_RANGE_SIZE:
            return self._read_or_raise(key, lambda: self.client.get_range(key, start, length))
        return self._read_slice(key, start, end)[0]

    def cat(
        self, path: Any, recursive: bool = False, on_error: str = "raise", **options: Any
    ) -> Any:
        """`on_error` does not apply to a loss or failure, which fsspec's mapping would omit."""
        values = super().cat(
            path, recursive, "raise" if on_error == "raise" else "return", **options
        )
        if not isinstance(values, dict):
            return values
        for value in values.values():
            if isinstance(value, Error):
                raise value
        if on_error == "return":
            return values
        return {key: x for key, x in values.items() if not isinstance(x, Exception)}

    def _read_slice(self, key: str, start: int, end: int | None) -> tuple[bytes, str]:
        """Also returns the version."""
        file = self._get_file(key)
        start, end, _ = slice(start, end).indices(file["size"])
        return self._read_version(file, start, end), file["version"]

    def open(
        self,
        path: str,
        mode: str = "rb",
        block_size: int | None = None,
        cache_options: Any = None,
        compression: str | None = None,
        **options: Any,
    ) -> Any:
        codec = get_compression(self._strip_protocol(path), compression)
        if codec is None or mode not in ("wb", "xb"):
            return super().open(path, mode, block_size, cache_options, codec, **options)
        file = super().open(path, mode, block_size, cache_options, **options)
        return CompressingWriter(compr[codec](file, mode="w"), file)

    def _open(
        self, path: str, mode: str = "rb", autocommit: bool = True, **options: Any
    ) -> AbstractBufferedFile:
        options = {name: options[name] for name in options.keys() - GENERIC_OPEN_OPTIONS}
        if mode == "rb":
            reject_unknown_options(options, set())
            return self._open_reader(path)
        if mode not in ("wb", "xb"):
            raise NotImplementedError(
                f"mode {mode!r} is not supported: a set replaces the whole value"
            )
        return ValueWriter(self, path, autocommit, self._prepare_write(path, mode == "xb", options))

    def _open_reader(self, key: str) -> ValueReader:
        file, caller = self._get_file(key), find_calling_frame()
        if self._is_owned_by_dask:
            self._planned_versions.setdefault(key, file["version"])
        if self._is_owned_by_dask or get_package_name(caller) == "dask":
            check_planned_version(self._planned_versions, key, file["version"])
        return ValueReader(self, file, select_footer_guard(caller, self._footer_guard))

    def pipe_file(self, path: str, value: bytes, mode: str = "overwrite", **options: Any) -> None:
        if mode not in ("overwrite", "create"):
            raise ValueError(f"mode must be 'overwrite' or 'create', not {mode!r}")
        store_value = self._prepare_write(self._strip_protocol(path), mode == "create", options)
        if self._intrans and type(value) is not bytes:
            value = memoryview(value).tobytes()
        self._apply_change(lambda: store_value(value))

    def _apply_change(self, change: Callable[[], object]) -> None:
        if self._intrans:
            self.transaction.files.append(DeferredChange(change))
        else:
            change()

    def _prepare_write(
        self, key: str, is_exclusive: bool, options: dict[str, Any]
    ) -> Callable[[object], None]:
        """Validates the arguments, and returns the function that stores a value."""
        reject_unknown_options(options, WRITE_OPTIONS)
        options = {"ttl": self.ttl, "recompute_cost": self.recompute_cost, **options}
        set_options = make_set_options(compression="auto", **options)
        if is_exclusive and self.client.stat(key):
            raise FileExistsError(errno.EEXIST, "the key has a value", key)
        store = self._create_value if is_exclusive else self._set_value
        deletes = self._deferred_deletes.open_partition(key)

        def store_value(value: object) -> None:
            if deletes:
                deletes.delete_files(self._delete_value, key)
            store(key, set_options, value)

        return store_value

    def _delete_value(self, key: str) -> None:
        self._record_change(key)
        self.client.delete(key)

    def _set_value(self, key: str, options: _native.SetOptions, value: object) -> None:
        write = self._start_write(key)
        self.client._get_native().set(encode_key(key), value, options)
        self._finish_write(write)

    def _create_value(self, key: str, options: _native.SetOptions, value: object) -> None:
        write = self._start_write(key)
        if not create_value(self.client, key, options, value):
            raise FileExistsError(errno.EEXIST, "the key has a value", key)
        self._finish_write(write)

    def _start_write(self, key: str) -> FileWrite:
        self._record_change(key)
        return FileWrite(key, time.time())

    def _finish_write(self, write: FileWrite) -> None:
        # Zarr looks for metadata once to create it, and more often to open or else create it.
        if self._misses.pop_miss_count(write.key) == 1:
            self._history.remove_directory(write.key.rpartition("/")[0])
        # A check before the set would miss a reset for which the set has waited.
        restore_lost_names(self.client, self._history, write.key)
        self._history.record_write(write, list_ancestors(write.key))
        self._misses.record_access(write.key)

    def _record_change(self, key: str) -> None:
        super()._record_change(key)
        self._planned_versions.pop(key, None)

    def rm_file(self, path: str) -> None:
        if key := self._strip_protocol(path):
            self._apply_change(lambda: self._delete_value(key))

    @reuse_listings
    def rm(self, path: Any, recursive: bool = False, maxdepth: int | None = None) -> None:
        """Also deletes lost files, and works on a dataset that may be incomplete."""
        if not recursive and is_called_by_dataset_writer():
            self._deferred_deletes.add_key(path)
            return
        paths = self._strip_protocol(path if isinstance(path, list) else [path])
        if recursive and maxdepth is None:
            paths = [x for x in paths if not self._remove_incomplete_directory(x)]
        if paths:
            for key in self.expand_path(paths, recursive, maxdepth, allows_incomplete=True):
                self.rm_file(key)

    def _remove_incomplete_directory(self, path: str) -> bool:
        """Returns False unless `path` has lost files without names, which need a prefix delete."""
        directory = path.removesuffix("/*")
        self._history.remove_directory(directory)
        prefix = get_directory_prefix(directory)
        if not prefix or has_magic(prefix) or not self._get_listing(prefix).incomplete_directory:
            return False
        self._record_change(directory)
        self._apply_change(lambda: self.client.delete_prefix(prefix))
        if directory == path:
            self.rm_file(path)
        return True

    def cp_file(self, path1: str, path2: str, **options: Any) -> None:
        """Keeps the content type, and by default the remaining `ttl` and the `recompute_cost`."""
        reject_unknown_options(options, WRITE_OPTIONS)
        source, target = self._strip_protocol(path1), self._strip_protocol(path2)
        if self.isdir(source):
            return
        info = self._read_or_raise(source, lambda: self.client.stat(source))
        if (copies := planned_copies.get()) is not None:
            copies.append((source, target))
            return
        options = {"ttl": info.ttl or self.ttl, "recompute_cost": info.recompute_cost, **options}
        set_options = make_set_options(
            compression="auto", content_type=info.content_type, **options
        )
        value = self._read_version(describe_object(source, info), 0, info.size)
        self._apply_change(lambda: self._set_value(target, set_options, value))

    @reuse_listings
    def _plan_copies(self, *copy_arguments: Any) -> list[tuple[str, str]]:
        """Returns the source and target of each file, or raises if a source is lost."""
        copies: list[tuple[str, str]] = []
        token = planned_copies.set(copies)
        try:
            super().copy(*copy_arguments)
        finally:
            planned_copies.reset(token)
        return copies

    def copy(
        self,
        path1: Any,
        path2: Any,
        recursive: bool = False,
        maxdepth: int | None = None,
        on_error: str | None = None,
        **options: Any,
    ) -> None:
        """Copies nothing from an incomplete dataset, because a partial copy would look complete."""
        for source, target in self._plan_copies(path1, path2, recursive, maxdepth, on_error):
            self.cp_file(source, target, **options)

    def mv(
        self,
        path1: Any,
        path2: Any,
        recursive: bool = False,
        maxdepth: int | None = None,
        **options: Any,
    ) -> None:
        """Deletes exactly the files that it has copied to another key."""
        if self._strip_protocol(path1) == self._strip_protocol(path2):
            return
        copies = self._plan_copies(path1, path2, recursive, maxdepth, "raise")
        occupied_keys = {source for source, _ in copies}
        moves = [(source, target) for source, target in copies if source != target]
        for source, target in moves:
            if target in occupied_keys:
                message = "the move would overwrite another of its files"
                raise OSError(errno.EINVAL, message, source, None, target)
            occupied_keys.add(target)
        for source, target in moves:
            self.cp_file(source, target, **options)
        for source, _ in moves:
            self.rm_file(source)

    get = reuse_listings(DirectoryTree.get)
