"""An fsspec file system in which the path stripecache://KEY is the value of KEY.

Directories are the key prefixes that end with a slash, as in an object store.
"""

import errno
import functools
import io
import os
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from typing import Any

from fsspec.spec import AbstractBufferedFile, AbstractFileSystem

from stripecache._arguments import MAX_KEY_SIZE, MAX_VALUE_SIZE, Seconds, convert_ttl, encode_key
from stripecache._client import Client

MAX_READAHEAD_SIZE = 8 * 1024 * 1024
# A written bytes object of this size is kept instead of copied.
MIN_UNCOPIED_SIZE = 64 * 1024
CONCURRENT_STAT_COUNT = 16

# Libraries create a file system for each path, and a new client would connect again.
get_shared_client = functools.lru_cache(maxsize=16)(Client)


def make_not_found_error(path: str) -> FileNotFoundError:
    return FileNotFoundError(errno.ENOENT, "the cache has no such key", path)


def describe_directory(path: str) -> dict[str, Any]:
    return {"name": path, "size": 0, "type": "directory"}


class StripecacheFileSystem(AbstractFileSystem):
    """Takes the arguments of Client, and the `ttl` of the files that it writes."""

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
        **options: Any,
    ) -> None:
        super().__init__(**options)
        convert_ttl(ttl)
        self.ttl = ttl
        if address is None:
            address = os.environ.get("STRIPECACHE_ADDRESS")
        if token_file is None:
            token_file = os.environ.get("STRIPECACHE_TOKEN_FILE", "")
        self.client = get_shared_client(address, timeout, token_file=os.fspath(token_file))

    @classmethod
    def _strip_protocol(cls, path: Any) -> Any:
        # Dask joins a top-level directory to its empty parent with a slash.
        key = super()._strip_protocol(path)
        return key if isinstance(key, list) else key.lstrip("/")

    def _describe_file(self, key: str) -> dict[str, Any] | None:
        info = self.client.stat(key) if key else None
        if info is None:
            return None
        return {
            "name": key,
            "size": info.size,
            "type": "file",
            "version": info.version,
            "mtime": info.creation_time.timestamp(),
        }

    def _list_keys(self, directory: str) -> list[str]:
        if len(encode_key(directory)) >= MAX_KEY_SIZE:
            return []
        keys = self.client.list_keys(f"{directory}/" if directory else "")
        # A path has no empty component, and a directory with an empty name would contain itself.
        return [key for key in keys if all(key[len(directory) + bool(directory) :].split("/"))]

    def info(self, path: str, **options: Any) -> dict[str, Any]:
        key = self._strip_protocol(path)
        if description := self._describe_file(key):
            return description
        if not key or self._list_keys(key):
            return describe_directory(key)
        raise make_not_found_error(path)

    def ls(self, path: str, detail: bool = True, **options: Any) -> list[Any]:
        directory = self._strip_protocol(path)
        keys = self._list_keys(directory)
        if directory and not keys:
            return [self.info(path) if detail else self.info(path)["name"]]
        depth = directory.count("/") + 2 if directory else 1
        names = sorted({"/".join(key.split("/")[:depth]) for key in keys})
        if not detail:
            return names
        files = set(keys)
        with ThreadPoolExecutor(CONCURRENT_STAT_COUNT) as pool:
            entries = pool.map(
                lambda x: self._describe_file(x) if x in files else describe_directory(x), names
            )
            return [entry for entry in entries if entry]

    # The inherited exists and isfile would report an unavailable cluster as a missing file.
    def exists(self, path: str, **options: Any) -> bool:
        try:
            return bool(self.info(path))
        except FileNotFoundError:
            return False

    def isfile(self, path: str) -> bool:
        return self._describe_file(self._strip_protocol(path)) is not None

    def modified(self, path: str) -> datetime:
        info = self.client.stat(self._strip_protocol(path))
        if info is None:
            raise make_not_found_error(path)
        return info.creation_time

    created = modified

    def cat_file(
        self, path: str, start: int | None = None, end: int | None = None, **options: Any
    ) -> Any:
        key, offset = self._strip_protocol(path), start or 0
        if offset < 0 or (end or 0) < 0:
            with self.open(path) as file:
                offset, end, _ = slice(start, end).indices(file.size)
                file.seek(offset)
                return file.read(max(0, end - offset))
        data = self.client.get_range(
            key, offset, MAX_VALUE_SIZE if end is None else max(0, end - offset)
        )
        if data is None:
            raise make_not_found_error(path)
        return data

    def pipe_file(self, path: str, value: bytes, mode: str = "overwrite", **options: Any) -> None:
        if mode != "overwrite":
            raise NotImplementedError(f"mode {mode!r} is not supported: a set is unconditional")
        self.client.set(self._strip_protocol(path), value, self.ttl)

    def rm_file(self, path: str) -> None:
        if key := self._strip_protocol(path):
            self.client.delete(key)

    def cp_file(self, path1: str, path2: str, **options: Any) -> None:
        if not self.isdir(path1):
            self.pipe_file(path2, self.cat_file(path1))

    def _open(self, path: str, mode: str = "rb", **options: Any) -> AbstractBufferedFile:
        if mode == "rb":
            return ValueReader(self, path)
        if mode == "wb":
            return ValueWriter(self, path, options.get("autocommit", True))
        raise NotImplementedError(f"mode {mode!r} is not supported: a set replaces the whole value")


