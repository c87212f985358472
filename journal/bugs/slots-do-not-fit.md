# Repair stalled on a node whose groups were large

**Found by** the simulator, in 72 of 22,000 seeds.

**Symptom.** Stripes stayed degraded until objects were deleted, in four of those seeds at 85% full with equal nodes.

**Cause.** The planner balances slot counts, but groups differ in size. A node could get more bytes than fit, while a node with one
slot fewer had the memory.

**Fix.** A stalled node reports the size of each of its slots, and every node the memory that none of its slots needs. The planner moves
the largest slot that fits elsewhere, if the slot counts stay as proportional as before. The balancing therefore never moves it back, and
the controller needs no new state.

**Limits.** Of six seeds that stalled, the fix resolved the one at 85% (9100818). The other five are 100% full. In two of them,
every node is in every group and one has lowered its `--memory`, so no plan can help. In the other three, no such move exists. The
simulator therefore still deletes objects in such a stall. A [later fix](overwrites-evict-on-uneven-groups.md) also moves a large slot
if that unbalances the counts.

**Cost.** `MemoryReport` has two appended fields. Nodes of earlier releases neither give nor receive such a slot.

**Tests.** `SlotSizeTest` and `SlotPlannerTest.StalledNodeGivesUpASlotOnlyIfItFitsAndKeepsTheBalance`.
