"""Keeps the next files of a copy or delete lost, so that its partial result raises.

Marking all of them would overflow the nodes' loss tables. The names would become directory markers,
which outlast the operation. See journal/bug-bulk-copy-leaves-incomplete-dataset.md.
"""

import posixpath
import time
from collections.abc import Callable

from stripecache._losses import ZARR_OPTIONAL_NAMES

MAX_MARKED_COUNT = 128
# A checkpoint moves no younger tombstone to the loss table.
MIN_TOMBSTONE_SECONDS = 2.5
RENEWAL_SECONDS = MIN_TOMBSTONE_SECONDS / 2


def get_write_order(key: str) -> tuple[bool, str]:
    """Returns the sort key of a copy's target. Deletes use the reverse order.

    In key order, a prefix with both finished and pending files contains the next pending file. Zarr
    lists no chunks, so an array gets its metadata after all chunks.
    """
    return posixpath.basename(key) in ZARR_OPTIONAL_NAMES, key


class PendingFiles:
    """The `keys` that an operation writes or deletes, in its order."""

    def __init__(self, keys: list[str], mark_keys: Callable[[list[str]], None]) -> None:
        self._keys, self._mark_keys = keys, mark_keys
        self._next_index = self._marked_end = 0
        self._renewal_time = float("-inf")

    def start_next_file(self) -> None:
        """Call it once for each key, before its write or delete."""
        index, self._next_index = self._next_index, self._next_index + 1
        start_time = time.monotonic()
        is_renewal = start_time >= self._renewal_time
        if not is_renewal and self._marked_end - index > MAX_MARKED_COUNT // 2:
            return
        end = index + MAX_MARKED_COUNT
        if keys := self._keys[index if is_renewal else self._marked_end : end]:
            self._mark_keys(keys)
        self._marked_end = end
        if is_renewal:
            # On a slow network, renewals take at most half of the time.
            end_time = time.monotonic()
            self._renewal_time = end_time + max(RENEWAL_SECONDS, end_time - start_time)
