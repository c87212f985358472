# The key omitted a function that was registered with PyArrow

- **Found by:** independent tester (a model), Python.
- **Symptom:** After an edit of a function for `register_scalar_function`, a memoized `call_function` returned the old result.
- **Cause:** PyArrow's native registry does not expose the function.
- **Fix:** A call is not stored if its code uses `call_function`, `get_function`, `aggregate` or a similar lookup, and has the name of a registered function in a string.
- **Cost:** To be stored, such a call needs that name in `ignore`.
- **Test:** The `registered_arrow_*` and `builtin_arrow_*` cases in `test_python_memoize_inputs.py`.
