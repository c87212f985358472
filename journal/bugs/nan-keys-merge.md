# A dict or set with several NaN keys lost entries

- **Found by:** independent tester (a model), Python.
- **Symptom:** `{nan: 20, nan: 30}` came back as `{nan: 30}`.
- **Cause:** The JSON decoder returns one object for every NaN, and containers compare identities first.
- **Fix:** It creates a float for each.
- **Cost:** None known.
- **Test:** `test_distinct_nan_keys_stay_distinct` in `test_python_plain_objects.py`.
