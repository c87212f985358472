# memoize stored a worker's state under the caller's key

- **Found by:** independent tester (a model), memoize.
- **Symptom:** Clean processes got results of a worker's old working directory, `decimal` context, environment
  or seed.
- **Cause:** Workers reported the names of inputs, and the caller hashed its own values. Library options were
  not compared. The check of Dask's workers omitted the environment of tasks from `__main__`, and seeds if the
  code named `seed`.
- **Fix:** Workers report the digest of each input and unpickled class, and compare their options with the
  caller's. Dask's workers record their generators before the first task, so a draw before a task's seed shows,
  and return their environment.
  They also observe their inputs during the call. A DuckDB table in a spawned worker prevents storing.
- **Cost:** A call that uses Dask makes two requests to each worker, and is stored only if they have
  `stripecache` and the client is blocking.
- **Test:** `test_result_of_a_worker_with_another_state_is_not_stored`.
