"""Checks a record of calls against docs/promises.md. It shares no code with tests/history."""

import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, replace

from record import IN_USE_PREFIX, RESERVED_PREFIX, TEAM_PREFIXES, Call

# Each member starts a time to live when it receives the record.
EXPIRY_TOLERANCE = 0.5


@dataclass(frozen=True)
class Violation:
    kind: str
    call: Call


@dataclass
class Version:
    """A write, and the time bounds of it and of the reads that have returned it."""

    write: Call
    earliest_end: float
    latest_start: float

    def add_read(self, read: Call) -> None:
        self.earliest_end = min(self.earliest_end, read.end)
        self.latest_start = max(self.latest_start, read.start)

    def precedes_version(self, other: "Version") -> bool:
        # The second term covers an unknown outcome, which never overrides a later write.
        return self.earliest_end < other.latest_start or self.write.end < other.write.start


class KeyHistory:
    """Values are unique, so hits are linearizable if no two versions precede each other."""

    def __init__(self, key: str, calls: list[Call]) -> None:
        self.key, self.calls = key, calls
        absence = Call("", "", "", "delete", key, -math.inf, -math.inf, "ok")
        self.versions = [
            Version(call, call.end if call.outcome == "ok" else math.inf, call.start)
            for call in [absence, *calls]
            if call.operation in ("set", "delete") and call.outcome not in ("refused", "denied")
        ]
        self.sets = [version for version in self.versions if version.write.operation == "set"]

    def check_reads(self) -> Iterator[Violation]:
        reads = [call for call in self.calls if call.operation in ("get", "range", "stat")]
        for read in reads:
            if read.outcome == "ok" and (kind := self._add_hit(read)):
                yield Violation(kind, read)
        for read in reads:
            if read.outcome == "miss" and (kind := self._check_miss(read)):
                yield Violation(kind, read)

    def is_valid_entry(self, listing: Call) -> bool:
        """A listing writes nothing back, so only the writes that were saved constrain it."""
        size = listing.entries.get(self.key)
        saved_writes = [version.write for version in self.versions if version.write.outcome == "ok"]
        latest_start = max(write.start for write in saved_writes if write.end < listing.start)
        for write in (version.write for version in self.versions):
            if write.start > listing.end or write.end < latest_start:
                continue
            if size is None:
                if self._list_miss_reasons(write, listing):
                    return True
            elif write.size == size and not _has_expired(write, listing):
                return True
        return False

    def _add_hit(self, read: Call) -> str | None:
        if not read.is_intact:
            return "corrupt"
        if read.operation == "stat":
            versions = [version for version in self.sets if version.write.size == read.size]
        elif read.value_id is None:
            has_end = any(_get_expected_size(v.write, read) == read.size for v in self.sets)
            return None if has_end else "corrupt"
        else:
            versions = [version for version in self.sets if version.write.value_id == read.value_id]
        versions = [version for version in versions if version.write.start < read.end]
        if len(versions) != 1:
            return None if versions else "unwritten_value"
        version = versions[0]
        if read.size != _get_expected_size(version.write, read):
            return "corrupt"
        if _has_expired(version.write, read):
            return "expired_hit"
        if not self._can_return(version, read):
            return "stale"
        version.add_read(read)
        return None

    def _check_miss(self, miss: Call) -> str | None:
        if miss.detail == "lost":
            return "lost"
        is_justified = False
        for version in reversed(self.versions):
            reasons = self._list_miss_reasons(version.write, miss)
            # No hit of an evicted or expired value starts after its miss.
            if reasons and version.latest_start < miss.end and self._can_return(version, miss):
                if miss.detail in (*reasons, "no_record", ""):
                    return None
                is_justified = True
        return "wrong_miss_reason" if is_justified else "unjustified_miss"

    def _list_miss_reasons(self, write: Call, read: Call) -> list[str]:
        if write.operation == "delete":
            return ["deleted"]
        reasons = [] if self.key.startswith((RESERVED_PREFIX, IN_USE_PREFIX)) else ["evicted"]
        if write.ttl is not None and write.start + write.ttl <= read.end:
            reasons.append("expired")
        return reasons

    def _can_return(self, version: Version, read: Call) -> bool:
        extended = replace(version)
        extended.add_read(read)
        return not any(
            extended.precedes_version(other) and other.precedes_version(extended)
            for other in self.versions
            if other is not version
        )


def _get_expected_size(write: Call, read: Call) -> int:
    if read.operation == "range":
        return max(0, min(read.length, write.size - read.offset))
    return write.size


def _has_expired(write: Call, read: Call) -> bool:
    if write.ttl is None or write.outcome != "ok":
        return False
    return read.start > write.end + write.ttl + EXPIRY_TOLERANCE


def check_calls(calls: list[Call]) -> list[Violation]:
    """`calls` must be in the order of their start, and have at most m faults in any stripe."""
    violations = []
    calls_by_key = defaultdict(list)
    listings = []
    for call in calls:
        if not call.key.startswith(TEAM_PREFIXES[call.team]):
            if call.outcome not in ("denied", "interrupted"):
                violations.append(Violation("foreign_namespace", call))
            continue
        if call.outcome not in ("ok", "miss", "interrupted"):
            violations.append(Violation("failed_call", call))
        if call.operation == "reverify":
            if not call.is_intact:
                violations.append(Violation("changed_result", call))
        elif call.operation != "list":
            calls_by_key[call.key].append(call)
        elif call.outcome == "ok":
            listings.append(call)
        elif call.outcome == "miss":
            violations.append(Violation("failed_call", call))
    histories = {key: KeyHistory(key, key_calls) for key, key_calls in calls_by_key.items()}
    for history in histories.values():
        violations += history.check_reads()
    for listing in listings:
        keys = {key for key in histories if key.startswith(listing.key)}
        if listing.entries.keys() - keys or not all(
            histories[key].is_valid_entry(listing) for key in keys
        ):
            violations.append(Violation("wrong_listing", listing))
    return violations
