# A compressed blob COPY stored the data of the previous statement

- **Found by:** independent tester (a model), datasets
- **Symptom:** `COPY ... TO 'a.gz' (FORMAT blob)` raised `FileNotFoundError` the first time, and later stored the
  preceding statement's data.
- **Cause:** The move took the data that a finalizer had last left on its thread. The blob writer is released only
  after the move.
- **Fix:** Each write records its stream for its thread, and the move takes that stream. No finalizer takes part.
- **Cost:** None.
- **Test:** `test_compressed_blob_has_the_data_of_its_own_statement` in `test_python_filesystem_duckdb.py`.
