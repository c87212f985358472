# set_object was no coroutine function in Python 3.11

- **Found by:** independent tester (a model), clients
- **Symptom:** `inspect.iscoroutinefunction` returned false. A failed fetch also raised at the call, not at `await`.
- **Cause:** A plain wrapper fetches DuckDB results at the call, and 3.11 has no `markcoroutinefunction`.
- **Fix:** In 3.11 its code has the flag that `inspect` reads. The coroutine raises the error of the fetch.
- **Cost:** None.
- **Test:** `test_only_async_set_object_is_a_coroutine_function`, `test_async_set_object_raises_only_when_awaited`
