"""Finds out who calls the file system, which the interface of fsspec does not tell."""

import inspect
from collections.abc import Iterator
from types import FrameType


def iterate_frames() -> Iterator[FrameType]:
    frame = inspect.currentframe()
    frame = frame and frame.f_back
    while frame is not None:
        yield frame
        frame = frame.f_back


def get_package_name(frame: FrameType | None) -> str:
    return str(frame.f_globals.get("__name__")).partition(".")[0] if frame else ""


def find_calling_frame() -> FrameType | None:
    """Returns the innermost frame outside of this package and fsspec, if the thread has one."""
    packages = ("stripecache", "fsspec")
    return next((x for x in iterate_frames() if get_package_name(x) not in packages), None)


def is_called_by_finalizer() -> bool:
    return any(frame.f_code.co_name == "__del__" for frame in iterate_frames())
