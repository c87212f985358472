# DuckDB's export to Arrow changed values

- **Found by:** independent tester (a model), clients
- **Symptom:** `TIMETZ` lost its offset, and a `UHUGEINT` of 2^127 or more became negative.
- **Cause:** The default Arrow types cannot hold them.
- **Fix:** Both raise `TypeError`, also from `get_or_compute`, which has no correct table to return. Still
  open: an `INTERVAL` whose hours exceed 292 years overflows in the export, which the Arrow table does not
  show.
- **Cost:** A scan of each `UHUGEINT` column.
- **Test:** `test_value_that_duckdb_exports_changed_is_refused`
