"""Keeps a library that opens a file several times from reading two of its versions."""

from types import FrameType
from typing import Any

from stripecache._errors import VersionChangedError

PARQUET_MAGIC_NUMBERS = (b"PAR1", b"PARE")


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
                raise VersionChangedError(
                    f"version {footer_version!r} of {key!r} was replaced or removed after its "
                    "footer was read: close its readers, and start again"
                )


def select_footer_guard(caller: FrameType | None, default: FooterGuard) -> FooterGuard:
    """Gives each PyArrow dataset its own guard, because it keeps footers of closed files.

    PyArrow wraps the file system in a new FSSpecHandler for each dataset.
    """
    if caller is None or caller.f_globals.get("__name__") != "pyarrow.fs":
        return default
    attributes: dict[str, FooterGuard] = vars(caller.f_locals["self"])
    return attributes.setdefault("_stripecache_footer_guard", FooterGuard())


class ShardIndexGuard:
    """Rejects a range that Zarr has taken from the index of another version of a shard."""

    def __init__(self) -> None:
        # The offset and version of the last index read. An index at the end has a negative offset.
        self._indexes: dict[str, tuple[int, str]] = {}

    def admit_read(self, key: str, version: str, offset: int) -> None:
        index_offset, index_version = self._indexes.get(key, (0, version))
        if offset < 0 or offset == index_offset:
            self._indexes[key] = offset, version
        elif index_version != version:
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
