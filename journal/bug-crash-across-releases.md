# A crash of most nodes empties the cache if the release changes at the restart (open)

**Found by:** an independent tester (a model), operator.

**Symptom:** All 16 nodes crashed on 0.3.1 and started on 0.3.0, or the reverse. All 100 objects missed. With 6 nodes,
none did.

**Cause:** Records survive a crash only with the crash state: checksums, and the membership state with a mark for an
interrupted update. Release 0.3.0 neither writes nor reads it, so the groups are reset.

**After a crash of 0.3.0, no fix is possible.** Its rows have no checksums, and nothing marks an update in progress. A
successor cannot tell a complete table from one that lacks an acknowledged commit or delete, and a quorum of such tables
would return stale values. A miss is the only safe answer.

**After a crash of 0.3.1, none was attempted.** Release 0.3.0 resumes only from an ordinary snapshot, and trusts the rows
that come with it. So the keeper would have to verify the rows and convert the crash state, which its successor does today. Both
steps allocate, and the keeper has only the heap of the crashed process. It would have to run a new process of the faulty
release after every crash, since a successor of 0.3.0 does not name its release. That successor also
[resumes after `declare-dead`](bug-resumption-after-declaration.md), so a miss could become a stale read.

**Workaround:** Start the crashed program once more, and then reload to 0.3.0. That kept all 100 objects.

**Test:** `test_crash_of_all_nodes_keeps_the_records_if_the_release_changes`, an expected failure in both directions.
