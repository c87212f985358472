# memoize returned an old result after an update of the function's own table

- **Found by:** independent tester (a model), memoize.
- **Symptom:** A function ran `create table if not exists rates`, other code updated the table, and the next
  call returned the old rows.
- **Cause:** The key omitted the names of the objects that the function had created.
- **Fix:** They count like any other object. The key format is 3. A view that the function registers
  before it can run a query does not count, because it cannot read the old one.
- **Cost:** A function that leaves a table in the default connection has no hits in that process until the table
  is dropped.
- **Test:** `test_view_does_not_count_if_the_function_registers_it_first` and
  `test_modified_table_that_the_function_created_prevents_a_hit`.
  `test_table_of_the_default_duckdb_connection_counts` expected the wrong hit, and now expects a computation,
  and a hit after the drop.
