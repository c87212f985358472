# Held-back nodes kept groups from growing again

**Found by** an independent tester (a model), nodes. One rack of a 17-node cluster could open no connections, and another rebooted. 283 of 1,000 objects
stayed degraded, and the loss of a third rack lost 36. It is a regression of [holding such nodes back](blocked-outgoing-links.md).

**Cause.** `BuildPlannerInput` leaves those nodes out of N, but they keep their slots. Groups therefore stop at 14 members, of which 11 can repair.

**Fix.** They count toward the size to which a group grows. They still do not count toward the size below which it keeps a failed member:
a group without one of them would then keep a dead node, which blocks its checkpoints. No cost was measured.

**Test.** `OutgoingLinkTest.HeldBackNodesStopNoGrowth`.
