# A patch of sys.argv raised around an inner memoized call

- **Found by:** independent tester (a model), Python.
- **Symptom:** `mock.patch("sys.argv", ...)` in a memoized call raised `AttributeError` if another one started meanwhile.
- **Cause:** The inner call removed the patched list from `vars(sys)`, and the patch could not delete it.
- **Fix:** Only the first active call hides the list. A call that starts while it is visible counts as reading it, because its
  reads cannot be observed.
- **Cost:** Such a result is shared only between equal command lines.
- **Test:** `test_inner_call_reads_a_patched_command_line`.
