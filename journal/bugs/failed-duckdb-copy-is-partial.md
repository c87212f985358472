# A failed DuckDB COPY leaves a part of a dataset (open)

- **Found by:** review of the documents.
- **Symptom:** As on disk, a failed `COPY ... (OVERWRITE)` has deleted the old files, and a partitioned `COPY` that loses the cache
  or is killed leaves its completed files, which read without an error.
- **Cause:** DuckDB makes no call after it closes its last file.
- **Failed attempt:** Each new file was lost from its `open` until its `close`. The partial dataset then raised, but so did the readers of an intact one
  during every successful `APPEND`, and the documented response to `DataLostError` deletes the dataset.
- **Why `OVERWRITE` cannot defer its deletes:** One without rows must delete the old files, and one that is killed before its first file
  has made the same calls.
- **Test:** `test_failed_overwrite_keeps_the_old_files` and
  `test_copy_that_loses_the_cache_after_its_first_file_leaves_no_partial_dataset`, expected to fail.
