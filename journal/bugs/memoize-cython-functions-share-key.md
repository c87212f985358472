# All Cython functions had one hash in memoize keys

- **Found by:** independent tester (a model), Python. Release 0.3.0 has it too.
- **Symptom:** `f(pa.float64)` returned the result of `f(pa.float32)`. About 980 public callables of PyArrow, NumPy, pandas and SciPy collided.
- **Cause:** The module of Cython's function type belongs to no package, so such a function counted as a user's object, and only its empty `__dict__` was hashed.
- **Fix:** Those types count as having native state, so a function is hashed by the global name that it reduces to.
- **Cost:** Two of 3,963 surveyed callables, such as `BusinessHour.rollback`, have no global name and now raise `TypeError`.
- **Regression:** A tester found that their bound methods raised too. Those now count by their object and name (`decorated_cython_method`).
- **Test:** `test_different_cython_functions_have_different_keys`.
