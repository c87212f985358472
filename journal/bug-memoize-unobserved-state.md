# memoize cannot see all state of libraries and workers (open)

- **Found by:** a trial of the leads of an independent tester (a model), memoize.
- **Symptom:** A result is shared although it depends on (1) a value that is assigned to a library's class, a
  function that is patched in a submodule which the code does not name, or DuckDB's `setseed` with SQL of
  unknown text; (2) a process outside of `multiprocessing`, joblib and Dask that has other code; (3) the
  settings or temporary objects of a worker's DuckDB session, or any DuckDB object of a worker that was forked
  before the call; (4) whether a spawned worker has an option of the caller or the default.
- **Cause:** (1) Libraries keep settings, caches and counters in the same attributes, and no pristine value is
  recorded. DuckDB's generator cannot be read without a draw. (2) Such a process is reached through a socket or
  a command line, like a database, and runs no check. (3) A worker is asked through a cursor, because its
  session may be in use, and DuckDB can hang after a fork. (4) A spawned worker has the option only if its
  imports or initializer set it, and a caller cannot ask workers before a hit.
- **Why it stays open:** Each state is indistinguishable from a harmless one. Covering it means not storing any
  function that uses a library, a subprocess or a socket, SQL from a file, or a spawned worker after
  `pandas.set_option`. `version` identifies such state.
- **Test:** `test_hidden_state_of_a_library_counts` and `test_result_of_an_unobserved_worker_is_not_stored`,
  which are expected to fail.
