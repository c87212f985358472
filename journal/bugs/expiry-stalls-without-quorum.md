# A few groups without a quorum stopped expiry in all

**Found by** an independent tester (a model), node.

**Symptom.** With 3% of the groups without a quorum, the reachable nodes kept most expired chunks of the others.

**Cause.** The scanner pauses while 32 batches await a quorum, and those of the failed groups never ended.

**Fix.** [Stalled batches](eviction-stalls-without-quorum.md) no longer count, and the scanner skips their groups.

**Cost.** Expiry is late by a few seconds while the node finds the groups that have no quorum.

**Test.** `LostQuorumTest.OtherGroupsKeepExpiring`.
