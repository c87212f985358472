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

## A result that cannot be stored

Raising `TypeError` for an unsupported result of `get_or_compute` would discard a finished 10-minute
computation. The result is returned, and the reason is logged.
