# memoize ignored the command line

- **Found by:** independent tester (a model), Python objects.
- **Symptom:** `--rate 20`, read by `argparse`, got the result of `--rate 10`.
- **Cause:** `sys.argv` counted only if the user's code named it.
- **Fix:** During a computation `sys.argv` is a list that records reads. The arguments then become a condition
  of the result. An `lru_cache` entry that such a call made is hashed by content, because a later call does
  not repeat the read.
- **Cost:** Callers with different arguments replace each other's result.
- **Test:** `argparse` and `input_of_an_lru_cache_that_another_call_filled` in
  `test_python_memoize_inputs.py`.
