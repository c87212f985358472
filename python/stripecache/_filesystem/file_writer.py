"""The file object that collects a value, and sets it only if the writer completes."""

import io
import logging
import sys
from collections.abc import Callable
from typing import Any

from fsspec.compression import compr
from fsspec.spec import AbstractFileSystem

from stripecache import _native
from stripecache._calls.arguments import MAX_VALUE_SIZE
from stripecache._filesystem.adapters.callers import (
    find_open_file_codec,
    is_called_by_finalizer,
    is_creating_text_wrapper,
)

logger = logging.getLogger("stripecache")


class ValueWriter(io.BufferedIOBase):
    """Passes the parts of the value to `store_parts` when the file is closed.

    `write`, `tell` and `closed` must stay native, because PyArrow calls them very often from its
    own threads. See journal/dataset-losses.md.
    """

    mode = "wb"

    def __init__(
        self,
        fs: AbstractFileSystem,
        path: str,
        autocommit: bool,
        store_parts: Callable[[list[bytes]], None],
    ) -> None:
        self.fs, self.path, self.autocommit = fs, path, autocommit
        self._store_parts = store_parts
        self._value = _native.ValueParts(path, MAX_VALUE_SIZE)
        vars(self).update(name=path, write=self._value.write, tell=self._value.tell)
        self._exception_at_open = sys.exception()
        self._is_opened_by_finalizer = is_called_by_finalizer()
        self._codec_name = find_open_file_codec()
        if self._codec_name and not isinstance(compr[self._codec_name], ClosingCodec):
            compr[self._codec_name] = ClosingCodec(compr[self._codec_name])

    def __del__(self) -> None:
        self.close()

    def __exit__(self, exception_type: type[BaseException] | None, *details: object) -> None:
        if exception_type is not None:
            self.discard()
        self.close()

    def writable(self) -> bool:
        return True

    def seekable(self) -> bool:
        """TextIOWrapper omits the byte order mark of UTF-16 and UTF-32 unless this is true."""
        return is_creating_text_wrapper(sys._getframe().f_back)

    def flush(self, force: bool = False) -> None:
        """As in fsspec, `force` ends the file."""
        if force:
            self.close()

    def close(self) -> None:
        """Discards the value if the caller is cleaning up after a failure, as libraries do."""
        if self.closed:
            return
        exception = sys.exception()
        is_end_of_input = isinstance(exception, StopIteration | StopAsyncIteration)
        if exception not in (None, self._exception_at_open) and not is_end_of_input:
            self._abandon_value(f"it was closed during the handling of {type(exception).__name__}")
        elif is_called_by_finalizer() and not self._is_opened_by_finalizer:
            self._abandon_value("it was never closed")
        self._exception_at_open = None
        self._value.close()
        super().close()
        if self.autocommit:
            self.commit()

    def _dealloc_warn(self, wrapper: object) -> None:
        """The wrappers of the io module call this when their finalizer closes the file."""
        self._abandon_value("it was never closed")

    def _abandon_value(self, reason: str) -> None:
        if not self._value.is_discarded() and not self.closed:
            logger.warning("the file %r was not saved, because %s", self.path, reason)
            self.discard()

    def commit(self) -> None:
        if not self.closed:
            # The transaction ends before the file does, which a wrapper may not have flushed yet.
            self.autocommit = True
        elif (parts := self._value.take_parts()) is not None:
            self._store_parts(parts)

    def discard(self) -> None:
        self._value.take_parts()


class CompressingWriter(io.BufferedIOBase):
    """Closes `file` after `compressor`, which itself leaves that to the garbage collector."""

    def __init__(self, compressor: Any, file: ValueWriter) -> None:
        self._compressor, self._file = compressor, file
        self.name, self._dealloc_warn = file.path, file._dealloc_warn

    def __del__(self) -> None:
        self.close()

    def writable(self) -> bool:
        return True

    def seekable(self) -> bool:
        """See ValueWriter.seekable."""
        return is_creating_text_wrapper(sys._getframe().f_back) and self._compressor.seekable()

    def write(self, data: Any) -> Any:
        return self._compressor.write(data)

    def tell(self) -> Any:
        return self._compressor.tell()

    def close(self) -> None:
        super().close()
        try:
            self._compressor.close()
        finally:
            self._file.close()


class ClosingCodec:
    """Replaces a codec in fsspec's registry, so that closing the result of OpenFile.open saves it.

    It returns the codec's own stream for every other file.
    """

    def __init__(self, codec: Callable[..., Any]) -> None:
        self._codec = codec

    def __call__(self, *arguments: Any, **options: Any) -> Any:
        stream = self._codec(*arguments, **options)
        if arguments and isinstance(file := arguments[0], ValueWriter) and file._codec_name:
            return CompressingWriter(stream, file)
        return stream
