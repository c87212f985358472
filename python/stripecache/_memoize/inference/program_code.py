"""Loads the code of the user's modules and notebook cells, including their top-level statements."""

import ast
import contextlib
import sys
import threading
import traceback
from collections.abc import Iterator
from pathlib import Path
from types import CodeType
from typing import Any

MAGIC_METHODS = frozenset({"run_cell_magic", "run_line_magic"})


def list_cells() -> list[str]:
    """Returns the inputs of IPython, as Python source."""
    cells = getattr(sys.modules.get("__main__"), "__dict__", {}).get("_ih")
    return cells if type(cells) is list else []


def compile_source(source: str | bytes) -> CodeType | None:
    with contextlib.suppress(Exception):  # A cell can be invalid, and a warning can be an error.
        code: CodeType = compile(source, "program", "exec", ast.PyCF_ALLOW_TOP_LEVEL_AWAIT, True)
        return code
    return None


def compile_cell(source: str) -> Iterator[CodeType]:
    """Also yields the code that its magics run, such as %%time and %run."""
    if not (code := compile_source(source)):
        return
    yield code
    module = sys.modules.get("IPython.core.inputtransformer2")
    if not module or MAGIC_METHODS.isdisjoint(code.co_names):
        return
    strings = [x for x in code.co_consts if type(x) is str]
    for text in strings:
        with contextlib.suppress(Exception):  # Most strings are no Python source.
            if (transformed := module.TransformerManager().transform_cell(text)) != source:
                yield from compile_cell(transformed)
    for word in " ".join(strings).split() if "run" in strings else ():
        with contextlib.suppress(OSError, ValueError):
            if script := compile_source(Path(word.strip("\"'")).with_suffix(".py").read_bytes()):
                yield script


def load_module_code(namespace: dict[str, Any]) -> CodeType | None:
    """Python keeps the code of a module only while it runs."""
    if innermost_frame := sys._current_frames().get(threading.main_thread().ident or 0):
        for frame, _ in reversed(list(traceback.walk_stack(innermost_frame))):
            if frame.f_globals is namespace and frame.f_code.co_name == "<module>":
                return frame.f_code
    with contextlib.suppress(Exception):  # A loader can raise any exception.
        spec = namespace.get("__spec__")
        if spec and hasattr(spec.loader, "get_code"):
            code: CodeType | None = spec.loader.get_code(spec.name)
            return code
        return compile_source(Path(namespace["__file__"]).read_bytes())
    return None


def walk_code(code: CodeType) -> Iterator[CodeType]:
    yield code
    for constant in code.co_consts:
        if type(constant) is CodeType:
            yield from walk_code(constant)
