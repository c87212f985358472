# AsyncClient stored a truncated DuckDB relation

- **Found by:** independent tester (a model), clients
- **Symptom:** If another task ran a query during the call, the stored table had only its first batches, or
  the process crashed.
- **Cause:** A conversion thread read the result as a stream, which DuckDB ends without an error at the next
  query of its connection. A relation that the caller had partly fetched also lost those rows.
- **Fix:** The thread that receives a query result fetches it before it runs anything else, also in
  `get_or_compute` and `memoize`. A relation is executed anew and materialized, so threads that share a
  connection get an error from DuckDB and no partial result. Materializing on the conversion thread was
  rejected: it would still race with the queries of the event loop.
- **Cost:** A query result that is passed or returned on the event loop blocks the loop while it is fetched.
  Fetching 5 million rows of two columns took 0.32 s instead of 0.23 s (one run).
- **Test:** `test_result_of_a_coroutine_is_fetched_before_other_callbacks_run`,
  `test_partly_fetched_relation_is_stored_whole`
