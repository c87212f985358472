# The event loop continues while a DuckDB reader waits in a Python function (open)

- **Found by:** independent tester (a model), Python.
- **Symptom:** `AsyncClient` hangs if a query's Python function waits over 1 s for a future, and the loop then uses that connection.
- **Cause:** That wait is taken for one of [a reader that the loop feeds](reader-fed-by-event-loop.md).
- **Why it stays:** PyArrow does not show a reader's source, and a future does not show who completes it. The same function, waiting
  for the same future, can be fed by the loop, and would then hang if the loop stayed blocked. Return such a query from a blocking `compute`.
- **Failed attempt:** Identifying DuckDB's reader by its C++ class, to keep the loop blocked for it. A `from_stream` reader that the loop feeds has the same class, and would hang.
- **Test:** `test_event_loop_is_blocked_while_a_duckdb_function_waits`, expected to fail.
