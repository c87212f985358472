# A crash of most members reset a group whose memory had survived

**Found by** review of the documents, and reproduced on real processes: SIGKILL of 4 of 7 nodes, restarted after 200 ms,
lost 500 of 500 objects.

**Cause.** The keeper had the rows, but the next process discarded them, because the crash might have interrupted an
update. It started a new incarnation, and a group with fewer than S members that have its records is reset.

**Fix.** A crashed node continues its incarnation, as after SIGTERM, so the protocol sees only a pause. That needs proof
that the kept state is one that the node could have had between two steps:

- Each group has a checksum of its rows, and one of its clock, fence and floor. Each update first stores the next
  checksum, so only a crash in the middle of the copy of a row, or of a change to the index, matches neither.
  The checksums also reject corrupted rows.
- Changes to the membership state, the set of groups and the lease table set a mark. The keeper encodes that state
  without allocating, unless a mark is set. The successor converts it to an ordinary snapshot.
- Every handler was already safe to stop between two store updates, except the end of a state transfer, which now raises
  the floor before it counts as complete.

Without that proof the node starts a new incarnation with its chunks, as before. A table from before a reset or removal
never counts, for the reason that a paused member's does not: it votes only in its own epoch. The exception was
`declare-dead`; see [resumption-after-declaration.md](resumption-after-declaration.md). A heartbeat now tells the controller of the crash, so a crash
loop still makes a node `unstable`.

**Rejected.** A new incarnation that serves its predecessor's table as a source of a merge: it needs a controller, a second
table during the merge, and an acceptor for the dead member. A node that loses only the interrupted group and recovers
it in the same epoch: it could forget a commit that a writer has counted.

**Cost.** Four short hashes for each change of a row, including the access time that a get writes, and one for each raise
of a clock. SIGKILL no longer takes a node out of its cluster; SIGINT does. `SelfReport` gains `crash_id`. The keeper's
second section gains fields that release 0.3.0 ignores.

**Tests.** `ResumptionTest`, `test_crashes_of_all_nodes_keep_every_object`, the simulator's crashes with records, and the
mutation `resume-without-checksums`.
