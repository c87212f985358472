# A drain during a partition evicted objects that fit after it (open)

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

**Still open.** In one of that tester's three runs, 6 objects were evicted after the heal. Another tester cut off 3 of 24 nodes at 84% and drained 3 others,
which evicted 69 and 58 of 3,776, and 230 on release 0.3.0. Probably the wait ends once the rack is reachable, before its slots have
returned. No fix has been attempted. In `OutageDrainKnownIssueTest`, which is expected to fail, a cache at 90% evicts 9 objects, and none without the outage.

**Cost.** In a nearly full cache, the drain waits until the absent nodes return, are declared dead or reach `--dead-timeout`.

**Tests.** `OutageDrainTest` and `RepairMemoryTest.DrainEvictsOnceTheAbsentNodeIsDeclaredDead`.
