"""Keeps a library that opens a file several times from reading two of its versions."""

import contextlib
import sys
import traceback
import weakref
from collections.abc import Callable
from dataclasses import dataclass
from types import FrameType
from typing import Any

from stripecache._errors import Error, VersionChangedError
from stripecache._filesystem.adapters.callers import get_method_owner, iterate_frames
from stripecache._filesystem.listing import Details

PARQUET_MAGIC_NUMBERS = (b"PAR1", b"PARE")
HANDLER_READ_METHODS = {
    "get_file_info",
    "get_file_info_selector",
    "open_input_file",
    "open_input_stream",
}


def make_footer_error(key: str, version: str) -> VersionChangedError:
    return VersionChangedError(
        f"version {version!r} of {key!r} was replaced or removed after its footer was read: close "
        "its readers, and start again"
    )


class FooterGuard:
    """Rejects a read whose offset may come from the footer of another version.

    Takes no lock, because the garbage collector can close a file inside any method.
    """

    def __init__(self) -> None:
        self._footer_versions: dict[str, str] = {}
        # The key and version of each open file that has read its footer, by the file's id.
        self._open_footers: dict[int, tuple[str, str]] = {}

    def __reduce__(self) -> tuple[Any, ...]:
        return type(self), ()

    def record_end_read(self, key: str, version: str, *, is_footer: bool) -> None:
        if is_footer:
            self._footer_versions[key] = version
        else:
            self._footer_versions.pop(key, None)

    def add_open_footer(self, file: object, key: str, version: str) -> None:
        self._open_footers[id(file)] = key, version

    def remove_open_footer(self, file: object) -> None:
        self._open_footers.pop(id(file), None)

    def check_read(self, key: str, version: str) -> None:
        """For a reader that has not itself read the end of `version`."""
        footers = [
            (key, self._footer_versions.get(key, version)),
            *self._open_footers.copy().values(),
        ]
        for footer_key, footer_version in footers:
            if footer_key == key and footer_version != version:
                raise make_footer_error(key, footer_version)


class HandlerFooterGuard(FooterGuard):
    """For PyArrow, whose datasets keep a footer for any time after they have closed its file."""

    def __init__(self) -> None:
        super().__init__()
        self._first_versions: dict[str, str] = {}
        self.opened_versions: dict[str, str] = {}
        """The first of each key."""
        # The version of each file at the time when a _metadata above it was opened.
        self._summarized_versions: dict[str, str] = {}
        # The version and size of each file that was opened since the last discovery of a dataset.
        self._current_files: dict[str, tuple[str, int]] = {}

    def record_discovery(self) -> None:
        self._current_files.clear()

    def check_open(self, key: str, version: str, size: int, *, is_scan: bool) -> None:
        """A scan compares its cached footer with the size, and would report a corrupt file."""
        self.opened_versions.setdefault(key, version)
        old_version, old_size = self._current_files.setdefault(key, (version, size))
        if is_scan and size < old_size and self._footer_versions.get(key) == old_version:
            raise make_footer_error(key, old_version)

    def record_end_read(self, key: str, version: str, *, is_footer: bool) -> None:
        super().record_end_read(key, version, is_footer=is_footer)
        if is_footer and version < self._first_versions.setdefault(key, version):
            self._first_versions[key] = version

    def record_summary(self, summary: Details, files: list[Details]) -> None:
        """`files` were listed after the lookup of `summary`, which a rewrite deletes first."""
        versions = {file["name"]: file.get("version", "") for file in files}
        if versions.get(summary["name"]) != summary["version"]:
            raise make_footer_error(summary["name"], summary["version"])
        self._summarized_versions = versions | self._summarized_versions

    def check_read(self, key: str, version: str) -> None:
        super().check_read(key, version)
        # Without a footer, the offsets come from _metadata.
        if key not in self._first_versions and (
            self._summarized_versions.get(key, version) != version
        ):
            raise make_footer_error(key, self._summarized_versions[key])
        if self._first_versions.get(key, version) != version:
            raise VersionChangedError(
                f"this PyFileSystem has read the footers of several versions of {key!r}: create "
                "a new one, or pass the fsspec file system itself"
            )


