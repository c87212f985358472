# Datasets that lose parts

## Problem

Each file of a dataset is evicted on its own, and a checkpoint drops its tombstone within about 20 s. A
listing then showed a smaller dataset, and pandas, PyArrow, Dask and DuckDB returned a tenth of the rows. Zarr
never lists: it takes `FileNotFoundError` for an empty chunk, and returned zeros even while nodes were only paused.

## Options

Only the last was built. The others were rejected by argument.

| option | for | against |
| --- | --- | --- |
| A manifest for each directory, written by the file system | Exact, also after a reset. A missing manifest can be an error. | Each file costs a lease, a get and a set for each new ancestor. It misses the files of 0.2.0 and of `set`, and takes `delete` for a loss. |
| A second key for each file, exempt from eviction | Survives the reset of one group. | Two sets for each file, and unbounded memory. |
| Evict whole datasets | No state. | No node knows where a dataset begins, and removal across groups is not atomic. |
| Keep eviction tombstones as records | Transfer and reload come free. | Every checkpoint collects them again, and dropping one locally changes the digest and the floor rules. |
| A loss table for each group | Simple paging. | A group has 1/1,024 of a directory, so a directory marker saves nothing, and a small node has room for a few entries per group. |
| A loss table for each node, outside the protocol | Writes cost nothing, and every writer and deleter is covered. It also has the miss reason of any recent key. | Inexact once it is full. |

## When the table is full

A marker has no names, so nothing can remove it key by key, and a replicated "clear" would need its own
tombstones. It has a time instead, and applies only to a directory that still has a file older than that
time. Deleting or rewriting a dataset thus ends the error without any message. A reset is the same marker
with an empty prefix.

- The time is when the name is dropped. With the lost value's version, every remaining file would be newer,
  because the oldest is usually evicted first. With the time of the loss, a dataset whose other files were
  appended after it raised at first, and became readable when the name was dropped.
- Moving the oldest marker to its parent directory reaches the root at once, which affects every old dataset.
- Merging the two markers with the longest common prefix merges `warehouse/sales/2025/` with `…/2027/`
  before any two of a million `tmp/<uuid>/`. The table instead divides its budget among the branches of the
  prefix tree, and merges only the older half of its markers.

- Plain prefixes made 100,000 losses under `HEX/` and `userN/HEX/` cover `data/`, `features/` and `user7/sales/`
  in a table of 64 KiB. A marker now has each component's length before the component, and covers none of them.
- A query that visits too many markers answers with the node's latest loss, which never stops advancing. At
  1,024 that made a rewritten dataset of three years of days unreadable. The limit is now 8,192.

An intact old dataset among merged siblings, or after a reset, still raises a false error.

## A writer that outlives its files

After a restart of all nodes, a writer's later files looked like a new dataset.

| option | result |
| --- | --- |
| Fail the later write | An unrelated file in the same directory would fail too. |
| Date each file with its writer's first write | A complete rewrite by that writer would stay unreadable. |
| The writer restores the names (built) | The same state as after eviction, which every reader sees and any rewrite or delete ends. |

The record belongs to the process, because pandas creates a file system for each call. A write that ends over
50 ms after the previous one began looks that one up, in one round trip. A name is restored as a value with a
TTL of 1 ns under a lease, so it replaces no concurrent write. If no process that wrote before the loss writes
after it, nothing distinguishes an append from a new dataset. That needs durable state for each dataset.

## One version across several opens

Traces of one Parquet read: PyArrow reads the footer, closes the file, and opens it again for the data.
DuckDB keeps the first file open, and opens another for each thread. Neither calls `close`.

- Binding a file system to the first version that it sees makes a long-lived one useless after an overwrite.
  It is right only for the instances that Dask creates for one collection.
- Comparing with the last footer read fails when a second reader has read the new footer in between. So
  each PyArrow handler has its own record, and a footer counts for as long as its file is open.
- The first version of that rule made DuckDB fail after every overwrite: a reference cycle in fsspec's file
  object kept its files open until a garbage collection.
- Treating every suffix read of `cat_file` as an index made `fsspec.parquet` fail for good after one
  overwrite. That rule now applies only below Zarr metadata that the file system has accessed.

fsspec does not identify the reader of a range, so readers that shared a Zarr store or a `PyFileSystem`
replaced each other's record. Zarr decodes an index without a copy, so an index now counts until its `bytes`
object is freed. PyArrow parses a footer in C++, where its lifetime is invisible, so it counts for the
lifetime of the handler.

## Write speed

`to_parquet` of 365 partitions of 10,000 rows, in seconds, on 32 cores with a load average of 18 to 26.
Each column is one process, and each cell a median of 3 or 5.

| target | Python `write` | native `write` | again | again |
| --- | --- | --- | --- | --- |
| local disk | 0.31 | 0.31 | 0.32 | 0.32 |
| `io.BytesIO` through PyArrow's fsspec handler | | 0.50 | 0.64 | 0.57 |
| our file, without its set | 0.95 | 0.53 | | |
| our file | 1.11 | 0.73 | 1.06 | 0.90 |
| the same, keeping the thread states of PyArrow's threads | | 0.60 | 0.95 | 0.82 |

PyArrow takes the GIL for each of about 25 writes to a file, so any fsspec file costs 1.6 to 2 times local
disk here. The writer is now an `io.BufferedWriter`, at the cost of one copy of large `bytes` objects. Keeping
thread states with an unmatched `PyGILState_Ensure` leaks them, and was not adopted. 32 I/O threads instead of 8
gained between -4% and 12%.

The target of twice local disk is missed. `benchmarks/partitioned_dataset.py --rounds 3` gave these ratios, at a load average of 18:

| ratio to local disk | defaults | `--keys 20000 --rows 40000` |
| --- | --- | --- |
| pandas: write | 3.08 | 2.63 |
| pandas: replace each partition | 5.34 | 3.56 |
| DuckDB: write | 2.27 | 1.98 |
| pandas: read one partition | 3.56 (63 ms) | 2.94 |
| glob, against one listing | 1.31 | 1.26 |
