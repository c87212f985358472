# Failure detection

Nodes pause for up to about 5 s, and 1% are paused at any moment. A killed node's chunks must be
rebuilt within 30 s. A wrong replacement is safe, because the node stays a chunk source, but it moves
the node's data away and back.

## The timeout for silence

100 nodes held 661 MB of chunks. Ten of them were paused for 5 s each, one after another, with no
client load. The figure is the increase of `sent_bytes` until `status` was healthy, from one run each.

| `--replacement-timeout` | silence until replacement | bytes moved |
| --- | --- | --- |
| 1 s | 2.5 s | 122 MB |
| 3 s | 4.5 s | 81 MB |
| 7 s | 8.5 s | 0.2 MB |

A pause can begin just before a heartbeat is due, so 5 s of pause is up to 6 s of silence. **7 s**
leaves a margin of 2.5 s. An adaptive detector was not built: heartbeat history does not predict the
length of a pause.

## Faster evidence

A paused process still accepts connections, and a killed one refuses them. Three refusals replace a
node 2 s after its last heartbeat, which gains 6.5 s. At first every fast connection error
counted, so a missing route on the controller's host made its nodes dead in 2 s. Now only ECONNREFUSED
does. A refusal is not proof for a reset or for [discarding chunks](absent-nodes.md), because a firewall
can cause it.

A heartbeat from a new incarnation is not proof either: a delayed heartbeat of an earlier process
looks the same. The controller registers an incarnation only from the reply to its own probe. That
also detects a wrong advertised address before the node gets a slot.

## When the controller is the one that failed

| option | problem |
| --- | --- |
| compare heartbeat times with the clock | after a pause of the controller, every node is overdue |
| do nothing unless most nodes are heard | 16 nodes never recover from 9 deaths |
| a longer timeout while many are silent | after a long partition, the nodes that reconnect last are already overdue |
| accumulate suspicion per tick, at a rate that falls with the silent fraction | chosen |

The first three were rejected by reasoning. With the last, a simulated controller that is paused or cut
off for 120 s changes no group. On real processes, killing 9 of 26 nodes blocked sets for at most 4.1 s
in seven runs. Killing 30 of 200, which is below the threshold, blocked them for at most 3.2 s in eight.

## When only the controller loses some nodes

The slower suspicion only postponed the damage. A controller that lost 4 of 10 racks for 75 s replaced their nodes, although clients and peers reached them, and the copies evicted 27% of the objects.

| option | problem |
| --- | --- |
| believe the ping delays that peers already report | A report is up to 4 s old, and a refusal must decide in 2 s. The node would keep its slots, but get no map and make no promise, so a group with 7 such members could not change in a new term. |
| the node searches for a peer that reaches the controller | Every node searches whenever the controller is down. A restarted node has no map, and so no peers. |
| the controller probes through peers, and the probe tells the node which peer worked | chosen |

The first two were rejected by reasoning. Random relays, as in SWIM, would mostly be on the wrong side of a large partition. The nodes with the latest heartbeats are on the controller's side, because the first probe starts at least 0.5 s after the cut.

A relay calls the node only after it has received the request, so its reply is as fresh a proof of death as a direct one. At first only refusals needed a relay's confirmation. With short timeouts, 19 of 5,600 seeds then replaced a node whose three relays had been cut off too. Silence now needs the confirmation as well, so a relay reports a timeout before the controller's call expires.

`ControllerPartitionTest` cuts off 1, 8, 14, 19 and 20 of 20 nodes, with silence, missing routes and refusals. No group changes.

## A stop that ends

`is_stopping` was permanent, so that a delayed heartbeat could not give slots to a node that is about to exit. A restart after SIGTERM now keeps the incarnation. A counter of restarts would order the heartbeats, but would change the reload snapshot. The controller instead clears the flag when a probe that started during the stop finds the node running normally.
