# The key omitted a function that was registered with PyArrow

- **Found by:** independent tester (a model), Python.
- **Symptom:** After an edit of a function for `register_scalar_function`, a memoized `call_function` returned the old result.
- **Cause:** PyArrow's native registry does not expose the function.
- **Fix:** A call is not stored if a string in its key is the name of a registered function. Every registered function counts if the key has a PyArrow expression, or the code references a lookup, also through an alias.
- **Failed attempt:** That rule first applied only to code that names `call_function` or a similar lookup. A tester evaded it with an alias, a `partial` and global objects.
  Reading the names from an expression's text missed dotted names, and raised for a binary pattern.
- **Cost:** To be stored, such a call needs that name in `ignore`, even if it does not use that function.
- **Test:** The `registered_arrow_*` and `builtin_arrow_*` cases and `test_indirect_use_of_a_registered_arrow_function_is_not_shared` in `test_python_memoize_inputs.py`.
