# memoize shared results between seeds of Dask

- **Found by:** independent tester (a model), Python.
- **Symptom:** Processes that had called `dask.array.random.seed` with 1 and 2 got the same numbers.
- **Cause:** Those functions have a `RandomState` of their own, which nothing observed.
- **Fix:** That of the NumPy backend is observed like NumPy's. A computation creates it if needed, so that a seed inside the function is noticed.
- **Regression:** A tester found that forked workers inherited that generator, and so drew equal numbers. A child now discards it if it is
  unused (`test_forked_processes_share_the_numbers_of_dask_only_after_a_seed`).
- **Test:** `dask_seed`, `dask_seed_in_the_function` and `test_draw_of_dask_is_shared_only_without_a_seed` in `test_python_memoize_inputs.py`.
- **Later find:** With `array.query-planning`, Dask has two such modules, and only one was observed. Each now has its own generator
  (`test_seed_of_the_dask_submodule_counts_with_query_planning`).
