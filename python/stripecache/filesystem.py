"""An fsspec file system in which the path stripecache://KEY is the value of KEY."""

import atexit
import errno
import functools
import os
from collections.abc import Callable
from typing import Any

from fsspec.compression import compr
from fsspec.core import get_compression
from fsspec.spec import AbstractBufferedFile, make_instance
from fsspec.utils import tokenize

from stripecache import _native
from stripecache._calls.arguments import Seconds, make_set_options
from stripecache._calls.snapshot_urls import (
    check_snapshot_name,
    find_snapshot_client,
    get_client_options,
)
from stripecache._calls.tls_options import resolve_tls_options
from stripecache._client import Client
from stripecache._filesystem.adapters.arrow_threads import wait_for_arrow_threads
from stripecache._filesystem.adapters.callers import (
    find_calling_frame,
    get_method_owner,
    get_package_name,
)
from stripecache._filesystem.adapters.deferred_deletes import defer_partition_deletes
from stripecache._filesystem.adapters.duckdb_adapter import DuckDbAdapter
from stripecache._filesystem.adapters.method_dispatch import (
    dispatch_by_caller,
    redirect_instance_calls,
)
from stripecache._filesystem.adapters.version_guards import (
    FooterGuard,
    ShardIndexGuard,
    check_planned_version,
    find_handler_frame,
    get_handler_guard,
)
from stripecache._filesystem.directory_tree import (
    DirectoryTree,
    get_literal_prefix,
)
from stripecache._filesystem.file_changes import reject_unknown_options
from stripecache._filesystem.file_reader import ValueReader, raise_cache_errors
from stripecache._filesystem.file_writer import CompressingWriter, ValueWriter
from stripecache._filesystem.listing import (
    Details,
    Listing,
    fetch_listing,
    get_directory_prefix,
    get_store,
)
from stripecache._filesystem.paths import (
    check_file_key,
    mark_library_path,
    normalize_key,
    respell_names,
)
from stripecache._filesystem.snapshot_filesystem import SnapshotFileSystem
from stripecache._filesystem.tree_operations import TreeOperations
from stripecache._memoize.files.cache_hooks import RecordingClient
from stripecache._memoize.files.recording import active_recorders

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
# A longer range is first limited to the file's size, because the read allocates its whole length.
MAX_UNCHECKED_RANGE_SIZE = 8 * 1024 * 1024

atexit.register(wait_for_arrow_threads)


class FileSystemClient(Client):
    """Makes the files that it reads a condition of the running memoized calls."""

    def _get_native(self) -> Any:
        return RecordingClient(self) if active_recorders else super()._get_native()


# Libraries create a file system for each path, and a new client would connect again.
get_shared_client = functools.lru_cache(maxsize=16)(FileSystemClient)


def reject_appending_writer(dask_variables: dict[str, Any]) -> None:
    """Dask's to_csv would replace the file with its first partition before it fails to append."""
    if dask_variables.get("single_file") and dask_variables["df"].npartitions > 1:
        raise NotImplementedError(
            "single_file=True needs mode 'a', which is not supported: call "
            "repartition(npartitions=1) first, or write a file for each partition"
        )


