"""Records the keys and prefixes that the stripecache:// file system passes to its client."""

from collections.abc import Iterator
from typing import Any

from stripecache import _native
from stripecache._calls.arguments import decode_key
from stripecache._calls.client_base import ClientBase
from stripecache._memoize.files.accesses import Operation
from stripecache._memoize.files.cache_files import describe_cache_access
from stripecache._memoize.files.python_hooks import is_lookup_by_user, list_calling_frames
from stripecache._memoize.files.recording import (
    active_recorders,
    find_enclosing_recorder,
    record_accesses,
)

# The first argument of each is a key or a prefix.
OPERATIONS_BY_METHOD = {
    "create": Operation.REPLACE,
    "delete": Operation.REMOVE,
    "delete_version": Operation.REMOVE,
    "expire_version": Operation.REMOVE,
    "explain_miss": Operation.STAT,
    "get": Operation.READ,
    "get_into": Operation.READ,
    "get_range": Operation.READ,
    "get_ranges": Operation.READ,
    "get_typed": Operation.READ,
    "list_entries": Operation.LIST,
    "list_first_entries": Operation.TEST_EXISTENCE,
    "list_keys": Operation.LIST,
    "list_page": Operation.LIST,
    "set": Operation.REPLACE,
    "stat": Operation.STAT,
}


def list_operations(client: Any, method: str, argument: Any) -> Iterator[tuple[Operation, bytes]]:
    if method in OPERATIONS_BY_METHOD:
        yield OPERATIONS_BY_METHOD[method], argument
    elif method == "get_many":
        yield from ((Operation.READ, key) for key in argument)
    elif method == "set_many":
        yield from ((Operation.REPLACE, item[0]) for item in argument)
    elif method == "delete_prefix":
        yield from ((Operation.REMOVE, key) for key in client.list_keys(argument))


class RecordingClient:
    """Stands in for a _native.Client, and records the state of each file before its first use."""

    def __init__(self, client: ClientBase) -> None:
        self._client, self._native_client = client, ClientBase._get_native(client)

    def get_dataset_store(self) -> _native.DatasetStore:
        return self._native_client.get_dataset_store(
            lambda operation, key: self._record_access(Operation[operation], key)
        )

    def __getattr__(self, method: str) -> Any:
        def call_method(*arguments: object) -> Any:
            # A queue and a callback precede the arguments of an asynchronous method.
            name = method.removeprefix("start_")
            key_arguments = arguments[:1] if name == method else arguments[2:3]
            for operation, key in list_operations(self._native_client, name, *key_arguments or [0]):
                self._record_access(operation, decode_key(key))
            return getattr(self._native_client, method)(*arguments)

        return call_method

    def _record_access(self, operation: Operation, key: str) -> None:
        owner = find_enclosing_recorder()
        recorders = [owner] if owner else active_recorders.copy()
        is_by_user = is_lookup_by_user(list_calling_frames())
        identity = self._client._address, operation, key, owner, is_by_user
        if not all(identity in recorder.cache_accesses for recorder in recorders):
            access = describe_cache_access(self._client, operation, key)
            record_accesses([access._replace(is_by_user=is_by_user)])
            for recorder in recorders:
                recorder.cache_accesses.add(identity)