class ValueReader(AbstractBufferedFile):
    """Reads the version that was current when it was opened, or raises VersionChangedError."""

    def __init__(self, fs: StripecacheFileSystem, path: str, details: Any = None) -> None:
        self._details = details or fs._describe_file(path)
        if self._details is None:
            raise make_not_found_error(path)
        super().__init__(fs, path, "rb", block_size=io.DEFAULT_BUFFER_SIZE, cache_type="none")
        self._window_offset, self._window = 0, b""

    def __reduce__(self) -> Any:
        return type(self), (self.fs, self.path, self.details), {"loc": self.loc}

    def _fetch_range(self, start: int, end: int) -> bytes:
        """Reads ahead only while access is sequential, so that Parquet readers skip columns."""
        end, index = min(end, self.size), start - self._window_offset
        is_sequential = 0 <= index <= len(self._window)
        buffered = self._window[index : index + end - start] if is_sequential else b""
        offset = start + len(buffered)
        if offset >= end:
            return buffered
        readahead_size = min(2 * len(self._window), MAX_READAHEAD_SIZE) if is_sequential else 0
        length = max(end - offset, readahead_size)
        data = self.fs.client.get_range(self.path, offset, length, version=self.details["version"])
        self._window_offset, self._window = start, buffered + data
        return self._window[: end - start]


class ValueWriter(AbstractBufferedFile):
    """Collects the value in memory, and sets it when the file is closed."""

    def __init__(self, fs: StripecacheFileSystem, path: str, autocommit: bool) -> None:
        super().__init__(fs, path, "wb", autocommit=autocommit)
        self._parts: list[bytes] = []
        self._is_discarded = False

    def __exit__(self, exception_type: type[BaseException] | None, *details: object) -> None:
        if exception_type is not None:
            self.discard()
        self.close()

    def write(self, data: Any) -> Any:
        if self.loc + memoryview(data).nbytes > MAX_VALUE_SIZE:
            self.discard()
            raise OSError(errno.EFBIG, f"a value has at most {MAX_VALUE_SIZE} bytes", self.path)
        if not self.writable() or type(data) is not bytes or len(data) < MIN_UNCOPIED_SIZE:
            return super().write(data)
        self._upload_chunk()
        self._parts.append(data)
        self.loc += len(data)
        return len(data)

    def _upload_chunk(self, final: bool = False) -> None:
        self._parts.append(self.buffer.getvalue())
        self.buffer: io.BytesIO = io.BytesIO()
        if final and self.autocommit:
            self.commit()

    def commit(self) -> None:
        parts, self._parts = self._parts, []
        if not self._is_discarded:
            self._is_discarded = True
            self.fs.client.set(self.path, parts, self.fs.ttl)

    def discard(self) -> None:
        self._is_discarded = True
