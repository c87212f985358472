# The memoize key omitted four rare inputs

- **Found by:** independent tester (a model), memoize.
- **Symptom:** A method patched on `SeriesGroupBy`, `ConfigParser(os.environ)`, SQL from a `__str__` method and
  DuckDB's `setseed` did not change the result.
- **Cause:** Only the classes of named modules were searched, a library's reads of the environment never
  counted, a variable in an f-string counted as known text, and DuckDB's generator was not considered.
- **Fix:** All loaded classes of a package are searched. A library's reads count if it received `os.environ` as
  a value. A formatting method of the user makes the text unknown. SQL that can draw from the default session is
  not stored.
- **Cost:** Each key compares the attributes of more classes. On a loaded machine, `get_key` of a small function
  went from 0.05 to 0.10 ms with NumPy, and from 0.12 to 0.40 ms with pandas.
- **Test:** `patched_class_of_a_submodule`, `environment_passed_to_a_library`, `query_from_a_str_method` and
  `duckdb_seed`.
