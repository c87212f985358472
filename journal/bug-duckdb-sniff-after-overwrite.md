# sniff_csv raises after a finished overwrite (open)

- **Found by:** independent tester (a model), Python. Release 0.3.0 does not have it.
- **Symptom:** A loop overwrote a file and ran `from sniff_csv(URL)`. About 42 of 60 queries raised `VersionChangedError`, and none with `read_csv`.
- **Cause:** That function globs on any of DuckDB's threads. The caller is at the same line as for its previous query, whose
  [binding](bug-duckdb-text-file-versions.md) therefore still applies to worker threads.
- **Why it stays:** A trace of DuckDB 1.5.1 shows `glob`, `open` and `size` on the worker. A worker also runs the `glob` of a query such as
  `from glob([...])`, and the `open` and `size` of another query's scan, which would swap columns if it got the new version. Those are the same calls.
- **Test:** `test_query_that_starts_on_a_worker_thread_is_not_bound_by_an_earlier_one`, expected to fail.
