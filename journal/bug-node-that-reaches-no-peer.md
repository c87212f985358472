# A node that reached no peer stopped repair

**Found by** an independent tester (a model).

**Symptom.** A firewall dropped the connections that one of 20 nodes opened to the others. After three other nodes had ended, 4 groups stayed
changing and 77 of 600 objects degraded. The end of three more nodes, 80 s later, lost 64. `status` named no problem.

**Cause.** The node answered every ping, so it got slots, but could read neither their records nor their chunks.

**Fix.** A node whose own pings to all of at least three responsive peers go unanswered counts as `unreachable_by_peers`, and is quarantined.
The same script then lost no object.

**Limit,** from reading the code. A state transfer uses no relay. It still waits if the new member reaches fewer than S members, but one of
the peers that it pings, and most of its observers reach it.

**Cost.** That fault now moves the node's chunks, although clients could still use it. A nearly full cache then [evicts](bug-blocked-outgoing-links.md).

**Test.** `PartialFailureTest.NodeThatReachesNoPeerIsReplacedAndBlocksNoDrain`.
