"""The file object that reads one version of a value."""

from __future__ import annotations

import io
import weakref
from collections.abc import Callable
from typing import Any

from fsspec.spec import AbstractBufferedFile

from stripecache._errors import Error, VersionChangedError
from stripecache._filesystem.adapters.version_guards import PARQUET_MAGIC_NUMBERS, FooterGuard
from stripecache._filesystem.directory_tree import DirectoryTree
from stripecache._filesystem.listing import Details

MAX_READAHEAD_SIZE = 8 * 1024 * 1024


def raise_cache_errors(
    cat: Callable[..., Any], path: Any, recursive: bool, on_error: str, **options: Any
) -> Any:
    """`on_error` does not apply to a loss or failure, which fsspec's mapping would omit."""
    values = cat(path, recursive, "raise" if on_error == "raise" else "return", **options)
    if not isinstance(values, dict):
        return values
    for value in values.values():
        if isinstance(value, Error):
            raise value
    if on_error == "return":
        return values
    return {key: x for key, x in values.items() if not isinstance(x, Exception)}


class ValueReader(AbstractBufferedFile):
    """Reads the version that was current when it was opened, or raises."""

    fs: DirectoryTree

    def __init__(self, fs: DirectoryTree, details: Details, guard: FooterGuard) -> None:
        self._details, self._guard = details, guard
        self._window_offset, self._window = 0, b""
        self._has_read_end = False
        self._read_prefix_size = 0
        super().__init__(
            fs, details["name"], "rb", block_size=io.DEFAULT_BUFFER_SIZE, cache_type="none"
        )
        # DuckDB and PyArrow never close a file, so no reference cycle may delay its finalizer.
        proxy = weakref.proxy(self)
        self.cache.fetcher = lambda start, end: proxy._fetch_range(start, end)

    def __reduce__(self) -> Any:
        return type(self), (self.fs, self.details, self._guard), {"loc": self.loc}

    def close(self) -> None:
        self._guard.remove_open_footer(self)
        self._window = b""
        super().close()

    def read(self, length: int | None = -1) -> Any:
        if self.loc > self.size and not self.closed:
            # The offset may come from the size of a newer version, in which case this raises.
            self.fs._read_version(self.details, self.size, self.size)
        return super().read(length)

    def _fetch_range(self, start: int, end: int) -> bytes:
        version = self.details["version"]
        if start <= self._read_prefix_size:
            self._read_prefix_size = max(self._read_prefix_size, end)
            end = min(end, self.size)
        elif end != self.size and not self._has_read_end:
            self._guard.check_read(self.path, version)
        try:
            data = self._read_through_window(start, min(end, self.size))
        except VersionChangedError:
            # The traceback can keep this file open long after its reader has failed.
            self._guard.remove_open_footer(self)
            raise
        if end == self.size:
            self._has_read_end = True
            is_footer = data.endswith(PARQUET_MAGIC_NUMBERS)
            if is_footer:
                self._guard.add_open_footer(self, self.path, version)
            self._guard.record_end_read(self.path, version, is_footer=is_footer)
        return data

    def _read_through_window(self, start: int, end: int) -> bytes:
        """Reads ahead only while access is sequential, so that Parquet readers skip columns."""
        index = start - self._window_offset
        is_sequential = 0 <= index <= len(self._window)
        buffered = self._window[index : index + end - start] if is_sequential else b""
        offset = start + len(buffered)
        if offset >= end:
            return buffered
        readahead_size = min(2 * len(self._window), MAX_READAHEAD_SIZE) if is_sequential else 0
        data = self.fs._read_version(self.details, offset, max(end, offset + readahead_size))
        self._window_offset, self._window = start, buffered + data
        return self._window[: end - start]
