# memoize omitted parts of enums

- **Found by:** independent tester (a model), Python.
- **Symptom:** A private attribute of a member, a property such as `lambda_`, a `__table__` or a static `_missing_` could change without changing the key.
- **Cause:** The filters for the internals of `enum` matched any leading or trailing underscore.
- **Fix:** They match only the names that `enum` reserves.
- **Regression:** A tester found that lazy private attributes then prevented storing (`enum_member_with_lazy_attributes`).
- **Cost:** None known.
- **Test:** `enum_*` in `test_python_memoize_inputs.py`.
