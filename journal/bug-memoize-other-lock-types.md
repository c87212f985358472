# A key ended the DuckDB result of a thread with a semaphore (partly open)

- **Found by:** independent tester (a model), Python.
- **Symptom:** Empty rows were returned and stored if a `Semaphore`, `Condition` or `multiprocessing.Lock` guarded the default connection.
- **Cause:** The queries of a key ran only under `Lock` and `RLock`.
- **Fix:** They run under those types too, and under the locks of managers and `distributed`. A process with one thread omits the locks between processes.
- **Regression:** A tester found that keys waited 60 s for a semaphore that limits pending tasks. These types now count unless only methods that the
  function cannot reach load them (`test_key_waits_only_for_a_semaphore_that_the_method_can_use`).
- **Open:** A file lock or a queue can guard the connection too. A call of `flock` has no object for the key to acquire, and `filelock` was not attempted.
  `test_key_keeps_a_duckdb_result_that_a_file_lock_guards` is expected to fail.
- **Cost:** A hit of such a function can wait for them.
- **Test:** `test_key_waits_for_other_kinds_of_lock_unless_its_caller_holds_them` in `test_python_memoize_inputs.py`.
