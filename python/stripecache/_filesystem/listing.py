"""The files that start with a prefix, including those that have lost their values."""

import bisect
import itertools
import posixpath
import time
from dataclasses import dataclass, replace
from typing import Any, Literal, Self

from stripecache._calls.arguments import MAX_KEY_SIZE, decode_key, encode_key
from stripecache._client import Client
from stripecache._object_info import ObjectInfo

# What fsspec's `info` returns. That of a lost file has a "miss_reason".
Details = dict[str, Any]
ListMethod = Literal["list_entries", "list_first_entries", "list_child_entries", "list_one_entry"]
MAX_CONFIRMATION_COUNT = 3
# In the name of a lost file that represents the pending files of a copy or delete, and has no key.
PLACEHOLDER_LABEL = "stripecache-unfinished"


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


def get_directory_prefix(directory: str) -> str:
    return f"{directory}/" if directory else ""


def get_marker_key(key: str, label: str = "incomplete") -> str:
    """Returns the key that is a lost file while `key` replaces the other files of its directory.

    It matches the usual patterns for `key`, such as part-*.parquet.
    """
    directory, name = posixpath.split(key)
    stem, dot, extension = name.partition(".")
    return posixpath.join(directory, f"{stem}.{label}{dot}{extension}")


def is_placeholder(key: str) -> bool:
    return PLACEHOLDER_LABEL in posixpath.basename(key).split(".")[1:2]


def list_ancestors(key: str) -> list[str]:
    """Returns the directories above `key`, innermost first, without the root."""
    return [key[:index] for index in range(len(key) - 1, 0, -1) if key[index] == "/"]


@dataclass(frozen=True)
class Listing:
    prefix: str
    files: list[Details]
    """Sorted by name."""
    direct_loss_time: float = 0
    """When a file with no slash after `prefix` may last have been lost with its name, or 0."""
    nested_loss_time: float = 0
    """The same for the other files."""
    incomplete_directory: str | None = None
    """One that has certainly lost such a file. Ends with "*" if its name is only partly known."""
    deletes: frozenset[tuple[str, str]] = frozenset()
    """The key and version of each recent delete."""
    is_snapshot: bool = False
    """Whether it is whole, and no write overlapped it."""
    unfinished_keys: frozenset[str] = frozenset()
    """The files of the unfinished operations that have a manifest."""

    def may_lack_files(self, *, includes_nested: bool = True) -> bool:
        """A loss that is not certain to be in this directory counts if a file predates it."""
        if self.incomplete_directory is not None and (
            includes_nested
            or self.incomplete_directory == self.prefix[: self.prefix.rfind("/") + 1]
        ):
            return True
        loss_time = max(self.direct_loss_time, self.nested_loss_time if includes_nested else 0)
        return loss_time > 0 and self.get_oldest_write_time() <= loss_time

    def get_oldest_write_time(self) -> float:
        return min((file.get("mtime", 0) for file in self.files), default=float("inf"))

    def select_prefix(self, prefix: str) -> Self | None:
        """Returns the listing of `prefix`, if this one determines it."""
        if prefix == self.prefix:
            return self
        if not prefix.startswith(self.prefix):
            return None
        first = bisect.bisect_left(self.files, prefix, key=lambda file: file["name"])
        following = (self.files[index] for index in range(first, len(self.files)))
        files = list(itertools.takewhile(lambda file: file["name"].startswith(prefix), following))
        selection = replace(self, prefix=prefix, files=files)
        return None if selection.may_lack_files() else selection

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


def fetch_listing(client: Client, prefix: str, method: ListMethod = "list_entries") -> Listing:
    if len(encode_key(prefix)) > MAX_KEY_SIZE:
        return Listing(prefix, [])
    result = getattr(client._get_native(), method)(encode_key(prefix))
    entries, direct_time, nested_time, encoded_directory, deletes, is_snapshot = result
    files = [
        describe_file(decode_key(key), size, version, timestamp)
        if kind == "value"
        else describe_lost_file(decode_key(key), kind)
        for key, kind, version, size, timestamp in entries
    ]
    files.sort(key=lambda file: file["name"])
    directory = None if encoded_directory is None else decode_key(encoded_directory)
    decoded_deletes = frozenset((decode_key(key), version) for key, version in deletes)
    return Listing(prefix, files, direct_time, nested_time, directory, decoded_deletes, is_snapshot)


def list_removed_files(earlier: Listing, later: Listing) -> list[Details]:
    """Returns the files that `later` lacks, and that may have existed between the two listings."""
    files = {
        key: describe_file(key, 1, version, time.time())
        for key, version in later.deletes - earlier.deletes
    }
    files.update((file["name"], file) for file in earlier.files)
    for file in later.files:
        files.pop(file["name"], None)
    return list(files.values())


def fetch_confirmed_listing(
    client: Client, prefix: str, method: ListMethod = "list_entries"
) -> Listing:
    """Includes each file that existed at one instant. A read of a file that is gone then raises.

    One listing asks the groups at different times, so it can miss both a file and its replacement.
    """
    later = fetch_listing(client, prefix, method)
    if later.is_snapshot or not (later.files or later.deletes):
        return later
    for _ in range(MAX_CONFIRMATION_COUNT):
        earlier, later = later, fetch_listing(client, prefix, method)
        if later.is_snapshot:
            return later
        if not (removed_files := list_removed_files(earlier, later)):
            break
    files = {file["name"]: file for file in [*removed_files, *later.files]}
    earlier_versions = {file["name"]: file.get("version") for file in earlier.files}
    for file in later.files:
        # The marker of a new file may have been set after the listing asked the marker's group.
        if "version" in file and file["version"] != earlier_versions.get(file["name"]):
            marker = fetch_listing(client, get_marker_key(file["name"]), "list_one_entry")
            files.update((x["name"], x) for x in marker.files)
    return replace(later, files=[files[key] for key in sorted(files)])
