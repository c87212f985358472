"""Reads the files from which a call can have taken its SQL."""

import contextlib
import os
from collections.abc import Iterable, Iterator

from stripecache._memoize.inference.text_references import QueryText

MAX_QUERY_FILE_SIZE = 256 * 1024


def read_query_files(query_text: QueryText | None, paths: Iterable[str]) -> Iterator[str]:
    """Yields the content of each small text file that is no Python module."""
    for path in paths if query_text and not query_text.is_known else ():
        if path.endswith((".py", ".pyc")) or not os.path.isfile(path):
            continue
        with contextlib.suppress(OSError):
            if 0 < os.path.getsize(path) <= MAX_QUERY_FILE_SIZE:
                with open(path, "rb") as file:
                    if b"\0" not in file.peek():
                        yield file.read().decode("latin-1")
