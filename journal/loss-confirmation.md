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
