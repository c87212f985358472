# A word in a string still aborted the user's DuckDB transaction

- **Found by:** independent tester (a model), Python.
- **Symptom:** With an argument such as `"family (2 adults)"`, a hit aborted the transaction, and `commit()` discarded its
  writes. A hit with 20,000 string arguments took seconds.
- **Cause:** The key looks up each word before a parenthesis as a macro. For the name of an extension's function, DuckDB
  loads or downloads the extension, and a failure aborts the transaction. The probe suppressed every error. Listing the loaded
  extensions also aborted it, if external access was disabled.
- **Fix:** The macro probes run first on a private database that can load no extension. If one raises anything but a catalog
  or binder error, the key reads the catalog instead, which looks up no word. It also does so for over 256 words, and if the
  database has objects. A probe suppresses only those two errors. A cursor lists the extensions. The only extensions that are
  loaded, in a private database, are those that the user's database has loaded, to tell their functions from Python functions.
- **Rejected:** Always reading the catalog: every hit would discard a pending result. Skipping such names: a macro can have one.
- **Cost:** Those hits discard a pending result, as a computation does. Each new set of called names opens a private database.
- **Test:** `test_key_keeps_the_open_transaction_of_duckdb`, `test_macro_with_the_name_of_an_extension_function_changes_the_key`,
  `test_key_does_not_bind_a_query_for_each_word_of_a_large_argument`.
