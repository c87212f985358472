# Dask collections that shared a file system lost their versions

- **Found by:** independent tester (a model), datasets
- **Symptom:** With `filesystem=fs`, an old collection applied its row groups to a new version.
- **Cause:** The file system had one planned version for each key, which a write or a second collection
  replaced.
- **Fix:** `checksum` puts a private file system into the collection's plan, from which its tasks take theirs.
- **Cost:** It depends on Dask's variable `dataset_info`; the test fails if that changes.
- **Test:** `test_dask_collections_that_share_a_filesystem_keep_their_own_versions` in
  `test_python_filesystem_writes.py`.
