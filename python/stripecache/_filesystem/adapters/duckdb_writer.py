"""The file object for DuckDB, which releases some complete files without closing them."""

import logging
import posixpath
import threading
from collections.abc import Callable

from stripecache import _native
from stripecache._calls.arguments import MAX_VALUE_SIZE
from stripecache._errors import RefusedError

logger = logging.getLogger("stripecache")

GZIP_HEADER_SIZE = 10
# Of a frame without a content size, and of an empty one.
ZSTD_STREAM_HEADERS = (b"\x28\xb5\x2f\xfd\x00", b"\x28\xb5\x2f\xfd\x20\x00")
PartsHandler = Callable[[list[bytes]], None]
# By thread, the key and value of the compressed file that it wrote last, until a close or move.
ThreadFiles = dict[int, tuple[str, _native.ValueParts]]


def is_compressed_stream(first_data: bytes) -> bool:
    """DuckDB writes a gzip header on its own, and starts a Zstandard frame without a size."""
    is_gzip = first_data.startswith(b"\x1f\x8b") and len(first_data) == GZIP_HEADER_SIZE
    return is_gzip or first_data.startswith(ZSTD_STREAM_HEADERS)


def is_export_script(key: str, first_data: bytes) -> bool:
    """EXPORT DATABASE writes each of its two scripts with one call, and never closes it."""
    text = first_data.strip()
    is_sql = not text or text.startswith((b"CREATE ", b"COPY ")) or text.endswith(b";")
    return is_sql and posixpath.basename(key) in ("schema.sql", "load.sql")


class DuckDbWriter:
    """Sets the value only in a call that can fail the COPY, so never in its finalizer.

    DuckDB ends and releases a compressed file in the same way after a success and a failure. Only
    the move of a temporary file shows a success. The thread that ends the stream also moves it.
    """

    def __init__(
        self, key: str, store_parts: PartsHandler, thread_files: ThreadFiles, *, is_temporary: bool
    ) -> None:
        self._key, self._store_parts = key, store_parts
        self._thread_files, self._is_temporary = thread_files, is_temporary
        self._value = _native.ValueParts(key, MAX_VALUE_SIZE)
        self._is_closed = self._is_compressed = self._is_saved = False

    def __del__(self) -> None:
        if not (self._is_compressed or self._is_saved) and self._value.take_parts() is not None:
            logger.warning("the file %r was not saved, because it was never closed", self._key)

    def write(self, data: bytes) -> int:
        is_first_write = not self._value.tell()
        if is_first_write:
            self._is_compressed = is_compressed_stream(data)
        if self._is_compressed and not self._is_temporary:
            self._value.take_parts()
            raise NotImplementedError(
                f"DuckDB does not report whether the compressed file {self._key!r} is complete: "
                "copy to a single file in a directory, such as stripecache://out/a.csv.gz, whose "
                "name ends with .gz or .zst, or use Parquet or no compression"
            )
        size = self._value.write(data)
        if self._is_compressed:
            self._thread_files[threading.get_ident()] = self._key, self._value
        self._is_saved = is_first_write and is_export_script(self._key, data)
        if self._is_saved:
            self._store_parts([data])
        return size

    def tell(self) -> int:
        return self._value.tell()

    def flush(self) -> None:
        pass

    def close(self) -> None:
        if self._is_closed:
            return
        self._is_closed = True
        self._thread_files.pop(threading.get_ident(), None)
        self._value.close()
        if (parts := self._value.take_parts()) is None:
            raise RefusedError(f"the file {self._key!r} was not saved, because a write failed")
        self._store_parts(parts)
