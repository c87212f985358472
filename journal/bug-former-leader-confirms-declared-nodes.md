# A former leader confirmed nodes that its successor had declared dead (partly open)

**Found by** an independent tester (a model), recovery. The declared nodes restarted on the former leader's side of a partition, and 12 of 12 gets were stale.

**Cause.** A leader [ignored silent nodes](bug-old-store-confirms-declared-nodes.md) if its last store cycle had succeeded. That result is outdated after a pause, and a file grants the leadership to anybody.

**Fix.** It ignores them only if its store has an election, a granted renewal started within 3 s, and no two renewals of its term were 20 s apart, which a rival needs for such a reset.

A second tester made the former leader run slowly. Nodes then stayed reachable for it, because it counts silence in ticks. Their reports must now be under 2.5 s old by the clock.

A third tester let heartbeats queue during the leader's pause, so that they looked recent for 2.5 s, and delayed one reply to complete a node's 3 s.
The node now measures those up to the time at which it sent the confirming heartbeat (`HeartbeatsQueuedDuringAPauseConfirmNoNode`).

**Cost.** With a state file, or after such a gap, a group whose members were all down for over 20 s, or restarted from 0.3.0, waits while 2m+1 other nodes are silent, until they return, are declared dead or reach `--dead-timeout`.

**Refused connections.** If the partition refuses connections, the former leader took the new members for `dead`, and confirmed the declared nodes.
A leader whose etcd election is in doubt now exempts only nodes that are proven dead. Its restarted groups then wait for `declare-dead` if 2m+1 nodes have ended.

**Open.** Two controllers with separate state files still have that last case, because nothing tells one of the other. The same rule for them
would make every long restart wait for `declare-dead` once 2m+1 nodes have ended.

**Tests.** `LeaderThatMayHaveHadARivalConfirmsNoNodeWhileEnoughForAResetAreSilent`, `SlowLeaderDoesNotCountOldReportsAsAnswers` and
`FormerLeaderBehindARejectingFirewallConfirmsNoNode`. `ResumptionKnownIssueTest.FormerLeaderWithAStateFileConfirmsNoNode` is expected to fail.
