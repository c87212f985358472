# memoize stored a result although the hash of an observed input was incomplete

- **Found by:** independent tester (a model), of [the rule for unread Parquet fragments](memoize-filesystem-state-in-key.md).
- **Symptom:** A call unpickled an object whose method read a global dataset. A process with the whole file got the 0 rows of another's empty subset.
- **Cause:** Inputs that only the call reveals have their own hasher, whose `incomplete_reason` was ignored.
- **Fix:** Such an input fails the hash, so the result is neither stored nor returned from the cache.
- **Cost:** Those calls are computed every time.
- **Test:** `fragment_behind_a_pickle`.
