"""Tells a file that the cache has lost from one that was deleted or never written."""

from collections import Counter
from collections.abc import Callable
from typing import TypeVar

from stripecache._client import Client
from stripecache._errors import DataLostError
from stripecache._filesystem.listing import (
    Details,
    Listing,
    describe_lost_file,
    fetch_listing,
    is_placeholder,
    list_ancestors,
)

T = TypeVar("T")

ZARR_METADATA_NAMES = ("zarr.json", ".zarray", ".zgroup")
ZARR_OPTIONAL_NAMES = (*ZARR_METADATA_NAMES, ".zattrs", ".zmetadata")
# A listing can show a write before a read does, so one miss of a listed version proves nothing.
MAX_MISS_COUNT = 3
MAX_CACHED_HIERARCHY_COUNT = 1024


def make_lost_error(file: Details) -> DataLostError:
    if is_placeholder(file["name"]):
        return DataLostError(
            f"{file['name']!r} represents the other files of a cp, mv, put or rm that is running "
            "or has failed: repeat the operation, or delete the dataset"
        )
    return DataLostError(
        f"the cache no longer has the file {file['name']!r} ({file['miss_reason']}): "
        "write it again, or delete it or its dataset"
    )


def raise_if_lost(file: Details) -> None:
    if "miss_reason" in file:
        raise make_lost_error(file)


def make_incomplete_error(listing: Listing) -> DataLostError:
    if (directory := listing.incomplete_directory) is None:
        loss = f"files that start with {listing.prefix!r} may have been"
    else:
        loss = f"files in {directory or '/'!r} were"
    return DataLostError(
        f"{loss} evicted, expired or lost, and their names are no longer known: delete the dataset "
        "with rm(recursive=True), and write it again"
    )


def raise_if_incomplete(listing: Listing, max_depth: int | None) -> None:
    """Raises unless `listing` names every lost file up to `max_depth`."""
    if not listing.may_lack_files():
        return
    if max_depth == 1:
        # A missing subdirectory matters if it is a Hive partition or a member of a Zarr group.
        names = {file["name"][len(listing.prefix) :].partition("/")[0] for file in listing.files}
        has_parts = any("=" in name or name in ZARR_METADATA_NAMES for name in names)
        if not listing.may_lack_files(includes_nested=has_parts or "=" in listing.prefix):
            return
    raise make_incomplete_error(listing)


class MissClassifier:
    def __init__(self, client: Client) -> None:
        self._client = client
        # Lower bounds, by the directory of a Zarr array or group.
        self._oldest_write_times: dict[str, float] = {}
        # By the same directories. An open array needs no metadata, which may be lost as well.
        self.metadata_creation_times: dict[str, float] = {}
        self._metadata_miss_counts: Counter[str] = Counter()

    def record_miss(self, key: str) -> None:
        if key.rpartition("/")[2] in ZARR_METADATA_NAMES:
            self._metadata_miss_counts[key] += 1

    def pop_miss_count(self, key: str) -> int:
        """Returns how often `key` was absent, if it is Zarr metadata, or else 0."""
        return self._metadata_miss_counts.pop(key, 0)

    def record_access(self, key: str) -> None:
        directory, _, name = key.rpartition("/")
        if name in ZARR_METADATA_NAMES:
            # Unlike this process's clock, the creation time is comparable with the time of a loss.
            info = self._client.stat(key)
            self.metadata_creation_times[directory] = info.creation_time.timestamp() if info else 0

    def is_in_opened_zarr(self, key: str) -> bool:
        return not self.metadata_creation_times.keys().isdisjoint(list_ancestors(key))

    def read_file(self, key: str, read: Callable[[], T | None]) -> T | Details | None:
        """Returns the result of `read`. After a miss, describes the lost file or returns None."""
        missed_versions: list[str] = []
        while (result := read()) is None:
            listing = fetch_listing(self._client, key, "list_one_entry")
            if not listing.files:
                if is_placeholder(key):
                    return describe_lost_file(key, "lost")
                if listing.direct_loss_time and self._is_in_older_zarr(
                    key, listing.direct_loss_time
                ):
                    return describe_lost_file(key, "lost, or never written")
                self.record_miss(key)
                return None
            file = listing.files[0]
            if "miss_reason" in file:
                return file
            missed_versions.append(file["version"])
            if missed_versions.count(file["version"]) == MAX_MISS_COUNT:
                return describe_lost_file(key, "lost")
        self.record_access(key)
        return result

    def _is_in_older_zarr(self, key: str, loss_time: float) -> bool:
        """Zarr never lists its chunks, and replaces a missing one with the fill value."""
        is_chunk = key.rpartition("/")[2] not in ZARR_OPTIONAL_NAMES
        for directory in list_ancestors(key):
            for name in ZARR_METADATA_NAMES:
                metadata = fetch_listing(self._client, f"{directory}/{name}", "list_one_entry")
                if metadata.files:
                    is_older = metadata.get_oldest_write_time() <= loss_time
                    return is_older or self._may_predate_loss(directory, loss_time)
            if is_chunk and self.metadata_creation_times.get(directory, float("inf")) <= loss_time:
                return True
        directory, _, name = key.rpartition("/")
        if not directory or name not in ZARR_METADATA_NAMES:
            return False
        # Zarr would create an empty array instead of one that has lost all its files.
        return fetch_listing(self._client, f"{directory}/").incomplete_directory == f"{directory}/"

    def _may_predate_loss(self, directory: str, loss_time: float) -> bool:
        if self._oldest_write_times.get(directory, 0) > loss_time:
            return False
        listing = fetch_listing(self._client, f"{directory}/")
        if listing.incomplete_directory is not None:
            return True
        if len(self._oldest_write_times) >= MAX_CACHED_HIERARCHY_COUNT:
            self._oldest_write_times.clear()
        if listing.files:
            self._oldest_write_times[directory] = listing.get_oldest_write_time()
        return listing.get_oldest_write_time() <= loss_time
