# A child forked during the first DuckDB fetch hung

- **Found by:** independent tester (a model), clients
- **Symptom:** Its `get_object` waited forever for the import lock of PyArrow.
- **Cause:** DuckDB imported PyArrow outside the conversion lock. Unpickling also imported modules outside it.
- **Fix:** PyArrow is imported under the lock before the query. Pickling and unpickling hold the lock.
- **Cost:** A fork waits for running pickle conversions, but not for queries.
- **Test:** `test_fork_waits_for_the_imports_of_a_conversion`
