# The key deadlocked with a thread that nests two locks

- **Found by:** a developer (a model), in a review of `lock_session`. Release 0.3.0 does not have it.
- **Symptom:** A function uses DuckDB's default connection inside `with outer, inner`. That statement and the key of another
  thread's call waited for each other for 60 s, and the call then missed.
- **Cause:** The key acquired the locks in the order of their addresses.
- **Fix:** While it holds one, it waits only 50 ms for the next. It then releases them all, and starts again with the busy one.
- **Regression:** A tester found that the key then never got two locks that were each busy for 1 s at a time. The wait now doubles with each
  attempt (`test_key_acquires_two_locks_that_are_each_busy_for_a_second`).
- **Regression:** Another tester found that concurrent keys then held the locks in opposite
  orders, and blocked each other for 60 s (`test_concurrent_keys_acquire_two_locks_after_one_was_busy`). Keys with the same locks now acquire them one at a time.
  Keys with unequal sets that share two locks are not serialized; one run of that case passed.
- **Regression:** The owner of an `RLock` then queued behind a key that waited for it. A key now omits the `RLock`s that its thread owns
  (`test_owner_of_an_rlock_does_not_wait_for_the_key_of_another_thread`).
- **Failed attempt:** One fixed order stalled computations that nest the locks in the other (`test_concurrent_keys_do_not_stall_computations_that_nest_two_locks`).
- **Test:** `test_key_does_not_deadlock_with_a_thread_that_nests_two_locks`.
