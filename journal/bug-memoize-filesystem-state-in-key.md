# A function of a dataset in the cache never hit

- **Found by:** independent tester (a model), Python.
- **Symptom:** A call with `xarray.open_zarr("stripecache://...")` was computed in every process.
- **Cause:** The pickled state of the file system has the times and versions of its reads, and the key had that state.
- **Fix:** The key has only the file system's options. A Parquet dataset also changed on its first read, on any file system, because its fragments then list
  their row groups. A complete list now counts as none.
- **Test:** `test_reads_of_a_file_system_do_not_change_its_key`, `test_reads_of_an_arrow_dataset_in_the_cache_do_not_change_its_key`.
