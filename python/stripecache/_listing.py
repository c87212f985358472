"""The files that start with a prefix, including those that have lost their values."""

import bisect
import itertools
from dataclasses import dataclass, replace
from typing import Any, Literal, Self

from stripecache._arguments import MAX_KEY_SIZE, decode_key, encode_key
from stripecache._client import Client
from stripecache._object_info import ObjectInfo

# What fsspec's `info` returns. That of a lost file has a "miss_reason".
Details = dict[str, Any]
ListMethod = Literal["list_entries", "list_first_entries", "list_one_entry"]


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
    list_entries = getattr(client._get_native(), method)
    entries, direct_time, nested_time, encoded_directory = list_entries(encode_key(prefix))
    files = []
    for encoded_key, kind, version, size, timestamp in entries:
        key = decode_key(encoded_key)
        if kind != "value":
            files.append(describe_lost_file(key, kind))
        elif size is not None:
            files.append(describe_file(key, size, version, timestamp))
        elif info := client.stat(key):  # Nodes before release 0.3.0 list no sizes.
            files.append(describe_object(key, info))
        else:
            files.append(describe_lost_file(key, "lost"))
    files.sort(key=lambda file: file["name"])
    directory = None if encoded_directory is None else decode_key(encoded_directory)
    return Listing(prefix, files, direct_time, nested_time, directory)
