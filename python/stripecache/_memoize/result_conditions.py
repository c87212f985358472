"""Conditions for the use of a memoized result that are known only after its computation.

In the key, they would prevent sharing for the many calls that do not depend on them.
"""

import base64
import contextlib
import functools
import re
import sys
import urllib.parse
from collections.abc import Iterator
from itertools import chain
from typing import Any

from stripecache._codecs.formats import CONDITIONS_PARAMETER, FORMATS
from stripecache._memoize.call_hasher import CallHasher
from stripecache._memoize.files.accesses import Operation
from stripecache._memoize.hashing.bytecode import FORMATTED_VALUE
from stripecache._memoize.hashing.content_hash import ATTRIBUTE_LOOKUPS, compute_digest
from stripecache._memoize.hashing.packages import identify_module
from stripecache._memoize.inference.duckdb_state import (
    DEFAULT_CONNECTION_NAME,
    DEFAULT_SESSION_USE,
    DRAW_PATTERN,
    GENERATOR_NAME,
)
from stripecache._memoize.inference.global_generators import (
    GENERATORS,
    POLARS_GENERATOR,
    accept_stored_draws,
    has_polars_draw,
)
from stripecache._memoize.inference.library_assignments import get_program_scan
from stripecache._memoize.inference.library_options import read_display_options
from stripecache._memoize.inference.observations import record_input
from stripecache._memoize.inference.observed_inputs import (
    find_inputs,
    hash_inputs,
    widen_definitions,
    widen_environment,
)
from stripecache._memoize.inference.query_files import read_query_files
from stripecache._memoize.inference.worker_checks import WorkerObserver
from stripecache._memoize.inference.worker_state import make_worker_check
from stripecache._memoize.result_store import ResultStore

TEXT_NAMES = frozenset(
    {FORMATTED_VALUE, "format", "format_map", "getvalue", "pformat", "render"}
    | {"__format__", "__repr__", "__str__", "_repr_html_", "ascii", "safe_substitute", "substitute"}
    | ATTRIBUTE_LOOKUPS
)
# The text of an array has brackets, and that of a table has several lines.
FORMATTED_DATA_PATTERN = re.compile(r"[\[\n]")
ARROW_LOOKUP_NAMES = frozenset({"_call", "call_function", "call_tabular_function", "get_function"})
DISPLAY_PREFIX, INPUTS_PREFIX = "d-", "i-"
MAX_CONTENT_TYPE_LENGTH = 128
MAX_CONDITIONS_LENGTH = MAX_CONTENT_TYPE_LENGTH - len(CONDITIONS_PARAMETER + max(FORMATS, key=len))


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


def has_stale_file_list(plan: Any) -> bool:
    """A LazyFrame lists its files once. The listing of its copy is observed, and must agree."""
    polars = sys.modules["polars"]
    if not isinstance(plan, polars.LazyFrame) or b"Paths" not in plan.__getstate__():
        return False
    try:
        return bool(copy_plan(plan).explain(optimized=False) != plan.explain(optimized=False))
    except (OSError, polars.exceptions.PolarsError):  # The observed paths show the cause.
        return False


def copy_plan(plan: Any) -> Any:
    """copy.copy would share the list of files."""
    copy = type(plan)()
    copy.__setstate__(plan.__getstate__())
    return copy


def format_digest(digest: bytes) -> str:
    return base64.urlsafe_b64encode(digest).decode()[:11]


def get_display_condition(hasher: CallHasher) -> str:
    options = list(read_display_options(hasher.list_option_names()))
    return DISPLAY_PREFIX + format_digest(compute_digest(options))


