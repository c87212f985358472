# Formats of Python objects

## Problem

`get_object` must return an equal, writable, aligned object for about the cost of a raw get. One copy
of 64 MiB into new 4 KiB pages costs several times the transfer, so the decoded object must be a view
of the receive buffer.

## Options

| type | option | outcome |
| --- | --- | --- |
| NumPy | `numpy.save` and `numpy.load` | Each copies the elements |
| NumPy | An NPY header followed by the array's own buffer | Chosen. The stored value is still an `.npy` file |
| Arrow | The IPC stream as PyArrow writes it | No copy, but its buffers are aligned to 8 bytes |
| Arrow | The same stream with its offsets rewritten to multiples of 64 | Chosen. It stays a valid stream |
| pandas | Through Arrow | Rejected without building it. Reading either copies or gives read-only columns, labels and object columns change, and Debian has no PyArrow |
| pandas | Pickle protocol 5 with out-of-band buffers | Rejected: any writer could run code in every reader |
| pandas | A JSON description and raw columns | Chosen. Other languages cannot read it |

## What trying odd inputs found

- A frame of 800 x 10,000 floats took 2.5 s to encode and decode as separate columns, and pandas
  warned about fragmentation on the next insert. As one matrix it takes 0.09 s (pandas 3, a loaded
  machine, one run each).
- Storing a time zone by the dtype's name refused `ZoneInfo` zones and parsed offsets under pandas
  1.5. Zones are now stored by kind.
- `polars.from_arrow` renames a column with an empty name, which is what Polars makes of the index
  column in a CSV file from pandas.
- NumPy exports `datetime64` as a buffer if no format string is requested, so `set` accepts it and
  asks the dtype about pointers.

## Rows of other frames in a stored value

A Polars frame filtered to 1 of 100,000 strings stored all of them, because the IPC writer stores
whole view buffers. It also stores whole dictionaries, the padding after a slice, and whatever is
under a null. NumPy views of some fields and the levels of a `MultiIndex` had the same defect.

| option | outcome |
| --- | --- |
| `concat_arrays` or `take` on each column | Rejected: both keep dictionaries, and copy columns that need no change |
| Rebuild each array by type, slicing the buffers that are already exact | Chosen |

The test builds each random table twice, with different values in its hidden rows, and requires
identical stored bytes. That finds single bits, which a search for a marker string would not.

Removing unused dictionary entries makes `Table.equals` false although every value is equal. Keeping
them publishes the rows that a filter removed, which is worse. pandas categories stay, because they
are the dtype and change the result of `groupby`.

## Other library versions

The formats are unchanged, and the reader converts. Release 0.1 returns the raw bytes for a content
type that it does not know, so a new content type would give running clients a wrong value. The
reader needed a parser for one Arrow string column without PyArrow, time units, the frequency aliases
that pandas 2.2 renamed, and time zones without `pytz`.

- pandas validates a frequency by generating the range again, which fails for its own result of
  `resample("D")` across Cairo's missing midnight. The reader sets it without validation.
- Polars 1.17 exports an `Enum` as a plain dictionary, so the schema metadata now has the categories.
- Polars exports a sliced struct column with nulls as an invalid array, so it is gathered first.

## Arrow's conversion of pandas frames

Through `Table.from_pandas` and `to_pandas` (PyArrow 25, pandas 3.0), 9 of the 25 column kinds in the
tests fail or change: complex numbers, interval categories, `string[python]`, and six kinds of object
column. Where it is exact, `to_pandas` copies 64 MiB in 6 ms, and the reader needs PyArrow, which Debian
lacks. So Arrow stores the columns that pandas already holds as Arrow arrays, and no others.

## Plain values and object columns

48 MB of `bytes` cells went through base64 in one `json` call, which held the GIL for 650 ms.

| option | outcome |
| --- | --- |
| An unpickler that allows no classes | Rejected: its safety depends on every opcode, in every later Python |
| Tagged JSON for everything | A Python call for each element that JSON lacks, and arrays are copied |
| Batches of 16,384 values, split by type, with containers as lengths and flattened elements | Chosen. 64 MiB of `bytes` cells encode in 55 ms and decode in 67 ms, and hold the GIL for 7 ms |

- Object columns of JSON scalars, and short ones, stay JSON so that release 0.1 reads them. Line breaks
  split the array for the parser: 7 ms of GIL for 64 MiB of strings.
- New kinds of value use the pandas content type. That is the only way to make release 0.1 raise, and
  its error quotes the description, which names the required version.
- Dates as ordinals instead of text: encoding 3.7 million fell from 1,450 to 460 ms. Joining the object
  arrays of a Parquet list column: decoding 1 million fell from 1,800 to 520 ms (one run each).
- Aware datetimes were first restored with `astimezone`, which moved a time inside a daylight saving
  gap and overflowed at `datetime.max`.

`benchmarks/python_calls.py --group objects` on loopback, with compression, at a load average of 50 to 120
on 32 cores, which inflates every cell:

