"""Finds out who calls the file system, which the interface of fsspec does not tell."""

import dis
import gc
import inspect
import re
import sys
import threading
from collections.abc import Iterator
from types import FrameType

from fsspec.spec import AbstractFileSystem

# The identities of a frame and of its code, and the offset of its current instruction.
CallSite = tuple[int, int, int]

FORWARDING_PACKAGES = ("stripecache", "fsspec")
DISCOVERY_FUNCTIONS = {"ParquetDataset.__init__", "dataset", "FSSpecHandler.get_file_info_selector"}
# These instructions run other code only by releasing a reference.
RELEASING_OPCODES = {
    opcode
    for name, opcode in dis.opmap.items()
    if re.match("POP_(TOP|EXCEPT)|(STORE|DELETE)_(FAST|NAME|GLOBAL|DEREF)", name)
}


class CollectorState(threading.local):
    is_collecting = False

    def record_phase(self, phase: str, _details: object) -> None:
        self.is_collecting = phase == "start"


collector_state = CollectorState()
gc.callbacks.append(collector_state.record_phase)


def iterate_frames(start: FrameType | None = None) -> Iterator[FrameType]:
    """Goes outwards from `start`, by default from the caller."""
    frame = start or inspect.currentframe()
    frame = start or (frame and frame.f_back)
    while frame is not None:
        yield frame
        frame = frame.f_back


def get_thread_frames() -> dict[int, FrameType]:
    """Returns the innermost frame of each other thread, by its identifier."""
    # Before Python 3.11.9, a garbage collection inside _current_frames can deadlock.
    is_collector_enabled = gc.isenabled()
    try:
        if is_collector_enabled:
            gc.disable()
        frames = sys._current_frames()
    finally:
        if is_collector_enabled:
            gc.enable()
    # This frame would form a reference cycle. A patched get_ident identifies a greenlet instead.
    own_frame_id = id(inspect.currentframe())
    del frames[next(key for key, frame in frames.items() if id(frame) == own_frame_id)]
    return frames


def get_call_site(frame: FrameType | None) -> CallSite:
    return (id(frame), id(frame.f_code), frame.f_lasti) if frame else (0, 0, 0)


def get_module_name(frame: FrameType | None) -> str:
    return str(frame.f_globals.get("__name__")) if frame else ""


def get_package_name(frame: FrameType | None) -> str:
    return get_module_name(frame).partition(".")[0]


def get_method_owner(frame: FrameType) -> object:
    """Returns the first argument. The frame then keeps its current variables until it ends."""
    code = frame.f_code
    return frame.f_locals.get(code.co_varnames[0]) if code.co_argcount else None


def is_filesystem_method(frame: FrameType) -> bool:
    """Returns whether a subclass or wrapper runs a method of fsspec's interface in `frame`."""
    is_interface_name = frame.f_code.co_name in vars(AbstractFileSystem)
    return is_interface_name and isinstance(get_method_owner(frame), AbstractFileSystem)


def find_calling_frame(start: FrameType | None = None) -> FrameType | None:
    """Returns the innermost frame outside of this package, fsspec and other file systems."""
    frames = (x for x in iterate_frames(start) if get_package_name(x) not in FORWARDING_PACKAGES)
    return next((x for x in frames if not is_filesystem_method(x)), None)


def find_discovery_frame() -> FrameType | None:
    """Returns the outermost frame in which PyArrow finds the files of one directory."""
    frames = [x for x in iterate_frames() if x.f_code.co_qualname in DISCOVERY_FUNCTIONS]
    return next((x for x in frames[::-1] if get_package_name(x) == "pyarrow"), None)


def is_called_by_local_cache() -> bool:
    """Returns whether simplecache or filecache is about to download a file."""
    caller = next(
        (x for x in iterate_frames() if get_module_name(x) == "fsspec.implementations.cached"), None
    )
    return bool(caller and caller.f_code.co_name == "_open")


def is_called_by_inherited_exists() -> bool:
    """A wrapper such as simplecache inherits an `exists` that takes any error for absence."""
    return any(x.f_code is AbstractFileSystem.exists.__code__ for x in iterate_frames())


def find_open_file_codec() -> str | None:
    """Returns the compression that a calling `fsspec.open(...).open()` is about to add."""
    for frame in iterate_frames():
        if (get_module_name(frame), frame.f_code.co_qualname) == ("fsspec.core", "OpenFile.open"):
            return getattr(get_method_owner(frame), "compression", None)
    return None


def is_creating_text_wrapper(caller: FrameType | None) -> bool:
    """Returns whether `caller` reaches a file's `seekable` through TextIOWrapper's constructor."""
    if caller is None or "seekable" in caller.f_code.co_names:
        return False
    code = caller.f_code
    return "TextIOWrapper" in code.co_names or code.co_qualname.endswith("TextIOWrapper.__init__")


def is_running_finalizer(frame: FrameType) -> bool:
    code = frame.f_code
    return code.co_name == "__del__" or code.co_code[frame.f_lasti] in RELEASING_OPCODES


def is_called_by_finalizer() -> bool:
    """Also detects native destructors, such as that of a compressed stream of PyArrow."""
    return (
        sys.is_finalizing()
        or collector_state.is_collecting
        or any(map(is_running_finalizer, iterate_frames()))
    )
