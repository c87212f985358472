# A failed replacement leaves a part of a partition (open)

- **Found by:** independent tester (a model), datasets
- **Symptom:** A `delete_matching` writer with `max_rows_per_file` was killed after two of a partition's ten files. pandas
  returned 200 of 1,000 rows, as it would on disk.
- **Cause:** The old files and the partition's lost file are deleted when the first new file is saved.
- **Why the file system cannot fix it:** PyArrow makes no call after a partition's last file, or at the end of
  `write_dataset`. So a complete write of two files and a killed write of ten can make the same calls. A state that raises
  after the second would also raise after the first.
- **Failed attempt:** A wrapper around PyArrow's internal `_filesystemdataset_write` learned the end, and kept a lost file in the dataset from the first set until then.
  Readers of an untouched partition then raised during a successful write. For a new dataset, a concurrent reader raised and deleted it, as the manual advises,
  so the successful writer left 9 of its 12 rows readable. Without the wrapper, that reader got 3 rows, and all 12 were stored.
- **Test:** `test_replacement_that_fails_after_its_first_file_raises_or_keeps_the_old_rows` in
  `test_python_filesystem_writes.py`, expected to fail.

A second tester showed the same for a new dataset: after a killed `to_parquet`, pandas returned 3 of 365 partitions. A reader during the
write also gets a part. The same argument applies. `test_new_dataset_whose_second_file_fails_is_not_readable` is expected to fail.
