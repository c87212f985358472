"""Keeps the next files of a copy or delete lost, so that its partial result raises.

Marking all of them would overflow the nodes' loss tables. The names would become directory markers,
which outlast the operation. See journal/bugs/bulk-copy-leaves-incomplete-dataset.md.
"""

import posixpath
import sys
import time
from collections.abc import Callable, Iterable

from stripecache._calls.arguments import encode_key
from stripecache._client import Client
from stripecache._errors import RefusedError
from stripecache._filesystem.listing import get_store
from stripecache._native import is_zarr_document, list_ancestors, make_manifest

MAX_MARKED_COUNT = 128
# A checkpoint moves no younger tombstone to the loss table.
MIN_TOMBSTONE_SECONDS = 2.5
RENEWAL_SECONDS = MIN_TOMBSTONE_SECONDS / 2


def get_write_order(key: str) -> str:
    """Returns the sort key of a copy's target.

    In key order, a prefix with both finished and pending files contains the next pending file. Zarr
    lists no chunks, so metadata follows all other files in and below its directory.
    """
    directory, name = posixpath.split(key)
    return posixpath.join(directory, chr(sys.maxunicode) + name) if is_zarr_document(key) else key


def sort_deletes(keys: Iterable[str]) -> list[str]:
    """Returns Zarr metadata first, and then the other keys in reverse order."""
    return sorted(keys, key=lambda key: (is_zarr_document(key), key), reverse=True)


class PendingFiles:
    """The `keys` that an operation writes or deletes, in its order."""

    def __init__(
        self,
        keys: list[str],
        mark_keys: Callable[[list[str]], None],
        client: Client,
        *,
        is_delete: bool = False,
    ) -> None:
        self._keys, self._mark_keys = keys, mark_keys
        self._client, self._is_delete = client, is_delete
        self._manifest_key: str | None = None
        self._next_index = self._marked_end = 0
        self._renewal_time = float("-inf")
        self._metadata_indexes: dict[str, list[int]] = {}  # By directory.
        self._directory_ends: dict[str, int] = {}  # The index after each one's last file.
        for index, key in enumerate(keys):
            self._directory_ends.update(dict.fromkeys(list_ancestors(key), index + 1))
            if is_zarr_document(key):
                self._metadata_indexes.setdefault(posixpath.dirname(key), []).append(index)

    def _list_enclosing_metadata(self, keys: list[str], first_index: int) -> list[str]:
        """With its old metadata, an array would return both old and new chunks."""
        directories = {"", *(x for key in keys for x in list_ancestors(key))}
        indexes = (index for x in directories for index in self._metadata_indexes.get(x, ()))
        return [self._keys[index] for index in sorted(indexes) if index >= first_index]

    def _list_next_directories(self, first_index: int) -> list[str]:
        """Returns the first target after each directory of the last marked one.

        `ls` sees only the first file of each subdirectory, and must find a marked one if the copy
        has yet to reach another subdirectory.
        """
        if self._is_delete or first_index >= len(self._keys):
            return []
        indexes = {self._directory_ends[x] for x in list_ancestors(self._keys[first_index - 1])}
        return [self._keys[index] for index in sorted(indexes) if index < len(self._keys)]

    def _store_manifest(self) -> None:
        self._manifest_key, value = make_manifest(self._keys, not self._is_delete)
        try:
            self._client.set(self._manifest_key, value)
        except RefusedError:
            if not self._is_delete:  # A cache that refuses sets must permit deletes.
                raise

    def start_next_file(self) -> None:
        """Call it once for each key, before its write or delete."""
        index, self._next_index = self._next_index, self._next_index + 1
        start_time = time.monotonic()
        is_renewal = start_time >= self._renewal_time
        if not is_renewal and self._marked_end - index > MAX_MARKED_COUNT // 2:
            return
        end = index + MAX_MARKED_COUNT
        while end > max(self._marked_end, index + MAX_MARKED_COUNT // 2 + 1) and (
            end - index + len(self._list_next_directories(end)) > MAX_MARKED_COUNT
        ):
            end -= 1
        if index == 0 and end < len(self._keys):
            self._store_manifest()
        if keys := self._keys[index if is_renewal else self._marked_end : end]:
            later_keys = self._list_enclosing_metadata(keys, end) + self._list_next_directories(end)
            self._mark_keys(keys + list(dict.fromkeys(later_keys)))
        self._marked_end = end
        if self._manifest_key is not None and end >= len(self._keys):
            self._client._get_native().delete(encode_key(self._manifest_key))
            self._manifest_key = None
        if is_renewal:
            # On a slow network, renewals take at most half of the time.
            end_time = time.monotonic()
            self._renewal_time = end_time + max(RENEWAL_SECONDS, end_time - start_time)

    def finish_copy(self) -> None:
        if len(self._keys) > MAX_MARKED_COUNT:
            get_store(self._client).delete_superseded_manifests(self._keys)
