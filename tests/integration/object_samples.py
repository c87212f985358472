"""Fixed and seeded random values for the tests of the object formats."""

import datetime
import decimal
import uuid
import zoneinfo

import numpy as np
import pandas as pd

try:
    from stripecache._codecs.objects import decode_object, encode_object
except ModuleNotFoundError:  # object_exchange.py also runs with releases before 0.4.
    from stripecache._objects import decode_object, encode_object

ROW_COUNTS = (0, 1, 2, 7, 8, 9, 63, 64, 65, 200)


def copy_to_aligned_view(parts):
    data = np.frombuffer(b"".join(parts), np.uint8)
    storage = np.empty(data.size + 64, np.uint8)
    aligned = storage[-storage.ctypes.data % 64 :][: data.size]
    aligned[:] = data
    return aligned.data


def run_round_trip(value, allow_pickle=False):
    content_type, parts = encode_object(value, allow_pickle)
    return decode_object(content_type, copy_to_aligned_view(parts), allow_pickle)


MATRIX = np.arange(60.0).reshape(3, 4, 5)
ARRAYS = {
    "c_order": MATRIX,
    "fortran_order": np.asfortranarray(MATRIX),
    "permuted_axes": MATRIX.transpose(1, 0, 2),
    "strided": MATRIX[::2, ::-1, 1:3],
    "broadcast": np.broadcast_to(np.arange(3), (4, 3)),
    "zero_dimensional": np.array(7.5),
    "empty": np.empty((0, 3), np.float32),
    "big_endian": np.arange(5, dtype=">i4"),
    "boolean": np.array([True, False]),
    "complex": np.array([1 + 2j]),
    "datetime": np.array(["2027-01-07", "NaT"], "datetime64[ns]"),
    "timedelta": np.array([1, 2], "timedelta64[15m]"),
    "text": np.array(["a", "naïve"]),
    "structured": np.array([(1, (2, 3), 4)], [("O", "i1"), ("価格", "f8", 2), ("t", "M8[s]")]),
    "padded_structure": np.ones(3, np.dtype([("a", "i1"), ("b", "f8")], align=True)),
}


DAYS = pd.date_range("2027-03-27", periods=3, tz="Europe/Berlin", name="day")
CAIRO_HOURS = pd.date_range("2026-04-23", periods=60, freq="60min", tz="Africa/Cairo")
COLUMNS = {
    "integer": pd.Series([1, 2, 3], dtype="int16"),
    "float": pd.Series([1.5, np.nan, -np.inf]),
    "boolean": pd.Series([True, False, True]),
    "complex": pd.Series([1j, 2, 3]),
    "text": pd.Series(["a", None, "naïve\0"]),
    "object_text": pd.Series(["\udc80", None, np.nan], dtype=object),
    "string": pd.Series(["a", None, ""], dtype="string"),
    "python_string": pd.Series(["a", None, ""], dtype="string[python]"),
    "nullable_integer": pd.Series([2**63 - 1, None, 3], dtype="Int64"),
    "nullable_float": pd.Series([1.5, None, 3], dtype="Float32"),
    "nullable_boolean": pd.Series([True, None, False], dtype="boolean"),
    "categorical": pd.Series(pd.Categorical(["b", None, "a"], ["c", "b", "a"], ordered=True)),
    "bins": pd.cut(pd.Series([1, 5, 9]), 2),
    "datetime": pd.Series(pd.to_datetime(["2027-01-07", None, "1969-01-01"])),
    "time_zone": pd.Series(DAYS).shift(),
    "zoneinfo": pd.Series(DAYS.tz_convert(zoneinfo.ZoneInfo("Asia/Tokyo"))),
    "fixed_offset": pd.Series(pd.to_datetime(["2027-01-07T00:00-02:30"] * 3)),
    "utc": pd.Series(DAYS.tz_convert("UTC")),
    "timedelta": pd.Series(pd.to_timedelta([1, None, 3], unit="s")),
    "period": pd.Series(pd.period_range("2027-01", periods=3, freq="M")).shift(),
    "date": pd.Series([datetime.date(2027, 1, 7), pd.NaT, datetime.time(1, 2)]),
    "object_timestamp": pd.Series([pd.Timestamp(1), datetime.datetime.min, pd.NA], dtype=object),
    "mixed": pd.Series([decimal.Decimal("1.10"), b"\xff", uuid.UUID(int=5)]),
    "object_number": pd.Series([2**70, np.float32(1.5), True], dtype=object),
    "tuple": pd.Series([(1, "a"), (2, "b"), (3, None)]),
}
FRAME = pd.DataFrame(COLUMNS)
FRAMES = {
    "all_dtypes": FRAME,
    "no_rows": FRAME.iloc[:0],
    "no_columns": FRAME.iloc[:, :0],
    "nothing": pd.DataFrame(),
    "reversed": FRAME.iloc[::-2],
    "matrix": pd.DataFrame(MATRIX[0]),
    "wide": pd.DataFrame(np.arange(600).reshape(3, 200), DAYS).add_prefix("x"),
    "frequency": pd.DataFrame({"a": [1, 2, 3]}, DAYS),
    "skipped_midnight": pd.DataFrame({"a": 1}, CAIRO_HOURS).resample("D").sum(),
    "weekly": pd.DataFrame({"a": 1}, CAIRO_HOURS).resample("W-TUE").sum(),
    "one_cell": pd.DataFrame({"a": [1]}),
    "multi_index": FRAME.set_index(["text", "integer", "categorical"]),
    "multi_index_labels": FRAME.groupby("boolean").agg({"float": ["min", "max"]}),
    "duplicate_labels": pd.DataFrame([[1, 2, 3]] * 2, ["r", "r"], ["a", "a", 7]),
    "nested": pd.DataFrame({"a": [[1, [2]], {"date": 1, 2: (3,)}, np.arange(3)]}),
} | {
    f"{name}_index": pd.DataFrame({"a": 1}, pd.Index(COLUMNS[name], COLUMNS[name].dtype))
    for name in COLUMNS
}


