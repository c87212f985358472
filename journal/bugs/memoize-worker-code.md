# memoize stored the result of workers with old code

- **Found by:** independent tester (a model), Python objects.
- **Symptom:** After a module was edited and reloaded, reused joblib workers ran the old function, and the
  result was stored under the new code's key. Dask workers and `%autoreload` allow the same.
- **Cause:** pickle sends a function by name, and only the caller's code was hashed.
- **Fix:** Each task of a process pool returns a digest of the key's definitions as its worker has them, which
  the caller compares with its own. Dask's workers are asked after the call. A mismatch, a missing report, or
  a process outside of a pool prevents storing. The key format is now 2, so that no earlier result can hit.
- **Rejected:** Never storing after work in another process: that would end caching for every joblib job in a
  module.
- **Cost:** Each worker hashes the definitions once for each call, and each task carries a report. All results
  are computed once more.
- **Test:** `test_result_of_a_worker_is_stored_only_if_its_code_is_current`.
