# memoize did not store ordinary functions

- **Found by:** independent tester (a model), memoize.
- **Symptom:** These were computed at each call, with a warning: the call that starts the workers of joblib 1.4,
  a joblib task called `process`, a result with three kinds of condition or two unpickled classes, an
  `lru_cache` or a lazy global in a worker, any query after a `PIVOT`, and a `LocalCluster` that the function
  closes.
- **Cause:** In that order: loky calls `os.fork`; its worker's `__main__` has that name; the content type has
  128 bytes; workers hashed without the rules for lazy initialization; `PIVOT` leaves a type; the workers were
  asked after they had ended.
- **Fix:** loky's fork and its `__main__` are recognized. Digests in conditions are in base64, and classes widen
  to their module. A worker keeps its state from before the tasks of a function, while nothing else changes it.
  The types of `PIVOT` are omitted. Closing a cluster checks its workers.
- **Test:** The tests of lazy initialization, loky and seeding Dask tasks in `test_python_memoize_workers.py`;
  `three_kinds_of_condition`, `many_unpickled_classes` and `type_that_a_pivot_left`.
