"""The read-only file system that open_snapshot returns."""

import errno
import functools
from collections.abc import Callable
from datetime import UTC, datetime
from typing import Any, NoReturn

from fsspec.spec import AbstractFileSystem
from fsspec.utils import stringify_path, tokenize

from stripecache._calls.snapshot_urls import URL_PREFIX, SnapshotUrl
from stripecache._filesystem.adapters.version_guards import FooterGuard
from stripecache._filesystem.directory_tree import DirectoryTree
from stripecache._filesystem.file_reader import ValueReader, raise_cache_errors
from stripecache._filesystem.listing import Details, describe_directory, fetch_listing
from stripecache._filesystem.paths import respell_names


def reject_change(*arguments: object, **options: object) -> NoReturn:
    raise PermissionError(errno.EROFS, "a snapshot is read-only: call write_snapshot instead")


class SnapshotFileSystem(AbstractFileSystem):
    """Has exactly the files of one manifest, so only reads ask the cluster.

    A path is relative to the snapshot, whose root is "", or starts with `url` or `url.path`. The
    names in a result continue the path that the caller has passed. Only `find` keeps a protocol.
    """

    protocol = "stripecache"
    cachable = False

    def __init__(self, source: DirectoryTree, root: str) -> None:
        super().__init__()
        self._source, self._root = source, root
        self.url = SnapshotUrl.register_root(root, source.client)
        self.s3_url = self.url.s3_url

    def __repr__(self) -> str:
        return f"<snapshot {self.url}>"

    def __reduce__(self) -> tuple[Callable[..., Any], tuple[DirectoryTree, str]]:
        return type(self), (self._source, self._root)

    @property
    def _fs_token(self) -> Any:
        return tokenize(self._root)

    @functools.cached_property
    def _tree(self) -> tuple[dict[str, Details], dict[str, dict[str, Details]]]:
        """The details of each key, and of the children of each directory by their names."""
        details: dict[str, Details] = {}
        children: dict[str, dict[str, Details]] = {}
        for file in fetch_listing(self._source.client, self._root).files:
            entry = file
            while details.setdefault(key := entry["name"], entry) is entry and key != self._root:
                parent, _, name = key.rpartition("/")
                children.setdefault(parent, {})[name] = entry
                entry = describe_directory(parent)
        return details, children

    @classmethod
    def _strip_protocol(cls, path: Any) -> Any:
        if isinstance(path, list):
            return list(map(cls._strip_protocol, path))
        path = stringify_path(path).removeprefix(URL_PREFIX)
        return path.rstrip("/") or path[:1]

    def _get_key(self, path: str) -> str:
        relative_path = "/".join(x for x in path.split("/") if x not in ("", "."))
        if f"{relative_path}/".startswith(f"{self._root}/"):
            return relative_path
        return f"{self._root}/{relative_path}".rstrip("/")

    def _get_details(self, path: str) -> Details:
        details = self._tree[0].get(self._get_key(self._strip_protocol(path)))
        if details is None:
            raise FileNotFoundError(errno.ENOENT, f"{self.url} has no such file", path)
        return details

    def _get_file(self, path: str) -> Details:
        details = self._get_details(path)
        if details["type"] != "file":
            raise IsADirectoryError(errno.EISDIR, "the path is a directory of the snapshot", path)
        return details

    def info(self, path: str, **options: Any) -> Details:
        return {**self._get_details(path), "name": self._strip_protocol(path)}

    def ls(self, path: str, detail: bool = True, **options: Any) -> list[Any]:
        path, entries = self._strip_protocol(path), [self.info(path)]
        if children := self._tree[1].get(self._get_key(path)):
            prefix = path if path in ("", "/") else f"{path}/"
            entries = [{**x, "name": prefix + name} for name, x in children.items()]
        return entries if detail else [x["name"] for x in entries]

    def find(self, path: str, *arguments: Any, **options: Any) -> Any:
        """PyArrow requires each name to start with `path`, also if that has the protocol."""
        result = super().find(path, *arguments, **options)
        if not stringify_path(path).startswith(URL_PREFIX):
            return result
        return respell_names(result, "", URL_PREFIX)

    # The inherited predicates would report an unavailable manifest as a missing file.
    def exists(self, path: str, **options: Any) -> bool:
        return self._get_key(self._strip_protocol(path)) in self._tree[0]

    def isfile(self, path: str) -> bool:
        return self.exists(path) and self._get_details(path)["type"] == "file"

    def isdir(self, path: str) -> bool:
        return self.exists(path) and not self.isfile(path)

    def modified(self, path: str) -> datetime:
        return datetime.fromtimestamp(self._get_file(path)["mtime"], UTC)

    created = modified

    def cat_file(
        self, path: str, start: int | None = None, end: int | None = None, **options: Any
    ) -> bytes:
        file = self._get_file(path)
        start, end, _ = slice(start, end).indices(file["size"])
        return self._source._read_version(file, start, end)

    def cat(
        self, path: Any, recursive: bool = False, on_error: str = "raise", **options: Any
    ) -> Any:
        return raise_cache_errors(super().cat, path, recursive, on_error, **options)

    def _open(self, path: str, mode: str = "rb", *arguments: Any, **options: Any) -> ValueReader:
        if mode != "rb":
            reject_change()
        return ValueReader(self._source, self._get_file(path), FooterGuard())

    pipe_file = put_file = cp_file = mv = rm = rm_file = touch = staticmethod(reject_change)
    mkdir = makedirs = rmdir = staticmethod(reject_change)
