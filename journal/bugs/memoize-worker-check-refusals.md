# The check of workers refused correct results (partly open)

- **Found by:** independent tester (a model), Python. A regression since 0.3.0.
- **Symptom:** Three uses of joblib were computed each time, with a warning.
- **Cause:** The compared digest had the order of sets, which differs in each spawned worker. The Dask backend submits on the client's loop, where no check can wait.
  And the digest has all definitions in the key, also a global that the script assigns and only the caller reads.
- **Fix:** The digest omits that order. The check of Dask's workers starts in `Parallel.__call__`.
- **Open:** The third case. `ignore=["multiprocessing"]` stores such a result.
- **Failed attempt:** Finding a task's definitions from the names that the worker unpickles. A lambda that calls `module.function` reported no name, so old code in its worker would pass.
- **Test:** `test_set_order_of_a_spawned_worker_does_not_prevent_storing`, `test_dask_backend_of_joblib_is_stored_only_if_its_code_is_current`.
  `test_global_that_only_the_caller_reads_does_not_prevent_storing` is expected to fail.
