# A function of a dataset in the cache never hit (partly open)

- **Found by:** independent tester (a model), Python.
- **Symptom:** A call with `xarray.open_zarr("stripecache://...")` was computed in every process.
- **Cause:** The pickled state of the file system has the times and versions of its reads, and the key had that state.
- **Fix:** The key has only the file system's options.
- **Open:** A call that receives an unread Parquet fragment, on any file system, is not stored. PyArrow pickles it like an empty subset, and reveals its row groups only by caching the footer.
- **Failed attempts:** Independent testers (models) got a wrong result from each.
  - A complete list of row groups counted as none. An empty subset then had the key of the whole file (`empty_subset_of_a_fragment`).
  - The key read each footer. The caller's dataset then omitted the row groups of a later rewrite (`test_key_does_not_read_the_footers_of_a_parquet_dataset`).
- **Test:** `test_reads_of_a_file_system_do_not_change_its_key`, `test_reads_of_an_arrow_dataset_in_the_cache_do_not_change_its_key`, whose case `parquet` is expected to fail.
