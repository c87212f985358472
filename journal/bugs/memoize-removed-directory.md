# memoize raised if the working directory was removed

- **Found by:** independent tester (a model), Python.
- **Symptom:** A call that read a relative path in a temporary directory raised `FileNotFoundError` instead of returning.
- **Cause:** `os.getcwd()` failed while the conditions of the result were determined.
- **Fix:** The result is returned with a warning and not stored, and a stored result with that condition is a miss.
- **Test:** `test_call_returns_its_result_if_the_working_directory_is_removed`.
