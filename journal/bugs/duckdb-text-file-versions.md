# DuckDB swapped CSV columns during an overwrite

- **Found by:** independent tester (a model), datasets
- **Symptom:** With `union_by_name`, rows of a new version had the column order of the old one. JSON was
  reported as malformed.
- **Cause:** DuckDB opens a text file once to detect its format and again to scan it, and asks for its size by
  path. Only Parquet footers were guarded.
- **Fix:** Each query starts with a `glob`, after which its `open`, `size` and `modified` require the first
  version that it has seen. A worker thread checks the latest query and each one whose thread is still inside
  its call.
- **Cost:** Concurrent queries on one file system can raise `VersionChangedError` for each other's version. A
  query that names a file twice is bound from the second time on.
- **Open:** a relation from the Python function `read_csv` keeps the detected columns. Its execution makes the
  same calls as a new query, so the file system cannot reject one and serve the other
  (`test_csv_relation_never_applies_its_columns_to_another_version`, expected to fail). A trace of DuckDB 1.5.1
  shows `glob`, `open` and `size` for both the old relation and a new query with explicit `columns`, which must get
  the new version. The header cannot decide either, because only DuckDB knows the columns that it will apply.
- **Test:** `test_overwrite_at_any_point_never_swaps_csv_columns` in `test_python_filesystem_duckdb.py`.
