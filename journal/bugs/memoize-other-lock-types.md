# A key ended the DuckDB result of a thread with a semaphore

- **Found by:** independent tester (a model), Python.
- **Symptom:** Empty rows were returned and stored if a `Semaphore`, `Condition` or `multiprocessing.Lock` guarded the default connection.
- **Cause:** The queries of a key ran only under `Lock` and `RLock`.
- **Fix:** They run under those types too, and under the locks of managers and `distributed`. A process with one thread omits the locks between processes.
- **Regression:** A tester found that keys waited 60 s for a semaphore that limits pending tasks. These types now count unless only methods that the
  function cannot reach load them (`test_key_waits_only_for_a_semaphore_that_the_method_can_use`).
- **Later fix:** A file lock, a queue or an executor with one thread can guard the connection too, and the key cannot acquire those. If the function references one
  and the process has other threads, the key runs no query, and the result is not stored.
  Tests: `test_key_keeps_a_duckdb_result_that_a_file_lock_guards`, `test_key_keeps_a_duckdb_result_if_it_cannot_acquire_the_guard`.
- **Cost:** A hit of such a function can wait for them.
- **Test:** `test_key_waits_for_other_kinds_of_lock_unless_its_caller_holds_them` in `test_python_memoize_inputs.py`.
