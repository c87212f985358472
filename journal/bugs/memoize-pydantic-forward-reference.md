# The first call with a forward reference was never stored

- **Found by:** a developer (a model), from a lead of an independent tester (a model), Python.
- **Symptom:** Each process computed its first call of a function that uses such a Pydantic model.
- **Cause:** Pydantic resolves the annotation at the first use, so the key changed during the call.
- **Fix:** The key resolves it first.
- **Cost:** A model with `defer_build` is built when a key reaches it.
- **Test:** `forward_reference_of_a_pydantic_model` in `test_python_memoize_inputs.py`.
