"""The record of a run: the calls of all clients, with their times and results."""

import json
import math
import os
import time
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

# Each team's token may read and write these prefixes.
TEAM_PREFIXES = {
    "finance": ("finance/", "shared/"),
    "analytics": ("analytics/", "shared/", "scratch/"),
    "backfill": ("backfill/",),
}
RESERVED_PREFIX = "finance/"
IN_USE_PREFIX = "analytics/stable/"


@dataclass
class Call:
    client: str
    team: str
    interface: str
    operation: str
    """One of "set", "delete", "get", "range", "stat", "list" and "reverify"."""
    key: str
    """The prefix, for "list"."""
    start: float
    end: float = math.inf
    outcome: str = "interrupted"
    """Or "ok", "miss", "refused", "unknown", "denied" or "error". A kill interrupts a call."""
    detail: str = ""
    """The reason of a miss, or the message of an error."""
    value_id: int | None = None
    """Unique for each set. None for a range that is too short to identify it."""
    size: int = 0
    is_intact: bool = True
    """Whether every byte of the result is that of `value_id`."""
    ttl: float | None = None
    offset: int = 0
    length: int = 0
    entries: dict[str, int] = field(default_factory=dict)
    """The size of each listed key."""


class Recorder:
    """Writes the start of each call before it is made, so that a kill of the client loses none."""

    def __init__(self, directory: Path, client: str, team: str) -> None:
        self.client, self.team = client, team
        path = directory / f"{client}.jsonl"
        self.descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL | os.O_APPEND)
        self.call_count = 0

    def start_call(self, **fields: Any) -> int:
        self.call_count += 1
        fields |= {"client": self.client, "team": self.team, "start": time.monotonic()}
        self.update_call(self.call_count, **fields)
        return self.call_count

    def update_call(self, index: int, **fields: Any) -> None:
        os.write(self.descriptor, json.dumps([index, fields]).encode() + b"\n")


def load_calls(directory: Path, exit_times: dict[str, float]) -> list[Call]:
    """An interrupted call ends at the exit time of its client."""
    calls = []
    for path in sorted(directory.glob("*.jsonl")):
        fields_by_index: dict[int, dict[str, Any]] = {}
        for line in path.read_text().split("\n")[:-1]:
            index, fields = json.loads(line)
            fields_by_index.setdefault(index, {"end": exit_times[path.stem]}).update(fields)
        calls += [Call(**fields) for fields in fields_by_index.values()]
    return sorted(calls, key=lambda call: call.start)