class ResultConditions(ResultStore):
    """Adds the files that the call reads, a generator without a seed, options and other inputs."""

    display_condition: str | None = None  # From before the call, if it formats values.

    def prepare_call(self) -> None:
        super().prepare_call()
        hasher = self.hasher
        if not TEXT_NAMES.isdisjoint(hasher.used_names):
            self.display_condition = get_display_condition(hasher)
        self.duckdb_objects = hasher.read_duckdb_objects()
        self.observer = WorkerObserver(make_worker_check(hasher), self.file_log, hasher)
        self.has_stale_plan = False

    @contextlib.contextmanager
    def observe_call(self) -> Iterator[None]:
        with super().observe_call(), self.observer.observe_call():
            yield
            self.has_stale_plan = any(map(has_stale_file_list, self.hasher.polars_plans))

    def explain_stale_plan(self) -> str | None:
        if not self.has_stale_plan:
            return None
        return "the files of a Polars LazyFrame have changed since it listed them; scan them again"

    def explain_duckdb_objects(self) -> str | None:
        """DuckDB does not report which objects a query has used, so any of them counts."""
        if not self.duckdb_objects:
            return None
        return (
            f"DuckDB's default connection had {sorted(self.duckdb_objects)[:5]} before the call; "
            "drop them, use duckdb.connect() in the function, or identify them in `version` and "
            f"pass ignore=[{DEFAULT_CONNECTION_NAME!r}] to memoize"
        )

    def explain_duckdb_draws(self) -> str | None:
        """Nothing shows whether setseed was called, or whether a query drew."""
        hasher = self.hasher
        if DEFAULT_SESSION_USE not in hasher.used_names or GENERATOR_NAME in hasher.ignored_names:
            return None
        accesses = self.file_log.list_accesses()
        paths = {x.real_path for x in accesses if x.operation is Operation.READ}
        texts = chain(hasher.collect_strings(), read_query_files(hasher.query_text, paths))
        has_unknown_text = hasher.query_text and not hasher.query_text.is_known
        can_draw_after_seed = has_unknown_text and get_program_scan().seeds_duckdb
        if not can_draw_after_seed and not any(map(DRAW_PATTERN.search, texts)):
            return None
        return (
            "a query can draw from the generator of DuckDB's default connection, which may have a "
            "seed from outside the call; use duckdb.connect() in the function, or pass "
            f"ignore=[{GENERATOR_NAME!r}] to memoize"
        )

    def explain_arrow_functions(self) -> str | None:
        """PyArrow hides a registered function's code. Built-in ones are in pyarrow.compute."""
        hasher, compute = self.hasher, sys.modules.get("pyarrow.compute")
        if not compute:
            return None
        strings = set(hasher.collect_strings())
        if hasher.has_arrow_expression or not ARROW_LOOKUP_NAMES.isdisjoint(hasher.used_names):
            strings.update(compute.list_functions())  # No string need have the whole name.
        for name in compute.list_functions():
            # A registered aggregate also has a grouped variant, with this prefix.
            if strings.isdisjoint((name, f"hash_{name}")):
                continue
            is_grouped = compute.get_function(name).kind == "hash_aggregate"
            is_builtin = is_grouped or hasattr(compute, name) or name == "count_all"
            if not is_builtin and name not in hasher.ignored_names:
                return (
                    f"the code of PyArrow's registered function {name!r} is not known; identify it "
                    f"in `version` and pass ignore=[{name!r}] to memoize"
                )
        return None

    def record_result(self, result: object) -> str | None:
        hashed_ids = {definition_id for definition_id, _ in self.hasher.definition_indexes}
        if any(map(has_polars_draw, self.hasher.polars_plans)) or any(
            id(x) in hashed_ids for x in POLARS_GENERATOR.list_unobserved_functions()
        ):
            self.observer.draw_observer.add_generator(POLARS_GENERATOR)
        if reason := (
            self.explain_duckdb_objects()
            or self.explain_duckdb_draws()
            or self.explain_arrow_functions()
            or self.hasher.incomplete_reason
            or self.observer.draw_observer.explain_seeded_draws()
            or self.observer.explain_worker_state(functools.partial(has_formatted_data, result))
            or self.explain_stale_plan()
            or super().record_result(result)
        ):
            return reason
        self.conditions = sorted(x.name for x in self.observer.draw_observer.drawn_generators)
        if self.display_condition and has_formatted_data(result):
            self.conditions.append(self.display_condition)
        try:
            inputs = find_inputs(self.hasher, self.observer.observations)
            return self.record_inputs(inputs)
        except (TypeError, ValueError, RecursionError) as error:
            name = getattr(error, "name", "")
            return (
                f"the call read {name!r}, which cannot be hashed: {error}" if name else str(error)
            )

    def record_inputs(self, inputs: set[str]) -> str | None:
        if not inputs:
            return None
        widened = widen_definitions(inputs)
        for names in inputs, widened, widen_environment(inputs), widen_environment(widened):
            conditions = [*self.conditions, self.format_input_condition(sorted(names))]
            if self.file_conditions or len(",".join(conditions)) <= MAX_CONDITIONS_LENGTH:
                self.conditions = conditions
                return None
        return (
            f"the call read more inputs than a result can list: {sorted(inputs)}; name them in the "
            "function, or pass them as arguments"
        )

    def format_input_condition(self, names: list[str]) -> str:
        quoted_names = (urllib.parse.quote(x, "$@&^*:", errors="surrogatepass") for x in names)
        digest = format_digest(hash_inputs(self.hasher, names))
        return "+".join([INPUTS_PREFIX + digest, *quoted_names])

    def accept_conditions(self, conditions: list[str]) -> bool:
        return all(map(self.accept_condition, conditions))

    def accept_condition(self, condition: str) -> bool:
        if condition in GENERATORS:
            return accept_stored_draws(GENERATORS[condition])
        if not condition.startswith(INPUTS_PREFIX):
            return condition == get_display_condition(self.hasher)
        try:
            names = [urllib.parse.unquote(x, errors="surrogatepass") for x in condition.split("+")]
            if condition != self.format_input_condition(names[1:]):
                return False
        except (TypeError, ValueError, RecursionError):
            return False
        for name in names[1:]:  # The calls that enclose this one depend on them too.
            record_input(name)
        return True
