"""Finds the locks that the running thread holds, because a threading.Lock records no owner."""

import ast
import functools
import inspect
import linecache
import sys
import traceback
from types import FrameType


@functools.lru_cache(maxsize=64)
def find_with_statements(source: str) -> list[ast.With]:
    try:
        return [node for node in ast.walk(ast.parse(source)) if isinstance(node, ast.With)]
    except (SyntaxError, ValueError):
        return []


def resolve_expression(node: ast.expr, frame: FrameType) -> object:
    """Returns the value of a dotted name without running code, or None."""
    if isinstance(node, ast.Name):
        return frame.f_locals.get(node.id, frame.f_globals.get(node.id))
    if isinstance(node, ast.Attribute):
        return inspect.getattr_static(resolve_expression(node.value, frame), node.attr, None)
    return None


def is_held_by_caller(lock: object) -> bool:
    """Returns whether a frame of this thread is in the body of a `with` statement of `lock`."""
    for frame, line_number in traceback.walk_stack(sys._getframe()):
        code = frame.f_code
        for node in find_with_statements("".join(linecache.getlines(code.co_filename))):
            # A function that is defined in the body can run on another thread, or later.
            if (
                code.co_firstlineno < node.lineno < node.body[0].lineno
                and node.body[0].lineno <= (line_number or 0) <= (node.end_lineno or 0)
                and any(resolve_expression(x.context_expr, frame) is lock for x in node.items)
            ):
                return True
    return False
