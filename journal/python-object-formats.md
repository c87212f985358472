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

## A result that cannot be stored

Raising `TypeError` for an unsupported result of `get_or_compute` would discard a finished 10-minute
computation. The result is returned, and the reason is logged.
