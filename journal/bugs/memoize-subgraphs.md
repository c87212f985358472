# All subgraphs of a NetworkX graph had one key

- **Found by:** independent tester (a model), Python.
- **Symptom:** Each component of a graph got the result of the first.
- **Cause:** The key omitted every attribute named `nodes` as a cached view. A subgraph has its filter in one.
- **Fix:** Only a `cached_property` is omitted.
- **Cost:** None known.
- **Test:** `subgraph`, which needs NetworkX, in `test_python_memoize_inputs.py`.
