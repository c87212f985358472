"""The result of stat."""

from dataclasses import dataclass
from datetime import datetime


@dataclass(frozen=True)
class ObjectInfo:
    """The metadata of a stored value."""

    size: int
    """In bytes."""
    version: str
    """Unique for each set. Versions of one key compare in the order of their sets, except
    across a restart of all nodes with an old controller state."""
    creation_time: datetime
    """From the writer's clock, or from the nodes' if that is over 0.1 s ahead of them."""
    expiry_time: datetime | None
    """On this machine's clock. None if the value does not expire."""
    ttl: float | None
    """Seconds until expiry_time."""
    content_type: str
    """The format that set_object chose. Empty for raw bytes."""
    recompute_cost: float | None
    """Seconds needed to compute the value again. None if unknown."""
    stored_size: int
    """In bytes, after compression and before coding."""
