# A shorter Parquet version was reported as corrupt

- **Found by:** independent tester (a model), datasets
- **Symptom:** A PyArrow dataset raised `Invalid column metadata` instead of `VersionChangedError`.
- **Cause:** PyArrow compares its cached footer with the file's size before any read, so no guard ran.
- **Fix:** The open raises if the handler has read the footer of a longer version, and has discovered no
  dataset since.
- **Rejected or failed:** A scan cannot be recognized by its thread: with a cached footer, it opens the file
  on the caller's.
- **Cost:** None.
- **Test:** `test_pyarrow_dataset_reports_a_shorter_version_as_changed` in `test_python_filesystem_writes.py`.
