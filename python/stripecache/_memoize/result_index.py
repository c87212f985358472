"""The stored list of a call's results, each with the files that it requires.

The index is the value of the call's key, with a line of JSON for each result, the newest first.
A result has a key of its own, so callers with different files each keep theirs.
"""

import contextlib
import json
from collections.abc import Iterator
from typing import NamedTuple

from stripecache._memoize.files.states import FileCondition

MAX_RESULT_COUNT = 32
MAX_INDEX_SIZE = 4 * 1024 * 1024  # The newest entry may exceed it.


class IndexEntry(NamedTuple):
    result_id: str
    conditions: list[str]  # As in the content type of a result without files.
    files: list[FileCondition]


def parse_index(index: bytes) -> Iterator[IndexEntry]:
    for line in index.splitlines():
        with contextlib.suppress(TypeError, ValueError):
            yield IndexEntry(*json.loads(line))


def prepend_entry(entry: IndexEntry, index: bytes) -> tuple[bytes, list[IndexEntry]]:
    """Returns the new index, and the entries for which it has no room."""
    lines = [json.dumps(entry, separators=(",", ":")).encode(), *index.splitlines()]
    removed_lines = []
    while len(lines) > MAX_RESULT_COUNT or (lines[1:] and sum(map(len, lines)) > MAX_INDEX_SIZE):
        removed_lines.append(lines.pop())
    return b"\n".join(lines), list(parse_index(b"\n".join(removed_lines)))
