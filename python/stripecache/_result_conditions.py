"""Conditions for the use of a memoized result that are known only after its computation.

In the key, they would prevent sharing for the many calls that do not depend on them.
"""

import re
import sys
from collections.abc import Collection
from contextlib import AbstractContextManager
from typing import Any

from stripecache._bytecode import FORMATTED_VALUE
from stripecache._computation import ResultLabels
from stripecache._content_hash import compute_digest
from stripecache._formats import CONDITIONS_PARAMETER
from stripecache._global_generators import GENERATORS, DrawObserver, accept_stored_draws
from stripecache._library_options import read_display_options
from stripecache._packages import identify_module

TEXT_NAMES = frozenset({FORMATTED_VALUE, "format", "format_map", "getvalue", "pformat", "render"})
# The text of an array has brackets, and that of a table has several lines.
FORMATTED_DATA_PATTERN = re.compile(r"[\[\n]")


def has_formatted_data(result: object) -> bool:
    """Returns whether a string in `result` can contain the text of an array or a table."""
    pandas = sys.modules.get("pandas")
    values: list[Any] = [result]
    visited_ids = set()
    for value in values:  # The list grows meanwhile.
        if isinstance(value, (int, float)) or id(value) in visited_ids:
            continue
        if isinstance(value, str):
            if FORMATTED_DATA_PATTERN.search(value):
                return True
            continue
        visited_ids.add(id(value))
        if isinstance(value, (list, tuple, dict)):
            values += value.values() if isinstance(value, dict) else value
        elif isinstance(value, bytes) and b"\0" not in value:
            values.append(value.decode("latin-1"))
        elif pandas and isinstance(value, pandas.DataFrame):
            values += (value.iloc[:, i] for i, x in enumerate(value.dtypes) if x.kind in "OU")
        elif pandas and isinstance(value, pandas.Series) and value.dtype.kind in "OU":
            values.append("".join(x for x in value.tolist() if isinstance(x, str)))
        elif identify_module(type(value).__module__) is None:
            values.append(getattr(value, "__dict__", 0))
    return False


def get_display_condition() -> str:
    return f"display-{compute_digest(list(read_display_options())).hex():.16}"


class ResultConditions(ResultLabels):
    """A condition is the name of a generator that must have no seed, or the display options."""

    def __init__(self, ignored_names: Collection[str], used_names: Collection[str]) -> None:
        self.draw_observer = DrawObserver(ignored_names)
        self.used_names = used_names
        self.display_condition: str | None = None  # From before the call, if it formats values.
        self.conditions: list[str] = []

    def observe_call(self) -> AbstractContextManager[None]:
        if not TEXT_NAMES.isdisjoint(self.used_names):
            self.display_condition = get_display_condition()
        return self.draw_observer.observe_draws()

    def record_result(self, result: object) -> None:
        self.conditions = sorted(x.name for x in self.draw_observer.drawn_generators)
        if self.display_condition and has_formatted_data(result):
            self.conditions.append(self.display_condition)

    def label_content_type(self, content_type: str) -> str:
        if not self.conditions:
            return content_type
        return content_type + CONDITIONS_PARAMETER + ",".join(self.conditions)

    def accept_content_type(self, content_type: str) -> bool:
        conditions = content_type.partition(CONDITIONS_PARAMETER)[2]
        return not conditions or all(
            accept_stored_draws(GENERATORS[x]) if x in GENERATORS else x == get_display_condition()
            for x in conditions.split(",")
        )