def get_handler_guard(handler: object) -> HandlerFooterGuard:
    """Gives each PyArrow dataset its own guard, because it keeps footers of closed files.

    PyArrow wraps the file system in a new FSSpecHandler for each dataset.
    """
    attributes: dict[str, HandlerFooterGuard] = vars(handler)
    return attributes.setdefault("_stripecache_footer_guard", HandlerFooterGuard())


def find_handler_frame() -> FrameType | None:
    """Returns the outermost frame in which a file system handler of PyArrow lists or opens."""
    module = sys.modules.get("pyarrow.fs")
    frames = [x for x in iterate_frames() if x.f_code.co_name in HANDLER_READ_METHODS]
    handler_class = getattr(module, "FSSpecHandler", ())
    return next((x for x in frames[::-1] if isinstance(get_method_owner(x), handler_class)), None)


@dataclass(eq=False)
class IndexRead:
    key: str
    version: str


class IndexBytes(bytes):
    """Zarr decodes an index without a copy, so this object exists until its reader finishes."""

    index_read: IndexRead

    def __reduce__(self) -> tuple[Any, ...]:
        return bytes, (bytes(self),)


class ShardIndexGuard:
    """Rejects a range that Zarr may have taken from the index of another version of a shard."""

    def __init__(self) -> None:
        # The offset and version of the last index read. An index at the end has a negative offset.
        self._indexes: dict[str, tuple[int, str]] = {}
        # Unlike a WeakSet, a set of references can be copied while another thread changes it.
        self._indexes_in_use: set[weakref.ref[IndexRead]] = set()
        self._errors: set[weakref.ref[Error]] = set()

    def read_range(self, key: str, offset: int, read: Callable[[], tuple[bytes, str]]) -> bytes:
        """`read` returns the data at `offset`, and its version."""
        try:
            if offset < 0 or offset == self._indexes.get(key, (0, ""))[0]:
                return self._record_index(key, offset, *read())
            try:
                data, version = read()
            except FileNotFoundError:
                # Zarr would combine fill values with the chunks that it has already read.
                self._check_versions(key, None, self._list_versions_in_use(key))
                raise
            last_version = self._indexes.get(key, (0, version))[1]
            self._check_versions(key, version, [last_version, *self._list_versions_in_use(key)])
        except Error as error:
            self._errors.add(weakref.ref(error, self._errors.discard))
            raise
        return data

    def _record_index(self, key: str, offset: int, data: bytes, version: str) -> bytes:
        index = IndexBytes(data)
        index.index_read = IndexRead(key, version)
        self._indexes_in_use.add(weakref.ref(index.index_read, self._indexes_in_use.discard))
        self._indexes[key] = offset, version
        return index

    def _list_versions_in_use(self, key: str) -> list[str]:
        self._release_failed_readers()
        reads = (reference() for reference in self._indexes_in_use.copy())
        return [read.version for read in reads if read and read.key == key]

    def _release_failed_readers(self) -> None:
        """The traceback of a failed reader would otherwise keep its index in use."""
        for error in filter(None, (reference() for reference in self._errors.copy())):
            for frame, _ in traceback.walk_tb(error.__traceback__):
                if frame.f_globals.get("__name__") == "zarr.codecs.sharding":
                    with contextlib.suppress(RuntimeError):  # The frame is still running.
                        frame.clear()

    @staticmethod
    def _check_versions(key: str, version: str | None, index_versions: list[str]) -> None:
        for index_version in index_versions:
            if index_version != version:
                raise VersionChangedError(
                    f"version {index_version!r} of {key!r} was replaced or removed after its index "
                    "was read"
                )


def check_planned_version(planned_versions: dict[str, str], key: str, version: str) -> None:
    """Requires the version for which Dask has divided the file among its tasks."""
    planned_version = planned_versions.get(key, version)
    if planned_version != version:
        raise VersionChangedError(
            f"version {planned_version!r} of {key!r} was replaced or removed after Dask planned "
            "to read it: create the collection again"
        )
