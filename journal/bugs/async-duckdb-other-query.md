# AsyncClient stored the rows of another query

- **Found by:** independent tester (a model), clients
- **Symptom:** Concurrent tasks that passed `connection.execute(query)` to `set_object` stored the rows of
  other tasks, or none.
- **Cause:** The rows were fetched after the coroutine had suspended.
- **Fix:** `set_object` fetches when it is called. The first step of its coroutine would be too late for
  `gather` and `create_task`.
- **Cost:** The event loop blocks during the fetch.
- **Test:** `test_set_object_fetches_before_its_coroutine_starts`
