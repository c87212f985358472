# DuckDB served cached ranges of a replaced file

- **Found by:** independent tester (a model), datasets
- **Symptom:** Two versions of a Parquet file were written in one second. A later query returned a column of
  each.
- **Cause:** DuckDB truncates `modified` to seconds, and trusts its file cache if that value is unchanged and
  10 s old.
- **Fix:** For DuckDB, each new version of a key reports a later second than any that the process has reported
  for it.
- **Cost:** `last_modified` in DuckDB can be late by a second for each rapid overwrite. One dictionary entry
  for each file read.
- **Test:** `test_versions_of_one_second_have_different_modification_times` in
  `test_python_filesystem_duckdb.py`.
