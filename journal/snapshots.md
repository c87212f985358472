# Snapshots

## Problem

A library's write of several files has no commit. After a killed writer, the saved files read as a smaller dataset, and the [rules for lost files](dataset-losses.md) can only guess
from listings which files should exist. Most known issues about datasets have that cause.

## Decisions

The options that were not chosen were compared by argument, and not built.

| question | chosen | rejected |
| --- | --- | --- |
| Who enforces the manifest | `FetchListing` and `MissClassifier`, which recognize a snapshot by its key. So a plain URL and the S3 gateway are as safe as the returned file system. | Only the file system of `open_snapshot`: Polars and R cannot use it. |
| Where the files are | `NAME.snapshots/files-ID` | Below `NAME/`: a reader of that directory would silently get the rows of two snapshots. A leading dot or underscore: libraries skip such directories. |
| One key or two | A manifest for each id, and a small pointer | One manifest: a reader with a URL could not check the replaced snapshot. |
| Losses during the write | The empty manifest is written first, and its [stamp](reset-order.md) must follow every unnamed loss. | The age of the remaining files: a reset can destroy all the earlier ones. |
| Which writers are alive | A lease on a key without a value, which a C++ thread already renews | A TTL that the writer renews on its manifest: a paused writer would restore it after its files were freed, and publish the rest. |
| Readers in progress | The replaced snapshot stays for one more publication. | Readers hold leases: a token that only reads cannot, and a URL in another tool has no lifetime. A TTL for old files: no request changes one without the value. |

- Freeing deletes the manifest before the files, and the writer checks its manifest after its listing. So a listing that passes has missed no file, whatever the lease did.
- A writer can still be paused between that check and its publication. The snapshot is then published without files, and raises.
- A first version judged the losses from a listing of `files-ID` without a slash. That also reports the marker of `NAME.snapshots/`, so one evicted manifest would have failed every later publication.
- A sealed manifest never changes, so each process caches it. A listing within a snapshot then asks no node.
- A read compares the file's version with the manifest, because a late task of a distributed writer can overwrite a file after the publication.
- A name cannot contain `=`. DuckDB and Polars would add the column `day` with the value `1.snapshots`.

## What it costs

Each file that is written into a snapshot costs one more get, of its manifest. The default keeps two versions in memory until the older one is evicted.
