# An interruption kept a lease or blocked a key

- **Found by:** independent tester (a model), clients
- **Symptom:** After a `KeyboardInterrupt` that the program kept, other callers waited forever, or the key
  raised "would wait for its own result".
- **Cause:** Steps before and inside the `finally` clauses were unprotected, and the traceback kept the lease.
- **Fix:** An outer handler releases the lease after any exception. An entry of the enclosing computations
  counts only while its computation runs.
- **Cost:** None measured.
- **Test:** `test_interruption_at_any_step_leaves_the_key_usable`
