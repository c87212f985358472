# Writes freed substitutes after a second failure

**Found by** an independent tester (a model), core.

**Symptom.** A rack died and repair completed. A second rack died together with the controller, and every object still hit.
New writes then made 1,272 of 4,480 objects `lost` for good. With a controller, so did writes in the seconds before the map
showed the second failure.

**Cause.** `SubstituteTable` took a map without a further failure as proof that there was none.

**Fix.** A node selects substitutes, asks every other reachable holder for its chunks of those keys (`ChunkCensus`), and frees
them only if all answer and the stripe has k+1 other chunks. A holder that does not answer counts as absent until it does
(`SilentHolderSet`). The replies of a survey would not do, because they can be 10 s old. A repair task that needs the memory
waits at the head of its queue.

**Limit.** Holders that free substitutes of one stripe at the same moment count each other's chunks. The first spare is never a
substitute, so that matters only if running holders have also lost chunks.

**Cost.** One round trip to the group's holders for each batch of substitutes. A holder that has just become silent delays the
sets of a full node by 1 s. No change of the protocol or the handover.

**Tests.** `SubstituteTest.Stays*`.
