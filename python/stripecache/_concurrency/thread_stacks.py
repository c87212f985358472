"""Shows what another thread is executing."""

import dis
import sys


def get_stack_modules(thread_id: int | None) -> list[str]:
    """Returns the module name of each Python frame of the thread, innermost first."""
    modules = []
    frame = sys._current_frames().get(thread_id or 0)
    while frame:
        modules.append(str(frame.f_globals.get("__name__")))
        frame = frame.f_back
    return modules


def get_called_method(thread_id: int) -> str | None:
    """Returns the name of the method that the thread's innermost Python frame is calling."""
    if (frame := sys._current_frames().get(thread_id)) is None:
        return None
    offset = frame.f_lasti
    instructions = [x for x in dis.get_instructions(frame.f_code) if x.offset <= offset]
    if not instructions or "CALL" not in instructions[-1].opname:
        return None
    # A call starts at the same line and column as the expression of its method.
    names = {
        (x.positions or ())[::2]: x.argval
        for x in instructions
        if x.opname in ("LOAD_ATTR", "LOAD_METHOD")
    }
    return names.get((instructions[-1].positions or ())[::2])
