# What `/ready` means

**Problem.** A StatefulSet rollout with default settings lost 1,623 of 3,000 objects after 8 of 20 nodes. Each pod got SIGTERM, SIGKILL 30 s later, and returned empty at a new address.
`/ready` meant "has the records of its groups", which takes a second, while rebuilding a node takes minutes. Kubernetes has one signal for two questions: whether to send traffic, and whether to stop the next pod.

| option | assessment |
| --- | --- |
| Ready while the node's own groups are healthy | A new process at a new address has other groups than its predecessor, at first none. Without a state file it does not know which those were. |
| Ready while the cluster is healthy | One failure makes all nodes unready, which empties DNS and blocks every rollout. With 1% of nodes paused at any moment, the cluster is never healthy. |
| Ready as soon as every object can lose one chunk | Faster, but the rollout then runs at the edge: after two steps every unrelated failure loses objects. |
| The controller sums the coordinators' surveys in heartbeats | No extra connections, but a survey from before the predecessor's death says "healthy", so each would need a time. It also needs all daemons upgraded. |
| A `preStop` hook, or a longer drain | The platform's grace period wins, and a full cache has no room for a drain. |
| Each group passes one survey, once, after the start | Chosen. It uses the messages of `status`, so it works against 0.3.1 and without a controller. |

The first five were rejected by reasoning, not measured.

**Details.**

- A group stays passed. Any later degradation has another cause than this restart, and brief pauses elsewhere do not add up to a wait.
- Stopping nodes count as absent. Otherwise a rollout that starts the new pod first would find the old one healthy, and kill it in mid-drain.
- Each request names one group. A reply sums its groups, and during a rebalance some group of every batch has just changed its epoch, so batches would pass only after the rebalance.
- After a minute without progress, a group passes if it survives one more failure. A full cache with a dead machine would otherwise block until `--dead-timeout`, and lost objects for ever.
  In a full cache, repair stands still until the new node has taken slots, so the growth of a joining node counts as progress.
- The check costs a connection to each node and a message for each group, once. It runs only with `--metrics-listen`.

**Measured** in the simulator: 20 nodes, all replaced in turn, at the repair rate of 96 GB nodes. No variant lost or evicted an object, and none used the stall rule.

| fill | grace period | time for each node, same addresses | new addresses |
| --- | --- | --- | --- |
| 60% | 0 | 123 to 373 s | 123 to 404 s |
| 60% | 30 s | 101 to 636 s | 103 to 947 s |
| full | 0 | 286 to 736 s | up to 577 s in the last nine steps |
| full | 30 s | 336 to 653 s | up to 471 s in the last nine steps |

Those runs had the first version, which did not wait for the node's own join.

**Wrong guess: full redundancy is enough.** With a grace period, every second step took two to eight times as long as the others. On real processes the first pod was ready 10 s after its start,
still almost empty. As the node with the fewest slots it then inherited most of the next pod's, and had to decode them alone at ten bytes read for each one. That step had 37 MB left after 5.5 minutes, at 0.1 MB/s.
A node now also waits until it has its share of the slots, which it copies. Each step then took 178 s.

**A second fault.** In a full cache, the two runs at new addresses lost nothing but never converged. An incarnation whose id runs elsewhere counts as neither removed nor present, so the chunks that were rebuilt for it
stayed substitutes, which writes free first, and a group had up to 16 dead chunk sources. A holder whose address the map no longer lists now ends its outage. Calling it removed would have let repair evict instead of waiting for the new node's memory.

**Real processes,** 20 nodes of 128 MB, each replaced at a new address, one run each on a heavily loaded machine:

| cache | repair rate | grace period | time for each node | result |
| --- | --- | --- | --- | --- |
| 60% full | 1/256 of the memory per second | 30 s | 178 to 187 s | 3,000 of 3,000 objects hit after 8 nodes |
| full | 1/32 | 2 s | 145 to 216 s | 4,020 of 4,020 objects hit after 8 nodes |

A step in a full cache takes about five times as long as copying one node. The new node inherits a third of its slots from the dead one and decodes those first, while the others have no memory until it copies from them.
