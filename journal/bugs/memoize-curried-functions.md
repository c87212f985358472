# memoize omitted curried functions

- **Found by:** independent tester (a model), Python.
- **Symptom:** An edit of a function with `@toolz.curry` kept the key.
- **Cause:** It pickles its function by name.
- **Fix:** The key has its function and arguments.
- **Cost:** None known.
- **Test:** `curried_function*` in `test_python_memoize_inputs.py`.
