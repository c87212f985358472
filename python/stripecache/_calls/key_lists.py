"""The implementation of list_keys and list_page."""

import numbers
from collections.abc import Callable
from datetime import UTC, datetime
from typing import Any

from stripecache._calls.arguments import Key, decode_key, encode_key
from stripecache._calls.client_base import ClientBase
from stripecache._list_page import ListedObject, ListPage

MAX_LIMIT = 2**63


def encode_query(
    prefix: Key, start_after: Key, limit: int | None, delimiter: Key
) -> tuple[bytes, bytes, int | None, bytes]:
    for name, text in (("start_after", start_after), ("delimiter", delimiter)):
        if not isinstance(text, str | bytes):
            raise TypeError(f"{name} must be str or bytes, not {type(text).__name__}")
    if limit is not None:
        if not isinstance(limit, numbers.Integral) or isinstance(limit, bool):
            raise TypeError(f"limit must be an integer or None, not {type(limit).__name__}")
        if limit < 1:
            raise ValueError(f"limit must be positive, but is {limit}")
        limit = min(int(limit), MAX_LIMIT)
    return encode_key(prefix), encode_key(start_after), limit, encode_key(delimiter)


def get_decoder(prefix: Key) -> Callable[[bytes], Any]:
    return bytes if isinstance(prefix, bytes) else decode_key


async def fetch_names(
    client: ClientBase, prefix: Key, start_after: Key, limit: int | None, delimiter: Key
) -> list[Any]:
    query = encode_query(prefix, start_after, limit, delimiter)
    if any(query[1:]):
        objects, common_prefixes, _ = await client._call("list_page", *query)
        names = sorted([*(key for key, *_ in objects), *common_prefixes])
    else:
        names = await client._call("list_keys", query[0])
    return list(map(get_decoder(prefix), names))


async def fetch_page(
    client: ClientBase, prefix: Key, start_after: Key, limit: int | None, delimiter: Key
) -> ListPage[Any]:
    query, decode = encode_query(prefix, start_after, limit, delimiter), get_decoder(prefix)
    objects, common_prefixes, next_start_after = await client._call("list_page", *query)
    return ListPage(
        [
            ListedObject(decode(key), size, version, datetime.fromtimestamp(timestamp, UTC))
            for key, size, version, timestamp in objects
        ],
        list(map(decode, common_prefixes)),
        None if next_start_after is None else decode(next_start_after),
    )
