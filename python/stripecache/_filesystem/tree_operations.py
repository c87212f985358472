"""Deletes, copies and moves of many files. After a failure, the affected dataset raises."""

import contextlib
import errno
import glob
import os
import time
from collections.abc import Callable
from typing import Any, NamedTuple

from fsspec.callbacks import DEFAULT_CALLBACK
from fsspec.implementations.local import LocalFileSystem, make_path_posix

from stripecache._calls.arguments import make_set_options
from stripecache._errors import RefusedError
from stripecache._filesystem.adapters.dask_overwrites import reject_overwrite_of_input
from stripecache._filesystem.directory_tree import (
    make_not_found_error,
    reusable_listings,
    reuse_listings,
)
from stripecache._filesystem.file_changes import FileChanges
from stripecache._filesystem.listing import (
    describe_object,
    get_directory_prefix,
    get_store,
    raise_if_lost,
)
from stripecache._filesystem.paths import (
    check_file_key,
    check_replaced_directory,
    convert_to_list,
    make_literal,
    mark_library_path,
    pair_paths,
)
from stripecache._filesystem.pending_files import (
    MIN_TOMBSTONE_SECONDS,
    PendingFiles,
    get_write_order,
    sort_deletes,
)

MIN_TTL_SECONDS = 1e-9
GENERIC_PUT_OPTIONS = {"mode", "block_size"}


class DeletePlan(NamedTuple):
    keys: list[str]
    """In the order of their deletes."""
    files: set[str]
    """The listed ones among `keys`."""
    prefixes: tuple[str, ...]
    """Those of the directories that are deleted entirely."""
    incomplete_prefixes: tuple[str, ...]
    """The `prefixes` with unnamed losses."""
    manifest_keys: set[str]
    """Those of the unfinished operations that include one of the `keys`."""


