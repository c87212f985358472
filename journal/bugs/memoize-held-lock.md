# The key waited for a lock that its own caller held

- **Found by:** independent tester (a model), Python.
- **Symptom:** A call inside `with self.lock:` of a memoized method that uses DuckDB's default connection waited 60 s, and missed.
- **Cause:** The key acquires each lock that the function references, because one may guard the connection.
- **Fix:** A busy lock is skipped if a frame of the thread is in the body of a `with` statement that names it, or of a `try` whose
  `finally` releases it, after the last `acquire` or `release` of that body. Private names, as in `self.__lock`, are mangled first.
- **Open:** `threading.Lock` records no owner. So the key still waits if the caller used a helper such as a `contextmanager`, `acquire()` without `finally` or a one-line `with`, has
  no source, or is a coroutine whose key is computed on the executor. An `RLock` avoids that on one thread.
- **Rejected:** Skipping every busy lock, or each that a caller's code mentions: if another thread holds it, the key would end
  that thread's pending result.
- **Test:** `test_key_waits_only_for_the_locks_of_other_threads`, whose `helper` case is expected to fail.
