# The memoize key omitted seeds, patches and computed environment names

- **Found by:** review of the documents.
- **Symptom:** The seeds of Polars and PyTorch, an early `numpy.random.set_state`, a patched library method,
  an environment variable with a computed name and a path with `~` did not change the result.
- **Cause:** Nothing read or observed them.
- **Fix:** Draws from Polars and PyTorch prevent storing. NumPy's state must follow from its seed sequence to
  count as unseeded. The modules that the code uses are searched for the user's code, and reads of
  `os.environ` are observed. File contents, databases and the clock remain outside the promise: native readers
  and servers report neither what they read nor when it changes, so covering them means never storing.
  `version`, `ttl` and `refresh` exist for these.
- **Rejected:** Keeping the snapshot until the process ended crashed DuckDB at exit, so it is released first.
- **Cost:** Each call compares the attributes of the libraries that it uses with a snapshot.
- **Test:** The seed, patch, environment and path cases of `test_python_memoize_inputs.py`.
