# A former leader confirmed nodes that its successor had declared dead

**Found by** an independent tester (a model), recovery. The declared nodes restarted on the former leader's side of a partition, and 12 of 12 gets were stale.

**Cause.** A leader [ignored silent nodes](old-store-confirms-declared-nodes.md) if its last store cycle had succeeded. That result is outdated after a pause, and a file grants the leadership to anybody.

**Fix.** It ignores them only if its store has an election, a granted renewal started within 3 s, and no two renewals of its term were 20 s apart, which a rival needs for such a reset.

A second tester made the former leader run slowly. Nodes then stayed reachable for it, because it counts silence in ticks. Their reports must now be under 2.5 s old by the clock.

A third tester let heartbeats queue during the leader's pause, so that they looked recent for 2.5 s, and delayed one reply to complete a node's 3 s.
The node now measures those up to the time at which it sent the confirming heartbeat (`HeartbeatsQueuedDuringAPauseConfirmNoNode`).

**Refused connections.** If the partition refuses connections, the former leader took the new members for `dead`, and confirmed the declared nodes.
A leader whose etcd election is in doubt now exempts only nodes that are proven dead. Its restarted groups then wait for `declare-dead` if 2m+1 nodes have ended.

That rule now also covers every controller with a state file, since nothing tells it of a replacement. With a firewall that resets connections,
the tester's script had 12 of 12 stale gets before, and 12 `unavailable` after. The registry also forgot dead nodes after an hour, which ended the wait;
it now keeps them while it withholds a confirmation.

A tester of that change found two more cases. Replacements that reused the members' ids were superseded when those returned, and no longer counted: 12 of 12 gets were stale.
A node that an earlier incarnation supersedes now counts, and stays in the registry. And seven nodes that had drained after SIGTERM blocked a restart of the others,
which was a regression. They are now exempt like other drained nodes, the store lists them, and `status` names the nodes that cause a wait.

The next tester let one such member return without its memory. It registered after its replacement, which was therefore forgotten, and 12 of 12 gets were stale again.
A replacement now counts whenever its id returns to an address that had it earlier.

**A past outage of etcd.** A fourth tester found that one gap of 20 s put the election in doubt for the rest of the term. The leader now checks and saves the store
after a gap. A rival must save a reset on declarations before it starts one, so without a rival's state, `dead` nodes are exempt again, as after a restart.

**Cost.** With a state file, or while etcd is down, a group whose members were all down for over 20 s, or restarted from 0.3.0, waits while 2m+1 undrained nodes
do not answer, until they return or are declared dead. Release 0.3.0 served then. No rule can avoid this and the stale read too: a firewall that drops or resets
packets gives the leader and the restarted nodes the same inputs as machines that are off or processes that have ended. A restarted or reelected leader on etcd
waits for silent nodes for the same reason, since a restored backup reads like a current store.
`ResumptionKnownIssueTest.NodesServeWithoutAnElectionWhileEnoughForAResetAreDead` shows the cost.

A former leader's state is also an old store, and has [its open cases](old-store-confirms-declared-nodes.md).

**Tests.** In `ResumptionTest`: `LeaderThatMayHaveHadARival*`, `SlowLeader*`, `NodesThatDrainedAfterSigterm*`, `FormerLeader*`, `RemovalTimeoutOfDeadNodesConfirmsNoNode`, `ReelectedLeader*` and
`DeadNodesDelayNoConfirmationOnceTheStoreHasReturned`.
