"""Runs the object codecs for a client's calls."""

import sys
from typing import Any

from stripecache._codecs.objects import decode_object, encode_object
from stripecache._concurrency.blocking import StepRunner

TypedValue = tuple[str, bytes | memoryview]  # The content type and the stored bytes.

# An asynchronous client converts larger values on another thread.
MAX_INLINE_SIZE = 16 * 1024


def is_small_scalar(value: object) -> bool:
    is_scalar = value is None or isinstance(value, (int, float, str, bytes))
    return is_scalar and sys.getsizeof(value) <= MAX_INLINE_SIZE


async def encode_typed_value(
    runner: StepRunner, value: object, allow_pickle: bool
) -> tuple[str, list[Any]]:
    runs_inline = isinstance(value, bytes) or is_small_scalar(value)
    return await runner._run_function(runs_inline, encode_object, value, allow_pickle)


async def decode_typed_value(runner: StepRunner, value: TypedValue, allow_pickle: bool) -> Any:
    content_type, data = value
    runs_inline = not content_type or len(data) <= MAX_INLINE_SIZE
    return await runner._run_function(runs_inline, decode_object, content_type, data, allow_pickle)


async def decode_typed_values(
    runner: StepRunner, values: list[TypedValue | None], default: object, allow_pickle: bool
) -> list[Any]:
    def decode_values() -> list[Any]:
        return [decode_object(*value, allow_pickle) if value else default for value in values]

    runs_inline = sum(len(value[1]) for value in values if value) <= MAX_INLINE_SIZE
    return await runner._run_function(runs_inline, decode_values)