|ms: median (worst)|set 1 KiB|set 1 MiB|set 64 MiB|get 1 KiB|get 1 MiB|get 64 MiB|longest pause of another thread|
|-|-|-|-|-|-|-|-|
|str|4.27 (4.95)|9.22 (11.6)|168 (266)|1.05 (1.25)|2.91 (3.07)|144 (278)|63.1 (134)|
|list of floats|3.99 (6.67)|19.3 (21)|556 (793)|1.02 (1.33)|6.27 (6.95)|402 (660)|60.1 (82.4)|
|list of dicts|3.77 (5.17)|19 (36.1)|991 (1230)|0.831 (1.35)|18.1 (20.8)|1100 (1140)|14.5 (54.2)|
|dict of 8 arrays|3.66 (4.76)|8.74 (10.4)|87.9 (243)|1.35 (1.62)|2.73 (3.55)|19.9 (127)|8.26 (38.7)|
|polars.Series|6.5 (7.96)|9.9 (12.6)|69.3 (225)|2.37 (4.82)|3.17 (3.73)|25.2 (55.9)|6.74 (15.5)|
|Polars strings|5.83 (13.7)|7.16 (11.9)|82.1 (147)|2.34 (2.37)|2.83 (6.68)|17.6 (56.8)|9.97 (18.8)|
|record batch|5.61 (6.32)|8.21 (12.1)|43.5 (237)|1.47 (2.05)|3.6 (4.18)|21.4 (70.4)|13.4 (71.3)|
|table with nulls|4.28 (4.94)|10.1 (15.8)|92.6 (215)|0.934 (2.13)|3.07 (4.38)|28.8 (117)|9.18 (27.9)|
|CSR matrix|5.02 (6.3)|5.83 (9.68)|33.4 (140)|2 (2.21)|2.65 (3.87)|20.8 (60.2)|4.42 (8.68)|
|pandas, 128 columns in row order|4.34 (5.33)|10.8 (12.2)|76.8 (224)|2.02 (2.19)|2.74 (4.17)|17.3 (134)|9.3 (11.5)|
|pandas, bytes cells|4.47 (7.42)|7.74 (14.3)|127 (187)|2.39 (2.52)|4.41 (6.53)|93.4 (213)|9.49 (25.8)|
|pandas, str cells|2.67 (2.85)|15.8 (20)|706 (906)|1.34 (1.46)|6.45 (6.54)|480 (647)|24.5 (37)|
|pandas, date cells|2.75 (3.85)|30.4 (34.2)|1370 (1380)|1.25 (1.86)|21.1 (23.1)|1340 (1750)|50.4 (58.2)|
|pandas, lists of str|4.21 (17.1)|18.8 (22.3)|774 (1200)|2.42 (8.86)|16 (28.4)|898 (1060)|18.7 (27.3)|

## Keys of memoized calls

Hashing the stored bytes would make equal arguments differ by memory order, `dict` order or categorical
codes. A recursive hasher with a Python call for each element took 510 ms for 1 MiB of dates. A subclass
of the batch encoder, which sorts containers and replaces each region by its SHA-256, takes 10 ms.

The name of a function does not identify it: every notebook is `__main__`, and one definition makes
many closures. The key therefore includes its source and its closure. Bytecode would differ between
Python versions, so it stands in only where there is no source.

## Column reads

| option | outcome |
| --- | --- |
| A key for each column | Rejected: the columns could come from different versions, and be evicted apart |
| The Arrow file format | Rejected: release 0.1 cannot read it, and its footer locates batches, not columns |
| An index in the padding of the stream's schema message, and column offsets in the pandas description | Chosen. Other readers ignore both |

The ranges are written at their own offsets into an anonymous mapping of the value's size, so the
ordinary decoder runs on it and untouched pages cost nothing. The writer joins chunks so that a column
is one range, and transposes a wide row-order frame (18 ms for 64 MiB).

The target is 15 times faster than the whole, for 2 of 200 columns of 64 MiB at 10 Gbit/s. All runs were
on a machine with a load average of 17 to 49, and only one figure meets it:

| run | Arrow | pandas | Polars |
| --- | --- | --- | --- |
| first version, 16 nodes | 14.4 | 10.8 | 14.5 |
| column names in the index, which avoids parsing the schema twice; 32 nodes | 12.1 | 8.9 | 11.4 |
| the same, compressed to 0.85 | 12.6 | 9.3 | 12.0 |
| the same, not compressed | 22.2 | 11.5 | 13.8 |

The link needs 0.7 ms, page faults in the mapping 0.4 ms, and Python 0.2 ms with warm caches. The rest
varies with load, and is probably the round trips of two calls. With the header, the read receives 1.30
times the columns' bytes, and 1.58 times from the compressed value.

Passing each buffer's element width to the compressor was built and removed, because the compressor
finds the widths from samples. A written file first went through one `BytesIO`; keeping large `bytes`
objects instead cut 64 MiB from 149 to 78 ms, the time of a plain set.

## Receive buffers

