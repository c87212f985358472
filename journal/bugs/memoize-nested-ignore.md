# An inner function's `ignore` applied to its caller

- **Found by:** independent tester (a model), Python objects.
- **Symptom:** An outer function read a generator, DuckDB's connection or an attribute that an inner memoized
  function ignored, and got another process's result.
- **Cause:** The ignored names of all functions were merged, and an object that was hashed without an
  attribute counted as visited for all code.
- **Fix:** A call's checks use only its own `ignore`, and objects are visited once for each set of ignored
  names.
- **Cost:** An outer call is not stored while an inner one computes draws from a seeded generator that only
  the inner one ignores.
- **Test:** `test_attribute_that_a_called_function_ignores_counts_for_its_caller`, and the inner function
  cases of `test_python_memoize_inputs.py`.
