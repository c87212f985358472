"""Finds the relative paths that native code can have read, for which Python has no audit event."""

import fnmatch
import os
import re
import sys
from typing import Any

from stripecache._memoize.hashing.content_hash import ContentHasher
from stripecache._memoize.hashing.packages import OWN_PACKAGE
from stripecache._memoize.inference.directory_watch import DirectoryWatch
from stripecache._memoize.inference.query_files import read_query_files

# Matches the used_names of code that can pass a path to native code.
FILE_ACCESS_PATTERN = re.compile(
    r"\w+\.((load|open|read|scan)_\w+|imread)|(?!io\.)\w+\.open|sqlite3\.connect"
    r"|(fsspec|h5py|netCDF4|tables|zarr)\.|from_zarr|HDFStore|(from|read)_(csv|json|parquet)\w*"
    r"|pyarrow\.(_?(dataset|fs|orc|parquet)\..*|input_stream|memory_map|OSFile)"
    r"|exists|get(size|[acm]time)|is_?(dir|file)|l?stat"
    r"|dask\.Read\w+|subprocess\.|create_subprocess_\w+|os\.popen|posix\.system"
)
# SQL with a quoted path has one of these. A data file can have millions of quoted strings.
SQL_PATH_PATTERN = re.compile(
    r"""\bfrom[\s/-]|(attach|database|from|join|=|\w\s*\(\s*\[?)\s*['"]""", re.IGNORECASE
)
QUOTED_GLOB_PATTERN = re.compile(r"'(\*[^'/\s]*\.\w+)'")
QUOTED_TEXT_PATTERN = re.compile(r"""['"]([^'"]+)""")
PLACEHOLDER_PATTERN = re.compile(r"\{[^{}]*\}|\[[^][]*\]|%\d*[A-Za-z]")
WILDCARD_PATTERN = re.compile(r"(?=.*[^\W_])(?=.*[*?])\S{1,255}")
# The literal parts of an f-string such as f"day={day}" or f"{day}.csv".
PREFIX_PATTERN = re.compile(r"[^\W_]\S*[-.=_]")
SUFFIX_PATTERN = re.compile(r"[-._]\S*[^\W_]")
EXTENSION_PATTERN = re.compile(r"\.[A-Za-z]\w{0,15}$")
ROOT_PATTERN = re.compile(r"\w+://|~/|/[^/]+")
PLAN_SOURCE_PATTERN = re.compile(rb"sources..Paths([^/]{0,300})", re.DOTALL)


def has_absolute_path(paths: set[str]) -> bool:
    """The end of an f-string, as in f"{day}/part.csv", can also start with a slash."""
    roots = {match[0] for match in map(ROOT_PATTERN.match, paths) if match}
    return any(not root.startswith("/") or os.path.isdir(root) for root in roots)


def find_paths(strings: list[str]) -> set[str]:
    """Takes each string, and each quoted part of a query, for a path."""
    return {x for string in set(strings) for x in (string, *QUOTED_TEXT_PATTERN.findall(string))}


def can_name_entry(strings: list[str], entries: list[str], unwatched_entries: set[str]) -> bool:
    paths = find_paths(strings)
    components = {path.partition("/")[0] for path in paths}
    if any(x.startswith("./") for x in paths) or not components.isdisjoint([os.pardir, *entries]):
        return True
    patterns = {PLACEHOLDER_PATTERN.sub("*", x) for x in components}
    patterns = set(filter(WILDCARD_PATTERN.fullmatch, patterns))
    patterns.update("*" + x for x in components if SUFFIX_PATTERN.fullmatch(x))
    if has_absolute_path(paths):
        # Only the watch can tell f"{day}.csv" from os.path.join(root, f"{day}.csv").
        if any(fnmatch.filter(unwatched_entries, x) for x in patterns if unwatched_entries):
            return True
        patterns = {x for x in patterns if not x.startswith("*")}
        patterns.update(*map(QUOTED_GLOB_PATTERN.findall, strings))  # These are whole paths.
    elif os.curdir in paths or any(x.startswith(("*/", "**/")) for x in paths):
        return True
    prefixes = tuple(filter(PREFIX_PATTERN.fullmatch, components))
    return any(x.startswith(prefixes) for x in entries) or any(
        fnmatch.filter(entries, x) for x in patterns
    )