class StripecacheFileSystem(TreeOperations):
    """Takes the arguments of Client, and the `ttl` and `recompute_cost` of written files."""

    protocol = "stripecache"
    # fsspec's cache of instances would ignore a change of the environment variables.
    cachable = False

    def __init__(
        self,
        address: str | None = None,
        timeout: Seconds | None = None,
        *,
        deadline: Seconds | None = None,
        token_file: str | os.PathLike[str] | None = None,
        tls: str | None = None,
        tls_ca_file: str | os.PathLike[str] | None = None,
        tls_server_name: str | None = None,
        ttl: Seconds | None = None,
        recompute_cost: Seconds | None = None,
        snapshot_client: dict[str, Any] | None = None,
        **options: Any,
    ) -> None:
        reject_unknown_options(options, GENERIC_OPTIONS)
        if snapshot_client and address in (None, snapshot_client["address"]):
            address = snapshot_client["address"]
            timeout = snapshot_client["timeout"] if timeout is None else timeout
            deadline = snapshot_client["deadline"] if deadline is None else deadline
            token_file = snapshot_client["token_file"] if token_file is None else token_file
            tls = tls or snapshot_client["tls"]
            tls_ca_file = tls_ca_file or snapshot_client["tls_ca_file"]
            tls_server_name = tls_server_name or snapshot_client["tls_server_name"]
        if timeout is None:
            timeout = 10.0
        make_set_options(ttl, recompute_cost, "auto")
        if address is None:
            address = os.environ.get("STRIPECACHE_ADDRESS")
        if token_file is None:
            token_file = os.environ.get("STRIPECACHE_TOKEN_FILE", "")
        tls_options = resolve_tls_options(tls, tls_ca_file, tls_server_name)
        client = get_shared_client(
            address, timeout, deadline=deadline, token_file=os.fspath(token_file), **tls_options
        )
        super().__init__(client, ttl, recompute_cost)
        self._footer_guard = FooterGuard()
        self._index_guard = ShardIndexGuard()
        # Dask creates a file system for each collection.
        caller = find_calling_frame()
        self._is_owned_by_dask = get_package_name(caller) == "dask"
        if caller and self._is_owned_by_dask:
            reject_appending_writer(caller.f_locals)
        self._planned_versions: dict[str, str] = {}

    @staticmethod
    def _get_kwargs_from_urls(path: str) -> dict[str, Any]:
        """The URL of a snapshot names the cluster of the client that has returned it."""
        options = find_snapshot_client(path)
        return {"snapshot_client": options} if options else {}

    def open_snapshot(self, name: str) -> SnapshotFileSystem:
        """See Client.open_snapshot."""
        root = get_store(self.client).open_snapshot(check_snapshot_name(name))
        if root is None:
            raise FileNotFoundError(errno.ENOENT, "the cache has no such snapshot", name)
        return SnapshotFileSystem(self, root)

    def _get_duckdb_adapter(self) -> DuckDbAdapter:
        """Creates it on demand, because it forms a reference cycle with this object."""
        attributes: dict[str, DuckDbAdapter] = self.__dict__
        adapter = attributes.get("_duckdb_adapter")
        return adapter or attributes.setdefault("_duckdb_adapter", DuckDbAdapter(self))

    @redirect_instance_calls("_resolve_path")
    @classmethod
    def _strip_protocol(cls, path: Any) -> Any:
        # Dask joins a top-level directory to its empty parent with a slash.
        key = super()._strip_protocol(path)
        return key if isinstance(key, list) else key.lstrip("/")

    def _resolve_path(self, path: Any) -> Any:
        if isinstance(path, list):
            return list(map(self._resolve_path, path))
        return normalize_key(type(self)._strip_protocol(path), self._is_spelling_stored)

    def _is_spelling_stored(self, spelling: str) -> bool:
        if self._find_file(spelling):
            return True
        prefix = get_literal_prefix(f"{spelling}/")
        listing = Listing(get_store(self.client).fetch_first_files(prefix))
        if any(_native.is_manifest_key(file["name"]) for file in listing.files):
            listing = fetch_listing(self.client, prefix)
        has_files = any(not _native.is_manifest_key(file["name"]) for file in listing.files)
        return has_files or listing.native.is_incomplete_directory

    def _get_resolved_options(self) -> dict[str, Any]:
        return {
            **get_client_options(self.client),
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
            self._misses.get_state(),
        )
        return make_instance, (type(self), (), self._get_resolved_options()), state

    def __setstate__(self, state: tuple[bool, dict[str, str], list[Any]]) -> None:
        self._is_owned_by_dask, self._planned_versions, classifier_state = state
        self._misses = _native.MissClassifier(classifier_state)

    def info(self, path: str, **options: Any) -> Details:
        self._record_discovery()
        details = super().info(path)
        if self._is_owned_by_dask and "version" in details:
            self._planned_versions.setdefault(details["name"], details["version"])
        return details

    def find(self, path: str, *arguments: Any, **options: Any) -> Any:
        self._record_discovery()
        key = self._strip_protocol(path)
        result = super().find(key, *arguments, **options)
        return respell_names(result, key, type(self)._strip_protocol(path))

    def _record_discovery(self) -> None:
        if frame := find_handler_frame():
            get_handler_guard(get_method_owner(frame)).record_discovery()

    def checksum(self, path: str) -> int:
        """Dask calls this for each Parquet file that it plans to read, or only for _metadata."""
        caller = find_calling_frame()
        plan = caller.f_locals.get("dataset_info") if caller else None
        if get_package_name(caller) != "dask" or not plan or plan["fs"] is not self:
            return int(tokenize(self.info(path)), 16)
        if not self._is_owned_by_dask:
            # The collection's tasks take their file system from the plan.
            plan["fs"] = type(self)(**self._get_resolved_options())
            plan["fs"]._is_owned_by_dask = True
        return int(tokenize(plan["fs"]._plan_versions(path, plan)), 16)

    def _plan_versions(self, path: str, plan: dict[str, Any]) -> list[str]:
        """Binds `path`, and each file for which it is the _metadata, to the planned version."""
        keys = [self._strip_protocol(path)]
        if plan["has_metadata_file"]:
            # A later version of a file follows the delete of _metadata, which is checked last.
            keys[:0] = self._strip_protocol(plan["ds"].files)
        opened_versions = get_handler_guard(plan["ds"].filesystem.handler).opened_versions
        for key in keys:
            file = self._get_file(key) if key == keys[-1] else self._find_file(key) or {}
            version: str = file.get("version", "")
            self._planned_versions.setdefault(key, opened_versions.get(key, version))
            check_planned_version(self._planned_versions, key, version)
        return [f"{key}:{self._planned_versions[key]}" for key in keys]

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
        path = mark_library_path(path)
        return raise_cache_errors(super().cat, path, recursive, on_error, **options)

    def _read_slice(self, key: str, start: int, end: int | None) -> tuple[bytes, str]:
        """Also returns the version."""
        file = self._get_file(key)
        start, end, _ = slice(start, end).indices(file["size"])
        return self._read_version(file, start, end), file["version"]

    @dispatch_by_caller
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
        file = self._get_file(key)
        if self._is_owned_by_dask:
            self._planned_versions.setdefault(key, file["version"])
            check_planned_version(self._planned_versions, key, file["version"])
        if frame := find_handler_frame():
            guard = get_handler_guard(get_method_owner(frame))
            # A direct caller of the handler's method reads the footer itself.
            is_scan = not frame.f_back or frame.f_code.co_name not in frame.f_back.f_code.co_names
            guard.check_open(key, file["version"], file["size"], is_scan=is_scan)
            directory, _, name = key.rpartition("/")
            if name == "_metadata":
                prefix = get_directory_prefix(directory)
                listing = Listing(get_store(self.client).fetch_confirmed_listing(prefix, ""))
                guard.record_summary(file, listing.files)
            return ValueReader(self, file, guard)
        return ValueReader(self, file, self._footer_guard)

    def pipe_file(self, path: str, value: bytes, mode: str = "overwrite", **options: Any) -> None:
        if mode not in ("overwrite", "create"):
            raise ValueError(f"mode must be 'overwrite' or 'create', not {mode!r}")
        key = self._strip_protocol(path)
        store_value = self._prepare_write(key, mode == "create", options)
        if self._intrans and type(value) is not bytes:
            value = memoryview(value).tobytes()
        self._apply_change(lambda: store_value(value), key)

    def _prepare_write(
        self, key: str, is_exclusive: bool, options: dict[str, Any]
    ) -> Callable[[object], None]:
        """Validates the arguments, and returns the function that stores a value."""
        set_options = self._make_set_options(options)
        check_file_key(key)
        if is_exclusive and self.client.stat(key):
            raise FileExistsError(errno.EEXIST, "the key has a value", key)
        store = self._create_value if is_exclusive else self._set_value
        return self._wrap_store(key, store, set_options)

    def _start_write(self, key: str) -> int:
        self._planned_versions.pop(key, None)
        return super()._start_write(key)

    @dispatch_by_caller
    def ls(self, path: str, detail: bool = True, **options: Any) -> list[Any]:
        key = self._strip_protocol(path)
        if not detail and defer_partition_deletes(self, key):
            return []
        entries = super().ls(key, detail, **options)
        return list(respell_names(entries, key, type(self)._strip_protocol(path)))

    glob = dispatch_by_caller(DirectoryTree.glob)
    isdir = dispatch_by_caller(DirectoryTree.isdir)
    isfile = dispatch_by_caller(DirectoryTree.isfile)
    modified = dispatch_by_caller(DirectoryTree.modified)
    mv = dispatch_by_caller(TreeOperations.mv)
    rm = dispatch_by_caller(TreeOperations.rm, TreeOperations._remove_literal_path)
    size = dispatch_by_caller(DirectoryTree.size)
