# memoize omitted annotations that a library reads

- **Found by:** independent tester (a model), Python.
- **Symptom:** The key stayed after an edit of the annotations for `create_function` or `validate_call`, or of the `config` of a Pydantic dataclass.
- **Cause:** Annotations counted only with readers of the standard library, and that configuration was taken for derived state.
- **Fix:** They count.
- **Cost:** With those readers, the key has the classes that any annotation names.
- **Test:** `annotation_that_*` and `config_of_a_pydantic_dataclass` in `test_python_memoize_inputs.py`.
