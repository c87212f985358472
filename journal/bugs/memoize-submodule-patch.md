# The key omitted a patched function of a submodule

- **Found by:** a trial of the leads of an independent tester (a model), memoize.
- **Symptom:** Processes with different patches of `json.encoder.encode_basestring_ascii` shared the result of `json.dumps`.
- **Cause:** Only the modules that the code names were searched, and the classes of their packages.
- **Fix:** The callables of the package's other loaded modules are searched and watched too. One that the module's own `from`
  statement imports is no patch, so a library can depend on an editable install.
- **Rejected:** All variables of those modules. They include the library's pools and counters, and each change repeats the search.
- **Cost:** In four runs on a loaded machine, the check at each call took 0.14 to 0.30 ms with NumPy instead of 0.03 to 0.05, and
  0.36 to 0.58 ms with pandas instead of 0.13 to 0.21. So a hit of a function that uses NumPy misses the target of 0.2 ms.
- **Test:** `patched_function_of_a_submodule`, `patched_import_of_a_submodule_after_a_call` and
  `test_import_of_a_submodule_from_a_user_package_is_no_patch` in `test_python_memoize_inputs.py`.
