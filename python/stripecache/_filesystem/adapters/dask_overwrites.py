"""Completes the check with which Dask refuses to delete the files that it is about to read."""

from fsspec.spec import AbstractFileSystem

from stripecache._calls.snapshot_urls import URL_PREFIX
from stripecache._filesystem.adapters.callers import find_calling_frame, get_package_name
from stripecache._filesystem.listing import get_directory_prefix
from stripecache._filesystem.paths import check_replaced_directory


def reject_overwrite_of_input(filesystem: AbstractFileSystem) -> None:
    """Dask's to_parquet compares the URL of each input with a path that has no protocol."""
    caller = find_calling_frame()
    if not caller or (get_package_name(caller), caller.f_code.co_name) != ("dask", "to_parquet"):
        return
    prefix = get_directory_prefix(filesystem._strip_protocol(caller.f_locals["path"]))
    check_replaced_directory(prefix)
    if (reader_type := caller.f_globals.get("ReadParquet")) is None:
        return
    for reader in caller.f_locals["df"].expr.find_operations(reader_type):
        paths = reader.path if isinstance(reader.path, list | tuple) else [reader.path]
        keys = filesystem._strip_protocol([x for x in map(str, paths) if x.startswith(URL_PREFIX)])
        if not any(f"{key}/".startswith(prefix) for key in keys):
            continue
        client = getattr(reader._dataset_info.get("fs"), "client", filesystem.client)
        if client._address == filesystem.client._address:
            raise ValueError(
                f"overwrite=True would delete {prefix!r} before the same task graph reads it: "
                "write to another path"
            )
