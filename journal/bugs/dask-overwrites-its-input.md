# Dask deleted the dataset that it was about to read

- **Found by:** independent tester (a model), Python.
- **Symptom:** `read_parquet(url).assign(b=1).to_parquet(url, overwrite=True)` deleted every file and raised `FileNotFoundError`. On disk, Dask refuses.
- **Cause:** Dask's check compares the input's URL with an output path that has no protocol.
- **Fix:** `rm` repeats the check for that caller, and raises `ValueError` if both are in the same cluster.
- **Cost:** None.
- **Test:** `test_dask_does_not_overwrite_the_dataset_that_it_reads`.
