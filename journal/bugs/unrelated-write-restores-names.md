# An unrelated write made a rewritten dataset raise

- **Found by:** independent tester (a model), datasets
- **Symptom:** After a reset, another process deleted and rewrote `team/sales`. The first writer then wrote
  `team/notes.txt`, and `team/sales` raised.
- **Cause:** A writer restored the names of all its lost files below any common directory.
- **Fix:** It restores those that a reader may take for the same dataset: the same directory, Zarr hierarchy
  or Hive table, or else the same extension. The others wait for a write to their own dataset.
- **Cost:** The error remains for a write that may belong to the dataset, because a prefix delete leaves no
  record that would tell it from an append.
- **Test:** `test_writer_that_continues_after_a_restart_leaves_no_smaller_dataset` in
  `test_python_filesystem_losses.py`.
