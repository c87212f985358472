# A local cache turned a lost chunk into fill values

- **Found by:** independent tester (a model), datasets
- **Symptom:** Zarr read zeros through `simplecache::` and `filecache::`.
- **Cause:** They call `exists`, which is false for a lost file, and raise `FileNotFoundError`.
- **Fix:** `exists` raises `DataLostError` when they call it to open a file.
- **Cost:** None.
- **Test:** `test_lost_chunk_raises_through_a_local_cache` in `test_python_filesystem_losses.py`.
