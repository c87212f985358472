from collections.abc import Callable, Sequence
from typing import TypeAlias, TypeVar, overload

_T = TypeVar("_T")
_Callback: TypeAlias = Callable[[_T | BaseException], object]
_TypedValue: TypeAlias = tuple[str, bytes | memoryview]
_Info: TypeAlias = tuple[int, str, float, float | None, str, float | None, int]
_Values: TypeAlias = list[bytes | _TypedValue | Exception | None]
_Entry: TypeAlias = tuple[bytes, str, str, int | None, float]
_Listing: TypeAlias = tuple[list[_Entry], float, float, bytes | None]

def compute_fingerprint(buffers: tuple[object, ...], /) -> bytes:
    """Returns the UMAC-128 of the concatenation, under a random key of this process."""

def has_one_type(values: list[_T], /) -> bool: ...

class SetOptions:
    def __init__(
        self,
        ttl_ns: int | None,
        recompute_cost_ns: int | None,
        content_type: str,
        compression: str,
        /,
    ) -> None: ...

class ValueParts:
    def __init__(self, path: str, max_size: int, /) -> None: ...
    def write(self, data: object, /) -> int: ...
    def tell(self) -> int: ...
    def close(self) -> None: ...
    def is_discarded(self) -> bool: ...
    def take_parts(self) -> list[bytes] | None: ...

class Call:
    def cancel(self) -> None: ...

class CompletionQueue:
    def fileno(self) -> int: ...
    def run_callbacks(self) -> None: ...
    def cancel_all_calls(self) -> None: ...

class Lease:
    def store(self, value: object, options: SetOptions, /) -> None: ...
    def start_store(
        self,
        queue: CompletionQueue,
        on_done: _Callback[None],
        value: object,
        options: SetOptions,
        /,
    ) -> Call: ...
    def report_unstorable_result(self) -> None: ...
    def start_report_unstorable_result(
        self, queue: CompletionQueue, on_done: _Callback[None], /
    ) -> Call: ...
    def release_in_background(self) -> None: ...
    def release(self) -> None: ...
    def start_release(self, queue: CompletionQueue, on_done: _Callback[None], /) -> Call: ...

class Client:
    def __init__(self, address: str, timeout_ns: int, token_file: bytes, /) -> None: ...
    def get_counters(self) -> dict[str, int]: ...
    def set(self, key: bytes, value: object, options: SetOptions, /) -> None: ...
    def start_set(
        self,
        queue: CompletionQueue,
        on_done: _Callback[None],
        key: bytes,
        value: object,
        options: SetOptions,
        /,
    ) -> Call: ...
    def set_many(
        self, items: Sequence[tuple[bytes, object, SetOptions]], /
    ) -> list[Exception | None]: ...
    def start_set_many(
        self,
        queue: CompletionQueue,
        on_done: _Callback[list[Exception | None]],
        items: Sequence[tuple[bytes, object, SetOptions]],
        /,
    ) -> Call: ...
    def get(self, key: bytes, /) -> bytes | None: ...
    def start_get(
        self, queue: CompletionQueue, on_done: _Callback[bytes | None], key: bytes, /
    ) -> Call: ...
    def get_typed(self, key: bytes, /) -> _TypedValue | None: ...
    def start_get_typed(
        self, queue: CompletionQueue, on_done: _Callback[_TypedValue | None], key: bytes, /
    ) -> Call: ...
    def get_many(self, keys: Sequence[bytes], is_typed: bool, /) -> _Values: ...
    def start_get_many(
        self,
        queue: CompletionQueue,
        on_done: _Callback[_Values],
        keys: Sequence[bytes],
        is_typed: bool,
        /,
    ) -> Call: ...
    def get_into(self, key: bytes, buffer: object, /) -> int | None: ...
    def start_get_into(
        self, queue: CompletionQueue, on_done: _Callback[int | None], key: bytes, buffer: object, /
    ) -> Call: ...
    @overload
    def read_or_acquire_lease(
        self,
        key: bytes,
        accept_value: Callable[[str, bytes | memoryview], bool],
        wait_timeout_ns: int | None,
        /,
    ) -> Lease | None: ...
    @overload
    def read_or_acquire_lease(
        self, key: bytes, accept_value: None, wait_timeout_ns: int | None, /
    ) -> Lease | _TypedValue: ...
    def start_read_or_acquire_lease(
        self,
        queue: CompletionQueue,
        on_done: _Callback[Lease | _TypedValue | None],
        key: bytes,
        accept_value: Callable[[str, bytes | memoryview], bool] | None,
        wait_timeout_ns: int | None,
        /,
    ) -> Call: ...
    def get_range(self, key: bytes, offset: int, length: int, version: str, /) -> bytes | None: ...
    def start_get_range(
        self,
        queue: CompletionQueue,
        on_done: _Callback[bytes | None],
        key: bytes,
        offset: int,
        length: int,
        version: str,
        /,
    ) -> Call: ...
    def get_ranges(
        self, key: bytes, buffers: Sequence[tuple[int, object]], version: str, /
    ) -> _Info | None: ...
    def start_get_ranges(
        self,
        queue: CompletionQueue,
        on_done: _Callback[_Info | None],
        key: bytes,
        buffers: Sequence[tuple[int, object]],
        version: str,
        /,
    ) -> Call: ...
    def stat(self, key: bytes, /) -> _Info | None: ...
    def start_stat(
        self,
        queue: CompletionQueue,
        on_done: _Callback[_Info | None],
        key: bytes,
        /,
    ) -> Call: ...
    def delete(self, key: bytes, /) -> None: ...
    def start_delete(
        self, queue: CompletionQueue, on_done: _Callback[None], key: bytes, /
    ) -> Call: ...
    def list_keys(self, prefix: bytes, /) -> list[bytes]: ...
    def start_list_keys(
        self, queue: CompletionQueue, on_done: _Callback[list[bytes]], prefix: bytes, /
    ) -> Call: ...
    def list_entries(self, prefix: bytes, /) -> _Listing: ...
    def start_list_entries(
        self, queue: CompletionQueue, on_done: _Callback[_Listing], prefix: bytes, /
    ) -> Call: ...
    def list_first_entries(self, prefix: bytes, /) -> _Listing: ...
    def start_list_first_entries(
        self, queue: CompletionQueue, on_done: _Callback[_Listing], prefix: bytes, /
    ) -> Call: ...
    def list_one_entry(self, prefix: bytes, /) -> _Listing: ...
    def start_list_one_entry(
        self, queue: CompletionQueue, on_done: _Callback[_Listing], prefix: bytes, /
    ) -> Call: ...
    def delete_prefix(self, prefix: bytes, /) -> int: ...
    def start_delete_prefix(
        self, queue: CompletionQueue, on_done: _Callback[int], prefix: bytes, /
    ) -> Call: ...
