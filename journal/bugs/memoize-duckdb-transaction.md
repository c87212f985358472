# memoize aborted the user's DuckDB transaction

- **Found by:** independent tester (a model), memoize.
- **Symptom:** After `duckdb.begin()`, a memoized query with a column called `name` aborted the transaction, and
  `commit()` discarded its writes without an error. An uncommitted table that hid a variable did not prevent a
  hit.
- **Cause:** The key bound `from temp.main.WORD` for each word. DuckDB's replacement scan found a local variable
  of the probe, and its `InvalidInputException` invalidates a transaction. Other tables were listed through a
  cursor, which has its own transaction.
- **Fix:** The probe binds `pragma_table_info`, which scans no variable and binds no view, and calls macros with
  an undeclared parameter. Both see uncommitted objects, and raise only catalog and binder errors, except for
  [the functions of extensions](memoize-duckdb-extension-probe.md).
- **Failed attempt:** Detecting a transaction with `txid_current()`: a pending result also keeps one open.
- **Test:** `test_key_keeps_the_open_transaction_of_duckdb`, and the `begin` cases of
  `test_duckdb_object_that_hides_an_input_prevents_a_hit`.
