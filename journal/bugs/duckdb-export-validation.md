# The validation of DuckDB exports refused valid results

- **Found by:** independent tester (a model), clients
- **Symptom:** A relation raised `ValueError` after `ADD COLUMN`. A struct with a negative decimal and a `UHUGEINT` was
  refused. `get_or_compute` raised for a `TIMETZ` column, although its caller must get a result.
- **Cause:** The types were those from the creation of the relation, and were matched by the name of the whole column.
- **Fix:** The relation is bound again, and each field is compared with its own type. `get_or_compute` repeats a
  relation with the affected columns as text, and returns that table without storing it. So does `memoize`.
- **Later fix:** The query of a relation with intervals gets a column that tests their hours, also inside nested types
  (`test_relation_is_refused_only_if_its_interval_overflows`).
- **Regression:** A tester found that positions denote other columns in a join by name. That test then raised, and the table with text columns had
  wrong values. Both now follow a projection (`test_join_by_column_name_keeps_its_columns`).
- **Connections** are now [refused](partly-fetched-connection.md). One cannot repeat its query, and its export has wrong values.
  An interval that overflows a multiple of 125 times, from 72,000 years of hours, has the same Arrow value as a valid
  one. A connection allows no second execution that could tell them apart. A relation whose table was altered had only the test of the
  remainder, too. It now runs again with the test of the hours, and the test of the remainder is gone.
- **Failed attempts:** `arrow_lossless_conversion` does not change intervals, or a `TIMETZ` result that is already pending. An added column that
  searches the text of each interval found the overflow, but only for a relation. It also refused a valid struct with the string `123456789:00:00`,
  and 5 million intervals took 0.55 to 0.63 s instead of 0.11 to 0.23 s (three runs).
  A connection's `fetchall` keeps the offset and the long interval, but changes other values without an error: it dropped a nanosecond, and turned a month
  into 30 days. It consumes the result, so it cannot be combined with the export.
- **Cost:** A second binding for a result with times or negative 38-digit integers, and a second execution if it is lossy.
- **Test:** `test_relation_is_validated_with_the_current_columns_of_its_table`, `test_each_field_is_validated_with_its_own_type`,
  `test_caller_gets_a_result_that_duckdb_exports_changed`, `test_interval_that_overflows_in_an_altered_table_is_refused`