class TreeOperations(FileChanges):
    def rm_file(self, path: str) -> None:
        if key := self._strip_protocol(path):
            self._apply_change(lambda: self._delete_value(key))

    def rm(self, path: Any, recursive: bool = False, maxdepth: int | None = None) -> None:
        """Also deletes lost files, and works on a dataset that may be incomplete."""
        reject_overwrite_of_input(self)
        paths = mark_library_path([path] if isinstance(path, str | os.PathLike) else list(path))
        if not self._intrans:
            self._remove_paths(paths, recursive, maxdepth)
            return

        def remove_existing_paths() -> None:
            with contextlib.suppress(FileNotFoundError):
                self._remove_paths(paths, recursive, maxdepth)

        self._check_deferred_change(paths, lambda: self._plan_deletes(paths, recursive, maxdepth))
        self._apply_change(remove_existing_paths)

    def _remove_literal_path(
        self, path: Any, recursive: bool = False, maxdepth: int | None = None
    ) -> None:
        """For Zarr, which also deletes paths that do not exist, and ignores FileNotFoundError."""
        for item in path if isinstance(path, list) else [path]:
            if glob.has_magic(item) and not self.lexists(item):
                message = "the cache has no such key, and an asynchronous rm takes no pattern"
                raise FileNotFoundError(errno.ENOENT, message, item)
            if recursive:
                check_replaced_directory(self._strip_protocol(item))
        self.rm(make_literal(path), recursive, maxdepth)

    @reuse_listings
    def _plan_deletes(self, paths: list[str], recursive: bool, maxdepth: int | None) -> DeletePlan:
        keys, prefixes, incomplete_prefixes = set(), [], []
        for path in paths:
            key, is_pattern = self._strip_protocol(path), self._is_pattern(path)
            with contextlib.suppress(FileNotFoundError):
                keys.update(self.expand_path(path, recursive, maxdepth, allows_incomplete=True))
            directory = key.removesuffix("/*") if is_pattern else key
            if not recursive or maxdepth is not None or not directory:
                continue
            if not is_pattern or (directory != key and not self._is_pattern(directory)):
                self._history.remove_directory(directory)
                listing = self._get_listing(get_directory_prefix(directory))
                # These include the keys that are not valid paths.
                keys.update(file["name"] for file in listing.files)
                prefixes.append(listing.prefix)
                if listing.native.is_incomplete_directory:
                    incomplete_prefixes.append(listing.prefix)
        if paths and not keys and not incomplete_prefixes:
            raise make_not_found_error(paths[0])
        listed_keys = {file["name"] for _, x in reusable_listings.get() for file in x.files}
        manifest_keys = {
            manifest_key
            for _, listing in reusable_listings.get()
            if not listing.unfinished_keys.isdisjoint(keys)
            for manifest_key in get_store(self.client).find_manifest_keys(listing.native)
        }
        return DeletePlan(
            sort_deletes(filter(None, keys)),
            keys & listed_keys,
            tuple(prefixes),
            tuple(incomplete_prefixes),
            manifest_keys - keys,
        )

    def _remove_paths(self, paths: list[str], recursive: bool, maxdepth: int | None) -> None:
        plan = self._plan_deletes(paths, recursive, maxdepth)
        files = plan.files if len(plan.files) > 1 else set()
        # Any number of these can be marked, because a prefix delete removes the resulting markers.
        marked_files = {key for key in files if key.startswith(plan.prefixes)}
        other_files = files - marked_files
        pending_files = PendingFiles(
            [key for key in plan.keys if key in other_files],
            self._mark_unfinished_deletes,
            self.client,
            is_delete=True,
        )
        start_time = time.monotonic()
        if marked_files:
            self._mark_unfinished_deletes(sorted(marked_files))
        for prefix in plan.incomplete_prefixes:
            self.client.delete_prefix(prefix)
        for key in plan.keys:
            if key in other_files:
                pending_files.start_next_file()
            if not key.startswith(plan.incomplete_prefixes):
                self._delete_value(key)
        for manifest_key in plan.manifest_keys:
            get_store(self.client).delete_unused_manifest(manifest_key)
        if marked_files and time.monotonic() - start_time > MIN_TOMBSTONE_SECONDS:
            # The nodes may have dropped the names of the marked files.
            with contextlib.suppress(FileNotFoundError):
                for prefix in self._plan_deletes(paths, recursive, maxdepth).incomplete_prefixes:
                    self.client.delete_prefix(prefix)

    def _mark_unfinished_deletes(self, keys: list[str]) -> None:
        """Precedes the first delete, so that a reader of any subset raises after a failure."""
        with contextlib.suppress(RefusedError):  # A cache that refuses sets must permit deletes.
            self._mark_as_lost(keys)

    def _pair_paths(
        self, source: Any, target: Any, recursive: bool, maxdepth: int | None, *, is_download: bool
    ) -> list[tuple[str, str]]:
        """Returns each source path with its target, by the rules of fsspec."""
        if isinstance(source, list) and isinstance(target, list):
            return list(zip(source, target, strict=True))
        sources = self.expand_path(source, recursive, maxdepth)
        if not isinstance(source, list) and (not recursive or maxdepth is not None):
            sources = [x for x in sources if not self.isdir(x)]
        is_directory = os.path.isdir if is_download else self.isdir
        is_pattern = not isinstance(source, list) and self._is_pattern(source)
        return pair_paths(source, sources, target, is_pattern=is_pattern, is_directory=is_directory)

    @reuse_listings
    def _plan_copies(
        self, source: Any, target: Any, recursive: bool, maxdepth: int | None, on_error: str
    ) -> list[tuple[str, str]]:
        """Returns the source and target of each file, or raises if a source is lost."""
        copies = []
        for paths in self._pair_paths(source, target, recursive, maxdepth, is_download=False):
            source_key, target_key = self._strip_protocol(list(paths))
            if self.isdir(source_key):
                continue
            if file := self._find_file(source_key):
                raise_if_lost(file)
                check_file_key(target_key)
                copies.append((source_key, target_key))
            elif on_error == "raise":
                raise make_not_found_error(source_key)
        if {source for source, _ in copies}.isdisjoint(target for _, target in copies):
            copies.sort(key=lambda copy: get_write_order(copy[1]))
        return copies

    def _copy_value(self, source: str, target: str, options: dict[str, Any]) -> str:
        """Returns the copied version."""
        info = self._read_or_raise(source, lambda: self.client.stat(source))
        ttl = None if info.ttl is None else max(info.ttl, MIN_TTL_SECONDS)
        options = {"ttl": ttl, "recompute_cost": info.recompute_cost, **options}
        set_options = make_set_options(
            compression="auto", content_type=info.content_type, **options
        )
        value = self._read_version(describe_object(source, info), 0, info.size)
        self._wrap_store(target, self._set_value, set_options)(value)
        return info.version

    def _copy_values(self, copies: list[tuple[str, str]], options: dict[str, Any]) -> list[str]:
        """The next targets are lost files, so that a partial copy raises."""
        sources = {source for source, _ in copies}
        pending_files = PendingFiles(
            [target for _, target in copies if target not in sources],
            self._mark_as_lost,
            self.client,
        )
        versions = []
        for source, target in copies:
            if len(copies) > 1 and target not in sources:
                pending_files.start_next_file()
            versions.append(self._copy_value(source, target, options))
        pending_files.finish_copy()
        return versions

    def _apply_copies(
        self,
        source: Any,
        target: Any,
        plan_copies: Callable[[], list[tuple[str, str]]],
        run_copies: Callable[[list[tuple[str, str]]], object],
    ) -> None:
        """A transaction plans the copies at its end, when its earlier changes have been applied."""
        self._check_deferred_change(source, plan_copies)
        targets = self._strip_protocol(target if isinstance(target, list) else [target])
        self._apply_change(lambda: run_copies(plan_copies()), os.path.commonprefix(targets))

    def cp_file(self, path1: str, path2: str, **options: Any) -> None:
        self.copy([path1], [path2], **options)

    def copy(
        self,
        path1: Any,
        path2: Any,
        recursive: bool = False,
        maxdepth: int | None = None,
        on_error: str | None = None,
        **options: Any,
    ) -> None:
        """Keeps the content type, and by default the remaining `ttl` and the `recompute_cost`.

        Copies nothing from an incomplete dataset, because a partial copy would look complete.
        """
        self._make_set_options(options)
        source = mark_library_path(path1)
        # A file that disappears after its listing may have been replaced by one that is not listed.
        is_listed = not (isinstance(source, list) and isinstance(path2, list))
        on_error = on_error or ("ignore" if recursive and not is_listed else "raise")
        self._apply_copies(
            source,
            path2,
            lambda: self._plan_copies(source, path2, recursive, maxdepth, on_error),
            lambda copies: self._copy_values(copies, options),
        )

    def mv(
        self,
        path1: Any,
        path2: Any,
        recursive: bool = False,
        maxdepth: int | None = None,
        **options: Any,
    ) -> None:
        """Deletes exactly the versions that it has copied to another key."""
        self._make_set_options(options)
        source = mark_library_path(path1)
        if self._strip_protocol(source) == self._strip_protocol(path2):
            return
        self._apply_copies(
            source,
            path2,
            lambda: self._plan_moves(source, path2, recursive, maxdepth),
            lambda moves: self._move_values(moves, options),
        )

    def _plan_moves(
        self, path1: Any, path2: Any, recursive: bool, maxdepth: int | None
    ) -> list[tuple[str, str]]:
        recursive = recursive or (not isinstance(path1, list) and self.isdir(path1))
        copies = self._plan_copies(path1, path2, recursive, maxdepth, "raise")
        occupied_keys = {source for source, _ in copies}
        moves = [(source, target) for source, target in copies if source != target]
        for source, target in moves:
            if target in occupied_keys:
                message = "the move would overwrite another of its files"
                raise OSError(errno.EINVAL, message, source, None, target)
            occupied_keys.add(target)
        return moves

    def _move_values(self, moves: list[tuple[str, str]], options: dict[str, Any]) -> None:
        sources = [source for source, _ in moves]
        versions = dict(zip(sources, self._copy_values(moves, options), strict=True))

        def mark_sources(keys: list[str]) -> None:
            for key in keys:
                self._mark_version_as_lost(key, versions[key])

        sources = sort_deletes(sources)
        pending_files = PendingFiles(
            sources if len(sources) > 1 else [], mark_sources, self.client, is_delete=True
        )
        for source in sources:
            pending_files.start_next_file()
            self._delete_version(source, versions[source])

    @reuse_listings
    def get(
        self,
        rpath: Any,
        lpath: Any,
        recursive: bool = False,
        callback: Any = DEFAULT_CALLBACK,
        maxdepth: int | None = None,
        **options: Any,
    ) -> None:
        if isinstance(rpath, str) and isinstance(lpath, str):
            pairs = self._pair_paths(
                rpath, make_path_posix(lpath), recursive, maxdepth, is_download=True
            )
            rpath, lpath = [x for x, _ in pairs], [x for _, x in pairs]
            if key := next((x for x in rpath if ".." in x.split("/")), None):
                raise ValueError(
                    f"the key {key!r} would be written outside of the target directory"
                )
        super().get(rpath, lpath, recursive, callback, maxdepth, **options)

    def put(
        self,
        lpath: Any,
        rpath: Any,
        recursive: bool = False,
        callback: Any = DEFAULT_CALLBACK,
        maxdepth: int | None = None,
        **options: Any,
    ) -> None:
        """The next targets are lost files, so that a partial upload raises."""
        if not (isinstance(lpath, list) and isinstance(rpath, list)):
            source = make_path_posix(convert_to_list(lpath))
            is_list = isinstance(source, list)
            is_pattern = not is_list and glob.has_magic(source) and not os.path.lexists(source)
            pattern = source if is_list or is_pattern else glob.escape(source)
            sources = LocalFileSystem().expand_path(pattern, recursive, maxdepth)
            if not is_list and (not recursive or maxdepth is not None):
                sources = [x for x in sources if not os.path.isdir(x)]
            pairs = pair_paths(
                source, sources, rpath, is_pattern=is_pattern, is_directory=self.isdir
            )
            lpath, rpath = [x for x, _ in pairs], [x for _, x in pairs]
        files = [(x, y) for x, y in zip(lpath, rpath, strict=True) if not os.path.isdir(x)]
        if len(files) <= 1 or options.get("mode") == "create":
            super().put(lpath, rpath, recursive, callback, maxdepth, **options)
            return
        self._make_set_options({x: options[x] for x in options.keys() - GENERIC_PUT_OPTIONS})
        uploads = [(source, self._strip_protocol(target)) for source, target in files]
        uploads.sort(key=lambda upload: get_write_order(upload[1]))
        for source, key in uploads:
            os.stat(source)
            check_file_key(key)
        pending_files = PendingFiles([key for _, key in uploads], self._mark_as_lost, self.client)
        callback.set_size(len(uploads))
        for source, key in callback.wrap(uploads):
            self._apply_change(pending_files.start_next_file)
            with callback.branched(source, key) as file_callback:
                self.put_file(source, key, callback=file_callback, **options)
        self._apply_change(pending_files.finish_copy)