PERIOD_OFFSETS = "Nano Micro Milli Second Minute Hour Day MonthEnd QuarterEnd YearEnd"
OTHER_OFFSETS = """BDay BusinessHour MonthBegin BMonthEnd BMonthBegin SemiMonthEnd SemiMonthBegin
    QuarterBegin BQuarterEnd BQuarterBegin YearBegin BYearEnd BYearBegin WeekOfMonth CDay
    CBMonthEnd CustomBusinessHour FY5253"""
for name in f"{PERIOD_OFFSETS} {OTHER_OFFSETS}".split():
    offset = getattr(pd.offsets, name)(2)
    dates = pd.date_range("2027-01-07", periods=3, freq=offset)
    FRAMES[f"{name}_frequency"] = pd.DataFrame({"a": 1}, dates)
    if name in PERIOD_OFFSETS.split():
        periods = pd.period_range("2027-01-07", periods=3, freq=offset)
        FRAMES[f"{name}_period"] = pd.DataFrame({"a": periods}, periods)


def make_derived_pandas_frame(random):
    rows = random.choices(range(len(FRAME)), k=random.choice(ROW_COUNTS))
    frame = FRAME.iloc[rows].reset_index(drop=True)
    keys = random.sample(["integer", "text", "categorical", "time_zone", "period", "string"], 2)
    zone = random.choice([None, "UTC", "Africa/Cairo", "America/Santiago", "Asia/Kathmandu"])
    frequency = random.choice(["90min", "420min"])
    times = pd.date_range("2026-04-18", periods=len(frame), freq=frequency, tz=zone)
    frame = random.choice(
        [
            lambda: frame,
            lambda: frame.set_index(keys[0]),
            lambda: frame.set_index(keys),
            lambda: frame.set_index(times),
            lambda: frame.set_index(times)[["float"]].resample("D").sum(),
            lambda: frame.groupby(keys, observed=True).agg({"float": ["min", "count"]}),
            lambda: frame[["float", "nullable_float"]].describe(),
            lambda: frame[["float", "text", "boolean", "mixed"]].T,
            lambda: frame[["float", "text", "boolean", "datetime"]].convert_dtypes(),
            lambda: frame.set_index(keys).reset_index(),
        ]
    )()
    for _ in range(random.randrange(3)):
        row_count, column_count = frame.shape
        selection = random.choice(
            [
                slice(random.randint(0, row_count), None, random.choice([1, 2, -1])),
                np.array([random.random() < 0.5 for _ in range(row_count)], bool),
                (slice(None), random.choices(range(column_count), k=min(column_count, 5))),
            ]
        )
        frame = frame.iloc[selection]
    return frame


def make_grouped_pandas_frame(random):
    """Returns a frame whose index or labels may have levels with repeated or missing labels."""
    rows = random.choices(range(len(FRAME)), k=random.choice(ROW_COUNTS[1:]))
    frame = FRAME.iloc[rows].reset_index(drop=True)
    keys = random.sample(["integer", "text", "datetime", "nullable_integer", "string"], 2)
    numbers = frame[["boolean", "nullable_float", "boolean"]].astype(float)
    groups = numbers.groupby([frame[key] for key in keys], dropna=False)
    result = random.choice([groups.sum, groups.count])()
    repeated = pd.MultiIndex([["a", "a", "b"], [0]], [range(3), [0] * 3], verify_integrity=False)
    result = random.choice([result, result.set_axis(repeated, axis=1)])
    return random.choice([result, result.T, result[1:]])


