# The memoize key omitted globals that a query reads

- **Found by:** independent tester (a model), Python objects.
- **Symptom:** A formatted table name, query text from a file or a frame, and a dict as a table all returned
  the result of another value. So did statsmodels' formulas.
  pandasql now follows the rule for SQL, but was not available to test.
- **Cause:** Names were searched in the known strings, and finding none counted as proof.
- **Fix:** The bytecode must show that each argument of a query function is a literal or a hashed variable.
  Otherwise all global tables count. For pandas and Patsy, an audit hook sees the compiled expression, and its
  variables become a condition of the result.
- **Rejected:** Counting all tables for all SQL: a notebook's unrelated frames would prevent every hit.
- **Cost:** A function with computed SQL hashes every global table, and is shared only where these are equal.
  After a process's first computation, each audited operation calls the hook.
- **Test:** The query, table and formula cases of `test_python_memoize_inputs.py`.
