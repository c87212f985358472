# Held-back nodes keep groups from growing again (open)

**Found by** an independent tester (a model), nodes. One rack of a 17-node cluster could open no connections, and another rebooted. 283 of 1,000 objects
stayed degraded, and the loss of a third rack lost 36. It is a regression of [holding such nodes back](bug-blocked-outgoing-links.md).

**Cause.** `BuildPlannerInput` leaves those nodes out of N, but they keep their slots. Groups therefore stop at 14 members, of which 11 can repair.

**Test.** `OutgoingLinkKnownIssueTest` is expected to fail. No fix has been verified.
