# The key used DuckDB's default connection without a lock that was in `ignore`

- **Found by:** independent tester (a model), Python.
- **Symptom:** Threads that guarded the connection with a lock got `InvalidInputException` if `ignore` named that lock.
- **Cause:** The key acquired only the locks that it had hashed.
- **Fix:** If anything is ignored, the key also follows the variables, attributes and `dict` keys that the code names.
- **Rejected:** Every lock inside an ignored value. A `Thread` holds one for as long as it runs.
- **Cost:** A hit also waits for such a lock, even if its own caller holds it [through a helper](memoize-held-lock.md). Keys are unchanged.
- **Test:** `test_key_holds_the_lock_that_guards_the_duckdb_session`.
