# Overwrites evict during and after a fault that heals (open)

**Found by** an independent tester (a model), as a lead. A developer (a model) confirmed it.

**Symptom.** 18 nodes of 280 MB were 82% full of values of 1 to 64 MiB, and 17 keys were overwritten at a constant size. Four outages of three
nodes evicted 2 and 4 of 194 objects in two runs. The periods without a fault evicted none.

**Causes.**

1. Substitutes fill the remaining nodes, and become ordinary chunks when a node returns without its memory or N rises. Until
   moves free that memory again, an upload that exceeds a node's margin of at most 4 MiB evicts.
2. During the outage, each set stores all its chunks on the remaining nodes. Once those are full, a set must evict or be refused.

**Failed attempts,** for the first cause. A node postponed eviction by up to 5 s after its substitutes had become ordinary. It still evicted
in 11 of 12 simulated runs. Postponing after any repair on a nearly full node evicted in none of them, and nothing on the processes
(one run). But a set with a timeout of 1 s was then refused in one of 600 seeds, so that change was not kept.
The node had kept postponing while it rejected that set's uploads.

**Fix,** of the first cause. Those evictions only restored the free memory for future uploads. The postponement now ends at the first rejected upload, and
whenever the contents exceed the limit, so no set waits for it. A cache that has evicted before does not postpone.

| postponement | simulated runs that evicted, of 12 |
| --- | --- |
| none | 12 |
| 300 ms | 1 |
| 5 s | 0 |
| 5 s, or until a rejected upload | 0 |

On the processes, the four outages then evicted nothing (one run, whose initial fill evicted one object).

Seed 71002440 then failed with `unjustified_eviction`: a round without writes began 2 s after the last set, and its eviction came 5 s after it. The simulator now
waits for a postponement before it starts a round. It still checks those evictions against the earlier round's writes.

**Still open.** A set whose chunk does not fit evicts at once, also just after the fault. During the fault, no design stores more than the remaining nodes hold,
so the only alternative is to refuse the set, which loses the newer value instead.

**Tests.** `OutageOverwriteTest`; `MemoryBudgetTest.*MakesTheDeficitUrgent`. `OutageOverwriteKnownIssueTest` is expected to fail.
