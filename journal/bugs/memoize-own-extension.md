# memoize returned the results of an earlier build of an extension

- **Found by:** independent tester (a model), Python.
- **Symptom:** A rebuilt class or built-in function kept its key. A process that had loaded the old file stored its results under the key of the new one.
- **Cause:** An extension in the package of the memoized function counted only by name. Others were hashed from the disk at their first use.
- **Fix:** Every extension counts by its distribution or its file. One that was replaced after its import gets an identity that no other process has.
- **Cost:** None known.
- **Test:** `test_key_has_the_loaded_build_of_an_extension` in `test_python_memoize_inputs.py`.
