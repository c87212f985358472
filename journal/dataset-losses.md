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

A marker has no names, so nothing can remove it key by key. It has a time instead. At first it applied only
to a directory that still had a file older than that time, which remains the rule for a marker above the
directory. A reset is such a marker with an empty prefix.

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
TTL of 1 ns under a lease, so it replaces no concurrent write.

## An append by another process

With every file and name gone, an append had no older file beside it, and readers got only the new rows.

| option | result |
| --- | --- |
| Every marker applies until a delete | A merged marker or a reset would make each new directory unreadable. |
| A key that records the directory's last delete | It can be evicted, and then a live dataset raises. |
| A marker within the directory applies until a delete or an exact rewrite (built) | It is never false when it arises. A marker that was merged above the directory keeps the old rule. |

- The earlier guess was that removing a marker needs tombstones. It needs a count: every member learns of a
  loss, and at most S - 1 miss a prefix delete, so a marker counts only if S replies do not exclude it. New members
  copy a stale marker, however, so replacing S members can bring a false error back, until the next delete.
- A rewrite is recognized by the sum of the key hashes. One sum, with writes subtracted, would cancel an
  appended key against its later loss. There are two, and each loss clears that of the writes. At first a merge
  cleared it for the markers that it left unchanged too, which failed the rewrite test in 1 of 8 runs.
- A reset discarded names that the survivors had. They now keep them, as does a node that has inherited only
  chunks, and send them to all members, because a quorum can miss all six survivors. After a crash of all
  16 nodes with 150,000 keys, a dataset raised before and after an append, and a new one was readable.

## False errors after a reset

A group that waited for its last members was reset late, and every file that other groups had accepted
meanwhile was older than that. A reset is now dated by the restart of the S-th old member, after which no write
had a quorum.

- Wrong guess: that a set which waits for the reset has an earlier creation time. It takes that time at its commit.
- Letting each member report its own start, and the reader take the S-th, fails for the very groups that were
  late: a quorum can have four late members and only six early ones. Each node now notes when it learns of restarts.

An older, intact dataset still raises. The survivors cannot prove that they saw every write, and the lost group
could have held a file of any directory. Only a second record of each file in another group would tell, at the
cost of a second set.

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

## Silent results that a second review found

| case | result | now |
| --- | --- | --- |
| `cat(on_error="omit")`, which fsspec's mapping uses | lost files omitted | raises |
| `cp` of an incomplete dataset | raised, but left a smaller valid copy | checks all sources first |
| a failed write with `delete_matching` | the old partition was gone | deletes when the first new file is complete |
| Dask's `to_csv(single_file=True)` | raised, but left the first partition as the file | raises before it writes |
| a compressed or buffered PyArrow stream, closed by its C++ destructor | a shorter valid file | discarded if the caller's instruction only releases a reference |

The last check misses a destructor that the cycle collector runs. A `gc.callbacks` entry would see it, but
could swallow a `KeyboardInterrupt` in any program that imports the file system.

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

### Second attempt

Calls for 365 partitions, counted with wrappers around the native client:

| writer | sets | deletes | listings of the cluster | other lookups |
| --- | --- | --- | --- | --- |
| pandas | 365, on 8 threads | 0 | 0 | 0 |
| pandas, replacing | 365, on 8 threads | 365, on 1 thread (now 8) | 2 | 3 |
| DuckDB | 382, one at a time | 0 | 6 | 25 |

pandas makes 9,076 writes and 11,000 to 17,000 voluntary context switches, against 500 on disk. On a busy machine, a set of
one byte took 1.4 ms and one of 393 KB 2.1 ms, nearly all of it CPU time in the client, with or without compression.
DuckDB's sets alone thus take longer than its whole write to disk.

`ValueParts` replaced `io.BufferedWriter`, and keeps large `bytes` objects instead of copying them twice. Ratios
to local disk in three alternating runs on an idle machine:

| writer | `599b309` | `3d61412` |
| --- | --- | --- |
| pandas | 4.42 to 4.50 | 3.71 to 4.05 |
| pandas, replacing | 4.52 to 4.91 | 4.99 to 5.04 |
| DuckDB | 2.97 to 3.12 | 3.16 to 3.28 |

Overlapping the deletes gained nothing; it stays because a failed write keeps the old partition. The cause of
the slightly higher ratios in the last two rows is unknown. The later benchmark also runs `memory://` in its process.

Rejected by argument, because each weakens a guarantee:

- A `BufferedOutputStream` around the file would take the GIL once, but its destructor closes a partial file.
- Sets that continue after `close` would overlap DuckDB's files, but `COPY` could then succeed without them.
