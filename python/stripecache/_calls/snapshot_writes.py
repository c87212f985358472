"""The context managers of write_snapshot. src/client/datasets/snapshots.h has the logic."""

from stripecache import _native
from stripecache._calls.arguments import Seconds, make_set_options
from stripecache._calls.client_base import ClientBase
from stripecache._calls.snapshot_urls import SnapshotUrl, check_snapshot_name
from stripecache._concurrency.blocking import run_coroutine


class SnapshotWrite:
    def __init__(
        self, client: ClientBase, name: str, ttl: Seconds | None, keeps_previous: bool
    ) -> None:
        self._client = client
        options = make_set_options(ttl, None, "auto")
        self._arguments = check_snapshot_name(name), options, bool(keeps_previous)
        self._write: tuple[_native.SnapshotWriter, _native.DatasetStore] | None = None

    async def __aenter__(self) -> SnapshotUrl:
        if self._write:
            raise RuntimeError("this write_snapshot is already in use: call it for each snapshot")
        store = self._client._get_native().get_dataset_store()
        writer = await self._client._run_function(False, store.start_snapshot, *self._arguments)
        self._write = writer, store
        return SnapshotUrl.register_root(writer.root, self._client)

    async def __aexit__(self, exception_type: type[BaseException] | None, *details: object) -> None:
        assert self._write
        (writer, store), self._write = self._write, None
        finish = writer.publish if exception_type is None else writer.discard
        await self._client._run_function(False, finish, store)


class BlockingSnapshotWrite:
    def __init__(self, write: SnapshotWrite) -> None:
        self._write = write

    def __enter__(self) -> SnapshotUrl:
        return run_coroutine(self._write.__aenter__())

    def __exit__(self, exception_type: type[BaseException] | None, *details: object) -> None:
        run_coroutine(self._write.__aexit__(exception_type))
