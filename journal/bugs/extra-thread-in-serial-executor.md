# An extra thread broke the mutual exclusion of an executor

- **Found by:** independent tester (a model), clients
- **Symptom:** With a default executor of one thread, two computations used one DuckDB connection at once, and a
  key got the rows of the other query. The executor's initializer did not run for the second.
- **Cause:** The first fix of the nested deadlock started a queued computation on an extra thread during any nested
  wait, even one for another client.
- **Fix:** A computation that asks for the key of a queued one runs it on its own thread. An extra thread, with the
  initializer, starts only for a call that a computation submitted to the loop, while its thread waits for a future.
- **Cost:** The future that the thread waits for is not identified, so it may be another one, or have a timeout.
- **Test:** `test_executor_of_one_thread_serializes_computations`,
  `test_extra_thread_runs_the_initializer_of_the_executor`
