"""SHA-256 digests of buffers. A faster hash recognizes large contents that recur."""

import hashlib
from typing import Any

from stripecache import _native

MIN_CACHED_SIZE = 8 * 1024
MAX_CACHED_DIGEST_COUNT = 16 * 1024

digests_by_fingerprint: dict[bytes, bytes] = {}


def compute_sha256(buffers: tuple[Any, ...]) -> bytes:
    state = hashlib.sha256()
    for buffer in buffers:
        state.update(buffer)
    return state.digest()


def hash_buffers(*buffers: Any) -> bytes:
    if sum(map(len, buffers)) < MIN_CACHED_SIZE:
        return compute_sha256(buffers)
    fingerprint = _native.compute_fingerprint(buffers)
    if digest := digests_by_fingerprint.get(fingerprint):
        return digest
    digest = compute_sha256(buffers)
    if len(digests_by_fingerprint) >= MAX_CACHED_DIGEST_COUNT:
        digests_by_fingerprint.clear()
    if _native.compute_fingerprint(buffers) == fingerprint:  # Another thread may modify them.
        digests_by_fingerprint[fingerprint] = digest
    return digest
