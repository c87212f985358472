"""Derives the file conditions of a result from the accesses of its computation."""

import collections
import fnmatch
import os
from collections.abc import Collection, Iterator

from stripecache._memoize.files.accesses import (
    LISTINGS,
    WRITES,
    FileAccess,
    FileStatus,
    Kind,
    Operation,
    Origin,
    describe_local_access,
)
from stripecache._memoize.files.cache_files import URL_PREFIX, is_cache_path, split_cache_path
from stripecache._memoize.files.states import (
    FileCondition,
    PathReader,
    State,
    format_identity,
    hash_entries,
    hash_file,
)

DIRECTORY_NAME = "os.getcwd"  # For memoize's `ignore`.
# The digests of one result cover this many bytes, but at least MIN_SAMPLE_SIZE of each file.
TOTAL_SAMPLE_SIZE = 64 * 1024 * 1024
MIN_SAMPLE_SIZE = 64 * 1024
STATUS_READS = Operation.READ, Operation.STAT, Operation.TEST_EXISTENCE  # The strictest first.


def format_path(path: str) -> str:
    return URL_PREFIX + split_cache_path(path)[1] if is_cache_path(path) else path


class FileChangedError(ValueError):
    def __init__(self, access: FileAccess) -> None:
        super().__init__(
            f"{format_path(access.path)!r} changed after the call had read it; if the result does "
            f"not depend on it, pass ignore=[{format_path(access.real_path)!r}] to memoize"
        )


def remove_ignored_accesses(accesses: list[FileAccess], names: Collection[str]) -> list[FileAccess]:
    """A name that starts like an absolute path or a URL is a pattern of files to ignore."""
    if DIRECTORY_NAME in names:
        accesses = [x for x in accesses if x.operation is not Operation.GET_WORKING_DIRECTORY]
    for name in (x for x in names if x.startswith(("/", URL_PREFIX))):
        accesses = [
            access
            for access in accesses
            if not any(
                path == name or fnmatch.fnmatchcase(path, name)
                for path in map(format_path, (access.real_path, access.get_absolute_path()))
            )
        ]
    return accesses


def get_working_directory() -> str:
    try:
        return os.getcwd()
    except OSError:  # It was deleted.
        return ""


def list_ancestors(path: str) -> Iterator[str]:
    while (parent := os.path.dirname(path)) != path:
        yield (path := parent)


def get_entry_path(listing: FileAccess, entry: str) -> str:
    if is_cache_path(listing.path):
        return listing.path + entry.partition("\0")[0]
    if listing.operation is Operation.MATCH_PATTERN:
        return os.path.realpath(os.path.join(listing.working_directory, entry))
    return os.path.join(listing.real_path, entry.rstrip("/"))


class PathHistory:
    """The accesses to one real path, in their order."""

    def __init__(self, accesses: list[FileAccess]) -> None:
        self.accesses = accesses
        self.writes = [x for x in accesses if x.operation in WRITES]
        self.reads = [x for x in accesses if x.operation in STATUS_READS]

    def is_new(self) -> bool:
        """Returns whether the path was missing until this process created it."""
        is_created = any(x.operation is not Operation.REMOVE for x in self.writes)
        return is_created and self.accesses[0].status.kind == Kind.MISSING

    def is_created_before(self, time_ns: int) -> bool:
        creations = (x for x in self.writes if x.operation is not Operation.REMOVE)
        return any(x.status.kind == Kind.MISSING and x.time_ns < time_ns for x in creations)

    def is_created_on_demand(self) -> bool:
        """Returns whether the path was found missing before it was created.

        A library's lookup counts, because its writer and a reader that fails make the same call.
        """
        return self.is_new() and self.accesses[0].operation not in WRITES

    def is_own_write(self, write: FileAccess) -> bool:
        """Libraries test an output path on the thread of their caller, and open it on their own."""
        origins = {x.origin for x in self.accesses}
        return write.origin is Origin.CALL or origins == {Origin.CALL, Origin.LIBRARY_THREAD}

    def belongs_to_other_call(self) -> bool:
        origins = {x.origin for x in self.accesses} - {Origin.LIBRARY_THREAD}
        return origins == {Origin.OTHER_CALL} and self.is_new()


