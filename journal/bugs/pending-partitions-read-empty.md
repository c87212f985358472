# A filter of only pending partitions returns no rows (open)

- **Found by:** independent tester (a model), Python. Release 0.3.0 has it too.
- **Symptom:** A `put` of 365 partitions was killed after 50. A filter of the last 65 returned no rows, as on disk, and as before the `put`.
- **Cause:** Those directories have no key yet, and the [manifest](pattern-of-failed-bulk-copy.md) has only hashes.
- **Not attempted:** a manifest with the names, whose absent targets are listed as lost. Every listing would then have to look for manifests,
  because the prefix of a pending partition has no marked file.
- **Test:** `test_filter_of_only_pending_partitions_raises`, expected to fail.
