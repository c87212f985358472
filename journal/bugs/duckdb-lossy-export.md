# DuckDB's export to Arrow changed values

- **Found by:** independent tester (a model), clients
- **Symptom:** `TIMETZ` lost its offset, and a `UHUGEINT` of 2^127 or more became negative. The search for similar
  types showed that an `INTERVAL` whose hours exceed 292 years overflowed.
- **Cause:** The default Arrow types cannot hold them.
- **Fix:** They raise `TypeError`. An overflowed
  interval is no multiple of 1,000 ns, unless it wrapped a multiple of 125 times, which takes 72,000 years.
- **Cost:** A scan of each `UHUGEINT` and `INTERVAL` column.
- **Test:** `test_value_that_duckdb_exports_changed_is_refused`
