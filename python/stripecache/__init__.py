"""Client for stripecache, an erasure-coded in-memory cache for large objects."""

from stripecache._client import Client, ObjectInfo
from stripecache._errors import (
    AuthenticationError,
    DecodeError,
    Error,
    OutcomeUnknownError,
    RefusedError,
    UnavailableError,
    WaitTimeoutError,
)

__all__ = [
    "AuthenticationError",
    "Client",
    "DecodeError",
    "Error",
    "ObjectInfo",
    "OutcomeUnknownError",
    "RefusedError",
    "UnavailableError",
    "WaitTimeoutError",
]
