# A drain during a partition evicted objects that fit after it

**Found by** an independent tester (a model), core.

**Symptom.** One of six racks of 24 nodes, 89% full, was cut off for 55 s, and a node of another rack was drained meanwhile. That evicted 78 to 106 of 5,248 objects.
The drain alone evicted none.

**Cause.** A copy from a drained node evicted as soon as the receiver had no substitute to free, although the receiver was full only because the rack was absent.

**Fix.** While a node is silent or dead and not removed, such a copy takes only free memory and that of substitutes, unless the cache was already evicting.
The draining node keeps the other chunks. The script then evicted nothing in two runs.

**Failed attempt.** A copy that fitted into the last free bytes still declared a demand for memory. Both tests then evicted as many objects as without the fix,
probably because the first small eviction made the cache count as full.

**Regression,** found by an independent tester (a model), capacity. The drain also waited for a node that an earlier term had drained, or whose id had been
replaced. Only a member or chunk source of the receiver's groups now counts (`DrainDoesNotWaitForANodeThatAnEarlierTermDrained`).

**Second cause.** In one of that tester's three runs, 6 objects were evicted after the heal. Another tester cut off 3 of 24 nodes at 84% and drained 3 others,
which evicted 69 and 58 of 3,776, and 230 on release 0.3.0. The wait ended once the rack was reachable, before its slots had
returned. In the simulator, a cache at 90% evicted 9 objects, and none without the outage. The copy now also waits while the receiver's slots are not
permanent or it awaits a release, for at most 5 minutes, which is the time to refill a node.

**Third cause.** That left 2 evictions, and 1 without the outage. Every group is offered the same free memory, so a member received more copies than fit, and
evicted although spares had room. It now evicts only for a task that the coordinator assigned after an offer of no memory. That alone changed nothing, nor did
a further wait of 60 s: the two evictions were for copies from healthy sources, which may evict after a removal. The rules now apply to every copy.

**Remainder.** When nodes installed the groups of one request in another order, one of the three runs at 90% evicted one object. So some interleaving still evicts at that margin.

**Cost.** In a nearly full cache, the drain waits until the absent nodes return, are declared dead or reach `--dead-timeout`.

**Tests.** `OutageDrainTest` and `RepairMemoryTest.DrainEvictsOnceTheAbsentNodeIsDeclaredDead`.
