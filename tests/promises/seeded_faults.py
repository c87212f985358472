"""Alters single results of a real record, each of which the checker must then report."""

import random
from collections.abc import Iterator
from dataclasses import replace

from checker import EXPIRY_TOLERANCE, check_calls
from record import IN_USE_PREFIX, RESERVED_PREFIX, Call
from values import ValueGenerator

SAMPLE_COUNT = 5


def generate_faults(
    calls: list[Call], values: ValueGenerator, generator: random.Random
) -> Iterator[tuple[str, str, Call, Call]]:
    """Yields the name of a fault, the expected kind of violation, a call and its replacement."""

    def sample_calls(operation: str, prefix: str, outcome: str = "ok") -> list[Call]:
        candidates = [
            call
            for call in calls[len(calls) // 4 :]
            if (call.operation, call.outcome) == (operation, outcome)
            and call.key.startswith(prefix)
        ]
        return generator.sample(candidates, min(SAMPLE_COUNT, len(candidates)))

    def list_saved_sets(key: str, end_time: float) -> list[Call]:
        return [
            call
            for call in calls
            if (call.key, call.operation, call.outcome) == (key, "set", "ok")
            and call.end < end_time
        ]

    for get in sample_calls("get", "shared/mutable/0"):
        source = next(c for c in calls if (c.operation, c.value_id) == ("set", get.value_id))
        assert get.value_id is not None
        for old in [c for c in list_saved_sets(get.key, source.start) if c.ttl is None][-1:]:
            if source.end < get.start and source.outcome == "ok":
                yield "stale get", "stale", get, replace(get, value_id=old.value_id, size=old.size)
        data = values.generate_bytes(get.value_id, 0, get.size)
        data[generator.randrange(get.size)] ^= 1
        is_intact = values.identify_value(data, 0)[1]
        yield "flipped bit", "corrupt", get, replace(get, is_intact=is_intact)
        data = values.generate_bytes(get.value_id, 0, get.size)
        data[-4096:] = values.generate_bytes(get.value_id ^ 2, get.size - 4096, 4096)
        is_intact = values.identify_value(data, 0)[1]
        yield "mixed versions", "corrupt", get, replace(get, is_intact=is_intact)
        yield "truncated value", "corrupt", get, replace(get, size=get.size - 1)
        yield "refused value", "unwritten_value", source, replace(source, outcome="refused")
        yield "lost value", "lost", get, replace(get, outcome="miss", detail="lost")
        if get.start > source.end + EXPIRY_TOLERANCE and source.outcome == "ok":
            yield "expired value", "expired_hit", source, replace(source, ttl=0)
    key = f"{RESERVED_PREFIX}mutable/0"
    writes = [c for c in calls if c.key == key and c.operation in ("set", "delete")]
    writes = [write for write in writes if write.outcome != "denied"]
    for read in sample_calls("get", key) + sample_calls("get", key, "miss"):
        *earlier_writes, last = [write for write in writes if write.start < read.end]
        if last.outcome != "ok" or last.end > read.start or last.ttl is not None:
            continue
        if any(write.end > last.start for write in earlier_writes):
            continue
        if read.outcome == "ok":
            miss = replace(read, outcome="miss", detail="no_record")
            yield "miss of an overwritten key", "unjustified_miss", read, miss
        for old in [c for c in list_saved_sets(key, last.start) if c.ttl is None][-1:]:
            hit = replace(read, outcome="ok", value_id=old.value_id, size=old.size)
            yield f"old value after a {last.operation}", "stale", read, hit
    for name, prefix in ("reserved", f"{RESERVED_PREFIX}stable/"), ("in-use", IN_USE_PREFIX):
        for get in sample_calls("get", prefix):
            miss = replace(get, outcome="miss", detail="evicted")
            yield f"eviction of {name} key", "unjustified_miss", get, miss
            other = next(c for c in calls if c.operation == "set" and c.key != get.key)
            foreign_hit = replace(get, value_id=other.value_id, size=other.size)
            yield "value of another key", "unwritten_value", get, foreign_hit
    for get in sample_calls("get", RESERVED_PREFIX, "denied"):
        yield "foreign get", "foreign_namespace", get, replace(get, outcome="ok")
    for listing in sample_calls("list", f"{RESERVED_PREFIX}stable/"):
        entries = dict(list(listing.entries.items())[1:])
        yield "unlisted key", "wrong_listing", listing, replace(listing, entries=entries)
        entries = listing.entries | {f"{IN_USE_PREFIX}0": 1}
        yield "foreign listed key", "wrong_listing", listing, replace(listing, entries=entries)


def detect_seeded_faults(
    calls: list[Call], values: ValueGenerator, seed: int
) -> list[tuple[str, bool]]:
    """Returns the name of each fault, and whether it has added a violation of its kind."""
    results = []
    for name, kind, original, altered in generate_faults(calls, values, random.Random(seed)):
        subset = [call for call in calls if call.key.startswith(original.key)]
        counts = [
            sum(violation.kind == kind for violation in check_calls(record))
            for record in (subset, [altered if call is original else call for call in subset])
        ]
        results.append((name, counts[1] > counts[0]))
    return results
