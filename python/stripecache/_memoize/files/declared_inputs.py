"""Expands memoize's `inputs` to the accesses of a call that reads all of them."""

import contextlib
import os
import re
from collections.abc import Iterable, Iterator
from typing import Any
from urllib.parse import unquote

from stripecache._errors import AuthenticationError
from stripecache._memoize.files.accesses import FileAccess, Kind, Operation, describe_local_access
from stripecache._memoize.files.cache_files import (
    DEFAULT_ADDRESS,
    URL_PREFIX,
    CacheAddresses,
    describe_cache_access,
    format_cache_path,
    is_cache_path,
)
from stripecache._memoize.files.states import describe_pattern_match

URL_PATTERN = re.compile(r"[A-Za-z][\w+.-]*://")
WILDCARD_PATTERN = re.compile(r"[*?[]")


def convert_input_path(path: object) -> str:
    if not isinstance(path, (str, bytes, os.PathLike)):
        raise TypeError(f"inputs must contain paths, but has a {type(path).__name__}")
    text = os.fsdecode(path)
    if not text or "\0" in text:
        raise ValueError(f"inputs has the invalid path {text!r}")
    if text.startswith("file://"):
        return unquote(text.removeprefix("file://").removeprefix("localhost"))
    if URL_PATTERN.match(text) and not is_cache_path(text):
        raise ValueError(
            f"inputs has {text!r}, but supports only local paths and {URL_PREFIX} URLs; pass the "
            "object's ETag as an argument, or identify it in `version`"
        )
    return text


def convert_input_paths(paths: Any) -> tuple[str, ...]:
    is_single = isinstance(paths, (str, bytes)) or not isinstance(paths, Iterable)
    return tuple(sorted(set(map(convert_input_path, [paths] if is_single else paths))))


def describe_tree(path: str, visited_directories: set[str]) -> Iterator[FileAccess]:
    for access in describe_local_access(Operation.READ, path):
        yield access
        if access.status.kind == Kind.DIRECTORY and access.real_path not in visited_directories:
            visited_directories.add(access.real_path)
            for listing in describe_local_access(Operation.LIST, path):
                yield listing
                for entry in (x for x in listing.entries if not x.startswith("/")):  # No errno.
                    yield from describe_tree(os.path.join(path, entry), visited_directories)


def describe_declared_accesses(
    paths: Iterable[str], addresses: CacheAddresses
) -> Iterator[FileAccess]:
    """A path with a wildcard also counts by its literal name."""
    visited_directories: set[str] = set()
    for path in paths:
        if is_cache_path(path):
            key = path.removeprefix(URL_PREFIX).strip("/")
            client = addresses.find_client(format_cache_path(DEFAULT_ADDRESS, key))[0]
            if WILDCARD_PATTERN.search(key):
                yield describe_cache_access(client, Operation.LIST, WILDCARD_PATTERN.split(key)[0])
                continue
            if key:
                # A token for the prefix `sales/` may not read the key `sales`.
                with contextlib.suppress(AuthenticationError):
                    yield describe_cache_access(client, Operation.READ, key)
            yield describe_cache_access(client, Operation.LIST, key and f"{key}/")
            continue
        path = os.path.expanduser(path)
        yield from describe_tree(path, visited_directories)
        if WILDCARD_PATTERN.search(path):
            yield (match := describe_pattern_match(path))
            for entry in match.entries:
                yield from describe_tree(entry, visited_directories)
