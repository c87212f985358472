"""Importing this module registers the backend "stripecache" of joblib.Memory."""

import contextlib
import hashlib
import os
import threading
import warnings
from collections.abc import Iterator, Sequence
from typing import Any, NoReturn

from joblib import register_store_backend
from joblib._store_backends import StoreBackendBase, StoreBackendMixin

from stripecache._calls.arguments import make_set_options
from stripecache._client import Client
from stripecache._errors import OutcomeUnknownError, RefusedError, UnavailableError

CallId = Sequence[str]  # The function's path, and then the hash of the arguments.

MISSING = object()


def hash_code(code: bytes) -> str:
    return hashlib.sha256(code).hexdigest()[:32]


class CodeDigests(threading.local):
    """Tells which code of a function the calling thread runs, which joblib does not pass.

    joblib first reads the stored code, and stores its own unless that is equal. It skips both
    steps for a function whose code this process has stored.
    """

    def __init__(self, stored_digests: dict[str, str]) -> None:
        self._stored_digests = stored_digests  # Shared by all threads.
        self._read_digests: dict[str, tuple[str, str | None]] = {}

    def record_code(self, function_path: str, code: bytes, *, is_stored: bool) -> None:
        digest = hash_code(code)
        if is_stored:
            self._stored_digests[function_path] = digest
        self._read_digests[function_path] = digest, self._stored_digests.get(function_path)

    def find_digest(self, function_path: str) -> str | None:
        stored_digest = self._stored_digests.get(function_path)
        digest, stored_digest_at_read = self._read_digests.get(function_path, (None, None))
        return digest if digest and stored_digest_at_read == stored_digest else stored_digest


code_digests = CodeDigests({})


@contextlib.contextmanager
def warn_of_failure(*other_errors: type[Exception]) -> Iterator[None]:
    """joblib computes and returns the result in any case."""
    errors: tuple[type[Exception], ...] = (OutcomeUnknownError, RefusedError, UnavailableError)
    try:
        yield
    except errors + other_errors as error:
        warnings.warn(f"joblib could not use stripecache: {error}", RuntimeWarning, stacklevel=3)


def reject_file_access(*arguments: object) -> NoReturn:
    raise NotImplementedError("the stripecache backend has no files")


class StripecacheStoreBackend(StoreBackendBase, StoreBackendMixin):
    """A result's key has the digest of the function's code, which can be evicted before it."""

    _open_item = _item_exists = _move_item = staticmethod(reject_file_access)

    def configure(
        self, location: str, verbose: int = 0, backend_options: dict[str, Any] | None = None
    ) -> None:
        """Takes the arguments of Client, and `ttl` and `allow_pickle`."""
        options = dict(backend_options or {})
        if options.pop("mmap_mode", None) is not None:
            raise ValueError("the stripecache backend does not support mmap_mode")
        self.location = location.removeprefix("stripecache://")
        self.verbose, self.mmap_mode = verbose, None
        self.compress = options.pop("compress", False)  # The client compresses by default.
        self._ttl = options.pop("ttl", None)
        make_set_options(self._ttl, None, "auto")
        self._allows_pickle = options.pop("allow_pickle", False)
        self._client = Client(**options)

    def _get_function_prefix(self, call_id: CallId) -> str:
        return os.path.join(self.location, call_id[0], "")

    def _get_item_prefix(self, call_id: CallId, *, is_write: bool = False) -> str:
        """Raises FileNotFoundError if the function's code is unknown.

        joblib compares no code before `call`, or before it loads a shelved result. Only the latter
        may assume the stored code.
        """
        prefix, digest = self._get_function_prefix(call_id), code_digests.find_digest(call_id[0])
        if digest is None:
            if is_write or (code := self._client.get(prefix + "code")) is None:
                raise FileNotFoundError(f"joblib has not yet checked the code of {call_id[0]}")
            digest = hash_code(code)
        return f"{prefix}{digest}/{call_id[1]}/"

    def store_cached_func_code(self, call_id: CallId, func_code: str | None = None) -> None:
        if func_code is not None:
            code_digests.record_code(call_id[0], func_code.encode(), is_stored=True)
            with warn_of_failure():
                self._client.set(self._get_function_prefix(call_id) + "code", func_code.encode())

    def get_cached_func_code(self, call_id: CallId) -> str:
        key = self._get_function_prefix(call_id) + "code"
        with warn_of_failure():
            if (code := self._client.get(key)) is not None:
                code_digests.record_code(call_id[0], code, is_stored=False)
                return code.decode()
        raise FileNotFoundError(key)

    def contains_item(self, call_id: CallId) -> bool:
        with contextlib.suppress(FileNotFoundError), warn_of_failure():
            prefix = self._get_item_prefix(call_id)
            # A validation callback needs the metadata.
            return all(self._client.stat(prefix + name) for name in ("output", "metadata"))
        return False

    def load_item(self, call_id: CallId, *arguments: object, **options: object) -> object:
        with contextlib.suppress(FileNotFoundError):
            key = self._get_item_prefix(call_id) + "output"
            item = self._client.get_object(key, default=MISSING, allow_pickle=self._allows_pickle)
            if item is not MISSING:
                return item
        raise KeyError(f"the cache has no result of {call_id[0]} for these arguments")

    def dump_item(self, call_id: CallId, item: object, verbose: int = 1) -> None:
        with warn_of_failure(FileNotFoundError, TypeError, ValueError):
            key = self._get_item_prefix(call_id, is_write=True) + "output"
            self._client.set_object(key, item, self._ttl, allow_pickle=self._allows_pickle)

    def get_metadata(self, call_id: CallId) -> Any:
        with contextlib.suppress(FileNotFoundError), warn_of_failure():
            return self._client.get_object(self._get_item_prefix(call_id) + "metadata", default={})
        return {}

    def store_metadata(self, call_id: CallId, metadata: dict[str, Any]) -> None:
        with contextlib.suppress(FileNotFoundError), warn_of_failure():
            key = self._get_item_prefix(call_id, is_write=True) + "metadata"
            self._client.set_object(key, metadata, self._ttl)

    def clear_item(self, call_id: CallId) -> None:
        with contextlib.suppress(FileNotFoundError):
            self.clear_location(self._get_item_prefix(call_id))

    def clear_path(self, call_id: CallId) -> None:
        self.clear_location(self._get_function_prefix(call_id))

    def clear_location(self, location: str) -> None:
        self._client.delete_prefix(os.path.join(location, ""))

    def create_location(self, location: str) -> None:
        """A prefix needs no creation."""

    def get_items(self) -> NoReturn:
        raise NotImplementedError("reduce_size is not supported: the cache evicts by itself")


register_store_backend("stripecache", StripecacheStoreBackend)
