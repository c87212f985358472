"""The results of explain_miss and get_statistics."""

from dataclasses import dataclass


@dataclass(frozen=True)
class MissExplanation:
    """Why a key has no value."""

    reason: str
    """One of "evicted", "expired", "deleted", "lost" and, if no node knows, "no_record"."""
    eviction_cause: str | None
    """What the memory was needed for, such as "writes" or "quota". None if unknown."""
    seconds_since_removal: float | None
    """None if unknown."""
    history_seconds: float | None
    """With "no_record": the key has lost no value for this long. Earlier events are unknown."""


@dataclass(frozen=True)
class LatencySummary:
    """In seconds, failed calls included. A percentile is at most 1/16 too high."""

    p50: float
    p99: float
    p999: float
    max: float


@dataclass(frozen=True)
class Statistics:
    """A range read counts as a get, and each key of a batch as one call."""

    hits: int
    host_cache_hits: int
    """The hits whose bytes came from the host cache, or from another get on the host."""
    misses: int
    misses_by_reason: dict[str, int]
    """Has every MissExplanation.reason."""
    failed_gets: int
    read_bytes: int
    sets: int
    """Saved."""
    failed_sets: int
    written_bytes: int
    """Before compression."""
    get_latency: LatencySummary
    set_latency: LatencySummary
