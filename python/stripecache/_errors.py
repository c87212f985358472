"""The exceptions of the package. Invalid arguments raise ValueError or TypeError instead."""


class Error(Exception):
    """An operation on the cache failed."""


class RefusedError(Error):
    """The write had no effect."""


class OutcomeUnknownError(Error):
    """The write may become visible, but never overrides a later write."""


class UnavailableError(Error):
    """No quorum answered before the timeout. This is not a miss."""


class AuthenticationError(Error):
    """The token is missing or wrong, or its role is insufficient."""


class DecodeError(Error, ValueError):
    """This process cannot convert the stored bytes to an object."""


class VersionChangedError(Error, OSError):
    """The version that the caller was reading is no longer the key's value."""


class DataLostError(Error):
    """A file was evicted, expired or lost. Not an OSError, which libraries take for absence."""


class WaitTimeoutError(UnavailableError, TimeoutError):
    """Another caller of get_or_compute was still computing when wait_timeout expired."""
