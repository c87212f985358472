# A drain counted nodes that were gone, and blocked a reset (partly open)

**Found by** a developer (a model), in simulator seeds 940313 and 44000062, where a group was still unavailable 98 s after the faults.
An independent tester (a model), operator's tools, saw a drain accepted that left 5 nodes, just after a restore of the controller's store.

**Cause.** In both seeds the controller had enough witnesses, but only 2m running nodes that were not drained, so it had no members for the reset.
`ValidateDrain` counted every node that had not yet failed: unreachable ones, and those that an old store listed.

Two related mistakes showed in scripted executions. A drain at the start of a term marked the stored incarnation and not the running one, so it was
confirmed and forgotten. And a cancellation overtook a drain that was waiting for fresh heartbeats, which then stayed in effect.

**Fix.** A new drain counts only reachable nodes that have reported in the term. A drain or cancellation waits for the first reports of a term.
An operator's request that arrives behind a deferred one is deferred too.

**Fixed: a failure after a valid drain.** A reset needed 2m+1 running nodes. That took no drain: a cluster of 7 that rebooted with 2 nodes absent served none of its 64 groups.
A reset with witnesses now needs only m+1 running members, and absent ones keep the other slots, as if they had failed just after it. The same cluster then served all groups.

**Open.** A reset that relies on `declare-dead` still needs 2m+1 running nodes, so another node or `drain --cancel`, and `status` warns (`DrainKnownIssueTest`).
The former members do not know of such a reset, so a controller [confirms no node](old-store-confirms-declared-nodes.md) while enough for it are silent. With fewer members, fewer absent
nodes would block every restart. Nor can it use a drained node, which the operator may switch off at any time.

**Cost.** Those requests take 2.3 s longer. A drain that needs a paused node to reach the minimum is refused.

**Tests.** `ResetTest.SmallestClusterServesAfterARestartWhileOneMemberStaysAway`, the mutation `reset-needs-all-members`, `ResetNeedsNoOperatorIfANodeFailsAfterADrain`,
`OperatorRequestTest.DrainDoesNotCount*`, `DrainOnAnOldStoreAppliesToTheRunningIncarnation` and `CancellationDoesNotOvertakeADeferredDrain`.
