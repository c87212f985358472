# The owner of an RLock deadlocked with the holder of a lease

- **Found by:** independent tester (a model), Python.
- **Symptom:** Two threads hung if one called a memoized function under the `RLock` that the function acquires.
- **Cause:** The other thread had the lease, and waited for the lock.
- **Fix:** A caller that holds a lock of the function checks after 1 s, and at doubling intervals, whether another computation in its process references a lock that it holds. It then computes the result without storing it.
- **Failed attempt:** Checking only for the same key. A tester deadlocked two processes with two keys (`test_owner_of_an_rlock_does_not_wait_while_it_blocks_another_key`).
- **Cost:** One more computation in that case. `get_or_compute` does not inspect `compute`, so it needs `wait_timeout`.
- **Test:** `test_owner_of_an_rlock_does_not_wait_for_a_computation_that_needs_it` in `test_python_memoize_calls.py`.
