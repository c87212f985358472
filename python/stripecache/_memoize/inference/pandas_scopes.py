"""Asks a running pandas.eval or DataFrame.query which names in its expression are no globals."""

import collections
import re
from collections.abc import Mapping
from types import FrameType
from typing import Any

PANDAS_VARIABLE_PREFIX = "__pd_eval_local_"  # Replaces the @ of a query.
EVALUATING_PACKAGES = "ast", "numexpr", "pandas"


def find_pandas_scope(frame: FrameType | None) -> Any:
    while frame and str(frame.f_globals.get("__name__")).partition(".")[0] in EVALUATING_PACKAGES:
        if frame.f_globals["__name__"] == "pandas.core.computation.eval":
            return frame.f_locals.get("env")
        frame = frame.f_back
    return None


def is_local_variable(variables: Mapping[str, object], name: str) -> bool:
    while name in variables and isinstance(variables, collections.ChainMap):
        variables = next(x for x in variables.maps if name in x)
    return name in variables and "__builtins__" not in variables


def find_local_names(source: str, frame: FrameType | None) -> frozenset[str]:
    """Returns the columns and local variables in `source`, if `frame` compiles it for pandas."""
    if (scope := find_pandas_scope(frame)) is None:
        return frozenset()
    variables, has_columns = getattr(scope, "scope", {}), getattr(scope, "has_resolvers", False)
    return frozenset(
        name
        for name in re.findall(r"\w+", source)
        if (has_columns and not name.startswith(PANDAS_VARIABLE_PREFIX))
        or is_local_variable(variables, name.removeprefix(PANDAS_VARIABLE_PREFIX))
    )
