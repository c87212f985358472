# An unused patch of a library made memoize raise

- **Found by:** independent tester (a model), memoize.
- **Symptom:** `DataFrame.save = lambda ...` with a connection made every function that used pandas raise
  `TypeError`.
- **Cause:** All patches were hashed as if the function referenced them.
- **Fix:** Only a patch that the code names raises. One that the library or a string names prevents storing, and
  a new attribute that nothing names counts by its code.
- **Test:** `unused_patch_with_a_connection` and `patch_with_a_connection_that_a_library_calls`.
