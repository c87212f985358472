# memoize cannot see all state of libraries and workers (partly open)

- **Found by:** a trial of the leads of an independent tester (a model), memoize.
- **Symptom:** A result is shared although it depends on one of the states below. `version` identifies such state.
- **Fixed parts:** [patches of submodules](memoize-submodule-patch.md) and [scalars of classes](memoize-class-setting.md).
- **Later fix:** The user's modules and IPython cells are scanned for statements that assign or update a dotted name inside a library, and for `setseed`.
  Globals behind `inspect.getmodule` and `__globals__` are hashed. A call that starts a Python subprocess is not stored.
  Tests: `computed_class_attribute` and the cases after it, `duckdb_seed_with_unknown_text`, `test_result_of_a_subprocess_is_stored_unless_it_runs_python`.
- **Next tester:** The scan missed `%%time`, `%run` and local aliases. Subprocesses were missed as the task of a pool, and behind a shell or `timeout`. All count now.
  So do a subprocess and a function of `os.path` that pandas or a Dask bag maps, which a third tester found (`test_result_of_a_python_subprocess_that_pandas_maps_is_not_stored`). Other libraries that call them are not observed.
  So does any command with the word `python` or a `.py` file, also `grep python`.
- **Cost:** The first key took 0.12 s more with 1,900 installed modules loaded, and 2.3 s more with 500 modules of the user (one run each, loaded machine).
  A program with such a statement shares no result of that package with one that lacks it.
- **Test:** `test_hidden_state_of_a_library_counts` and `test_result_of_an_unobserved_worker_is_not_stored`,
  which are expected to fail. Each attempt below made its case pass.

| state | failed attempt, or why there is none |
| --- | --- |
| A value that a library's own function sets, or that is assigned through a parameter | Libraries keep settings, caches and counters in the same attributes, and their functions assign all of them. Only running the module again would yield the initial value. |
| DuckDB's `setseed` and the draw, both in SQL of unknown text | The generator cannot be read without a draw. **Attempt:** such SQL counted as a draw. No query from a file or a helper's parameter was stored then (`unknown_query` failed). |
| The options of a file system that is registered with DuckDB | DuckDB lists only its protocol. Not storing such calls would exclude every query of a connection that can read `stripecache://`. |
| The code of a process outside of `multiprocessing`, joblib and Dask | It is reached through a socket or a command line, like a database, and runs no check. The caller makes the same calls whatever that code is. |
| The settings or temporary objects of a worker's DuckDB session | **Attempt:** the worker compared its session's settings with those of a new cursor. A task that starts with its own `SET` leaves them different, so the pool's later calls were not stored. Another thread may also be using the session, and DuckDB can hang in a worker that was forked before the call. |
| Whether a spawned worker has an option of the caller, or the default | **Attempt:** the options had to be equal. A spawned worker inherits none, so that refuses every use of such a pool after one `pandas.set_option`. A caller cannot ask the workers before a hit either. |
