"""Stores the results that depend on files behind an index, and finds a usable one."""

import contextlib
import time
import uuid
from collections.abc import Iterator
from typing import Any

from stripecache._calls.arguments import encode_key, make_set_options
from stripecache._calls.client_base import ClientBase
from stripecache._calls.computation import ComputeOptions, ResultLabels
from stripecache._calls.leased_computation import LeaseTakenError
from stripecache._calls.object_calls import TypedValue
from stripecache._codecs.formats import CONDITIONS_PARAMETER, RESULT_INDEX_CONTENT_TYPE
from stripecache._concurrency.blocking import StepRunner
from stripecache._errors import Error
from stripecache._memoize.call_hasher import CallHasher
from stripecache._memoize.files.accesses import FileAccess, FileLog
from stripecache._memoize.files.cache_files import CacheAddresses
from stripecache._memoize.files.conditions import (
    ConditionBuilder,
    get_working_directory,
    remove_ignored_accesses,
)
from stripecache._memoize.files.declared_inputs import describe_declared_accesses
from stripecache._memoize.files.recording import find_callers, pause_recording, report_to_callers
from stripecache._memoize.files.states import FileCondition, PathReader
from stripecache._memoize.result_index import IndexEntry, parse_index, prepend_entry


class ResultStore(ResultLabels):
    """Serves one call. By itself, it knows only the files in memoize's `inputs`."""

    def __init__(
        self, client: ClientBase, key: str, options: ComputeOptions, hasher: CallHasher
    ) -> None:
        self.client, self.key, self.options, self.hasher = client, key, options, hasher
        self.native_client = client._get_native()  # A running call outlives `close`.
        self.has_started_call = False
        self.replaces_all_results = False
        self.rejected_index = b""
        self.conditions: list[str] = []
        self.file_conditions: list[FileCondition] = []
        self.file_log = FileLog()

    def make_addresses(self) -> CacheAddresses:
        def is_named(address: str) -> bool:
            return address in self.hasher.collect_strings()

        return CacheAddresses(self.client, is_named)

    def prepare_call(self) -> None:
        """Can block, unlike observe_call."""
        self.has_started_call, self.start_time = True, time.monotonic()
        self.directory = get_working_directory()
        self.declared_error: Error | None = None
        try:
            accesses = describe_declared_accesses(self.hasher.input_paths, self.make_addresses())
            self.file_log.add_accesses(accesses)
        except Error as error:  # The caller gets its result even if the cache is unavailable.
            self.declared_error = error

    def list_file_accesses(self) -> list[FileAccess]:
        accesses = self.file_log.list_accesses()
        return remove_ignored_accesses(accesses, self.hasher.scope.ignored_names)

    @contextlib.contextmanager
    def observe_call(self) -> Iterator[None]:
        try:
            with pause_recording(False):
                yield
        finally:
            report_to_callers(self.hasher.called_function, self.list_file_accesses())

    def record_result(self, result: object) -> str | None:
        """Determines the conditions of `result`, or returns why it must not be stored."""
        try:
            if self.declared_error:
                raise self.declared_error
            if accesses := self.list_file_accesses():
                reader = PathReader(self.make_addresses())
                builder = ConditionBuilder(accesses, self.directory, reader)
                self.file_conditions = builder.build_conditions()
        except (Error, OSError, ValueError) as error:
            return str(error)
        return None

    def accept_conditions(self, conditions: list[str]) -> bool:
        return not conditions

    def accept_value(self, content_type: str, data: bytes | memoryview) -> bool:
        if content_type != RESULT_INDEX_CONTENT_TYPE:
            conditions = content_type.partition(CONDITIONS_PARAMETER)[2]
            return not conditions or self.accept_conditions(conditions.split(","))
        if data != self.rejected_index:
            raise LeaseTakenError  # The next attempt checks its files, which can block.
        return False

    def find_usable_entries(self, index: bytes) -> Iterator[IndexEntry]:
        reader = PathReader(self.make_addresses())
        return (entry for entry in parse_index(index) if reader.meets_conditions(entry.files))

    def report_files_of_hit(self, entry: IndexEntry) -> bool:
        """The calls that enclose this one depend on them too. Returns False if one has changed."""
        reader = PathReader(self.make_addresses())
        try:
            accesses = reader.describe_accesses(entry.files)
        except (Error, OSError, ValueError):
            return False
        report_to_callers(self.hasher.called_function, accesses)
        return reader.meets_conditions(entry.files)

    def get_result_key(self, entry: IndexEntry) -> bytes:
        return encode_key(f"{self.key}/{entry.result_id}")

    async def resolve_value(self, value: TypedValue) -> TypedValue | None:
        if value[0] != RESULT_INDEX_CONTENT_TYPE:
            return await super().resolve_value(value)
        self.rejected_index = bytes(value[1])
        entries, run = self.find_usable_entries(self.rejected_index), self.client._run_function
        while entry := await run(False, next, entries, None):
            if not self.accept_conditions(entry.conditions):
                continue
            has_callers = find_callers(self.hasher.called_function)
            if has_callers and not await run(False, self.report_files_of_hit, entry):
                continue
            with contextlib.suppress(Error):
                result: TypedValue = await self.client._call(
                    "get_typed", self.get_result_key(entry)
                )
                if result:
                    return result
        return None

    async def prepare_value(
        self, runner: StepRunner, content_type: str, parts: list[Any]
    ) -> tuple[str, list[Any]]:
        if not self.file_conditions:
            if self.conditions:
                content_type += CONDITIONS_PARAMETER + ",".join(self.conditions)
            return content_type, parts
        native, ttl, compression = self.native_client, self.options.ttl, self.options.compression
        entry = IndexEntry(uuid.uuid4().hex, self.conditions, self.file_conditions)
        cost = time.monotonic() - self.start_time
        options = make_set_options(ttl, cost, compression, content_type)
        await runner._call_method(native, "set", self.get_result_key(entry), parts, options)
        index = b""
        if not self.replaces_all_results:
            # The lease does not store the new index if the key is written or deleted meanwhile.
            value = await runner._call_method(native, "get_typed", encode_key(self.key))
            if value and value[0] == RESULT_INDEX_CONTENT_TYPE:
                index = bytes(value[1])
        index, removed_entries = prepend_entry(entry, index)
        for removed_entry in removed_entries:
            await runner._call_method(native, "delete", self.get_result_key(removed_entry))
        return RESULT_INDEX_CONTENT_TYPE, [index]
