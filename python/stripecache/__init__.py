"""Client for stripecache, an erasure-coded in-memory cache for large objects."""

from stripecache._async_client import AsyncClient
from stripecache._client import Client
from stripecache._diagnosis import LatencySummary, MissExplanation, Statistics
from stripecache._errors import (
    AuthenticationError,
    DataLostError,
    DecodeError,
    Error,
    OutcomeUnknownError,
    RefusedError,
    UnavailableError,
    VersionChangedError,
    WaitTimeoutError,
)
from stripecache._list_page import ListedObject, ListPage
from stripecache._object_info import ObjectInfo

__version__ = "0.4.0"

__all__ = [
    "AsyncClient",
    "AuthenticationError",
    "Client",
    "DataLostError",
    "DecodeError",
    "Error",
    "LatencySummary",
    "ListPage",
    "ListedObject",
    "MissExplanation",
    "ObjectInfo",
    "OutcomeUnknownError",
    "RefusedError",
    "Statistics",
    "UnavailableError",
    "VersionChangedError",
    "WaitTimeoutError",
]
