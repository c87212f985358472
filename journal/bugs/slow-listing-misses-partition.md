# Slow listings miss a partition that is replaced twice (open)

- **Found by:** review of [an earlier fix](listing-misses-replaced-partition.md). It was shown only by delaying the listings in a test.
- **Symptom:** A partition is replaced during a listing, and again during its confirmation, which takes over 2.5 s. The result lacks the partition.
- **Cause:** Each listing asks the new file's group before its set, and the old file's group after a checkpoint has dropped its tombstone.
- **Why the client cannot fix it:** Those replies equal the ones for a dataset that never had the partition, however often the listing is repeated.
  Raising for one would raise for every dataset whose listing takes 2.5 s. The floors in the replies do not help, because a write of any other key raises them too.
  The nodes would have to keep tombstones for the slowest reader.
- **Test:** `SlowListingKnownIssueTest`, expected to fail.
