# A lower `--memory` evicted objects that fit

**Found by** an independent tester (a model) of [the planning by bytes](overwrites-evict-on-uneven-groups.md), which caused it. No release has it.

**Symptom.** Two of 24 nodes of 64 MB, 80% full in 9 groups, were reloaded with 34 MB. Up to 457 objects were evicted, and none before that change.

**Cause.** An overcommitted node reported its raised limit as its capacity. The planner concluded that its slots fit, and blocked the move that
the counts required. The empty plan ended the overcommit.

**Fix.** The node reports the capacity that it will have. A new process measures that inexactly, so sizes also block no move from an overcommitted node.
The tester's script then evicted nothing in three runs. At 88% full and 36 MB, it evicted 382 to 432, against 814 to 1,045
with the bug and 301 to 398 with planning by counts.

**Second cause,** which 0.3.0 has too. Proportional counts left four slots on nodes with room for three and a half, and no other node had room for a whole one.
An overcommitted node now gives a large slot to any node that it overloads less. With four nodes lowered to 36 MB at 88%, that evicted 12 to 25 of 3,840
objects in three runs, against 541 to 594 before and 374 to 665 on 0.3.0 (four runs each).

**Cost.** The receiver may have to evict, and a slot may move that would just have fit.

**Test.** `SlotPlannerTest.SizesKeepNoSurplusSlotOnAnOvercommittedNode` and `OvercommittedNodeGivesUpASlotThatOverloadsAnotherNodeLess`.
