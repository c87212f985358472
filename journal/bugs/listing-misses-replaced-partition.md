# A reader missed a partition that was being replaced

- **Found by:** independent tester (a model), datasets
- **Symptom:** During a `delete_matching` write, a read returned the other partitions without an error.
  With a writer process that replaced two partitions for 30 s, 7 of 57 successful reads lacked one; with the fix, 0 of 17.
- **Cause:** A listing asked the new file's group before its set, and the old file's group after its delete.
- **Fix:** Listings also return tombstones, and are repeated until none is new. After three repetitions the removed
  files stay in the result, so that reading them raises. A file that is new in the last listing has its marker looked
  up, so old and new rows never appear together. A recursive `cp` also skipped a listed file that had disappeared; it
  now raises.
- **Rejected or failed:** Comparing only the names of two listings: both miss a partition that is replaced during
  each.
- **Cost:** Each `ls`, `find`, `glob` and `walk` that finds a record takes two listings, and up to four during
  deletes. Tombstones are kept for at least 2.5 s, so a slower listing can still miss a partition that is replaced
  twice meanwhile.
- **Test:** `test_concurrent_reader_of_a_replacement_gets_each_partition_once_or_raises` in
  `test_python_filesystem_writes.py`; `test_recursive_copy_raises_if_a_listed_file_disappears` in
  `test_python_filesystem_paths.py`.
