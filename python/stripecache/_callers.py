"""Finds out who calls the file system, which the interface of fsspec does not tell."""

import dis
import gc
import inspect
import re
import sys
import threading
from collections.abc import Iterator
from types import FrameType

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


def is_called_by_dataset_writer() -> bool:
    """Returns whether PyArrow's write_dataset is emptying a partition in order to write it."""
    for frame in iterate_frames():
        if frame.f_code.co_qualname == "FSSpecHandler.delete_dir_contents":
            if (caller := frame.f_back) is None:  # A native thread, or an atexit handler.
                return threading.get_ident() != threading.main_thread().ident
            return (get_package_name(caller), caller.f_code.co_name) == ("pyarrow", "write_dataset")
    return False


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
