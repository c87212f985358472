# DuckDB's OVERWRITE kept the old rows

- **Found by:** independent tester (a model), datasets
- **Symptom:** A second `COPY ... (OVERWRITE)` left the files of the first, or raised for a doubled path.
- **Cause:** DuckDB appends each name from `ls` to the directory, but fsspec returns full paths. The doubled
  paths did not exist, so nothing was deleted.
- **Fix:** DuckDB's `ls` returns base names.
- **Cost:** None.
- **Test:** `test_overwrite_removes_the_old_files` in `test_python_filesystem_duckdb.py`.
