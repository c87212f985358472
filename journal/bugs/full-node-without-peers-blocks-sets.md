# A full node that reached no peer made all large sets fail

**Found by** an independent tester (a model), core. Release 0.3.0 does not have the bug.

**Symptom.** In a full cache of 10 nodes, the fullest could open no connections, but still answered. After about 30 sets, every set was refused at its timeout.

**Cause.** The node's tombstones reach no quorum, so [it stops evicting](eviction-stalls-without-quorum.md), and the others have no deficit. It answered each upload
with `overloaded`, for which a writer waits. With k+m = N, no spare member could take the chunk.

**Fix.** A node that has no victim, and a batch that has waited 4 s, answers `conflict` instead. Writers already omit such a member and lower k.
The other nodes then fill and evict. The script then saved all 1,075 sets (one run).

**Cost.** If fewer than m+1 members have room or can evict, a set now fails after those 4 s instead of at its timeout.

**Tests.** `OutgoingLinkTest.SetsOmitAFullNodeThatCannotEvict`. `SetsWaitForBrieflyStalledEvictions` guards the delay.

**Later: the node stayed stalled after the heal.** A batch of tombstones was repeated only after a failed call or a new epoch. If its messages vanished without an error, it blocked the evictions of its group for ever,
and sets kept lowering k. The test had passed only while the node happened to have room afterwards. My first guess, a stale flag, changed nothing. An unanswered batch is now repeated every 20 s.
