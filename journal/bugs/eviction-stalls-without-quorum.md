# A few groups without a quorum stopped eviction in all

**Found by** an independent tester (a model), node.

**Symptom.** With 11 of 24 nodes cut off, 3% of the groups had no quorum. In some runs, sets in all the others were then refused
for lack of memory.

**Cause.** A batch of tombstones waits for its quorum forever. Such batches used up the node's limit of 64, and their bytes
counted as about to be freed, which covered the whole deficit.

**Fix.** After 1 s, a batch is stalled: it counts toward neither, and its group offers no victims. That alone would let a node
that is cut off evict its deficit in every group, and lose those objects at the heal. So while a batch is stalled, each other
group must first acknowledge an empty one.

**Cost.** Sets on a full node can wait about 1 s when a group loses its quorum, and each other group's first eviction takes one
more round trip. The objects of a stalled batch are evicted in addition once the quorum returns.

**Tests.** `LostQuorumTest.OtherGroupsKeepEvicting`. `NodeWithoutAnyQuorumEvictsItsDeficitOnce` guards the second rule.
