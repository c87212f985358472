# A DuckDB query blocks the event loop (open)

- **Found by:** independent tester (a model), clients
- **Symptom:** While a relation or connection that was passed or returned on the loop is fetched, no other task runs.
- **Cause:** The fetch must precede other queries of its connection.
- **Why it stays:** A connection has one open result. On another thread, the fetch and the queries of other tasks end
  each other's results [without an error](async-duckdb-relation-truncated.md). A relation does not expose its
  connection, and a cursor would not see its temporary tables or its transaction.
- **Failed attempt:** Fetching on another thread while the first runs a query each millisecond. With `execute().to_arrow_table()`, `to_arrow_table()`
  and `pyarrow.table`, 20 of 20 fetches each raised. With the last, one of the other queries raised too.
- **Test:** `test_event_loop_runs_during_the_query_of_a_relation`, expected to fail
