"""The files that this process has written through fsspec, and not deleted since."""

import functools

from stripecache import _native


@functools.cache
def get_write_history(address: str) -> _native.WriteHistory:
    return _native.WriteHistory()
