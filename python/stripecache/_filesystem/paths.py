"""Validates paths, and derives the targets of a copy."""

import os
import posixpath
from collections.abc import Callable
from typing import Any

from fsspec.utils import common_prefix, other_paths

from stripecache._calls.snapshot_urls import URL_PREFIX
from stripecache._filesystem.adapters.callers import (
    get_module_name,
    is_filesystem_method,
    iterate_frames,
)

# These pass names, never patterns, to rm, cp, mv and cat.
LITERAL_PATH_MODULES = ("fsspec.mapping", "pyarrow.fs", "zarr.", "dask.dataframe.")


class LiteralPath(str):
    """A path in which *, ? and [ are ordinary characters, even if it does not exist."""

    __slots__ = ()


def convert_to_list(path: Any) -> Any:
    """Converts any collection of paths, and returns a single path unchanged."""
    return path if isinstance(path, str | os.PathLike) else list(path)


def make_literal(path: Any) -> Any:
    return [LiteralPath(x) for x in path] if isinstance(path, list) else LiteralPath(path)


def mark_library_path(path: Any) -> Any:
    """Returns `path`, or a list of paths, as literal if the calling library has no patterns."""
    forwarding_modules = ("stripecache.", "fsspec.spec", "fsspec.implementations.")
    frames = (x for x in iterate_frames() if not get_module_name(x).startswith(forwarding_modules))
    caller = get_module_name(next((x for x in frames if not is_filesystem_method(x)), None))
    path = convert_to_list(path)
    return make_literal(path) if caller.startswith(LITERAL_PATH_MODULES) else path


def is_valid_file_key(key: str) -> bool:
    return {"", ".", ".."}.isdisjoint(key.split("/"))


def check_file_key(key: str) -> None:
    if not is_valid_file_key(key):
        raise ValueError(
            f"the path {key!r} has an empty, '.' or '..' component, so readers of its directory "
            "would omit the file: remove the repeated slash or the component, or delete the files "
            "that are stored under this spelling"
        )


def check_replaced_directory(key: str) -> None:
    """Precedes the delete of a library's overwrite mode, whose writes would then be rejected."""
    if ".." in key.split("/"):
        raise ValueError(
            f"the path {key!r} has a '..' component, so it cannot be overwritten: remove the "
            "component, or delete the files with the synchronous rm"
        )


def normalize_key(key: str, is_stored: Callable[[str], bool]) -> str:
    """Removes the empty and "." components, unless keys with this spelling are stored."""
    if "//" not in (path := f"/{key}/") and "/./" not in path:
        return key
    components = key.split("/")
    normalized_key = "/".join(x for x in components if x not in ("", "."))
    if normalized_key in (key, ""):
        return key
    first_index = next(i for i, x in enumerate(components) if x in ("", "."))
    # The spelling ends with the next name, which can be a file, a directory or a pattern.
    names = (i for i, x in enumerate(components) if i > first_index and x not in ("", "."))
    spelling = "/".join(components[: next(names, len(components)) + 1])
    return key if is_stored(spelling) else normalized_key


def respell_names(result: Any, key: str, spelling: str) -> Any:
    """Replaces the prefix `key` in a result of ls or find, whose callers expect `spelling`."""
    if key == spelling:
        return result

    def respell_entry(entry: Any) -> Any:
        if isinstance(entry, str):
            return spelling + entry.removeprefix(key)
        return {**entry, "name": respell_entry(entry["name"])}

    if isinstance(result, dict):
        return {respell_entry(name): respell_entry(entry) for name, entry in result.items()}
    return list(map(respell_entry, result))


def pair_paths(
    source: Any,
    expanded_paths: list[str],
    target: Any,
    *,
    is_pattern: bool,
    is_directory: Callable[[str], bool],
) -> list[tuple[str, str]]:
    """Pairs each of the `expanded_paths` of `source` with its target, by the rules of fsspec."""
    if not expanded_paths:
        return []
    target = target if isinstance(target, list) else os.fspath(target).removeprefix(URL_PREFIX)
    if isinstance(source, list) or isinstance(target, list):
        targets = other_paths(expanded_paths, target, flatten=True)
        return list(zip(expanded_paths, targets, strict=True))
    if is_pattern:
        keeps_last_name = len(expanded_paths) == 1
    else:
        is_target_directory = target.endswith("/") or is_directory(target)
        keeps_last_name = is_target_directory and not os.fspath(source).endswith("/")
    # other_paths would take a top-level name for its own parent.
    base = common_prefix(expanded_paths)
    base = posixpath.dirname(base) if keeps_last_name else base
    suffixes = (f"/{path.removeprefix(base).lstrip('/')}".rstrip("/") for path in expanded_paths)
    return [(x, target.rstrip("/") + y) for x, y in zip(expanded_paths, suffixes, strict=True)]