Each `get_object` received into a new `bytearray`. With the C++ client's buffer pool, a 64 MiB array on
loopback takes 15.1 ms instead of 21.2, and 35 ms of CPU instead of 61 (medians of three alternating
runs on a loaded machine; worst 15.2 and 28.4 ms). The pool keeps up to 256 MiB after objects are freed.

## A result that cannot be stored

Raising `TypeError` for an unsupported result of `get_or_compute` would discard a finished 10-minute
computation. The result is returned, and the reason is logged.

## Stored but unreadable

Five reported cases led to a list of about 400 odd values, each written and read under pandas 1.5, 2.2
and 3.0, and to seeded generators for nested Arrow encodings and grouped frames.

| finding | change |
| --- | --- |
| The `MultiIndex` constructor rejects repeated labels in a level, and rewrites the codes of missing labels, so the result of `groupby(dropna=False)` failed `equals` | The reader checks only the bounds of the codes |
| `tzlocal()` reports a fixed offset on a machine without daylight saving time | Zones are accepted by class |
| pandas cannot parse its own text of a `Timestamp` whose offset has seconds | The text is in UTC |
| pandas 1.5 could not read the year 9999, a common sentinel | It returns objects. Refusing the value would hurt every newer writer |
| Arrow IPC turns a dictionary of an extension type inside out | The writer passes each field through IPC, and refuses a changed type |
| Arrow concatenates an extension array of string views into wrong bytes, and reorders a dictionary inside runs | Refused. Only the generator found these |
| A period column of an Arrow table became `int64` in a reader that had not yet used pandas with Arrow | The reader registers pandas' types |
| NumPy 2 prints a field name as `np.str_('a')`, which is no literal | Names become `str` |

Decoding and comparing every value at the set was rejected without building it. It needs a contiguous
copy of the parts, `equals` misses changed zones and units, and it says nothing about other versions.

## Wide frames with mixed dtypes

One integer column among 2,000 float columns made the reader build a `Series` for each column.

| option | outcome |
| --- | --- |
| A new layout with one matrix for each dtype | Not built: release 0.2 could not read it |
| `concat` of one frame for each dtype | Not built: restoring the order of the columns copies them before pandas 3 |
| The same layout, with adjacent regions of one dtype viewed as a strided block | Chosen. It also speeds up existing values. The writer sorts the regions by dtype if they alternate often |

Decoding 100 rows of 2,000 columns, in ms, best of 9 on a loaded machine:

| frame | pandas 3.0 before | after | pandas 1.5 before | after |
| --- | --- | --- | --- | --- |
| all floats | 0.12 | 0.16 | 0.23 | 0.21 |
| one integer column | 57.9 | 1.55 | 71.5 | 1.71 |
| three dtypes in random order | 63.6 | 1.75 | 138 | 1.96 |

Encoding the mixed frames still takes 20 to 50 ms.

## Call times of release 0.2 on a loaded machine

```sh
PYTHONPATH=build/python build-tools/conda/bin/python benchmarks/python_calls.py \
    --address ADDRESS --group calls --group columns
```

The cluster has 32 nodes behind a 10 Gbit/s `tbf` link with a 2 MB buffer, which needs 54 ms for 64 MiB.
All run on one busy 32-core AMD EPYC virtual machine. The values are random, and are checked.

|ms: median (worst)|1 KiB|1 MiB|64 MiB|
|-|-|-|-|
|set|1.85 (1.89)|3.21 (4.16)|77.7|
|get|0.402 (0.408)|0.88 (1.03)|57.6 (159)|
|get_range|0.602 (0.625)|1.27 (1.37)|57.4 (124)|
|set_many, in 16 keys|6.07 (8)|8.3 (10.4)|89.1 (104)|
|get_many, in 16 keys|3 (3.59)|3.03 (3.44)|63.7 (70.1)|
|AsyncClient.set|2.17 (2.27)|3.58 (3.66)|77.3 (78.3)|
|AsyncClient.get|0.605 (0.729)|1.05 (1.53)|73.4 (199)|
|open, write and close|2.06 (2.6)|3.65 (4.11)|78 (78.5)|
|open and read|1.17 (1.6)|1.95 (2.16)|58.7 (71.6)|
|memoize hit, array argument|0.678 (1.36)|1.79 (1.95)|54 (56.4)|

|ms: median (worst)|1 KiB|1 MiB|64 MiB|
|-|-|-|-|
|Arrow, 200 columns|1.13 (1.21)|0.979 (1.42)|57.2 (57.9)|
|Arrow, 2 of them|1.57 (1.72)|1.82 (2)|2.58 (2.6)|
|pandas, 200 columns|0.759 (1.39)|1.24 (1.37)|58 (58.4)|
|pandas, 2 of them|1.67 (2.06)|3.41 (3.9)|5.06 (5.99)|
|Polars, 200 columns|2.77 (3.75)|3.45 (4.55)|61 (62.1)|
|Polars, 2 of them|1.85 (1.88)|2.91 (3.4)|4.43 (4.52)|

`memoize` hashes its arguments at about 1.2 GB/s. `--group objects` times each kind of object.
