# A set that failed with `outcome_unknown` can become visible (open)

**Found by** review of the documents. `QuorumLimitKnownIssueTest.FailedSetLeavesTheOldValueOrAMiss` shows it.

**Why no design avoids it.** Take a successful set, and the first point at which a get can return its value. Cut the writer off there. It
has received the same messages as in an execution where its last ones were lost, in which the value is not visible. It must give one answer in both.
"Saved" is false in the second, and "failed" leaves the new value in the first. It can only wait without a limit, which `timeout` already offers, or report that it does not know.

**Options for the narrower goal,** that nothing changes after the call has returned. Both were rejected by reasoning.

| option | problem |
| --- | --- |
| Members reject a commit some time after its reservation, and the writer waits that long. | A commit that reached one member in time is missed by one get and written back by a later one. |
| A get also fences every reserved version that it does not see committed. | Each get of a key would fail the sets that are uploading, and would need a write token's effect. |

Neither removes the first case. What does hold: the value never overrides a write that starts later, so repeating the set or deleting the key settles it.
