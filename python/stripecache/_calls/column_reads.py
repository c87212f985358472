"""Reads some columns of a table: its header, and then only the byte ranges that they need."""

import contextlib
import time
from collections.abc import Hashable, Iterable

from stripecache import _native
from stripecache._calls.client_base import ClientBase
from stripecache._calls.object_calls import MAX_INLINE_SIZE, TypedValue
from stripecache._codecs.columns import Columns, SparseBuffer
from stripecache._codecs.objects import decode_columns, plan_column_read
from stripecache._errors import VersionChangedError

# One checksum block, which holds the header of a table with several hundred columns.
PREFIX_SIZE = 64 * 1024


async def read_column_ranges(client: ClientBase, key: bytes, columns: Columns) -> TypedValue | None:
    prefix = bytearray(PREFIX_SIZE)
    info = await client._call("get_ranges", key, [(0, prefix)], "")
    if info is None:
        return None
    size, version, _, _, content_type, *_ = info
    buffer = SparseBuffer(size, memoryview(prefix)[:size])
    for ranges in plan_column_read(content_type, buffer.data, columns):
        parts = buffer.prepare_ranges(ranges)
        if parts and await client._call("get_ranges", key, parts, version) is None:
            return None
    return content_type, buffer.data


async def read_columns(
    client: ClientBase, key: bytes, columns: Iterable[Hashable], default: object, allow_pickle: bool
) -> object:
    if isinstance(columns, (str, bytes)):
        raise TypeError(f"columns must be a list of labels, such as [{columns!r}]")
    labels = list(columns)
    if len(set(labels)) < len(labels):
        raise ValueError(f"columns {labels!r} contains a label more than once")
    token = _native.call_start_time_ns.set(time.monotonic_ns())
    try:
        value = await read_column_ranges(client, key, labels)
    except VersionChangedError:
        # A whole get is one call, so it finishes however often the key is overwritten.
        value = await client._call("get_typed", key)
    finally:
        # The garbage collector can close an abandoned coroutine in another context.
        with contextlib.suppress(ValueError):
            _native.call_start_time_ns.reset(token)
    if value is None:
        return default
    runs_inline = len(value[1]) <= MAX_INLINE_SIZE
    return await client._run_function(runs_inline, decode_columns, *value, allow_pickle, labels)
