"""One listing for the checks that a library makes before it writes each partition of a dataset."""

import threading
import time

from stripecache._client import Client
from stripecache._listing import Listing, fetch_listing, list_ancestors

LIFETIME_SECONDS = 1.0


def get_dataset_prefix(directory: str) -> str:
    """Returns what precedes the first Hive partition, such as "day=1", or "" without one."""
    head, separator, _ = directory.partition("=")
    return head[: head.rfind("/") + 1] if separator else ""


class PartitionSnapshot:
    """Starts when a writer creates a partition. Serves no method through which readers list."""

    def __init__(self, client: Client, prefix: str) -> None:
        self._client, self._prefix = client, prefix
        self._deadline = time.monotonic() + LIFETIME_SECONDS
        self._lock = threading.Lock()
        self._listing: Listing | None = None
        self._changed_paths: set[str] = set()

    def covers_path(self, key: str) -> bool:
        return time.monotonic() < self._deadline and get_dataset_prefix(key) == self._prefix

    def record_change(self, key: str) -> None:
        if self.covers_path(key):
            self._changed_paths.update([key, *list_ancestors(key)])

    def has_file(self, key: str) -> bool:
        """Returns False if the snapshot does not tell."""
        if not self._listing or not self.covers_path(key) or key in self._changed_paths:
            return False
        listing = self._listing.select_prefix(key)
        return bool(listing and listing.files and listing.files[0]["name"] == key)

    def list_directory(self, directory: str) -> Listing | None:
        if not self.covers_path(directory) or directory in self._changed_paths:
            return None
        # The timeout is for a child process that inherits the lock in its locked state.
        if not self._lock.acquire(timeout=LIFETIME_SECONDS):
            return None
        try:
            self._listing = self._listing or fetch_listing(self._client, self._prefix)
        finally:
            self._lock.release()
        return self._listing.select_prefix(f"{directory}/")
