# A failed copy left a smaller dataset

- **Found by:** independent tester (a model), datasets
- **Symptom:** A recursive `cp` evicted its own sources and raised. The target read 70% of the rows without an
  error. `put`, and the deletes of `mv` and `rm`, had the same fault.
- **Cause:** Nothing recorded the files that were still to come.
- **Fix:** All targets are marked as lost before the first copy. The last file of a recursive delete is marked
  before the first delete. A [later fix](bulk-copy-leaves-incomplete-dataset.md) limits their number. Marking only after a failure would not cover an outage or a killed process.
- **Cost:** One more set for each target. A copy of several files that fails has already replaced the old
  targets.
- **Test:** `test_partial_copy_raises_until_it_is_repeated` and `test_partly_deleted_directory_raises` in
  `test_python_filesystem_paths.py`.
