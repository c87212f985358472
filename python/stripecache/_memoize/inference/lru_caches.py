"""Tracks which entries of a functools.lru_cache were computed during memoized calls.

The inputs of these are known. Any other entry can come from earlier variables or code.
"""

import dataclasses
import functools
import gc
import weakref
from typing import Any

LRU_CACHE_TYPE = type(functools.lru_cache(print))

Entry = tuple[object, object]  # The arguments and the result.


def read_entries(wrapper: Any) -> list[Entry]:
    """Only the garbage collector's traversal exposes them."""
    referents = [x for x in gc.get_referents(wrapper) if x is not LRU_CACHE_TYPE]
    # A bounded cache lists the key, the result and the type of each link before its dict.
    index = max(i for i, x in enumerate(referents) if type(x) is dict and x is not vars(wrapper))
    if wrapper.cache_parameters()["maxsize"] is None:
        return list(referents[index].copy().items())
    results = dict(zip(map(id, referents[:index:3]), referents[1:index:3], strict=True))
    # The links are in order of use, and the dict in order of insertion.
    return [(key, results[id(key)]) for key in list(referents[index]) if id(key) in results]


def describe_arguments(key: object) -> object:
    """Replaces the object() that precedes keyword arguments."""
    return tuple(... if type(x) is object else x for x in key) if type(key) is tuple else key


def subtract_entries(entries: list[Entry], others: list[Entry]) -> list[Entry]:
    identities = {(id(key), id(result)) for key, result in others}
    return [entry for entry in entries if (id(entry[0]), id(entry[1])) not in identities]


@dataclasses.dataclass
class TrackedEntries:
    entries: list[Entry] = dataclasses.field(default_factory=list)
    # For each set of ignored names, the digest of the function when it computed `entries`.
    digests: dict[frozenset[str], bytes] = dataclasses.field(default_factory=dict)


tracked_entries: weakref.WeakKeyDictionary[Any, TrackedEntries] = weakref.WeakKeyDictionary()


def get_tracked_entries(wrapper: Any) -> TrackedEntries:
    return tracked_entries.setdefault(wrapper, TrackedEntries())
