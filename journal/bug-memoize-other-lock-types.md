# A key ended the DuckDB result of a thread with a semaphore

- **Found by:** independent tester (a model), Python.
- **Symptom:** Empty rows were returned and stored if a `Semaphore`, `Condition` or `multiprocessing.Lock` guarded the default connection.
- **Cause:** The queries of a key ran only under `Lock` and `RLock`.
- **Fix:** They run under those types too. A process with one thread omits the locks of `multiprocessing`.
- **Cost:** A hit of such a function can wait for them.
- **Test:** `test_key_waits_for_other_kinds_of_lock_unless_its_caller_holds_them` in `test_python_memoize_inputs.py`.
