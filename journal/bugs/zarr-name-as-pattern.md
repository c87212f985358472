# Deletes took a Zarr name for a pattern

- **Found by:** independent tester (a model), datasets
- **Symptom:** Writing the store `run[1]` deleted `run1`, and a variable `temp [K]` kept stale chunks.
- **Cause:** `rm` expanded every path as a glob. So did `cp`, `mv`, `cat`, `get` and `put`.
- **Fix:** An existing path is literal. Paths from Zarr, PyArrow, Dask, DuckDB and fsspec's mapping are
  literal even if absent. Zarr calls from a worker thread without a frame of its own, so
  `AsyncFileSystemWrapper` gets a literal `rm` when it looks the method up.
- **Cost:** A pattern costs a lookup of its literal path. `_rm` of the wrapper raises `FileNotFoundError` for
  a pattern.
- **Test:** `test_zarr_name_is_no_pattern` and `test_existing_path_is_no_pattern` in
  `test_python_filesystem_paths.py`.
