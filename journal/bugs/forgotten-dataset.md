# A wholly lost dataset is forgotten (open)

- **Found by:** review of the documents.
- **Symptom:** all files of a dataset are lost, and either every node that knew them has lost its memory, or its
  marker was merged with those of many similar directories. Another process appends. Readers get only the new rows.
- **Test:** `test_append_by_another_process_after_a_restart_raises` and
  `test_append_to_a_directory_whose_marker_was_merged_raises` in `test_python_filesystem_losses.py`, expected to fail.

## Why the cache cannot fix a total memory loss

Take two histories: in one, directory D had files, and in the other it never existed. After a memory loss of all
nodes their states are equal, because no key is written to disk. An append and a first write are the same calls: pandas
and PyArrow only open a new file. So the read that must raise in the first history also raises in the second, which
would make every new dataset unreadable after any restart, until its writer deletes the directory.

## Merged markers

A merged marker applies only to a directory with a file older than the loss, and an append has none. A table of b bits
has at most 2^b states, and the sets of lost directories are unbounded, so two sets share a state. A directory in only
one of them is either forgotten, or raises although it is new.

**Failed attempt:** commit 1b30c08 applied the marker to each directory that it covers and that has a file, unless a
later prefix delete was recorded. An independent tester (a model, datasets) let 12,000 directories `jobs/UUID/` expire,
and then wrote and read new ones:

| job | failures of 10, with the attempt | in release 0.3.0 |
| --- | --- | --- |
| pandas with `delete_matching`; Dask with `overwrite=True`; DuckDB with `OVERWRITE` | 10 each | 0 each |
| a sparse Zarr array | 6 | 0 |
| `delete_prefix` before the write, and a read after 450 unrelated prefix deletes, which displace its record | 10 | not reported |

That breaks normal use, so the rule was removed. `test_new_directory_among_merged_markers_is_readable` covers it. The
records of prefix deletes stay, for [another bug](false-data-lost-error.md). A pattern for several such
directories [raises](pattern-omits-lost-partitions.md).

## Rejected options

| option | why not |
| --- | --- |
| Save directory names on the controller or on disk | A durable, unbounded index, and a synchronous write for each new directory. |
| A Bloom filter of lost directories | It fills up, after which every new directory raises. It does not survive a restart. |
| Require a delete or `mkdir` before the first write | Libraries call `mkdir` before appends too, and no delete before a first write. |

The writer that outlives its own files is covered: see [dataset-losses.md](../dataset-losses.md). A job that appends
can check that the dataset exists first.
