"""The methods of the fsspec file system that look up and list paths.

Directories are the key prefixes that end with a slash, as in an object store.
"""

import errno
import functools
import glob
import os
import re
from collections.abc import Callable, Iterator
from contextvars import ContextVar
from datetime import datetime
from types import FrameType
from typing import Any, TypeVar

from fsspec.spec import AbstractFileSystem

from stripecache import _native
from stripecache._calls.write_history import get_write_history
from stripecache._client import Client
from stripecache._errors import AuthenticationError, DataLostError, VersionChangedError
from stripecache._filesystem.adapters.callers import (
    find_calling_frame,
    find_discovery_frame,
    is_called_by_inherited_exists,
    is_called_by_local_cache,
)
from stripecache._filesystem.listing import (
    Details,
    Listing,
    add_placeholders,
    describe_directory,
    describe_listed_file,
    describe_lost_file,
    describe_object,
    get_directory_prefix,
    get_store,
    raise_if_lost,
)
from stripecache._filesystem.paths import LiteralPath

T = TypeVar("T")

# The listings of the running method, if it has reuse_listings.
reusable_listings: ContextVar[list[tuple[Client, Listing]]] = ContextVar("reusable_listings")


def reuse_listings(method: Callable[..., T]) -> Callable[..., T]:
    """For a method of fsspec that lists a tree, and then asks about each directory in it."""

    @functools.wraps(method)
    def call_method(*arguments: Any, **options: Any) -> T:
        token = reusable_listings.set(reusable_listings.get([]))
        try:
            return method(*arguments, **options)
        finally:
            reusable_listings.reset(token)

    return call_method


def get_literal_prefix(pattern: str) -> str:
    return re.split(r"[*?[]", pattern, maxsplit=1)[0]


def make_not_found_error(path: str) -> FileNotFoundError:
    return FileNotFoundError(errno.ENOENT, "the cache has no such key", path)


