# A Dask collection with _metadata was bound to no version

- **Found by:** independent tester (a model), datasets
- **Symptom:** After an overwrite, the old collection returned 1,000 of the 2,000 new rows.
- **Cause:** Versions were recorded in `checksum`, which Dask calls only for `_metadata` if that exists.
- **Fix:** That call binds every file of the plan, and then checks that `_metadata` is the version that was
  read.
- **The same mistake elsewhere:** PyArrow's `parquet_dataset` applied the footers in `_metadata` to newer files.
  Its first read of a file now checks that `_metadata` is unchanged
  (`test_pyarrow_dataset_from_a_metadata_file_is_bound_to_its_version`).
- **Cost:** One lookup for each file at planning.
- **Test:** `test_dask_collection_with_a_metadata_file_is_bound_to_its_versions` in
  `test_python_filesystem_writes.py`.
