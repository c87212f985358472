# memoize hashed Dask futures, shared memory and the functions in Polars plans by name

- **Found by:** independent tester (a model), Python.
- **Symptom:** After an edit of a function, a call with a persisted Dask frame, a future or a `LazyFrame.map_batches` returned the old result. So did one with modified shared memory.
- **Cause:** The key had the pickled state of these, which is only a name. The search for pickles in a Polars plan missed those that MessagePack stores as integers.
- **Fix:** Shared memory is hashed by content. A call that references a future, actor, queue or variable of Dask is not stored. Neither is one whose plan pickles a function
  from outside of Polars, PyArrow and the standard library.
- **Rejected:** Hashing a future's value on its worker. Each hit would wait for the computation of all partitions.
- **Cost:** Those calls are computed each time, unless `ignore` and `version` replace the value.
- **Test:** `test_result_of_a_value_in_a_dask_cluster_is_not_stored`, `test_key_has_the_content_of_shared_memory`, `function_in_a_lazy_frame`.
