# After a second failure, writes that fit evicted objects

**Found by** an independent tester (a model). Release 0.3.0 has it too.

**Symptom.** Two of 24 nodes were paused at 86% full, and a third crashed 20 s later. Writes up to 93% then evicted 104 to 142 of 4,000 objects.
If the three failed together, the same writes evicted none.

**Cause.** After a further failure in a group, a node kept all its substitutes of that group, although most stripes needed only one.

**Fix.** The census decides for each stripe. A needed substitute is deferred until the further failure ends. The census alone would be
unsafe, because two holders could count each other's chunks and both free them. An inventory therefore names the substitutes that its node has selected, and
the census omits those. Each holder selects before it asks, so at least one of two sees the other's selection. If a holder of an earlier
release answers, the old rule applies. A chunk source remembers k, so that it also counts before it frees.

**Limit.** A handover omits k. A reloaded chunk source then frees without counting, unless a further holder has failed.

**Cost.** An appended field in `InventoryReply`. After two failures, writes can lower a stripe to one spare chunk, as they could after one.

**Tests.** `SubstituteTest.*DuringASecondFailure`; the mutation `census-counts-selected-substitutes`.
