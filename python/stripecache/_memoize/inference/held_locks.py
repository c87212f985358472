"""Finds the locks that the running thread holds, because a threading.Lock records no owner."""

import ast
import functools
import inspect
import linecache
import re
import sys
import threading
import traceback
from collections.abc import Iterator
from types import FrameType
from typing import Any, NamedTuple

from stripecache._codecs.conversions import Types

PLAIN_LOCK_TYPE = type(threading.Lock())
CONDITION_TYPES = Types("threading", "Condition"), Types("multiprocessing.synchronize", "Condition")


class CriticalSection(NamedTuple):
    lock: ast.expr
    start_line: int  # Of the `with` or `try`.
    locked_lines: range


def find_receiver(node: ast.AST, method_names: tuple[str, ...]) -> ast.expr | None:
    """Returns the object on which `node` calls one of these methods, if it does."""
    match node:
        case ast.Call(func=ast.Attribute(value=receiver, attr=name)) if name in method_names:
            return receiver
    return None


def list_critical_sections(node: ast.With | ast.Try) -> Iterator[CriticalSection]:
    """A `try` whose `finally` releases a lock holds it after its last `acquire` or `release`."""
    first_line = node.body[0].lineno
    locks: list[ast.expr | None]
    if isinstance(node, ast.With):
        locks = [item.context_expr for item in node.items]
        first_line = max(first_line, node.lineno + 1)
    else:
        calls = (x.value for x in node.finalbody if isinstance(x, ast.Expr))
        locks = [find_receiver(call, ("release",)) for call in calls]
        for statement in node.body + node.orelse:
            if any(find_receiver(x, ("acquire", "release")) for x in ast.walk(statement)):
                first_line = (statement.end_lineno or statement.lineno) + 1
    lines = range(first_line, (node.body[-1].end_lineno or 0) + 1)
    return (CriticalSection(lock, node.lineno, lines) for lock in locks if lock)


@functools.lru_cache(maxsize=64)
def find_critical_sections(source: str) -> list[CriticalSection]:
    try:
        nodes = [x for x in ast.walk(ast.parse(source)) if isinstance(x, ast.With | ast.Try)]
    except (SyntaxError, ValueError):
        return []
    return [section for node in nodes for section in list_critical_sections(node)]


def mangle_name(name: str, frame: FrameType) -> str:
    """Returns the attribute that `name` denotes in the innermost class around the frame's code."""
    class_names = re.findall(r"(\w+)\.(?!<locals>)", frame.f_code.co_qualname)
    is_private = name.startswith("__") and not name.endswith("__")
    return f"_{class_names[-1].lstrip('_')}{name}" if is_private and class_names else name


def resolve_expression(node: ast.expr, frame: FrameType) -> object:
    """Returns the value of a dotted name without running code, or None."""
    if isinstance(node, ast.Name):
        return frame.f_locals.get(node.id, frame.f_globals.get(node.id))
    if isinstance(node, ast.Attribute):
        owner = resolve_expression(node.value, frame)
        return inspect.getattr_static(owner, mangle_name(node.attr, frame), None)
    return None


def unwrap_condition(value: Any) -> Any:
    """Returns the lock of a condition variable, or else `value`."""
    return value._lock if any(x.contains_type(type(value)) for x in CONDITION_TYPES) else value


def is_held_by_caller(lock: Any) -> bool:
    """Returns whether this thread owns the RLock `lock`, or is in its critical section."""
    if hasattr(lock, "_is_owned"):
        return bool(lock._is_owned())
    if type(lock) is PLAIN_LOCK_TYPE and not lock.locked():
        return False
    for frame, line_number in traceback.walk_stack(sys._getframe()):
        code = frame.f_code
        for section in find_critical_sections("".join(linecache.getlines(code.co_filename))):
            # A function that is defined in the body can run on another thread, or later.
            if (
                code.co_firstlineno < section.start_line
                and line_number in section.locked_lines
                and unwrap_condition(resolve_expression(section.lock, frame)) is lock
            ):
                return True
    return False
