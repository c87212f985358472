# A failed set emptied a partition

- **Found by:** independent tester (a model), datasets
- **Symptom:** A `delete_matching` write whose set was refused left a dataset without that partition, which
  read without an error.
- **Cause:** The old files were deleted before the set. Those in subdirectories were deleted even before the
  file was written.
- **Fix:** The set comes first. A lost marker file covers the time in which both versions exist, so a failed
  delete or a killed writer leaves a partition that raises. A later file of the partition whose set fails is
  marked as lost.
- **Cost:** One more set and delete for each partition with old files of other names. A concurrent reader can
  get `DataLostError` instead of a dataset without the partition. If deletes fail, the partition raises
  instead of keeping its old rows.
- **Test:** `test_failed_replacement_of_partitions_raises_and_keeps_their_rows` and
  `test_replacement_that_cannot_delete_the_old_files_raises_until_it_is_repeated` in
  `test_python_filesystem_writes.py`.
