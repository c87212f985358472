# AsyncClient.memoize deadlocked with DuckDB's default connection

- **Found by:** a trial of the leads of an independent tester (a model), memoize.
- **Symptom:** Concurrent coroutines that queried a frame through `duckdb.sql` hung, also in 0.3.0, or raised
  `InvalidInputException`.
- **Cause:** The key and the catalog were read on other threads while the event loop ran a query in the same
  session. DuckDB binds a query with the GIL held, and a scan of a frame needs the GIL while it holds the
  session's lock.
- **Fix:** The session is used only on the thread that would run the function, and under the locks that the
  function references.
- **Cost:** Such a coroutine's key blocks the event loop, and a hit waits for those locks.
- **Test:** `test_async_client_uses_the_duckdb_session_only_on_the_thread_of_the_function` and
  `test_key_holds_the_lock_that_guards_the_duckdb_session`.
