# Concurrent memoized calls that use joblib were not stored

- **Found by:** independent tester (a model), Python. A regression since 0.3.0.
- **Symptom:** Calls on three threads each warned that a task did not finish.
- **Cause:** joblib submits from a thread without a context. Its tasks counted for all active calls, so a call that ended during another's task was refused.
- **Fix:** A task that can belong to several calls prevents storing only if it has failed. One that still runs has given no call a result.
- **Test:** `test_task_of_an_unknown_call_prevents_storing_only_if_it_failed`.
