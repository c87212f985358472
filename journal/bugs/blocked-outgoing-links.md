# Blocked outgoing connections stopped repair or evicted objects

**Found by** an independent tester (a model), recovery, in a test of [the quarantine of such nodes](node-that-reaches-no-peer.md).

| fault | result | cause |
| --- | --- | --- |
| One of 20 nodes reaches only 6 peers. Three nodes end, and three more after 80 s. | 63 and 67 of 600 objects were lost. 0.3.0 lost 70. | One answered ping prevented the quarantine. A transfer needed S direct sources, and a change waited for a new member without a timeout. |
| One rack of six reaches no peer for 70 s, in a cache that is 92% full, under overwrites. | 77 and 91 of about 3,100 objects were evicted. 0.3.0 evicted none. | The rack was quarantined, so the other nodes received all sets. |

**Fix,** in three steps of rising cost:

1. A state transfer tries relays for a source that has sent no page for 2 s.
2. A node with a blocked link, for which a change has waited 10 s, is held back. It keeps its slots, and other nodes get those that it was receiving.
3. It is quarantined only if changes wait for it 25 s longer, as in a cluster that is too small to hold it back.

The scripts then lost and evicted nothing, also with no reachable peer and with two racks (one run each).

**Failed attempts.** Relays alone left 7 of 36 groups joint when a rack reached no peer. With one timer for all sources, each relayed page
postponed the next relay by 2 s, and a transfer took over 10 s. Quarantining every node that stalls a change lost on paper: one pause of
another node would bring the evictions back.

**Limit,** from reading the code. A node is not held back if it reaches all five peers that it pings, but no relay reaches S sources.

**Cost.** Repair starts about 10 s later in the groups that chose such a node. As in 0.3.0, `status` cannot survey a group through that
node, and counts the group's objects as degraded.

**Tests.** `OutgoingLinkTest`. `PartialFailureTest.NodeThatReachesNoPeerKeepsItsSlotsAndBlocksNoDrain` replaces a test that required the quarantine.
