# A crash of most nodes empties the cache if the release changes at the restart (partly open)

**Found by:** an independent tester (a model), operator.

**Symptom:** All 16 nodes crashed on 0.3.1 and started on 0.3.0, or the reverse. All 100 objects missed. With 6 nodes,
none did.

**Cause:** Records survive a crash only with the crash state: checksums, and the membership state with a mark for an
interrupted update. Release 0.3.0 neither writes nor reads it, so the groups are reset.

**After a crash of 0.3.0, no fix is possible.** Its rows have no checksums, and nothing marks an update in progress. A
successor cannot tell a complete table from one that lacks an acknowledged commit or delete, and a quorum of such tables
would return stale values. A miss is the only safe answer.

**Fixed: a crash of 0.3.1, and a restart on 0.3.0.** That release resumes only from an ordinary snapshot, and checks nothing. So the keeper verifies the
checksums and the [limit of 20 s](resumption-after-declaration.md) itself. The conversion allocates, which the keeper cannot, so it runs the crashed program through
`/proc/self/exe`, which also works after a rollback has replaced the file. Later releases give their socket a name, so only a successor of 0.3.0 causes this work.
If a step fails, that successor gets only the chunks, as before.

**Cost.** One pass over the rows and one short process at such a restart. The limit applies when 0.3.0 connects, not when it has read the rows,
so it counts as a running node from then on. It verifies chunks when they are read or scrubbed, not at once.

**Open, with no safe fix.** After 20 s the node may have been declared dead, and 0.3.0 would vote without a confirmation, so a miss could become a stale read.
By the code, the keeper cannot obtain the confirmation for it: a controller confirms only a node that answers at its address, and 0.3.0 has that port and answers nothing until it has the snapshot.
A new kind of confirmation was not attempted; a controller that is rolled back too would lack it.
A restarted 0.2.0 reads no snapshot at all. In both cases, start the crashed program once more, and then reload.

**Tests.** `test_crash_of_all_nodes_keeps_the_records_if_the_release_changes` (an expected failure except for the rollback to 0.3.0),
`test_rollback_after_a_crash_keeps_the_latest_writes` and `test_rollback_after_a_crash_takes_no_records_that_need_a_check`.
