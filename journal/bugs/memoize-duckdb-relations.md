# DuckDB's relational API skipped the checks of memoize

- **Found by:** independent tester (a model), Python objects.
- **Symptom:** Code that used only `from_df`, `from_arrow` or `read_parquet` got the result of another time
  zone, macro or table.
- **Cause:** A list of eight functions decided whether the default connection was used, and another listed the
  settings.
- **Fix:** Every function of the module except `connect` counts, and every setting except those for resources
  and diagnostics.
- **Cost:** Each call that uses the default connection reads all its settings.
- **Test:** `relation_with_setting`, `relation_with_subquery` and `unlisted_duckdb_setting` in
  `test_python_memoize_inputs.py`.
