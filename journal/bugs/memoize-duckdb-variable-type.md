# The key omitted the type of a DuckDB variable

- **Found by:** independent tester (a model), Python.
- **Symptom:** The values `1` and `'1'` of a variable shared a result.
- **Cause:** The key had only the value's text.
- **Fix:** It also has `typeof`.
- **Test:** `type_of_a_duckdb_variable` in `test_python_memoize_inputs.py`.
