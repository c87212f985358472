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

## Receive buffers

Each `get_object` received into a new `bytearray`. With the C++ client's buffer pool, a 64 MiB array on
loopback takes 15.1 ms instead of 21.2, and 35 ms of CPU instead of 61 (medians of three alternating
runs on a loaded machine; worst 15.2 and 28.4 ms). The pool keeps up to 256 MiB after objects are freed.

## A result that cannot be stored

Raising `TypeError` for an unsupported result of `get_or_compute` would discard a finished 10-minute
computation. The result is returned, and the reason is logged.
