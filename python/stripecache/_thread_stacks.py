"""Shows what another thread is executing."""

import sys


def get_stack_modules(thread_id: int | None) -> list[str]:
    """Returns the module name of each Python frame of the thread, innermost first."""
    modules = []
    frame = sys._current_frames().get(thread_id or 0)
    while frame:
        modules.append(str(frame.f_globals.get("__name__")))
        frame = frame.f_back
    return modules
