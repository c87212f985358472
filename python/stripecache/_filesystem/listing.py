"""Presents the client's listings, which include lost files, in the form that fsspec defines."""

from __future__ import annotations

import functools
from typing import Any

from stripecache import _native
from stripecache._client import Client
from stripecache._object_info import ObjectInfo

# What fsspec's `info` returns. That of a lost file has a "miss_reason".
Details = dict[str, Any]


def describe_directory(key: str) -> Details:
    return {"name": key, "size": 0, "type": "directory"}


def describe_file(key: str, size: int, version: str, timestamp: float) -> Details:
    mtime = round(timestamp, 6)
    return {"name": key, "size": size, "type": "file", "version": version, "mtime": mtime}


def describe_object(key: str, info: ObjectInfo) -> Details:
    return describe_file(key, info.size, info.version, info.creation_time.timestamp())


def describe_lost_file(key: str, miss_reason: str) -> Details:
    # A library may skip an empty file without opening it.
    return {"name": key, "size": 1, "type": "file", "miss_reason": miss_reason}


def describe_listed_file(file: _native._ListedFile) -> Details:
    key, miss_reason, size, version, timestamp, is_absent = file
    if not miss_reason:
        return describe_file(key, size, version, timestamp)
    return describe_lost_file(key, miss_reason) | ({"is_absent": True} if is_absent else {})


def raise_if_lost(file: Details) -> None:
    if "miss_reason" in file:
        _native.raise_lost_file_error(file["name"], file["miss_reason"])


def get_directory_prefix(directory: str) -> str:
    return f"{directory}/" if directory else ""


def add_placeholders(paths: dict[str, Details]) -> dict[str, Details]:
    """Like FileListing.add_placeholders, for the paths that a pattern has selected."""
    keys = _native.list_placeholder_keys([key for key, x in paths.items() if "is_unfinished" in x])
    if not keys:
        return paths
    placeholders = {key: describe_lost_file(key, "lost") for key in keys}
    return {key: x for key, x in sorted((paths | placeholders).items()) if "is_absent" not in x}


class Listing:
    def __init__(self, native: _native.FileListing) -> None:
        self.native, self.prefix = native, native.prefix

    @functools.cached_property
    def files(self) -> list[Details]:
        """Sorted by key."""
        return list(map(describe_listed_file, self.native.list_files()))

    @functools.cached_property
    def unfinished_keys(self) -> frozenset[str]:
        return frozenset(self.native.list_unfinished_keys())

    def select_prefix(self, prefix: str) -> Listing | None:
        """Returns the listing of `prefix`, if this one determines it."""
        if prefix == self.prefix:
            return self
        selection = self.native.select_prefix(prefix)
        return None if selection is None else Listing(selection)

    def list_paths(self, max_depth: int | None, *, includes_directories: bool) -> list[Details]:
        """Returns the paths up to `max_depth`. A directory precedes a file of the same name."""
        start = self.prefix.rfind("/") + 1
        files, directories = [], set()
        for file in self.files:
            parent, components = file["name"][:start], file["name"][start:].split("/")
            # A directory with an empty name would contain itself.
            if not all(components):
                continue
            if max_depth is None or len(components) <= max_depth:
                files.append(file)
            for component in components[:-1][:max_depth] if includes_directories else ():
                directories.add(parent + component)
                parent += f"{component}/"
        return sorted([*map(describe_directory, directories), *files], key=lambda x: x["name"])


def get_store(client: Client) -> _native.DatasetStore:
    return client._get_native().get_dataset_store()


def fetch_listing(client: Client, prefix: str) -> Listing:
    return Listing(get_store(client).fetch_listing(prefix))
