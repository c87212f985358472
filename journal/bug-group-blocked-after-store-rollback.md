# A drain counted nodes that were gone, and blocked a reset (partly open)

**Found by** a developer (a model), in simulator seeds 940313 and 44000062, where a group was still unavailable 98 s after the faults.
An independent tester (a model), operator's tools, saw a drain accepted that left 5 nodes, just after a restore of the controller's store.

**Cause.** In both seeds the controller had enough witnesses, but only 2m running nodes that were not drained, so it had no members for the reset.
`ValidateDrain` counted every node that had not yet failed: unreachable ones, and those that an old store listed.

Two related mistakes showed in scripted executions. A drain at the start of a term marked the stored incarnation and not the running one, so it was
confirmed and forgotten. And a cancellation overtook a drain that was waiting for fresh heartbeats, which then stayed in effect.

**Fix.** A new drain counts only reachable nodes that have reported in the term. A drain or cancellation waits for the first reports of a term.
An operator's request that arrives behind a deferred one is deferred too.

**Open.** If a node fails after a valid drain and 2m remain, a reset needs another node or `drain --cancel`, and `status` warns (`DrainKnownIssueTest`).
No fix keeps the other promises. A group of 2m members has no quorum after m failures. And the operator has been told that a drained node holds no data,
and may switch it off at any time.

**Cost.** Those requests take 2.3 s longer. A drain that needs a paused node to reach the minimum is refused.

**Tests.** `OperatorRequestTest.DrainDoesNotCount*`, `DrainOnAnOldStoreAppliesToTheRunningIncarnation` and `CancellationDoesNotOvertakeADeferredDrain`.