class ConditionBuilder:
    """Raises ValueError, OSError or stripecache.Error if the result must not be stored."""

    def __init__(self, accesses: list[FileAccess], directory: str, reader: PathReader) -> None:
        """`directory` was the working directory when the call started."""
        self.accesses, self.directory, self.reader = accesses, directory, reader
        groups = collections.defaultdict(list)
        for access in accesses:
            groups[access.real_path].append(access)
        self.histories = {path: PathHistory(group) for path, group in groups.items()}
        for path in filter(is_cache_path, groups):
            reader.addresses.observed_addresses.add(split_cache_path(path)[0])
        reader.load_local_statuses({*groups, *(x.get_absolute_path() for x in accesses)})
        self.written_paths = {path for path, x in self.histories.items() if x.writes}
        self.temporary_paths = {
            path
            for path, history in self.histories.items()
            if history.is_new() and self.read_status(history.writes[0]).kind == Kind.MISSING
        }
        self.first_listing_times = {
            x.real_path: x.time_ns for x in reversed(accesses) if x.operation is Operation.LIST
        }
        # Once such a path exists, the code may skip its writes, and read what the files have then.
        self.can_skip_writes = any(map(self.is_new_cache_directory, accesses)) or any(
            history.is_new()
            and not self.is_temporary(path)
            and (history.is_created_on_demand() or self.is_listed_before_creation(path))
            for path, history in self.histories.items()
        )
        read_count = sum(x.operation is Operation.READ for x in self.list_first_reads())
        self.sample_size = max(MIN_SAMPLE_SIZE, TOTAL_SAMPLE_SIZE // max(read_count, 1))
        self.conditions: dict[object, FileCondition] = {}
        self.depends_on_directory = False

    def list_first_reads(self) -> Iterator[FileAccess]:
        for history in self.histories.values():
            if history.reads and not history.writes:
                yield min(history.reads, key=lambda access: access.operation)

    def is_temporary(self, path: str) -> bool:
        paths = self.temporary_paths
        return bool(paths) and (path in paths or not paths.isdisjoint(list_ancestors(path)))

    def is_listed_before_creation(self, path: str) -> bool:
        listings = self.first_listing_times
        directories = list_ancestors(path) if not is_cache_path(path) else listings
        return any(
            path.startswith(x) and listings[x] < self.histories[path].writes[0].time_ns
            for x in directories
            if x in listings
        )

    def is_new_cache_directory(self, access: FileAccess) -> bool:
        """Returns whether the call found no key with a prefix, and one was written later."""
        return (
            (access.operation, access.status.kind) == (Operation.TEST_EXISTENCE, Kind.MISSING)
            and is_cache_path(access.path)
            and any(path.startswith(access.path) for path in self.written_paths)
        )

    def is_sqlite_log_index(self, path: str) -> bool:
        """Each reader modifies this file, which is derived from the write-ahead log."""
        return path.endswith("-shm") and path.removesuffix("-shm") + "-wal" in self.histories

    def get_lasting_path(self, access: FileAccess) -> str:
        """A call can read an input through a temporary link."""
        path = access.get_absolute_path()
        return access.real_path if self.is_temporary(os.path.normpath(path)) else path

    def read_status(self, access: FileAccess) -> FileStatus:
        return self.reader.read_status(access.real_path, access.operation)

    def check_directory(self, access: FileAccess) -> None:
        """Makes the working directory a condition, given that `access` depended on its name."""
        has_changed = any(x.operation is Operation.CHANGE_WORKING_DIRECTORY for x in self.accesses)
        if access.working_directory != self.directory and not has_changed:
            raise ValueError(
                f"a worker read a path relative to its own directory {access.working_directory!r}; "
                "restart it, or use absolute paths"
            )
        self.depends_on_directory = True

    def add_condition(self, access: FileAccess, states: list[State], role: str = "") -> None:
        """Replaces the condition with the same path, operation and `role`."""
        path = self.get_lasting_path(access)
        if is_cache_path(path):
            path = self.reader.addresses.generalize_path(path)
        elif access.working_directory and path == access.get_absolute_path():
            if access.working_directory == self.directory:
                path = access.path
            else:
                self.check_directory(access)
        self.conditions[path, states[0][0], role] = path, states

    def describe_state(self, access: FileAccess, status: FileStatus) -> State:
        if access.operation is Operation.TEST_EXISTENCE:
            return [access.operation, status.kind]
        if is_cache_path(access.path) or access.operation is Operation.STAT:
            if status.kind == Kind.FILE or is_cache_path(access.path):
                return [access.operation, status.size, status.version]
        elif status.kind == Kind.FILE:
            digest = hash_file(access.real_path, status, self.sample_size)
            return [Operation.READ, *status[1:3], format_identity(status), self.sample_size, digest]
        return [Operation.TEST_EXISTENCE, status.kind]

    def add_input(self, access: FileAccess, history: PathHistory) -> None:
        status = self.reader.read_status(self.get_lasting_path(access), access.operation)
        is_rewritten = any(
            x.operation is Operation.REPLACE and x.time_ns > access.time_ns for x in history.writes
        )
        if access.real_path.endswith("-wal"):  # As root, SQLite calls fchown on its log.
            access = access._replace(
                status=access.status._replace(change_time_ns=status.change_time_ns)
            )
        if is_rewritten or not status.is_same_file(access.status):
            needs_content = access.operation is Operation.READ or (
                access.operation is Operation.STAT and access.is_by_user
            )
            if needs_content or status.kind != access.status.kind:
                raise FileChangedError(access)
            if is_cache_path(access.path) and access.operation is Operation.STAT:
                raise FileChangedError(access)
            access = access._replace(operation=Operation.TEST_EXISTENCE)
        self.add_condition(access, [self.describe_state(access, status)])

    def add_duckdb_log(self, resolution: FileAccess) -> None:
        """A connection to a database that the process has open does not access its log."""
        with open(resolution.real_path, "rb") as file:
            if file.read(12)[8:] != b"DUCK":
                return
        for access in describe_local_access(Operation.STAT, resolution.real_path + ".wal"):
            if access.status.change_time_ns > resolution.time_ns:
                raise FileChangedError(access)
            self.add_condition(access, [self.describe_state(access, access.status)])

    def add_output(self, history: PathHistory, write: FileAccess) -> None:
        """If the call looked at the path first, it must be as the call found it or left it."""
        for access in history.reads:
            is_read = access.operation is Operation.READ
            if access.time_ns > write.time_ns or not (is_read or access.is_by_user):
                continue
            if is_read and access.status.kind != Kind.MISSING:
                raise FileChangedError(access)
            status = self.read_status(access)
            states = [self.describe_state(access, access.status)]
            if status.kind != Kind.MISSING:
                states.append(
                    self.describe_state(access._replace(operation=Operation.STAT), status)
                )
            self.add_condition(access, states)
        if self.can_skip_writes:
            self.add_skippable_output(write)

    def add_skippable_output(self, write: FileAccess) -> None:
        """Another call may read it instead, so it must be missing or as this call left it."""
        access = write._replace(operation=Operation.STAT)
        status = self.read_status(access)
        states = [self.describe_state(access, FileStatus(Kind.MISSING))]
        if status.kind == Kind.DIRECTORY:
            entries = self.reader.list_entries(access.real_path, Operation.LIST)
            states.append([Operation.LIST, hash_entries(entries)])
            # The files of a renamed directory were written under other paths.
            for name in (x.rstrip("/") for x in entries if write.operation is Operation.REPLACE):
                path, real_path = (os.path.join(x, name) for x in (write.path, write.real_path))
                if not os.path.islink(write.real_path):
                    self.add_skippable_output(write._replace(path=path, real_path=real_path))
        elif status.kind != Kind.MISSING:
            states.append(self.describe_state(access, status))
        self.add_condition(access, states, "output")

    def add_new_cache_directory(self, access: FileAccess) -> None:
        """It must be missing or as the call left it."""
        accepted = {frozenset[str](), self.reader.list_entries(access.path, Operation.LIST)}
        self.add_condition(access, [[Operation.LIST, hash_entries(x)] for x in accepted], "output")

    def add_temporary_file(self, history: PathHistory) -> None:
        """The call would have used a file that it looked for first, such as SQLite's log."""
        for access in history.reads:
            if access.time_ns < history.writes[0].time_ns:
                self.add_condition(access, [self.describe_state(access, access.status)])

    def add_status_conditions(self, history: PathHistory, used_directories: set[str]) -> None:
        writes = list(filter(history.is_own_write, history.writes))
        if any(
            x.operation is Operation.MAKE_DIRECTORY and x.status.kind == Kind.MISSING
            for x in writes
        ):
            if self.can_skip_writes:
                self.add_skippable_output(writes[0])
            return
        # A write that failed has left the file as it was.
        if writes and not self.read_status(writes[0]).is_same_file(writes[0].status):
            self.add_output(history, writes[0])
            return
        operations_by_path: dict[str, Operation] = {}
        for access in sorted(history.reads, key=lambda x: (x.operation, not x.is_by_user)):
            path = access.get_absolute_path()
            if self.is_new_cache_directory(access):
                self.add_new_cache_directory(access)
                continue
            if access.real_path.rstrip("/") in used_directories and not access.is_by_user:
                continue
            if access.status.kind == Kind.DIRECTORY and access.real_path in used_directories:
                continue
            first_operation = operations_by_path.setdefault(path, access.operation)
            if first_operation is access.operation or access.status.kind == Kind.MISSING:
                self.add_input(access, history)

    def add_listing(self, access: FileAccess) -> None:
        """The entries must be those from before the call, or those that the call left."""
        is_pattern = access.operation is Operation.MATCH_PATTERN
        path = access.path if is_pattern else self.get_lasting_path(access)
        entries = self.reader.list_entries(path, access.operation)
        history = self.histories[access.real_path]
        is_local_directory = access.operation is Operation.LIST and not is_cache_path(path)
        if is_local_directory and access.status.kind != Kind.DIRECTORY:
            # add_skippable_output has the condition of a path that the call then created.
            if not (history.is_created_on_demand() and history.is_own_write(history.writes[0])):
                self.add_input(access._replace(operation=Operation.TEST_EXISTENCE), history)
            return
        if is_local_directory and self.read_status(access).kind != Kind.DIRECTORY:
            raise FileChangedError(access)
        if not self.written_paths and entries != access.entries:
            raise FileChangedError(access)
        new_entries, has_removal = set(), False
        for entry in entries | access.entries if self.written_paths else ():
            entry_history = self.histories.get(get_entry_path(access, entry))
            writes = entry_history.writes if entry_history else []
            if entry_history and any(map(entry_history.is_own_write, writes)):
                if entry_history.is_new() or entry_history.is_created_before(access.time_ns):
                    new_entries.add(entry)
                elif self.read_status(writes[0]).kind == Kind.MISSING:
                    has_removal = True
            elif (entry in entries) != (entry in access.entries):
                if get_entry_path(access, entry) not in self.temporary_paths:
                    raise FileChangedError(access)
                new_entries.add(entry)
        accepted = {access.entries - new_entries, *([] if has_removal else [entries])}
        states: list[State] = [[access.operation, hash_entries(x)] for x in accepted]
        if frozenset() in accepted and any(
            x.operation is Operation.MAKE_DIRECTORY and x.time_ns < access.time_ns
            for x in filter(history.is_own_write, history.writes)
        ):
            states.append([Operation.TEST_EXISTENCE, Kind.MISSING])
        self.add_condition(access, states)

    def build_conditions(self) -> list[FileCondition]:
        used_directories = {
            directory
            for path, history in self.histories.items()
            if history.writes or any(x.status.kind == Kind.FILE for x in history.reads)
            for directory in list_ancestors(path)
        }
        output_paths = self.written_paths | set(map(os.path.dirname, self.written_paths))
        directory_reads = []
        for path, history in self.histories.items():
            if history.belongs_to_other_call() or self.is_sqlite_log_index(path):
                continue
            if self.is_temporary(path):
                if not self.is_temporary(os.path.dirname(path)):
                    self.add_temporary_file(history)
                continue
            self.add_status_conditions(history, used_directories)
            for access in history.accesses:
                if access.operation in LISTINGS:
                    self.add_listing(access)
                elif access.operation is Operation.GET_WORKING_DIRECTORY:
                    directory_reads.append(access)
                elif access.operation is Operation.RESOLVE:
                    self.add_link(access)
                    if access.status.kind == Kind.FILE and f"{path}.wal" not in self.histories:
                        self.add_duckdb_log(access)
                elif access.operation is Operation.STAT_DIRECTORY and path not in output_paths:
                    self.add_condition(access, [[access.operation, access.status.version]])
        # The call can have joined the name of the working directory to a relative path.
        if any(os.path.isabs(path) for path, _ in self.conditions.values()):
            for access in directory_reads:
                self.check_directory(access)
        if self.depends_on_directory:
            self.conditions[os.curdir] = os.curdir, [[Operation.RESOLVE, self.directory]]
        return self.remove_implied_conditions()

    def add_link(self, access: FileAccess) -> None:
        if access.real_path != os.path.normpath(access.path) and (
            self.get_lasting_path(access) == access.get_absolute_path()
        ):
            self.add_condition(access, [[Operation.RESOLVE, access.real_path]])

    def remove_implied_conditions(self) -> list[FileCondition]:
        """A listing of the cache has the versions of its files, each of which costs a request."""
        conditions = list(self.conditions.values())
        prefixes = tuple(
            x for x, states in conditions if is_cache_path(x) and states[0][0] in LISTINGS
        )
        return [x for x in conditions if x[1][0][0] in LISTINGS or not x[0].startswith(prefixes)]
