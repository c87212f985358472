"""The stored list of the files of a copy or delete that has too many to mark them all as lost.

A listing with both finished and pending files has marked ones, but a pattern or a partition filter
can skip those. See journal/bugs/pattern-of-failed-bulk-copy.md.
"""

import hashlib
import json
import os
import posixpath
import struct
import zlib
from collections.abc import Iterator
from dataclasses import replace

from stripecache._calls.arguments import MAX_KEY_SIZE, encode_key
from stripecache._client import Client
from stripecache._errors import DataLostError
from stripecache._filesystem.listing import (
    PLACEHOLDER_LABEL,
    Details,
    Listing,
    describe_lost_file,
    fetch_listing,
    get_directory_prefix,
    get_marker_key,
    list_ancestors,
)

# The empty component hides the key from the directory's readers, but not from its recursive delete.
MANIFEST_INFIX = "//stripecache-manifest-"
KEY_HASH = struct.Struct("<I")
# In the manifest of a copy, the compressed keys follow it. Release 0.3.1 reads both as hashes.
NAMES_SEPARATOR = b"\0stripecache-names\0\0"


def hash_key(key: str) -> int:
    return zlib.crc32(encode_key(key))


def make_manifest(keys: list[str]) -> tuple[str, bytes]:
    """Returns its key, which a repetition of the operation shares, and its value."""
    value = b"".join(map(KEY_HASH.pack, sorted(map(hash_key, keys))))
    suffix = MANIFEST_INFIX + hashlib.sha256(value).hexdigest()[:16]
    candidates = (x + suffix for x in [*list_ancestors(os.path.commonprefix(keys)), ""])
    return next(x for x in candidates if len(encode_key(x)) <= MAX_KEY_SIZE), value


def encode_targets(keys: list[str]) -> bytes:
    """Returns what follows the hashes in the manifest of a copy."""
    value = NAMES_SEPARATOR + zlib.compress(json.dumps(keys).encode())
    return value + bytes(-len(value) % KEY_HASH.size)


def parse_manifest(value: bytes) -> set[int]:
    hashes = value.partition(NAMES_SEPARATOR)[0]
    return {key_hash for (key_hash,) in KEY_HASH.iter_unpack(hashes)}


def parse_targets(value: bytes, prefix: str) -> set[str]:
    names = zlib.decompressobj().decompress(value.partition(NAMES_SEPARATOR)[2])
    return {key for key in json.loads(names or b"[]") if key.startswith(prefix)}


def list_enclosing_manifests(client: Client, prefix: str) -> Iterator[str]:
    """Yields the keys of those that the listing of `prefix` omits."""
    for directory in [*list_ancestors(prefix), ""]:
        if not (manifest_prefix := directory + MANIFEST_INFIX).startswith(prefix):
            yield from (file["name"] for file in fetch_listing(client, manifest_prefix).files)


def get_manifest_prefix(manifest_key: str) -> str:
    """Returns the prefix of the directory that has all its files."""
    return get_directory_prefix(manifest_key.rpartition(MANIFEST_INFIX)[0])


def list_expired_keys(listing: Listing) -> set[str]:
    """These include the files that an operation has marked as lost."""
    return {file["name"] for file in listing.files if file.get("miss_reason") == "expired"}


def find_manifests(client: Client, listing: Listing) -> Iterator[tuple[str, set[str]]]:
    """Yields the key and the files of each manifest that has a marked file in `listing`.

    The files include the absent targets of a copy, or the manifest's own key if it was evicted.
    """
    if not (expired_keys := list_expired_keys(listing)):
        return
    keys = [file["name"] for file in listing.files]
    manifest_keys = {key for key in keys if MANIFEST_INFIX in key}
    for manifest_key in manifest_keys.union(list_enclosing_manifests(client, listing.prefix)):
        prefix = get_manifest_prefix(manifest_key)
        files = {key for key in keys if key.startswith(prefix)}
        # A manifest that was evicted may have had any file of its directory.
        if (value := client.get(manifest_key)) is not None:
            hashes = parse_manifest(value)
            files = {key for key in files if hash_key(key) in hashes}
            files |= parse_targets(value, listing.prefix)
        elif fetch_listing(client, manifest_key, "list_one_entry").files:
            files.add(manifest_key)
        else:
            continue
        if not files.isdisjoint(expired_keys):
            yield manifest_key, files


def has_marked_file(client: Client, manifest_key: str) -> bool:
    listing = fetch_listing(client, get_manifest_prefix(manifest_key))
    return manifest_key in dict(find_manifests(client, listing))


def add_absent_targets(client: Client, listing: Listing) -> Listing:
    """Adds the files that an unfinished copy has neither written nor marked, with "is_absent"."""
    keys = set(listing.unfinished_keys)
    if manifest_key := next((key for key in keys if MANIFEST_INFIX in key), None):
        raise DataLostError(
            f"a cp, mv, put or rm in {get_manifest_prefix(manifest_key) or '/'!r} is running or "
            "has failed, and its list of files is lost: repeat it, or delete the dataset"
        )
    # A prefix with only absent targets has no marked file that would lead to the manifest.
    for manifest_key in () if listing.files else list_enclosing_manifests(client, listing.prefix):
        targets = parse_targets(client.get(manifest_key) or b"", listing.prefix)
        if targets and has_marked_file(client, manifest_key):
            keys |= targets
    if not keys:
        return listing
    files = {
        key: {**describe_lost_file(key, "lost"), "is_absent": True}
        for key in keys
        if key.startswith(listing.prefix)
    }
    files.update((file["name"], file) for file in listing.files)
    return replace(
        listing, files=[files[x] for x in sorted(files)], unfinished_keys=frozenset(keys)
    )


def delete_unused_manifest(client: Client, manifest_key: str) -> None:
    if not has_marked_file(client, manifest_key):
        client.delete(manifest_key)


def delete_superseded_manifests(client: Client, keys: list[str]) -> None:
    """Follows a copy to `keys`, which may have completed a failed one with other files."""
    prefix = make_manifest(keys)[0].rpartition(MANIFEST_INFIX)[0] + MANIFEST_INFIX
    for file in fetch_listing(client, prefix).files:
        if not parse_manifest(client.get(file["name"]) or b"").isdisjoint(map(hash_key, keys)):
            delete_unused_manifest(client, file["name"])


def add_placeholders(paths: dict[str, Details]) -> dict[str, Details]:
    """Adds a lost file to each directory with an unfinished file, since a filter can select any.

    A marked file does not suffice, because it can be finished before the reader opens it. An absent
    target is removed, because it would raise FileNotFoundError.
    """
    # PyArrow ignores the names that start with "_" or ".".
    last_keys = {
        (posixpath.dirname(key), posixpath.basename(key).startswith(("_", "."))): key
        for key, details in paths.items()
        if "is_unfinished" in details
    }
    keys = [get_marker_key(key, PLACEHOLDER_LABEL) for key in last_keys.values()]
    placeholders = {key: describe_lost_file(key, "lost") for key in keys}
    if not placeholders:
        return paths
    return {key: x for key, x in sorted((paths | placeholders).items()) if "is_absent" not in x}
