# memoize cannot see all state of libraries and workers (open)

- **Found by:** a trial of the leads of an independent tester (a model), memoize.
- **Symptom:** A result is shared although it depends on one of the states below. `version` identifies such state.
- **Fixed parts:** [patches of submodules](bug-memoize-submodule-patch.md) and [scalars of classes](bug-memoize-class-setting.md).
- **Test:** `test_hidden_state_of_a_library_counts` and `test_result_of_an_unobserved_worker_is_not_stored`,
  which are expected to fail. Each attempt below made its case pass.

| state | failed attempt, or why there is none |
| --- | --- |
| Another value that is assigned to a library's class or module | Libraries keep settings, caches and counters in the same attributes. A computed initial value is not recorded, and only running the module again would yield it. |
| DuckDB's `setseed`, with SQL of unknown text | The generator cannot be read without a draw. **Attempt:** such SQL counted as a draw. No query from a file or a helper's parameter was stored then (`unknown_query` failed). |
| The options of a file system that is registered with DuckDB | DuckDB lists only its protocol. Not storing such calls would exclude every query of a connection that can read `stripecache://`. |
| The code of a process outside of `multiprocessing`, joblib and Dask | It is reached through a socket or a command line, like a database, and runs no check. The caller makes the same calls whatever that code is. |
| The settings or temporary objects of a worker's DuckDB session | **Attempt:** the worker compared its session's settings with those of a new cursor. A task that starts with its own `SET` leaves them different, so the pool's later calls were not stored. Another thread may also be using the session, and DuckDB can hang in a worker that was forked before the call. |
| Whether a spawned worker has an option of the caller, or the default | **Attempt:** the options had to be equal. A spawned worker inherits none, so that refuses every use of such a pool after one `pandas.set_option`. A caller cannot ask the workers before a hit either. |
