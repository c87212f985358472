# A killed recursive rm left a readable part of a dataset

- **Found by:** independent tester (a model), datasets
- **Symptom:** After the kill, readers returned the remaining rows without an error.
  Of 8 kills, 7 left such a part; with the fix, none.
- **Cause:** Only the last key was marked as lost. A reader skips it if it has another extension, or is in another
  partition or dataset.
- **Fix:** `rm` of a directory or pattern, and `mv`, mark every file before the first delete. For a pattern and `mv`, a
  [later fix](bulk-copy-leaves-incomplete-dataset.md) limits their number.
- **Cost:** One set for each file. A cache that refuses sets deletes without the marks.
- **Test:** `test_partly_deleted_directory_raises` in `test_python_filesystem_paths.py`.
