# Threads with DuckDB cursors raised in memoize

- **Found by:** independent tester (a model), memoize.
- **Symptom:** Memoized functions that used `duckdb.cursor()` on several threads raised `InvalidInputException`.
- **Cause:** Each thread read the catalog through the one default session.
- **Fix:** Code that only opens cursors is checked through a cursor. The catalog reads of the default session
  hold a lock.
- **Test:** `test_function_with_a_duckdb_cursor_leaves_the_default_session_alone`.