def can_scan_entry(polars_plan: Any, entries: list[str]) -> bool:
    """The encoding of a path in a plan depends on the version of Polars."""
    sources = PLAN_SOURCE_PATTERN.findall(polars_plan.__getstate__())
    return any(
        source.endswith(".") or "*" in source or any(x in source for x in entries)
        for source in map(os.fsdecode, sources)
        if not source.endswith(":")  # The scheme of a URL.
    )


def has_reader(hasher: ContentHasher) -> bool:
    return bool(hasher.query_text) or any(map(FILE_ACCESS_PATTERN.fullmatch, hasher.used_names))


def can_access_files(hasher: ContentHasher) -> bool:
    return bool(hasher.polars_plans) or has_reader(hasher)


def list_library_paths(hasher: ContentHasher) -> set[str]:
    """Any package can have a reader that FILE_ACCESS_PATTERN lacks, such as xgboost.DMatrix."""
    packages = hasher.list_used_packages()
    if "ctypes" not in packages and not packages - sys.stdlib_module_names - {OWN_PACKAGE}:
        return set()
    return {x.removeprefix("./") for x in hasher.collect_strings() if "." in x or "/" in x}


def needs_directory_watch(hasher: ContentHasher) -> bool:
    return can_access_files(hasher) or any(map(has_extension, list_library_paths(hasher)))


def has_extension(path: str) -> bool:
    return EXTENSION_PATTERN.search(path) is not None


def list_unexplained_opens(
    watch: DirectoryWatch, strings: list[str], plans: list[Any]
) -> list[str]:
    """Disregards each entry of the directory whose absolute path is in `strings` or `plans`."""
    if not watch.opened_paths:
        return []
    root, home = os.path.join(watch.root, ""), os.path.expanduser("~")
    paths = {
        home + x[1:] if x.startswith("~/") else x.removeprefix("file://")
        for x in find_paths([*strings, sys.prefix])
    }
    parents = {x.rstrip("/") for x in paths if root.startswith(x.rstrip("/") + "/")}
    paths |= {parent + x for parent in parents for x in paths if x.startswith("/")}
    entries = {path.partition("/")[0] for path in watch.opened_paths}
    entries -= {x[len(root) :].partition("/")[0] for x in paths if x.startswith(root)}
    for state in (plan.__getstate__() for plan in plans):
        entries = {x for x in entries if os.fsencode(root + x) not in state}
    return [path for path in watch.opened_paths if path.partition("/")[0] in entries]


def can_pass_file_to_library(hasher: ContentHasher, directory: str, opens: list[str]) -> bool:
    """Returns whether a string is a file's relative path, or the end of one of `opens`."""
    paths = list_library_paths(hasher)
    entries = {os.pardir, *list_entries(directory)} if paths else set()
    endings = tuple(filter(has_extension, paths)) if opens else ()
    return any(path.endswith(endings) for path in opens) or any(
        path.partition("/")[0] in entries and os.path.isfile(os.path.join(directory, path))
        for path in paths
    )


def list_entries(directory: str) -> list[str]:
    try:
        return os.listdir(directory)
    except OSError:
        return []


def can_read_relative_path(
    hasher: ContentHasher, opened_paths: set[str], directory: str, watch: DirectoryWatch
) -> bool:
    """Returns whether the code can access files, and opened or names an entry of `directory`."""
    if not os.path.isdir(directory):
        return False
    texts = read_query_files(hasher.query_text, opened_paths)
    strings = [*hasher.collect_strings(), *filter(SQL_PATH_PATTERN.search, texts)]
    watch.add_unwatched_opens(opened_paths.copy())
    opens = list_unexplained_opens(watch, strings, hasher.polars_plans)
    if watch.has_lost_events or can_pass_file_to_library(hasher, directory, opens):
        return True
    if not can_access_files(hasher):
        return False
    entries = list_entries(directory)
    unwatched_entries = {path.partition("/")[0] for path in watch.unwatched_paths}
    return (
        bool(opens)
        or (has_reader(hasher) and can_name_entry(strings, entries, unwatched_entries))
        or any(can_scan_entry(plan, entries) for plan in hasher.polars_plans)
    )
