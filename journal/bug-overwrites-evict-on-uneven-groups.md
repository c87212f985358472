# Overwrites evict from a cluster that is 36% full (open)

**Found by** an independent tester (a model), history. Release 0.3.0 has it too.

**Symptom.** On 56 nodes, two of four groups held all data. After three nodes had restarted without memory, overwrites of the same
size evicted 48 of 254 objects. Without the restarts they evicted none.

**Cause,** from the code. The planner counts slots, so it gave one node a slot of both large groups. Repair put the chunks that did not
fit on the groups' spare members. The node therefore never stalled, and [the move of a slot that does not fit](bug-slots-do-not-fit.md) did not run.
Writes then evicted on that node.

**No fix has been tried.** A node could report that it is full while others are not, as a stalled one does.

**Test.** `SlotSizeKnownIssueTest.OverwritesEvictNothingWhileOtherNodesAreEmpty`, expected to fail.
