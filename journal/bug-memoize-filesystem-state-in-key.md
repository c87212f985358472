# A function of a dataset in the cache never hit

- **Found by:** independent tester (a model), Python.
- **Symptom:** A call with `xarray.open_zarr("stripecache://...")` was computed in every process.
- **Cause:** The pickled state of the file system has the times and versions of its reads, and the key had that state.
- **Fix:** The key has only the file system's options. A Parquet dataset also changed on its first read, on any file system, because its fragments then list
  their row groups. The key now always has that list.
- **Regression:** A complete list first counted as none. A tester found that PyArrow pickles an empty subset the same way (`empty_subset_of_a_fragment`).
- **Cost:** The first key of a Parquet dataset object reads the footer of each of its files.
- **Test:** `test_reads_of_a_file_system_do_not_change_its_key`, `test_reads_of_an_arrow_dataset_in_the_cache_do_not_change_its_key`.
