# Which dataset and gateway limits remain

## Problem

Ten rows of the known issues about datasets and the Redis gateway gave a wrong answer or a loss. Five said "as on disk", without a test. A row may remain only if no
design avoids it, or if the same library does the same on a local disk.

## Results

Each dataset row was run on a local disk, with PyArrow 25.0.0, DuckDB 1.5.1 and fsspec 2026.9.0. `test_python_local_disk.py` keeps those runs, and fails when a library improves.

| row | on a local disk |
| --- | --- |
| An append after the loss of all files | Starts a new dataset. |
| Part of a partition, or of a dataset | PyArrow and DuckDB leave the finished files readable. |
| A listing lacks a partition | A read during one `delete_matching` write lacks it, and a walk misses a file that is moved once. The cache needs two such changes and a slow listing. |
| A failed `OVERWRITE` or `delete_matching` | The old files are gone. |
| A CSV relation after an overwrite | Returns the other column. |
| An old footer | A dataset returned 40,000 rows of a new file that had 60,000. |

For the closed Redis client, a script acted as a proxy that delays a write and its close. Valkey 9.1.0 ran that write after a later one.

## Designs that were considered

These were compared by reasoning, and none was built.

| row | design | why not |
| --- | --- | --- |
| A listing lacks a partition | Nodes keep tombstones for the slowest reader | A paused reader would hold back every checkpoint. |
| The same | Raise whenever a listing takes 2.5 s | Every large dataset would fail on a slow link. |
| An old footer through a threaded wrapper | Refuse a range read that follows no read of the footer through the same open file | PyArrow's own scans read that way, also when the footer is current. |
| Predis's empty status | Reply to `SET` with a bulk string, whose start no client takes for a status | The protocol defines a status reply, and a client that checks the type would fail every write. |
| The same | Commit first, and undo the write if the reply is not acknowledged | Readers would see the value meanwhile, and the later value's chunks could be gone. |

The adapters that inspect their callers, and the gateway's detection of closed clients, are frozen. Each added case has needed further fixes, as the entries under `bugs/` show.

## Wrong guesses

- The slow listing and the old footer were not marked "as on disk", and seemed to need a fix. Both are easier to trigger on a disk.
- A first test made PyArrow's second partition fail with `max_open_files=1`. `write_dataset` then hung on the local disk, so the test uses a failing source.
