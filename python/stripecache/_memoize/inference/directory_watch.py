"""Observes with inotify which files below the working directory are opened, by any process."""

import collections
import ctypes
import itertools
import os
import re
import struct
from collections.abc import Iterator
from pathlib import Path

MAX_DIRECTORY_COUNT = 256  # Old kernels give each user 8,192 watches.
MAX_ENTRY_COUNT = 8192  # Of all the subdirectories together.
IN_OPEN, IN_Q_OVERFLOW = 0x20, 0x4000  # The event of a directory has one more bit.
EVENT_HEADER = struct.Struct("iIII")  # The watch, the mask, a cookie and the size of the name.
# Imports, workers and notebook servers open these, and the key has their code.
MODULE_FILE_PATTERN = re.compile(r".*\.(ipynb|py|pyc|so)")

libc = ctypes.CDLL(None)


def list_mount_points() -> set[str]:
    """Unlike stat, this does not block on a file system whose server is down."""
    lines = Path("/proc/self/mounts").read_bytes().splitlines()
    return {os.fsdecode(x.split()[1].decode("unicode_escape").encode("latin-1")) for x in lines}


def read_events(descriptor: int) -> Iterator[tuple[int, int, str]]:
    """Yields the watch, the mask and the file name of each pending event."""
    while True:
        try:
            data, offset = os.read(descriptor, 64 * 1024), 0
        except BlockingIOError:
            return
        while offset < len(data):
            watch_id, mask, _, size = EVENT_HEADER.unpack_from(data, offset)
            offset += EVENT_HEADER.size + size
            yield watch_id, mask, os.fsdecode(data[offset - size : offset].rstrip(b"\0"))


class DirectoryWatch:
    """A reusable context manager. Omits hidden entries, which editors and Git keep opening."""

    def __init__(self) -> None:
        self.root = ""
        self.descriptor = -1
        self.directories_by_watch_id: dict[int, str] = {}
        # These are relative to `root`.
        self.opened_paths: set[str] = set()
        self.unwatched_paths: set[str] = set()  # Links, mounts, and those beyond a limit.
        self.has_lost_events = False

    def __enter__(self) -> None:
        try:
            self.root, mount_points = os.getcwd(), list_mount_points()
        except OSError:
            return
        self.descriptor = libc.inotify_init1(os.O_CLOEXEC | os.O_NONBLOCK)
        self.directories_by_watch_id = {}
        try:
            self.watch_tree(mount_points)
        except BaseException:
            self.__exit__()
            raise

    def watch_tree(self, mount_points: set[str]) -> None:
        """Proceeds breadth first, so that a large subtree leaves watches for its siblings."""
        pending, remaining_count = collections.deque([""]), MAX_ENTRY_COUNT
        for _ in range(MAX_DIRECTORY_COUNT):
            directory = pending.popleft()
            path = os.path.join(self.root, directory)
            watch_id = libc.inotify_add_watch(self.descriptor, os.fsencode(path), IN_OPEN)
            self.directories_by_watch_id[watch_id] = directory
            try:
                with os.scandir(path) as iterator:
                    limit = remaining_count if directory else None
                    entries = list(itertools.islice(iterator, limit))
                remaining_count -= len(entries) if directory else 0
                for entry in entries:
                    if entry.name.startswith((".", "__pycache__")):
                        continue
                    if watch_id < 0 or entry.is_symlink() or entry.path in mount_points:
                        self.unwatched_paths.add(os.path.join(directory, entry.name))
                    elif entry.is_dir():
                        pending.append(os.path.join(directory, entry.name))
                if not remaining_count:
                    self.unwatched_paths.add(directory)
            except OSError:
                self.unwatched_paths.add(directory)
            if not pending:
                break
        self.unwatched_paths.update(pending)

    def add_unwatched_opens(self, absolute_paths: set[str]) -> None:
        """Adds those that are below `unwatched_paths`. fsspec makes a relative path absolute."""
        prefixes = tuple(os.path.join(self.root, x, "") for x in self.unwatched_paths)
        for path in absolute_paths:
            if f"{path}/".startswith(prefixes) and not MODULE_FILE_PATTERN.fullmatch(path):
                self.opened_paths.add(path.removeprefix(os.path.join(self.root, "")))

    def __exit__(self, *exception: object) -> None:
        descriptor, self.descriptor = self.descriptor, -1
        if descriptor < 0:
            return
        try:
            # A forked worker has a copy of the descriptor, which would keep the watches.
            for watch_id in self.directories_by_watch_id:
                libc.inotify_rm_watch(descriptor, watch_id)
            for watch_id, mask, name in read_events(descriptor):
                if mask & IN_Q_OVERFLOW:
                    self.has_lost_events = True
                elif mask == IN_OPEN and name[0] != "." and not MODULE_FILE_PATTERN.fullmatch(name):
                    directory = self.directories_by_watch_id[watch_id]
                    self.opened_paths.add(os.path.join(directory, name))
        finally:
            os.close(descriptor)
