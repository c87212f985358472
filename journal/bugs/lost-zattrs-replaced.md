# A new Zarr member replaced its group's lost attributes

- **Found by:** independent tester (a model), Python.
- **Symptom:** In format 2, `.zattrs` of a group was lost. After `to_zarr(group=...)`, the group had no attributes, without an error.
- **Cause:** Zarr writes each parent's metadata unless it exists, and `exists` is false for a lost file.
- **Fix:** `exists` is true for a lost `.zattrs`. Format 3 reads `zarr.json` first, and already raised.
  Through `simplecache::`, both formats were affected, because its `exists` takes an error of `info` for absence. `info` now describes those lost files to it.
- **Cost:** Two more lookups for `exists` of an absent `.zattrs`.
- **Test:** `test_new_zarr_member_keeps_the_attributes_of_its_group_lost` and `test_new_member_of_a_cached_zarr_group_keeps_its_attributes_lost`.
