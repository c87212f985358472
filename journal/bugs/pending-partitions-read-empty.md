# A filter of only pending partitions returns no rows

- **Found by:** independent tester (a model), Python. Release 0.3.0 has it too.
- **Symptom:** A `put` of 365 partitions was killed after 50. A filter of the last 65 returned no rows, as on disk, and as before the `put`.
- **Cause:** Those directories have no key yet, and the [manifest](pattern-of-failed-bulk-copy.md) had only hashes.
- **Fix:** The manifest of a copy also has the compressed names, after the hashes, where release 0.3.1 takes them for more hashes. `find` and `glob` add a
  placeholder for its absent targets. If the manifest was evicted, they raise.
- **Wrong guess:** that every listing would have to look for manifests. A prefix that covers a marked file already does. One with only old files returns the state
  before the copy, which is consistent. So only an empty result needs the search.
- **Cost:** An empty `find` or `glob` takes one more listing for each directory level.
- **Test:** `test_filter_of_only_pending_partitions_raises`, and the three tests after it.
