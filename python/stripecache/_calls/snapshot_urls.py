"""The URLs of snapshots, and the client options through which this process reaches each."""

from collections import OrderedDict
from typing import Any, Self

from stripecache import _native
from stripecache._calls.client_base import ClientBase

URL_PREFIX = "stripecache://"
MAX_REGISTERED_COUNT = 4096

client_options_by_root = OrderedDict[str, dict[str, Any]]()


class SnapshotUrl(str):
    """The stripecache:// URL of a snapshot's directory, or of its only file."""

    __slots__ = ()

    @classmethod
    def register_root(cls, root: str, client: ClientBase) -> Self:
        """Lets a library open the URL without STRIPECACHE_ADDRESS or storage_options."""
        client_options_by_root[root] = get_client_options(client)
        if len(client_options_by_root) > MAX_REGISTERED_COUNT:
            client_options_by_root.popitem(last=False)
        return cls(URL_PREFIX + root)

    @property
    def path(self) -> str:
        """Without the protocol, for a library that takes a path and a file system."""
        return self.removeprefix(URL_PREFIX)

    @property
    def s3_url(self) -> str:
        """The same files through the S3 gateway."""
        return f"s3://{self.path}"


def get_client_options(client: ClientBase) -> dict[str, Any]:
    return {
        "address": client._address,
        "timeout": client._timeout,
        "deadline": client._deadline,
        "token_file": client._token_file,
        **client._tls_options,
    }


def find_snapshot_client(url: object) -> dict[str, Any] | None:
    root = _native.find_snapshot_root(str(url).removeprefix(URL_PREFIX))
    return client_options_by_root.get(root or "")


def check_snapshot_name(name: object) -> str:
    """Returns `name` without any protocol. The C++ client checks its characters."""
    if not isinstance(name, str):
        raise TypeError(f"the snapshot name must be a str, but is a {type(name).__name__}")
    return name.removeprefix(URL_PREFIX)


def open_snapshot(client: ClientBase, name: str) -> Any:
    import fsspec  # noqa: PLC0415

    client._get_native()  # Raises if the client is closed.
    return fsspec.filesystem("stripecache", **get_client_options(client)).open_snapshot(name)
