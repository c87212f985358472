# A killed copy over a Zarr array mixed its versions

- **Found by:** independent tester (a model), Python, as a lead.
- **Symptom:** A `put` of 1,000 chunks over an existing array was killed. Four elements then read as `[2, 2, 1, 1]`, without an error. `cp` and `mv` share the code.
- **Cause:** Only [the next 128 targets](bulk-copy-leaves-incomplete-dataset.md) were lost, and the metadata was last. That hides a new array, but an old one kept its metadata.
- **Fix:** The metadata of every array and group above a marked file is marked too. Each directory's metadata now follows its own files, instead of
  all files, so the additional marks are bounded by the depth of the hierarchy.
- **Cost:** Up to five more sets for each enclosing directory and 64 files.
- **Tests:** `test_partial_copy_over_a_zarr_group_never_mixes_versions` and `test_copy_of_many_zarr_arrays_marks_a_bounded_number_of_files`.
