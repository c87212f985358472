"""Objects of each supported kind whose stored form has about a given size in bytes."""

import io
from collections.abc import Callable
from typing import Any

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import scipy.sparse


def make_floats(size: int) -> Any:
    return np.random.default_rng(0).random(size // 8)


def make_texts(count: int) -> list[str]:
    return [f"customer {index:015}" for index in range(count)]


def make_bytes_cells(size: int) -> pd.DataFrame:
    data = make_floats(size).tobytes()
    return pd.DataFrame({"cells": [data[start : start + 512] for start in range(0, size, 512)]})


def make_parquet_frame(size: int) -> pd.DataFrame:
    frame = pd.DataFrame({"tags": [[text, "other"] for text in make_texts(size // 64)]})
    return pd.read_parquet(io.BytesIO(frame.to_parquet()))


VALUE_FACTORIES: dict[str, Callable[[int], Any]] = {
    "str": lambda size: make_floats(size // 2).tobytes().hex(),
    "list of floats": lambda size: make_floats(size).tolist(),
    "list of dicts": lambda size: [{"id": 1, "name": text} for text in make_texts(size // 64)],
    "dict of 8 arrays": lambda size: dict(enumerate(make_floats(size).reshape(8, -1))),
    "polars.Series": lambda size: pl.Series(make_floats(size)),
    "Polars strings": lambda size: pl.DataFrame({"text": make_texts(size // 32)}),
    "record batch": lambda size: pa.record_batch({"x": make_floats(size)}),
    "table with nulls": lambda size: pa.table(
        {"x": pa.array(x := make_floats(size), mask=x < 0.1)}
    ),
    "CSR matrix": lambda size: scipy.sparse.csr_array(make_floats(size * 2 // 3).reshape(1, -1)),
    "pandas, 1 integer and 2,000 float columns": lambda size: pd.DataFrame(
        make_floats(max(size // 16_000, 1) * 16_000).reshape(2000, -1).T
    ).assign(integer=1),
    "pandas, 128 columns in row order": lambda size: pd.DataFrame(
        make_floats(size).reshape(-1, 128), copy=False
    ),
    "pandas, bytes cells": make_bytes_cells,
    "pandas, str cells": lambda size: pd.Series(make_texts(size // 27), dtype=object),
    "pandas, date cells": lambda size: pd.Series(
        (np.arange(size // 8) % 9999).astype("M8[D]").tolist()
    ),
    "pandas, lists of str": make_parquet_frame,
}
