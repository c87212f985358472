# A plan for many groups on few nodes blocks the controller

**Found by** an independent tester (a model), controller. When 4 nodes joined 16, the controller was silent for 12 s with 4,096 groups, and for
the whole test of 45 s with 16,384, but not with the default 1,024. It replaces no failed node meanwhile. Release 0.3.0 has the same bug.

**Cause.** The plan runs on the event loop, and `ChooseGroup` scans all slots of a donor for each move, which is quadratic in the slots of a node.

**Failed attempt.** A donor with over 1,024 slots gave the best of 64 from a random offset. The plans stayed proportional, but the controller was still silent
throughout that test. Probably the rack limit leaves many donors without a movable group, and each move scans those in full again.

**Fix.** A move compares 128 slots of its donor, and more only until it finds a suitable one. Each pair of nodes keeps its position in the scan, and
the result of its last full scan, so a pair without a movable group is scanned once. Plans for at most 128 slots on each node are unchanged.
With 16,384 groups, the controller then answered every request of that test (one run).

**Cost.** A move that becomes possible late in a plan waits for the next plan.

**Test.** `PlanningTimeTest` counts the scanned slots. It replaces a test with a limit on CPU time.
