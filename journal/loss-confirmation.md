# Loss confirmation

## Problem

A get reported `lost` when more than m holders had been silent for half its timeout while a quorum answered. A congested client meets exactly that condition: with 32 threads on a 100 Mbit/s link, 16 of 101 gets from a healthy cluster returned a miss. A true loss behind silent nodes took 5 s to report.

## Options

Only the last was built; each of the others has a counterexample.

| evidence | why not |
| --- | --- |
| a longer client timeout | Congestion has no upper bound, and true misses get slower. |
| refused connections at the client | A firewall that rejects looks the same as a dead process. |
| the node states in the map | A node that only the controller cannot reach is `unreachable`, and serves its chunks. |
| one member probes the holders | That member may be on the client's side of a partition. |
| a quorum of members each probe the group | Chosen. It costs about N² small messages, so the client asks only after its survey has been unchanged for 10 ms. |

The map only selects how long a member waits for a silent holder: 30 ms if the controller misses its heartbeats too, and otherwise 2 s, because waiting out a short pause is cheaper than a recompute.

## Result

With this change alone, the same 32 threads made 99 gets in 20 s with no miss and no failure (one run). In the simulator, a get reports crashed holders, or paused ones that the map lists as unreachable, within 100 ms.

Nodes of the first release cannot confirm. Until a quorum of a group is upgraded, a new client reports `unavailable` where silent holders would give `lost`.

## Misses after a heal

In `fault_check outage`, a get missed 1.3 s after a 10-minute outage had ended. The 30 ms rule assumes that a node answers as soon as it is reachable. Reading the code gave two reasons why it does not:

- Every miss made each member send each silent holder a probe. A paused process finds all of them in its sockets, ahead of the probe that matters.
- Behind a partition, the probe waits for TCP's next retransmission, which is up to 2 s away.

| option | verdict |
| --- | --- |
| wait 2 s for every silent node | Every miss during an outage takes 2 s, and the target is 100 ms. |
| wait 2 s if the node's kernel acknowledges packets | The same for paused nodes. |
| a new connection for each probe | It fills the accept queue of a paused node, which lengthens the backlog. |
| one shared probe for each suspect; a new connection only if packets are unacknowledged; any recent byte from the node refutes | Chosen. |

A member reconnects at most once per silence interval, so that concurrent checks cannot keep a connection from completing. A check can therefore wait for up to two intervals. `HealTest` requires every miss within 100 ms.

On real sockets, 6 of 20 nodes were cut off five times, for 6 to 22 s, by a router that dropped their packets. Both versions ran once, side by side on a loaded machine.

| version | gets that began after a heal | of which missed | median time of a miss during an outage | p99 |
| --- | --- | --- | --- | --- |
| `e781e1f` | 9,658 | 54 | 48 to 51 ms | 49 to 139 ms |
| with the change | 9,861 | 0 | 58 to 70 ms | 79 to 140 ms |

## A full accept queue

After three racks of ten had been cut off for 20 minutes, one key missed twice within 9 s of the heal, and the 200 nodes
on 8 cores served almost nothing for 15 s. A shortage of TCP memory was the first guess. A log of `/proc/net/sockstat`
showed 850 more sockets each second, up to 245,000: a handshake with a silent node times out after 10 s, the peer connects
again, and the node's kernel queues each attempt up to `somaxconn`. After the heal, each node ran the requests of 4,096 dead
connections before it saw a live one. That kept the machine too busy for healthy nodes to answer within 2 s, which is the
probable cause of the misses; they did not recur in shorter runs.

| option | result |
| --- | --- |
| Keep a connection whose handshake has timed out | Not built. 3,000 clients would still fill most of the queue. |
| Close a connection unread if it waited 1 s and its peer has closed it | Chosen. All queues were empty within 2 s. In the 10 s around the heal, 4,977 of 5,000 scheduled calls ran, against 2,429 before (one run each, both with full queues). |

The same check failed for 37 to 62 `unavailable` gets in the outage's first 30 s. That was the check's error. Three racks can
hold nine members of a group, and 337 of 126,157 keys had no quorum until the controller replaced members. The check now
accepts errors for exactly those keys.
