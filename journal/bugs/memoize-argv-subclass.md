# sys.argv was a subclass of list during a memoized call

- **Found by:** independent tester (a model), memoize.
- **Symptom:** `yaml.safe_dump(sys.argv)` raised, and a result that contained `sys.argv` was never stored.
- **Cause:** A subclass recorded the reads.
- **Fix:** During a computation the original list is served by the module's `__getattr__`, which records the
  read unless it is `sys.argv[0]` or starts a pool's worker.
- **Rejected:** A subclass of the module's class: importlib creates modules with `type(sys)`.
- **Cost:** `vars(sys)` and `PySys_GetObject` lack `argv` meanwhile.
- **Test:** `arguments_in_yaml` in `test_python_memoize_inputs.py`.
