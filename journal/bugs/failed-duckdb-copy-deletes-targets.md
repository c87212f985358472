# A failed DuckDB COPY deleted its targets

- **Found by:** review of the documents
- **Symptom:** A failed `COPY` without a temporary file removed the old file, although nothing had replaced
  it.
- **Cause:** DuckDB removes the files that it has opened, which on disk it has already truncated.
- **Fix:** Its cleanup keeps an old file that was not replaced, and marks a replaced one as lost. Its delete
  before the move of a temporary file is skipped.
- **Cost:** One lookup for each file that DuckDB writes. Callers are still recognized by their frames, because
  fsspec's interface does not name them. Destructive decisions now need positive evidence, and the tests run
  each library.
- **Test:** `test_failed_copy_keeps_the_files_that_it_has_not_replaced` in `test_python_filesystem_duckdb.py`.
