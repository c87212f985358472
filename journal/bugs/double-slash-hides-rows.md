# A repeated slash hid a written file

- **Found by:** independent tester (a model), datasets
- **Symptom:** `sales//third.parquet` was saved, but readers of `sales` omitted it, and `rm` left it.
- **Cause:** Listings skip keys with an empty component, but writes accepted them. PyArrow also skips a
  directory named `.`.
- **Fix:** A write raises `ValueError` for an empty, `.` or `..` component. DuckDB's paths are normalized,
  because it adds the second slash itself. A recursive `rm` deletes such keys.
- **Since then:** empty and `.` components are removed instead: [dataset-regressions.md](dataset-regressions.md).
- **Rejected or failed:** Normalizing every path would make the files that are already stored under such keys
  unreachable.
- **Cost:** Programs that write such paths must remove the slash.
- **Test:** `test_path_that_no_reader_would_list_is_rejected` in `test_python_filesystem_paths.py`.
  `test_overwrite_removes_the_old_files` in `test_python_filesystem_duckdb.py`.
