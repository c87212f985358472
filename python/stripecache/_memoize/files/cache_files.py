"""Reads the state of stripecache:// files, whose paths here have the form PREFIX ADDRESS/KEY."""

import functools
import os
import time
import weakref
from collections.abc import Callable
from typing import Any

from stripecache import _native
from stripecache._calls.arguments import decode_key, encode_key
from stripecache._calls.client_base import ClientBase
from stripecache._memoize.files.accesses import LISTINGS, FileAccess, FileStatus, Kind, Operation

URL_PREFIX = "stripecache://"
# Processes reach one cluster through different seeds, so stored paths have these addresses.
DEFAULT_ADDRESS, OWN_ADDRESS = "$", ""

# Those through which a call has read files, by address.
file_system_clients = weakref.WeakValueDictionary[str, ClientBase]()


def is_cache_path(path: str) -> bool:
    return path.startswith(URL_PREFIX)


def format_cache_path(address: str, key: str) -> str:
    return f"{URL_PREFIX}{address}/{key}"


def split_cache_path(path: str) -> tuple[str, str]:
    address, _, key = path.removeprefix(URL_PREFIX).partition("/")
    return address, key


def read_cache_status(client: _native.Client, operation: Operation, key: str) -> FileStatus:
    """TEST_EXISTENCE asks whether any key starts with `key`."""
    if operation in LISTINGS:
        return FileStatus(Kind.DIRECTORY)
    if operation == Operation.TEST_EXISTENCE:
        has_entries = client.list_first_entries(encode_key(key))[0]
        return FileStatus(Kind.DIRECTORY if has_entries else Kind.MISSING)
    info = client.stat(encode_key(key))
    return FileStatus(Kind.FILE, *info[:2]) if info else FileStatus(Kind.MISSING)


def list_cache_entries(client: _native.Client, prefix: str) -> frozenset[str]:
    """Each entry has the rest of a key, and its version. Those of lost files are included."""
    entries = client.list_entries(encode_key(prefix))[0]
    return frozenset(f"{decode_key(x[0])[len(prefix) :]}\0{x[1]} {x[2]}" for x in entries)


def describe_cache_access(client: ClientBase, operation: Operation, key: str) -> FileAccess:
    file_system_clients[client._address] = client
    path, native = format_cache_path(client._address, key), ClientBase._get_native(client)
    entries = list_cache_entries(native, key) if operation in LISTINGS else frozenset()
    status = read_cache_status(native, operation, key)
    return FileAccess(operation, path, "", path, status, entries, time.time_ns())


@functools.lru_cache(maxsize=16)
def connect_client(client_class: Any, address: str, timeout: object) -> ClientBase:
    client: ClientBase = client_class(address, timeout)
    return client


class CacheAddresses:
    """Converts between the addresses in accesses and those in the conditions of one call."""

    def __init__(self, client: ClientBase, is_named: Callable[[str], bool]) -> None:
        """`is_named` tells whether the call's code or arguments contain an address."""
        self.client, self.is_named = client, is_named
        self.observed_addresses: set[str] = set()

    def generalize_path(self, path: str) -> str:
        address, key = split_cache_path(path)
        if address == os.environ.get("STRIPECACHE_ADDRESS"):
            return format_cache_path(DEFAULT_ADDRESS, key)
        return format_cache_path(OWN_ADDRESS, key) if address == self.client._address else path

    def find_client(self, path: str) -> tuple[ClientBase, str]:
        """Also returns the key. Never sends the token to an address that only the cluster named."""
        address, key = split_cache_path(path)
        default_address = os.environ.get("STRIPECACHE_ADDRESS")
        if address == DEFAULT_ADDRESS:
            address = default_address or OWN_ADDRESS
        if address in (OWN_ADDRESS, self.client._address):
            return self.client, key
        if (client := file_system_clients.get(address)) and client._native_client:
            return client, key
        if address in (default_address, *self.observed_addresses) or self.is_named(address):
            return connect_client(type(self.client), address, self.client._timeout), key
        raise ValueError(f"this process has no client of the cluster at {address}")
