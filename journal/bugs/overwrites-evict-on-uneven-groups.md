# Overwrites evicted from a cluster that was 36% full

**Found by** an independent tester (a model), history. Release 0.3.0 has it too.

**Symptom.** On 56 nodes, two of four groups held all data. After three nodes had restarted without memory, overwrites of the same
size evicted 48 of 254 objects. Without the restarts they evicted none.

**Cause.** The planner counted slots, so it gave one node a slot of both large groups. Repair put the chunks that did not
fit on the groups' spare members. The node therefore never stalled, and [the move of a slot that does not fit](slots-do-not-fit.md) did not run.
Writes then evicted on that node.

**Fix.** One member reports the slot size of each group, and each node its capacity. For a slot of at least 1/8 of the smallest node,
and a node that would be over 7/8 full, bytes take precedence over counts:

- A replacement goes to the node that it overloads least.
- No balancing makes such a node fuller than the donor was.
- Such a node gives a slot to one that stays 1/4 of its capacity emptier. The previous rule keeps every later plan, also another
  controller's, from undoing that, so nothing is stored.

**Options that lost,** on paper. A full node could report a stall, but by then it evicts. Planning all slots by bytes would move
slots whenever a full cache's contents change. If only nodes with large slots reported sizes, a small node would get its slot back
as soon as it had stopped reporting it. With a margin of 1/8 instead of 1/4, the writes to a full cache moved a slot during a
fault of the controller (seed 9800064). The simulator now [accepts a useful move](simulator-blames-controller-for-move.md).

**Limits.** A move takes seconds to minutes, and writes that fill the node sooner still evict. One slot that exceeds every node cannot
be split.

**Cost.** Heartbeats carry 12 bytes for each group of the cluster and 8 for each node. With a large slot, the controller plans every 5 s,
slots can move without a fault, and slot counts can be uneven. Without one, plans are as before.

**Measured.** 48 node processes of 48 MB held 176 objects in two of three groups. Six kills, with overwrites after each pair, caused 210 evictions
before the fix and none after it (one run each).

**Tests.** `SlotSizeTest`. Without the fix, `OverwritesEvictNothingWhileOtherNodesAreEmpty` evicts 415 objects and
`SlotMovesBeforeGrowingGroupsFillTheirNode` 356.