def make_wide_pandas_frame(random):
    """Returns 300 columns, with a few or with many changes of dtype."""
    row_count, weight = random.choice(ROW_COUNTS[:6]), random.choice([1, 300])
    dtypes = random.choices(["f8", "i8", "i1", "?", "M8[ns]", "O"], [weight, *[1] * 5], k=300)
    cells = np.arange(len(dtypes) * row_count).reshape(len(dtypes), row_count)
    return pd.DataFrame({f"c{x}": cells[x].astype(dtype) for x, dtype in enumerate(dtypes)})


def make_derived_polars_frame(random):
    import polars as pl

    enum = pl.Enum(["c", "unused", "b"])
    columns = [
        pl.Series([1, None], dtype=pl.UInt8),
        pl.Series([float("nan"), None]),
        pl.Series([True, None]),
        pl.Series(["longer than twelve bytes", None]),
        pl.Series([b"\xff", None]),
        pl.Series(["b", "a"], dtype=pl.Categorical),
        pl.Series(["b", None], dtype=enum),
        pl.Series([["b"], None], dtype=pl.List(enum)),
        pl.Series([["longer than twelve bytes", None], []]),
        pl.Series([decimal.Decimal("1.10"), None], dtype=pl.Decimal(9, 2)),
        pl.Series([1, None], dtype=pl.Datetime("ms", "Europe/Berlin")),
        pl.Series([1, None], dtype=pl.Duration("us")),
        pl.Series([1, None], dtype=pl.Date),
        pl.Series([datetime.time(1, 2), None]),
        pl.Series([[1, 2], None], dtype=pl.Array(pl.Int32, 2)),
        pl.Series([{"x": [1], "y": "text"}, None]),
        pl.DataFrame({"e": pl.Series(["b", "c"], dtype=enum)}).to_struct(),
        pl.Series([{"inner": {"x": 1}}, {"inner": None}]),
        pl.Series([[{"x": 1}, None], None]),
        pl.Series([None, None]),
    ]
    frame = pl.DataFrame(columns).rename({"column_1": ""})
    frame = frame[pl.Series(random.choices([0, 1], k=random.choice(ROW_COUNTS)), dtype=pl.UInt32)]
    for _ in range(random.randrange(4)):
        mask = pl.Series([random.random() < 0.5 for _ in range(frame.height)], dtype=pl.Boolean)
        suffix = frame.slice(random.randint(0, frame.height))
        chunked = pl.concat([frame, suffix], rechunk=False)
        frame = random.choice([frame.filter(mask), suffix, chunked])
    return frame


SCALARS = [None, True, False, 0, -(2**63), 2**63, -0.0, float("nan"), 1e-320, 1 - 2j]
SCALARS += [
    "",
    "naïve\n\0",
    "\ud83d",
    "\ude00",
    b"",
    b"\xff",
    decimal.Decimal("1.10"),
    uuid.UUID(int=5),
]
SCALARS += [datetime.date.max, datetime.time(1, 2), datetime.timedelta(-1, 2, 3)]
SCALARS += [
    datetime.datetime(2027, 10, 31, 2, 30),
    datetime.datetime(2027, 3, 28, 2, 30, tzinfo=zoneinfo.ZoneInfo("Europe/Berlin")),
    datetime.datetime(2027, 10, 31, 2, 30, tzinfo=datetime.UTC),
    datetime.datetime(2027, 10, 31, 2, 30, tzinfo=zoneinfo.ZoneInfo("Europe/Berlin"), fold=1),
]


def make_plain_value(random, depth=3):
    """Returns a value whose repr shows all of its types and contents."""
    if depth == 0 or random.random() < 0.3:
        return random.choice(SCALARS)
    if random.random() < 0.3:
        return random.choices(random.sample(SCALARS, 2), k=random.choice(ROW_COUNTS))
    values = [make_plain_value(random, depth - 1) for _ in range(random.randrange(5))]
    keys = random.sample([*SCALARS, "tuple", (1, "a")], len(values))
    return random.choice(
        [
            values,
            tuple(values),
            dict(zip(keys, values, strict=True)),
            set(keys[:1]),
            frozenset(keys[:1]),
        ]
    )
