# A node that reached no peer stopped repair

**Found by** an independent tester (a model).

**Symptom.** A firewall dropped the connections that one of 20 nodes opened to the others. After three other nodes had ended, 4 groups stayed
changing and 77 of 600 objects degraded. The end of three more nodes, 80 s later, lost 64. `status` named no problem.

**Cause.** The node answered every ping, so it got slots, but could read neither their records nor their chunks.

**Fix.** A node whose own pings to all of at least three responsive peers go unanswered counts as `unreachable_by_peers`, and is quarantined.
The same script then lost no object.

That quarantine evicted objects, and missed a node that reached a few peers. [A later fix](blocked-outgoing-links.md) replaced it and its test.
