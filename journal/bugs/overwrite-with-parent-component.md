# An overwrite of a path with .. deleted its files and then raised

- **Found by:** independent tester (a model), Python, as a lead.
- **Symptom:** Zarr's `mode="w"` and Dask's `overwrite=True` deleted the keys that were stored under `b/../a`, and raised `ValueError`. The files of `a` stayed.
- **Cause:** Only the writes [rejected the path](dataset-regressions.md), and both libraries delete first.
- **Fix:** Their recursive deletes raise for it too.
- **Cost:** Zarr cannot delete a member of such a group. `rm` and `delete_prefix` can.
- **Test:** `test_overwrite_of_a_path_with_a_parent_component_deletes_nothing`.
