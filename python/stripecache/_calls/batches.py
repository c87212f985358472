"""The arguments and the errors of calls with many keys."""

from collections.abc import Iterable, Sequence
from typing import Any

from stripecache._calls.arguments import Key, encode_key
from stripecache._calls.client_base import ClientBase
from stripecache._errors import OutcomeUnknownError

MAX_NAMED_KEY_COUNT = 100


def raise_if_any_failed(keys: Sequence[Key], outcomes: Sequence[object]) -> None:
    """Raises an exception whose attribute `errors` has the exception of each key that failed."""
    pairs = zip(keys, outcomes, strict=True)
    errors = {key: outcome for key, outcome in pairs if isinstance(outcome, Exception)}
    if not errors:
        return
    # Any other type would tell the caller that the failed writes had no effect.
    cause = max(errors.values(), key=lambda error: isinstance(error, OutcomeUnknownError))
    names = ", ".join(f"{key!r:.200}" for key in list(errors)[:MAX_NAMED_KEY_COUNT])
    if len(errors) > MAX_NAMED_KEY_COUNT:
        names += ", ..."
    error: Any = type(cause)(f"{len(errors)} of {len(keys)} keys failed ({names}): {cause}")
    error.errors = errors
    raise error


async def read_values(client: ClientBase, keys: Iterable[Key], is_typed: bool) -> list[Any]:
    if isinstance(keys, (str, bytes)):
        raise TypeError("keys must be an iterable of keys, not one key")
    key_list = list(keys)
    values: list[Any] = await client._call("get_many", list(map(encode_key, key_list)), is_typed)
    raise_if_any_failed(key_list, values)
    return values
