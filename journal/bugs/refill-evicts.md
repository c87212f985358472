# Writes during restarts and reloads made a small full cluster evict three times their size

**Found by** `fault_check local --fill 100` on 24 nodes of 48 MB.

**Symptom.** Clients added 12 MB, and the cache evicted 31 to 48 MB. The bound is 21 to 22 MB.

**Cause.** A node that lacks 1% of its memory evicts 1% of its objects, however much the others have free. A log of each node's
budget, once a second, showed four sources of such shortages:

1. A reloaded process started its average of the limit before it had loaded its code. For a second, repair filled its heap reserve,
   and the fill limit then fell to its contents.
2. A young process lowered its fill limit to its contents as its heap grew, which took the free memory of all but the fullest nodes.
3. Overwritten chunks that were pinned for readers, up to 0.2 MB, displaced objects.
4. While a node that had restarted empty was still receiving slots, the others rebuilt its chunks up to their fill limits. Writes then
   evicted for memory that those moves were about to free.

**Fix.** A successor takes over the fill limit from the snapshot, or without one keeps its reserve. In a full cache, the fill limit
falls only with the 30-minute average. Transient bytes may use a quarter of the heap reserve. While another node is joining, decodes
and moves leave the margin of `GetSpareBytes`. Sixteen runs then evicted 8 to 18 MB, with 77,000 to 135,000 calls.

**Failed attempts.** [Returning the same slots](../heap-reserve.md#returning-the-same-slots) did not reach the bound, and makes one node
decode all its chunks. With the successor's fill limit derived from its contents alone, three of nine runs failed.

**Cost.** The snapshot has two appended fields, which earlier releases ignore. On a node with less than 1/32 of its memory free
(at most 4 MiB), those decodes wait until the joining node has been given its slots.

**Tests.** `test_writes_during_faults_evict_about_their_own_size_from_a_full_cache`, `EmptyRestartTest` (which fails without
the margin) and four cases of `MemoryBudgetTest`.
