# memoize omitted classes that are registered with a library

- **Found by:** independent tester (a model), Python.
- **Symptom:** Edits kept the key for accessors of Dask and `DataTree`, accessors in a query, holiday calendars and Arrow extension types. So did the state of an xarray accessor.
- **Cause:** The code reaches them through a string, a value or a class that was not searched.
- **Fix:** The key has them.
- **Cost:** A call can miss once more after it has created an xarray accessor with attributes.
- **Test:** `accessor_*`, `holiday_calendar_by_name` and `class_of_an_arrow_extension_type` in `test_python_memoize_inputs.py`.
