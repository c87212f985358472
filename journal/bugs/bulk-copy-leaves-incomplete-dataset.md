# A successful bulk copy left a dataset that raised

- **Found by:** independent tester (a model), datasets. Release 0.3.0 does not have it.
- **Symptom:** After `put`, `cp` or `mv` of 12,000 files, every value existed, but `find`, `glob` and `ls` raised
  `DataLostError` until the target was deleted.
- **Cause:** All targets were marked as lost first. Checkpoints moved their names to the loss table, which overflowed
  into directory markers. Each further dropped name restarts a marker's sum of rewrites, so the sets never ended it.
- **Fix:** Only the next files, up to 128, are marked, and the marks are renewed between files before a checkpoint can
  move them. Files are written in key order, so a partly written directory contains the next one. Zarr metadata is
  last, because Zarr takes an absent chunk for the fill value. The deletes of `mv` and of a pattern do the same in
  reverse. A recursive `rm` still marks every file, because its prefix delete ends the markers.
- **Cost:** Up to 128 more sets every 1.25 s, in at most half of the time. After a failure with more than 128 files, a pattern that matches none of
  the marked ones can return a part of its files, as every reader did in 0.3.0. The marks can still become names while
  one file takes more than 1.25 s, and markers if other losses displace them before it ends.
- **Test:** `test_bulk_operation_marks_a_bounded_number_of_files` in `test_python_filesystem_paths.py`, and the three
  tests after it.
