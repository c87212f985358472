# A subclass or wrapper hid the calling library

- **Found by:** independent tester (a model), datasets; the other cases in a review of `_callers.py`
- **Symptom:** Through `DirFileSystem`, DuckDB's compressed `COPY` saved nothing. Through a subclass, a PyArrow
  dataset applied its footer to a newer version, a local cache took a lost file for an absent one, and a mapping
  deleted `run1` for the name `run[1]`.
- **Cause:** Each check looked only at the nearest frame, or at the name of its class.
- **Fix:** The checks skip the methods of other file systems, and find a handler by its type. DuckDB has no Python
  frame, so a call through a wrapper is DuckDB's if its library is on the native stack.
- **Cost:** A walk of the native stack for each call through a wrapper, if DuckDB is imported.
- **Test:** `test_python_filesystem_wrappers.py`.

## Open

Both have a strict expected failure in the same file.

| case | why it stays |
| --- | --- |
| A wrapper forwards its calls on another thread, and a PyArrow dataset applies its footer to a version whose footer a second reader has read. | The old dataset and the second reader then make the same call: open, and read a range. Nothing identifies the reader, so rejecting one rejects both, for good. |
| A `delete_matching` write through a wrapper of another class fails, and the old partition is gone, as on disk. | Such a wrapper may upload after `write_dataset` has returned, when no deferred delete is left to run. The old rows would stay silently, as they did for `simplecache` in a transaction. |

**Failed attempts:**

- The file system's shared guard kept the first version of each footer, as a handler's does. A new `read_table` through the wrapper then
  raised after an overwrite, without any older dataset. Test: `test_pyarrow_dataset_never_applies_its_footer_to_another_version[threaded proxy]`.
- Deferring the deletes behind every wrapper made `test_failed_replacement_keeps_the_old_rows[proxy]` pass, but a wrapper that uploads later
  got the rows of both writes (`test_replacement_in_a_transaction_of_a_local_cache_deletes_the_old_rows`).
