"""The memoize decorator and the digests in its keys."""

import dataclasses
import os
import subprocess
import sys
from random import Random

import numpy as np
import pandas as pd
import pytest

import stripecache
from stripecache._memoize.hashing.content_hash import compute_digest

from object_samples import (
    ARRAYS,
    FRAME,
    FRAMES,
    MATRIX,
    SCALARS,
    make_derived_pandas_frame,
    make_derived_polars_frame,
    run_round_trip,
)


@pytest.fixture
def cache(shared_cluster):
    with stripecache.Client(shared_cluster.address, timeout=60) as client:
        yield client


@dataclasses.dataclass
class Options:
    depth: int


def test_equal_calls_compute_once(cache):
    calls = []

    @cache.memoize(ttl=3600, version=2, prefix="team/", ignore=["connection"])
    def add_values(frame, offset=1, connection=None):
        calls.append(offset)
        return {"total": int(frame["integer"].sum()) + offset}

    assert (
        add_values(FRAME)
        == add_values(offset=1, frame=FRAME.copy(), connection=cache)
        == {"total": 7}
    )
    assert add_values(FRAME, 2) == {"total": 8}
    assert calls == [1, 2]
    key = add_values.get_key(FRAME)
    assert key.startswith("team/") and "add_values" in key and cache.stat(key).ttl > 3000
    cache.delete(key)
    add_values(FRAME)
    assert calls == [1, 2, 1]


def test_functions_with_one_name_do_not_share_results(cache):
    def make_multiplier(factor):
        def compute_value(value):
            return value * factor

        return compute_value

    def compute_value(value):
        return -value

    functions = [make_multiplier(2), make_multiplier(3), compute_value, lambda x: x, lambda x: 0]

    def compute_value(value):
        return value + 1

    results = [cache.memoize(function)(5) for function in (*functions, compute_value)]
    assert results == [10, 15, -5, 5, 0, 6]
    assert (
        len({cache.memoize(version=version)(compute_value).get_key(5) for version in (1, 2)}) == 2
    )


def test_key_is_the_same_in_every_process():
    script = """
import stripecache, pandas
@stripecache.Client("127.0.0.1:1").memoize()
def is_known(name, *others): return name in {"a", "b", "c"}
print(is_known.get_key(set("abcdef"), {1, "a", ("b", None), int},  pandas.Series(["a"])))
"""
    command = [sys.executable, "-c", script]
    keys = {subprocess.check_output(command, env=os.environ | {"PYTHONHASHSEED": x}) for x in "12"}
    assert len(keys) == 1


@pytest.mark.parametrize(
    "argument", [object(), [(x for x in ())], iter([1]), pd.Series([object()])]
)
def test_argument_without_known_content_is_refused(cache, argument):
    with pytest.raises(TypeError, match="argument 'source' cannot be hashed by content"):
        cache.memoize()(lambda source: pytest.fail())(argument)


def test_invalid_decorator_arguments_are_refused(cache):
    with pytest.raises(ValueError, match="ttl"):
        cache.memoize(ttl=-1)
    with pytest.raises(ValueError, match="typo"):
        cache.memoize(ignore=["typo"])(lambda x: x)
    with pytest.raises(TypeError, match="def or a lambda"):
        cache.memoize()(FRAME.describe)


def test_different_values_have_different_digests():
    values = [
        *SCALARS,
        1,
        1.0,
        "1",
        b"1",
        [1],
        (1,),
        {1},
        [[1]],
        [1, []],
        [[1, []]],
        ["a", "b"],
        ["ab", ""],
    ]
    values += [{"a": 1, "b": 2}, {"a": 2, "b": 1}, Options(1), Options(2), {"depth": 1}]
    values += [{"b": 2, "a": 1}, len, min, int, float, np.mean, np.median, np.dtype("f4")]
    values += [np.array([np.nan]), -np.array([np.nan]), pd.Series([1]), pd.Series([1], [0])]
    values.append(pd.Series([1]).set_flags(allows_duplicate_labels=False))
    values += [["a\0", "b"] * 32, ["a", "\0b"] * 32]
    pairs = pd.MultiIndex.from_arrays([[1, 2]])
    values += [pd.Index([1]), pairs[:1], pairs[:1].remove_unused_levels()]
    values += [MATRIX, MATRIX.reshape(4, 3, 5), MATRIX.view("i8"), FRAME, FRAME[::-1]]
    values += [
        FRAME.rename(columns=str.upper),
        FRAME.rename(index={0: 9}),
        FRAME["text"],
        FRAME[["text"]],
    ]
    for index in range(FRAME.shape[1]):
        cells = FRAME.iloc[:, index].array
        if not cells.equals(cells[[1, 1, 2]]):
            values.append(FRAME.assign(**{FRAME.columns[index]: cells[[1, 1, 2]]}))
    assert len(set(map(compute_digest, values))) == len(values)


def test_one_cell_of_a_large_frame_changes_the_digest():
    frame = pd.DataFrame(np.zeros((100_000, 10)))
    digest = compute_digest(frame)
    frame.iloc[54_321, 7] = 1e-300
    assert compute_digest(frame) != digest


@pytest.mark.filterwarnings("ignore:invalid value encountered")
def test_digest_does_not_depend_on_memory_layout():
    assert compute_digest(ARRAYS["fortran_order"]) == compute_digest(MATRIX)
    assert compute_digest(FRAME.iloc[[0, 1, 2]].set_axis(FRAME.index)) == compute_digest(FRAME)
    for frame in *FRAMES.values(), *(make_derived_pandas_frame(Random(x)) for x in range(20)):
        if isinstance(frame.index, pd.MultiIndex):  # Storing it removes its unused labels.
            frame = frame.set_axis(run_round_trip(frame.index))
        assert compute_digest(run_round_trip(frame)) == compute_digest(frame)


def test_digest_of_a_table_depends_only_on_its_rows_and_categories():
    pl = pytest.importorskip("polars")
    from arrow_samples import make_derived_arrow_table

    for seed in range(30):
        table, frame = make_derived_arrow_table(seed), make_derived_polars_frame(Random(seed))
        tables = [table, make_derived_arrow_table(seed, 1)]
        if "dictionary" in str(table.schema.types):  # Storing it removes its unused entries.
            tables = list(map(run_round_trip, tables))
        assert compute_digest(tables[0]) == compute_digest(tables[1])
        assert compute_digest(frame) == compute_digest(run_round_trip(frame))
        for value in filter(len, [table, frame]):
            assert compute_digest(value) != compute_digest(value[1:])
    categories = pl.Series(["a", "b"], dtype=pl.Categorical)
    assert compute_digest(categories.reverse()) == compute_digest(
        pl.Series(["b", "a"], dtype=pl.Categorical)
    )
