# The initializer of a thread pool was omitted on Python 3.14

- **Found by:** independent tester (a model), Python.
- **Symptom:** Pools with different `initargs` shared a memoized result. An extra thread of `AsyncClient` did not run the initializer.
- **Cause:** Python 3.14 moved both private attributes to a worker context, and their lookup had a default.
- **Fix:** `get_initializer` also reads that context.
- **Test:** `initializer_of_a_thread_pool` and `test_extra_thread_runs_the_initializer_of_the_executor`. They show the bug only on Python 3.14.
