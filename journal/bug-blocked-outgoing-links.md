# Blocked outgoing connections stop repair or evict objects (open)

**Found by** an independent tester (a model), recovery, in a test of [the quarantine of such nodes](bug-node-that-reaches-no-peer.md). No fix was attempted.

| fault | result | cause |
| --- | --- | --- |
| One of 20 nodes reaches only 6 peers. Three nodes end, and three more after 80 s. | 63 and 67 of 600 objects were lost. 0.3.0 lost 70. | One answered ping prevents the quarantine. A transfer needs S direct sources, and a change waits for a new member without a timeout. |
| One rack of six reaches no peer for 70 s, in a cache that is 92% full, under overwrites. | 77 and 91 of about 3,100 objects were evicted. 0.3.0 evicted none. | The rack is now quarantined, so the other nodes receive all sets. |

A relay for state transfers would end the first, and might make that quarantine unnecessary.

**Tests.** `OutgoingLinkKnownIssueTest`.
