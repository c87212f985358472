# memoize shared seeded draws of SQL from a file

- **Found by:** a trial of the leads of an independent tester (a model), memoize.
- **Symptom:** Processes with different `setseed` values shared the result of a query file with `random()`.
- **Cause:** Only the strings in the key were searched for a draw.
- **Fix:** If the query text is not known, the text files of up to 256 KiB that the call opened are searched too.
  SQL from [other sources](memoize-unobserved-state.md) is not.
- **Cost:** Such a computation reads those files twice.
- **Test:** `duckdb_seed_with_a_query_file` in `test_python_memoize_inputs.py`.
