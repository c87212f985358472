# The memoize key omitted parts of arguments

- **Found by:** independent tester (a model), Python objects.
- **Symptom:** Other Arrow batch boundaries, another xarray `encoding`, or other code in an unpickled class
  returned the first result.
- **Cause:** The descriptions of these types left the state out, and nothing followed `pickle.loads`.
- **Fix:** The descriptions have the chunk lengths, the encoding and the index types. An audit hook records
  what pickle loads, which becomes a condition of the result.
- **Cost:** Equal Arrow tables with other chunks no longer share results, and a stored table comes back as one
  chunk.
- **Test:** `arrow_batches`, `polars_chunks`, `xarray_encoding` and `unpickled_class` in
  `test_python_memoize_inputs.py`.
