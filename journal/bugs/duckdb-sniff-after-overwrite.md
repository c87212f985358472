# sniff_csv raises after a finished overwrite (open)

- **Found by:** independent tester (a model), Python. Release 0.3.0 does not have it.
- **Symptom:** A loop overwrote a file and ran `from sniff_csv(URL)`. About 42 of 60 queries raised `VersionChangedError`, and none with `read_csv`.
- **Cause:** That function globs on any of DuckDB's threads. The caller is at the same line as for its previous query, whose
  [binding](duckdb-text-file-versions.md) therefore still applies to worker threads.
- **Partial fix:** If every other Python thread is waiting in the standard library, a worker's `glob` belongs to the remaining one, and starts its new query.
  The loop then had no error in 60 queries.
- **Why the rest stays:** With a second possible caller, as in a Jupyter kernel, the `glob` could be that of its query `from glob([...])`. The following `open`
  and `size` would then be those of the first thread's scan, which would swap columns if it got the new version. A trace of DuckDB 1.5.1 shows the same calls for both.
- **Test:** `test_query_that_starts_on_a_worker_thread_is_not_bound_by_an_earlier_one`. Its case with a second caller is expected to fail.
