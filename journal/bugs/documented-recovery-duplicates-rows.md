# The documented recovery of a dataset doubled its rows

- **Found by:** independent tester (a model), Python.
- **Symptom:** Two processes ran the example of `docs/datasets.md` at once. Every later reader got each row twice.
- **Cause:** Both deleted the dataset before they computed it, and PyArrow gave each write its own file names.
- **Fix:** The example passes `basename_template`, so both writers set the same keys. The file system cannot do this itself, because
  the old example makes the same calls as two appends.
- **Test:** `test_concurrent_runs_of_the_documented_recovery_store_each_row_once`.
