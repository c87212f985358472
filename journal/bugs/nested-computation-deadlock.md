# Nested computations deadlocked in a full executor

- **Found by:** independent tester (a model), clients, as a lead
- **Symptom:** Blocking computations of `AsyncClient` waited forever in nested `get_or_compute` calls.
- **Cause:** They occupied all threads of the default executor, while the computation that they waited for
  held its lease in the queue.
- **Fix:** A queued computation [runs in place of the one that waits for it](extra-thread-in-serial-executor.md), or
  [releases its lease](queued-computation-keeps-lease.md). A thread for every computation was rejected, because the executor limits their memory.
- **Cost:** Queued computations check once a second. More computations than `max_workers` may have started.
- **Test:** `test_nested_computation_runs_although_the_executor_is_full`,
  `test_nested_call_gets_the_result_of_a_queued_computation`
