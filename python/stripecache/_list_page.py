"""The result of list_page."""

from dataclasses import dataclass
from datetime import datetime
from typing import AnyStr, Generic


@dataclass(frozen=True)
class ListedObject(Generic[AnyStr]):
    """A key, and the fields of its ObjectInfo that a listing has."""

    key: AnyStr
    size: int
    version: str
    creation_time: datetime


@dataclass(frozen=True)
class ListPage(Generic[AnyStr]):
    objects: list[ListedObject[AnyStr]]
    """Sorted by key."""
    common_prefixes: list[AnyStr]
    """Sorted. Each ends with the delimiter."""
    next_start_after: AnyStr | None
    """The `start_after` of the next page. None unless `limit` has excluded something."""
