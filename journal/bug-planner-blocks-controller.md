# A plan for many groups on few nodes blocks the controller (open)

**Found by** an independent tester (a model), controller. When 4 nodes joined 16, the controller was silent for 12 s with 4,096 groups, and for
the whole test of 45 s with 16,384, but not with the default 1,024. It replaces no failed node meanwhile. Release 0.3.0 has the same bug.

**Cause.** The plan runs on the event loop, and `ChooseGroup` scans all slots of a donor for each move, which is quadratic in the slots of a node.

**Failed attempt.** A donor with over 1,024 slots gave the best of 64 from a random offset. The plans stayed proportional, but the controller was still silent
throughout that test. Probably the rack limit leaves many donors without a movable group, and each move scans those in full again.

**Left to try.** Remember the pairs of nodes that have no movable group, or limit the moves of one plan.

**Test.** `PlanningTimeKnownIssueTest` is expected to fail.
