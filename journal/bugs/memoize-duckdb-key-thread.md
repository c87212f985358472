# The key cannot always tell what guards DuckDB's default connection (open)

- **Found by:** independent tester (a model), Python.
- **Cause:** The key must query the default session, which alone shows its settings and temporary objects. Two threads that use
  one session end each other's results or deadlock, and DuckDB does not show whether it is in use.
- **A hit of a blocking function waits for the default executor of `AsyncClient`.** A program may rely on an executor of one
  thread to serialize the session. The key was computed on the package's threads before, which deadlocked or raised. That was worse.
  Test: `test_computation_does_not_delay_a_hit_of_a_blocking_duckdb_function`.
- **Queries race with the key if an `async def` is behind a blocking decorator.** The key is computed on the executor. Whether the
  decorator returns the coroutine or runs it on its own thread is known only after the call, and the wrong thread races in either case.
  Test: `coroutine_behind_a_blocking_decorator` in `test_python_memoize_inputs.py`.
