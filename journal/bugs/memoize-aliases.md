# An alias hid a function's inputs from memoize

- **Found by:** a developer (a model), from a lead of an independent tester (a model), Python.
- **Symptom:** After `parse_time = datetime.fromtimestamp`, processes in different time zones shared a result. Aliases, partials,
  bound methods and `getattr` likewise hid the working directory, display options, annotations and array layouts. `numpy.reshape` never counted.
- **Cause:** These inputs count only if the code uses certain names, and only the names in its bytecode were collected.
- **Fix:** Each installed function, class and method in a key adds its own name. With `getattr`, `attrgetter` or `methodcaller`, so does each string.
  A module that is used as a value qualifies the names that it has. Any `%` can format text.
- **Rejected:** `str` as a value is mostly an annotation or a data type. It makes the display options a condition of text results, not a part of the key.
- **Regression:** A tester found that `numpy.abs`, whose name is `absolute`, added the working directory (`test_numpy_abs_is_shared_between_directories`).
- **Cost:** With `getattr`, a string such as `"timestamp"` separates the results of different time zones.
  Hashing such a function with a dict of 100,000 strings took 94 to 109 ms of CPU time instead of 14 to 18 ms (three alternating runs on a loaded machine).
- **Test:** `alias_of_*`, `*_in_a_string` and their neighbors in `test_python_memoize_inputs.py`; `formatter_*` in `test_python_memoize_options.py`.
