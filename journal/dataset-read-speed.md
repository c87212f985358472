# Reading datasets through libraries

## Problem

DuckDB took 15 to 21 times as long on 12 files in the cache as on local files. `benchmarks/dataset_reads.py` repeats that for three shapes and three libraries.

All times here are single runs of 5 calls on 8 reserved cores of a loaded machine, which the 16 nodes share with the client. They vary by up to a factor of two. The counts are exact.

## DuckDB

| for 12 files of 1.3 MB | before | with one lookup for each open |
| --- | --- | --- |
| calls of `size`; `modified`; `open` | 102; 25; 25 | the same |
| lookups in the cluster | 154 | 27 |
| the same, for files of 47 MB | 514 | 86 |
| ms: cache; local; fsspec's `memory://` | 83; 6.9; 15.6 | 37; 3.9; 13.4 |

`size` and `modified` now answer from the version to which the query is bound. `open` still asks: a prepared statement runs without a new `glob`, and DuckDB's own cache would otherwise
return the rows of a replaced file. In a snapshot, the manifest answers `open` too.

| median, ms | files | local | `memory://` | plain path | snapshot |
| --- | --- | --- | --- | --- | --- |
| DuckDB | 12 of 1.3 MB | 10.2 | 29.5 | 71 | 55.5 |
| pandas | | 12.3 | 17 | 66.2 | 36.2 |
| Polars, through S3 | | 9.8 | | 71.4 | 59.3 |
| DuckDB | 12 of 47 MB | 35.4 | 82.6 | 180 | 162 |
| pandas | | 50 | 60.3 | 134 | 121 |
| Polars, through S3 | | 29.1 | | 122 | 119 |
| DuckDB | 150 of 0.33 MB | 15.4 | 120 | 312 | 238 |
| pandas | | 34.6 | 47.4 | 231 | 123 |
| Polars, through S3 | | 20.3 | | 134 | 121 |

## What remains

- `memory://` is the limit of any fsspec file system, and takes DuckDB 2.3 to 7.8 times as long as local files, because each call takes the GIL.
- The guess was that the adapters' inspection of stack frames was slow. With one thread, 604 native calls took 0.50 of 0.80 s, and the dispatch under 0.1 s.
- Each range read first asks a quorum for the record. A snapshot's reader could keep that record, and save about half of its messages. That was not built.

## The other interfaces

One round of `benchmarks/compare_interfaces.py` under the same conditions, in ms:

| get | 3 kB | 1.3 MB | 47 MB |
| --- | --- | --- | --- |
| C++ | 0.36 | 0.46 | 3.9 |
| Python, bytes | 0.36 | 0.44 | 7.1 |
| asyncio, bytes | 0.55 | 1.1 | 10.5 |
| fsspec, open file | 0.92 | 1.6 | 8.0 |
| Redis gateway, raw socket | 0.41 | 0.77 | 14.9 |
| S3 gateway, `http.client` | 0.61 | 0.96 | 80 |
| command line, to a file | 11 | 13.7 | 49 |

The 80 ms are mostly in `http.client`: a raw socket got 64 MiB from the same gateway in 28 ms. With servers on 4 cores, the S3 gateway moved 4.28 GB/s and MinIO 1.49.
