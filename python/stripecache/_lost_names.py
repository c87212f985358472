"""Lets a writer that outlives its files and their names mark those files as lost again.

Its later files would otherwise look like a new, complete dataset. See journal/dataset-losses.md.
"""

import time

from stripecache import _native
from stripecache._arguments import encode_key, make_set_options
from stripecache._client import Client
from stripecache._errors import RefusedError
from stripecache._listing import fetch_listing, list_ancestors
from stripecache._write_history import WriteHistory

# Neither a reset nor the loss of a file and then of its name fits between closer writes.
MIN_LOSS_SECONDS = 0.05
# The value has expired before any read can reach it.
EXPIRED_OPTIONS = make_set_options(1e-9, None, "none")


def create_value(client: Client, key: str, options: _native.SetOptions, value: object) -> bool:
    """Returns False if `key` has a value. Uses a lease, which never replaces a concurrent write."""
    if lease := client._get_native().read_or_acquire_lease(encode_key(key), lambda *_: True, None):
        try:
            lease.store(value, options)
        except RefusedError:
            if not client.stat(key):
                raise
        else:
            return True
    return False


def restore_lost_names(client: Client, history: WriteHistory, key: str) -> None:
    """Checks the last write of each directory above `key`, which takes one round trip."""
    # The outermost directory of each write includes the others.
    directories = {history.get_last_write(x): x for x in list_ancestors(key)}
    for write, directory in directories.items():
        if write and abs(time.time() - write.start_time) > MIN_LOSS_SECONDS:
            entry = fetch_listing(client, write.key, "list_one_entry")
            if write.start_time <= entry.direct_loss_time and not entry.may_lack_files():
                restore_directory(client, history, directory)


def restore_directory(client: Client, history: WriteHistory, directory: str) -> None:
    writes = history.list_writes(f"{directory}/")
    listed_keys = {file["name"] for file in fetch_listing(client, f"{directory}/").files}
    for key, start_time in writes:
        if key in listed_keys:
            continue
        entry = fetch_listing(client, key, "list_one_entry")
        if not entry.files and start_time <= entry.direct_loss_time:
            try:
                create_value(client, key, EXPIRED_OPTIONS, b"")
            except RefusedError:
                if not fetch_listing(client, key, "list_one_entry").files:
                    raise
