"""Exchanges stored objects between interpreters: object_exchange.py write|read FILE...

`write` saves the stored bytes of each sample with a summary that is independent of library
versions. `read` prints, as JSON, each sample that decodes to another summary or raises.
"""

import datetime
import importlib.util
import json
import pickle
import re
import sys
from pathlib import Path
from random import Random

import numpy as np
import pandas as pd

import object_samples
from object_samples import decode_object, encode_object

IS_CURRENT_PACKAGE = importlib.util.find_spec("stripecache._native") is not None
IS_RELEASE_0_1 = not (IS_CURRENT_PACKAGE or importlib.util.find_spec("stripecache._arrow_ipc"))
HAS_ARROW = importlib.util.find_spec("pyarrow") is not None


def summarize_frequency(values):
    offset = getattr(values, "freq", None)
    return offset and (type(offset).__name__, offset.n, offset.name.partition("-")[2])


def summarize_cell(cell):
    # pandas 1.5 reads a Timestamp after 2262 as a datetime.
    if isinstance(cell, pd.Timestamp) or (type(cell) is datetime.datetime and cell.year > 2262):
        zone = cell.tzinfo
        return cell.isoformat(), getattr(zone, "zone", None) or getattr(zone, "key", "UTC")
    if isinstance(cell, pd.Period):
        return cell.ordinal, summarize_frequency(cell)
    return repr(cell.item() if isinstance(cell, np.generic) else cell)


def summarize_values(values):
    dtype = values.dtype
    if isinstance(dtype, pd.CategoricalDtype):
        dtype = summarize_value(dtype.categories), dtype.ordered
    else:
        # pandas 1 has neither time units nor narrow numeric indexes, and only pandas 3 has `str`.
        ignored = r"\[.*|\d+" if isinstance(values, pd.Index) else r"\[.*"
        dtype = re.sub(ignored, "", "object" if str(dtype) == "str" else str(dtype))
    return dtype, list(map(summarize_cell, values))


def summarize_value(value):
    if isinstance(value, pd.MultiIndex):
        levels = map(value.get_level_values, range(value.nlevels))
        return [(level.name, summarize_values(level)) for level in levels]
    if isinstance(value, pd.Index):
        return value.name, summarize_frequency(value), summarize_values(value)
    if isinstance(value, pd.DataFrame):
        columns = [summarize_values(value.iloc[:, index]) for index in range(value.shape[1])]
        return summarize_value(value.index), summarize_value(value.columns), columns
    if isinstance(value, pd.Series):
        return list(map(summarize_cell, [*value.index, *value]))
    if isinstance(value, np.ndarray):
        return value.dtype.descr, value.shape, repr(value.tolist())
    if type(value).__module__.startswith("pyarrow"):
        from arrow_samples import get_cells

        return list(map(str, value.schema)), get_cells(value)
    if type(value).__module__.startswith("polars"):
        return re.sub(r"\(ordering='\w+'\)", "", str(value.schema)), repr(value.rows())
    return repr(value)


def make_samples_that_earlier_releases_change():
    """The series have dtypes or frequencies that some readers lack, so only their cells count."""
    distant_times = pd.Series([datetime.datetime(9999, 12, 31), pd.NaT])
    distant_utc_times = pd.Series([datetime.datetime(9999, 12, 31, tzinfo=datetime.UTC), pd.NaT])
    yield from (distant_times, distant_times.astype(object), distant_utc_times)
    if hasattr(pd.offsets, "HalfYearEnd"):
        yield pd.Series(1, pd.date_range("2027", periods=3, freq=pd.offsets.HalfYearEnd()))
    for seed in range(10):
        yield object_samples.make_grouped_pandas_frame(Random(seed))
    if HAS_ARROW:
        import pyarrow as pa

        yield pa.table(object_samples.FRAME[["period"]])


def write_samples(path):
    samples = {f"numpy/{name}": array for name, array in object_samples.ARRAYS.items()}
    samples |= {f"pandas/{name}": frame for name, frame in object_samples.FRAMES.items()}
    samples["packed/dates"] = pd.DataFrame({"a": pd.date_range("2027", periods=2000).date})
    if IS_CURRENT_PACKAGE:
        for index, value in enumerate(make_samples_that_earlier_releases_change()):
            samples[f"{type(value).__module__.partition('.')[0]}/current/{index}"] = value
    for seed in range(4):
        samples[f"pandas/wide/{seed}"] = object_samples.make_wide_pandas_frame(Random(seed))
    for seed in range(30):
        samples[f"pandas/{seed}"] = object_samples.make_derived_pandas_frame(Random(seed))
        samples[f"plain/{seed}"] = object_samples.make_plain_value(Random(seed))
        if HAS_ARROW:
            from arrow_samples import make_derived_arrow_table

            samples[f"pyarrow/{seed}"] = make_derived_arrow_table(seed)
            samples[f"polars/{seed}"] = object_samples.make_derived_polars_frame(Random(seed))
    entries = []
    for name, value in samples.items():
        try:
            content_type, parts = encode_object(value, False)
        except TypeError:
            assert IS_RELEASE_0_1, name
            continue
        summary = json.dumps(summarize_value(value), default=str)
        entries.append((name, content_type, b"".join(parts), summary))
    path.write_bytes(pickle.dumps((IS_RELEASE_0_1, entries)))


def find_failures(path):
    is_writer_0_1, entries = pickle.loads(path.read_bytes())
    for name, content_type, data, expected in entries:
        if not HAS_ARROW and name.startswith(("pyarrow/", "polars/")):
            continue
        if not IS_CURRENT_PACKAGE and "/current/" in name:
            continue
        try:
            value = decode_object(content_type, object_samples.copy_to_aligned_view([data]), False)
        except Exception as error:
            yield {"writer": path.name, "sample": name, "error": repr(error)}
            continue
        actual = json.dumps(summarize_value(value), default=str)
        if is_writer_0_1 or IS_RELEASE_0_1:
            # Release 0.1 keeps an Enum dtype only if the Polars version marks it in Arrow.
            actual, expected = (
                re.sub(r"Enum\(.*?\)", "Categorical", x) for x in (actual, expected)
            )
        if actual != expected:
            yield {"writer": path.name, "sample": name, "actual": actual, "expected": expected}


if __name__ == "__main__":
    paths = list(map(Path, sys.argv[2:]))
    if sys.argv[1] == "write":
        write_samples(*paths)
    else:
        print(json.dumps([failure for path in paths for failure in find_failures(path)]))
