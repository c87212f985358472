"""Lets a writer that outlives its files and their names mark those files as lost again.

Its later files would otherwise look like a new, complete dataset. See journal/dataset-losses.md.
"""

import posixpath

from stripecache import _native
from stripecache._calls.arguments import encode_key, make_set_options
from stripecache._calls.write_history import FileWrite, WriteHistory
from stripecache._client import Client
from stripecache._concurrency.greenlets import call_cooperatively
from stripecache._errors import RefusedError
from stripecache._filesystem.listing import fetch_listing, list_ancestors
from stripecache._filesystem.losses import ZARR_METADATA_NAMES

# Neither a reset nor the loss of a file and then of its name fits between closer writes.
MIN_LOSS_SECONDS = 0.05
# The value has expired before any read can reach it.
MIN_TTL_SECONDS = 1e-9
EXPIRED_OPTIONS = make_set_options(MIN_TTL_SECONDS, None, "none")


def mark_as_lost(client: Client, keys: list[str]) -> None:
    """Replaces the values, so that the files are listed and raise until a write or delete."""
    items = [(encode_key(key), b"", EXPIRED_OPTIONS) for key in keys]
    if error := next(filter(None, client._get_native().set_many(items)), None):
        raise error


def create_value(client: Client, key: str, options: _native.SetOptions, value: object) -> bool:
    """Returns False if `key` has a value."""
    return bool(call_cooperatively(client._get_native(), "create", encode_key(key), value, options))


def get_hive_prefix(key: str) -> str | None:
    """Returns what precedes the first Hive partition, such as "day=1", if `key` is in one."""
    head, separator, _ = posixpath.dirname(key).partition("=")
    return head[: head.rfind("/") + 1] if separator else None


def is_same_dataset(history: WriteHistory, lost_key: str, key: str) -> bool:
    """Returns whether a reader may take the file `key` for a part of the dataset of `lost_key`."""
    lost_directory = posixpath.dirname(lost_key)
    if lost_directory == posixpath.dirname(key):
        return True
    common_directories = set(list_ancestors(lost_key)) & set(list_ancestors(key))
    if any(history.get_write(f"{x}/{y}") for x in common_directories for y in ZARR_METADATA_NAMES):
        return True
    prefixes = [x for x in map(get_hive_prefix, (lost_key, key)) if x is not None]
    if prefixes:
        return any(lost_key.startswith(x) and key.startswith(x) for x in prefixes)
    return posixpath.splitext(lost_key)[1] == posixpath.splitext(key)[1]


def restore_lost_names(client: Client, history: WriteHistory, key: str) -> None:
    """Checks the last write of each directory above `key`, which takes one round trip."""
    # The outermost directory of each write includes the others.
    directories = {history.get_last_write(x): x for x in list_ancestors(key)}
    now = client._get_native().get_corrected_time()
    for write, directory in directories.items():
        if write and abs(now - write.start_time) > MIN_LOSS_SECONDS:
            entry = fetch_listing(client, write.key, "list_one_entry")
            if write.start_time <= entry.direct_loss_time and not entry.may_lack_files():
                listed_keys = {x["name"] for x in fetch_listing(client, f"{directory}/").files}
                writes = history.list_writes(f"{directory}/")
                history.add_suspect_keys([x.key for x in writes if x.key not in listed_keys])
    # Another process may have deleted and rewritten the other datasets, so they remain suspect.
    for lost_keys in history.list_suspect_groups(key):
        if is_same_dataset(history, lost_keys[0], key):
            for lost_key in lost_keys:
                if write := history.get_write(lost_key):
                    restore_name(client, write)
            history.remove_suspect_group(lost_keys[0])


def restore_name(client: Client, write: FileWrite) -> None:
    entry = fetch_listing(client, write.key, "list_one_entry")
    if not entry.files and write.start_time <= entry.direct_loss_time:
        try:
            create_value(client, write.key, EXPIRED_OPTIONS, b"")
        except RefusedError:
            if not fetch_listing(client, write.key, "list_one_entry").files:
                raise
