# A column in DataFrame.query counted as the global of the same name

- **Found by:** independent tester (a model), Python. A regression since 0.3.0.
- **Symptom:** In `for day in days`, a function with `frame.query("day > 0")` computed and replaced its result for each `day`.
- **Cause:** Each name in a compiled expression that was also a global became a condition of the result.
- **Fix:** The audit hook reads the scope of the running pandas call, and omits the names that it resolves to columns or local variables.
- **Test:** `column` and `parameter` in `test_global_that_no_query_reads_does_not_prevent_sharing`.
