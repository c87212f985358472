# First spares evicted more than their own size

**Found by** `fault_check outage --read-only --pause --fill 100`, with one rack of 24 nodes of 48 MB paused for 25 minutes.

**Symptom.** First spares that needed 10.5 MB evicted 15 to 16 MB. The bound was 13.7 MB.

**Cause.** A first spare evicts down to the fill limit, like a write. During the outage each heap grew by 0.3 MB, and the fill limits
followed: in a logged run they fell by 7.3 MB in all before the first eviction. That run evicted 11.6 MB, so the failure depends on how
much memory the fill leaves free.

**Fix.** Until the next write, a full node keeps the fill limit of its last write, up to half of its heap reserve. In a run beside
the logged one, the fill limits stayed constant, and 10.3 MB were evicted.

**Cost.** The next write restores the reserve, and evicts for it.

**Test.** `MemoryBudgetTest.FirstSpareDoesNotEvictForHeapGrowthSinceTheLastWrite`.