class DirectoryTree(AbstractFileSystem):
    """A lost file is like a dangling link: it is listed, and cannot be read."""

    def __init__(self, client: Client) -> None:
        super().__init__()
        self.client = client
        self._misses = _native.MissClassifier()
        self._token_directories: set[str] = set()
        self._history = get_write_history(client._address)
        # A call of PyArrow that checks a directory several times, and then lists it.
        self._discovery: tuple[FrameType, Listing] | None = None

    def _read_or_raise(self, key: str, read: Callable[[], T | None]) -> T:
        if key:
            result, lost_file = self._misses.read_file(get_store(self.client), key, read)
            if result is not None:
                return result
            if lost_file:
                raise_if_lost(describe_listed_file(lost_file))
        raise make_not_found_error(key)

    def _get_file(self, key: str) -> Details:
        """Needs no request for a file of a snapshot, because each read checks the version."""
        if file := get_store(self.client).find_published_file(key):
            return describe_listed_file(file)
        return describe_object(key, self._read_or_raise(key, lambda: self.client.stat(key)))

    def _probe_file(self, key: str, probe: Callable[[], T | None]) -> T | None:
        """To a token that may read only the keys in a directory, that path is never a file."""
        if not key or key in self._token_directories:
            return None
        try:
            return probe()
        except AuthenticationError:
            self._has_children(key)  # Raises unless the token may list the directory.
        self._token_directories.add(key)
        return None

    def _has_value(self, key: str) -> bool:
        return self._probe_file(key, lambda: self.client.stat(key)) is not None

    def _find_file(self, key: str) -> Details | None:
        """Also describes a lost file."""

        def describe_file() -> Details | None:
            store = get_store(self.client)
            info, lost_file = self._misses.read_file(store, key, lambda: self.client.stat(key))
            if lost_file:
                return describe_listed_file(lost_file)
            return None if info is None else describe_object(key, info)

        return self._probe_file(key, describe_file)

    def _read_version(self, file: Details, start: int, end: int) -> bytes:
        key, length = file["name"], max(0, min(end, file["size"]) - start)
        try:
            data = self.client.get_range(key, start, length, version=file["version"])
        except VersionChangedError:
            if current_file := self._find_file(key):
                has_version = current_file.get("version") == file["version"]
                raise_if_lost(describe_lost_file(key, "lost") if has_version else current_file)
            raise
        if data is None:
            _native.raise_lost_file_error(key, "lost")
        return data

    def _find_reusable_listing(self, prefix: str) -> Listing | None:
        listings = (x for client, x in reusable_listings.get([]) if client is self.client)
        return next(filter(None, (x.select_prefix(prefix) for x in listings)), None)

    def _add_absent_targets(self, listing: Listing, max_depth: int | None) -> Listing:
        if listing.files and not listing.unfinished_keys:
            return listing
        return Listing(get_store(self.client).add_absent_targets(listing.native, max_depth != 1))

    def _add_unfinished_files(self, listing: Listing, max_depth: int | None) -> Listing:
        """Adds a placeholder to each directory of an unfinished copy or delete."""
        listing = self._add_absent_targets(listing, max_depth)
        return Listing(listing.native.add_placeholders()) if listing.unfinished_keys else listing

    def _find_discovered_listing(self, prefix: str) -> Listing | None:
        frame, listing = self._discovery or (None, None)
        is_match = listing and listing.prefix == prefix and frame is find_discovery_frame()
        return listing if is_match else None

    def _get_listing(self, prefix: str) -> Listing:
        if listing := self._find_discovered_listing(prefix):
            self._discovery = None
        elif not (listing := self._find_reusable_listing(prefix)):
            listing = Listing(get_store(self.client).fetch_dataset_listing(prefix))
            reusable_listings.get([]).append((self.client, listing))
        return listing

    def _list_children(self, prefix: str) -> Listing:
        """May have only one file of each subdirectory, unless the others affect `ls`."""
        if reusable_listings.get(None) is None:
            store = get_store(self.client)
            listing = Listing(store.fetch_confirmed_listing(prefix, "/"))
            names = (file["name"][len(prefix) :] for file in listing.files)
            nested_names = [name for name in names if "/" in name]
            needs_nested_files = nested_names and (
                listing.native.has_loss_time() or any("" in x.split("/") for x in nested_names)
            )
            if not needs_nested_files and not store.may_have_unfinished_children(listing.native):
                return listing
        return self._get_listing(prefix)

    def _has_children(self, directory: str) -> bool:
        if not directory:
            return True
        prefix = f"{directory}/"
        if frame := find_discovery_frame():
            listing = self._get_listing(prefix)
            self._discovery = (frame, listing) if listing.files else None
        elif reusable_listing := self._find_reusable_listing(prefix):
            listing = reusable_listing
        else:
            listing = Listing(get_store(self.client).fetch_first_files(prefix))
            if listing.native.is_uncertain and not listing.list_paths(1, includes_directories=True):
                # The first keys were not valid paths, or the files are being replaced.
                listing = self._get_listing(prefix)
        return bool(
            listing.native.is_incomplete_directory
            or listing.list_paths(1, includes_directories=True)
        )

    def _is_pattern(self, path: Any) -> bool:
        """An existing path is literal, whatever its characters."""
        key = self._strip_protocol(path)
        if isinstance(path, LiteralPath) or not glob.has_magic(key):
            return False
        if "*" in key:
            self._get_listing(get_literal_prefix(key))  # The glob and lexists can reuse it.
        return not self.lexists(key)

    def _escape_existing_path(self, pattern: str) -> str:
        """Escapes ? and [ in the leading components that exist. A * also matches itself."""
        components, literal_count = pattern.split("/"), 0
        for count, component in enumerate(components, 1):
            if glob.has_magic(component):
                if "*" in component or not self.lexists("/".join(components[:count])):
                    break
                literal_count = count
        literal_components = map(glob.escape, components[:literal_count])
        return "/".join([*literal_components, *components[literal_count:]])

    def info(self, path: str, **options: Any) -> Details:
        key = self._strip_protocol(path)
        file = self._find_file(key)
        if file and "miss_reason" not in file:
            return file
        if self._has_children(key):
            return describe_directory(key)
        has_attributes = key.rpartition("/")[2] in (".zattrs", "zarr.json")
        if file and has_attributes and is_called_by_inherited_exists():
            return file  # Zarr would replace it; see exists.
        raise_if_lost(file or {})
        raise make_not_found_error(path)

    # The inherited predicates would report an unavailable cluster as a missing file.
    def exists(self, path: str, **options: Any) -> bool:
        key = self._strip_protocol(path)
        if self._has_value(key) or self._has_children(key):
            return True
        if is_called_by_local_cache():
            # It would raise FileNotFoundError, for which Zarr returns fill values.
            file = self._find_file(key)
            raise_if_lost(file or {})
            return file is not None
        # Zarr would replace the lost attributes of a new member's parent group with empty ones.
        if key.rpartition("/")[2] == ".zattrs" and self._find_file(key):
            return True
        self._misses.record_miss(key)
        # A caller that replaces the directory skips its delete.
        self._history.remove_directory(key)
        return False

    def lexists(self, path: str, **options: Any) -> bool:
        return self.isfile(path) or self._has_children(self._strip_protocol(path))

    def isfile(self, path: str) -> bool:
        key = self._strip_protocol(path)
        return bool(get_store(self.client).find_published_file(key) or self._find_file(key))

    def isdir(self, path: str) -> bool:
        key = self._strip_protocol(path)
        return not self._has_value(key) and self._has_children(key)

    def modified(self, path: str) -> datetime:
        key = self._strip_protocol(path)
        return self._read_or_raise(key, lambda: self.client.stat(key)).creation_time

    created = modified

    def ls(
        self, path: str, detail: bool = True, *, listing: Listing | None = None, **options: Any
    ) -> list[Any]:
        """Uses `listing`, of this directory or one above it, instead of asking the cluster."""
        directory = self._strip_protocol(path)
        prefix = get_directory_prefix(directory)
        listing = (listing and listing.select_prefix(prefix)) or self._list_children(prefix)
        paths = listing.list_paths(1, includes_directories=True)
        if not paths and (file := self._find_file(directory)):
            paths = [file]
        else:
            if directory and (paths or listing.native.is_incomplete_directory):
                listing.native.raise_if_incomplete(not paths)
            if (completed_listing := self._add_unfinished_files(listing, 1)) is not listing:
                paths = completed_listing.list_paths(1, includes_directories=True)
            if directory and not paths:
                self._history.remove_directory(directory)
                raise make_not_found_error(path)
        return paths if detail else list(dict.fromkeys(x["name"] for x in paths))

    def listdir(self, path: str, detail: bool = True, **options: Any) -> list[Any]:
        """PyArrow calls this, without `detail`, to empty a directory."""
        try:
            return self.ls(path, detail)
        except DataLostError:
            if (caller := find_calling_frame()) and caller.f_code.co_name == "_delete_dir_contents":
                return [path]  # PyArrow deletes each directory of the result recursively.
            raise

    def walk(
        self, path: str, maxdepth: int | None = None, *arguments: Any, **options: Any
    ) -> Iterator[Any]:
        if "listing" not in options:
            prefix = get_directory_prefix(self._strip_protocol(path))
            listing = self._get_listing(prefix)
            if prefix:
                listing.native.raise_if_incomplete(maxdepth != 1)
            options["listing"] = self._add_unfinished_files(listing, maxdepth)
        yield from super().walk(path, maxdepth, *arguments, **options)

    def find(
        self,
        path: str,
        maxdepth: int | None = None,
        withdirs: bool = False,
        detail: bool = False,
        *,
        prefix: str | None = None,
        allows_incomplete: bool = False,
        adds_placeholders: bool = True,
        **options: Any,
    ) -> Any:
        """Takes one listing. `prefix` selects the paths that continue with it after `path`."""
        if maxdepth is not None and maxdepth < 1:
            raise ValueError(f"maxdepth must be at least 1, but is {maxdepth}")
        key = self._strip_protocol(path)
        listing = self._get_listing(get_directory_prefix(key) + (prefix or ""))
        is_whole_cache = not key and prefix is None
        if not allows_incomplete and not is_whole_cache:
            listing.native.raise_if_incomplete(maxdepth != 1)
        file = self._find_file(key)
        if not allows_incomplete and (listing.files or not file):
            listing = self._add_absent_targets(listing, None)
        paths = listing.list_paths(maxdepth, includes_directories=withdirs)
        if file and not (paths and "miss_reason" in file):
            paths.insert(0, file)
        elif key and paths and withdirs:
            paths.insert(0, describe_directory(key))
        details = {x["name"]: x for x in paths}
        if listing.unfinished_keys and not allows_incomplete:
            for name in listing.unfinished_keys & details.keys():
                details[name] = {**details[name], "is_unfinished": True}
            details = add_placeholders(details) if adds_placeholders else details
        return details if detail else list(details)

    def glob(self, path: str, maxdepth: int | None = None, **options: Any) -> Any:
        key = self._strip_protocol(path)
        if "*" not in key and (file := self._find_file(key)):
            return {key: file} if options.get("detail") else [key]
        pattern = self._escape_existing_path(key) + ("/" if path.endswith("/") else "")
        prefix = get_literal_prefix(key).rpartition("/")[2]
        find_options = {**options, "detail": True, "adds_placeholders": False}
        paths = add_placeholders(super().glob(pattern, maxdepth, prefix=prefix, **find_options))
        return paths if options.get("detail") else list(paths)

    @reuse_listings
    def expand_path(
        self, path: Any, recursive: bool = False, maxdepth: int | None = None, **options: Any
    ) -> list[str]:
        if maxdepth is not None and maxdepth < 1:
            raise ValueError(f"maxdepth must be at least 1, but is {maxdepth}")
        keys = set()
        for item in [path] if isinstance(path, str | os.PathLike) else path:
            matches, depth = [self._strip_protocol(item)], maxdepth
            if self._is_pattern(item):
                matches, depth = (
                    self.glob(matches[0], maxdepth, **options),
                    maxdepth and maxdepth - 1,
                )
                keys.update(matches)
            elif not recursive:
                keys.update(matches)
            for match in matches if recursive and depth != 0 else ():
                keys.update(self.find(match, depth, withdirs=True, **options))
        if not keys:
            raise make_not_found_error(path)
        return sorted(keys)

    du = reuse_listings(AbstractFileSystem.du)
