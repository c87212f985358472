# Partial failures

Heartbeats were the only evidence of health. A node that only the controller could reach kept its slots,
which stopped its groups' checkpoints and so every drain in them. A node that was stopped 90% of the time
was `up`. A node that restarted every second postponed all rebalancing, because each join restarted a
cluster-wide delay.

## Who observes

| option | result |
| --- | --- |
| the coordinators' probes | They come every 10 s, from as few as one observer in a cluster with few groups. Not built. |
| every node pings every other | 500,000 pings a second at 1,000 nodes. Not built. |
| clients decide | A client cannot tell a node's fault from its own link's, and any reader could remove nodes. Their reports only name a node. |
| each node pings its five successors on a ring of random incarnations | Chosen: 2.5 pings a second for each node, reported in the heartbeat. |

With three observers, a partition that isolates a fifth of the nodes would also blame 10% of the others.
With five it is 6% (both calculated), and those recover once the reports of blamed observers are ignored.

## What counts as slow

A sample is the longest of the last three round trips, since one ping can arrive while a mostly stopped
node runs. The first version returned to the 2 s interval as soon as three replies were fast, and named a
node after 10 s. With pauses of 6.3 s in every 7 s, it then missed the start of each pause, and did not
name the node within 15 s. A threshold of 8 s passed or failed with the phase of the pings. Keeping the
short interval for 2 s longer passes 30 of 30 seeds.

The limits of 20 ms, 100 ms and ten times the median are judgments. They were not tuned on a real network.

A quarantine replaces the node as a failure does, and not as a drain. A drain changes one slot of a group
at a time and waits for a checkpoint between them, which a second useless member would prevent.

## Holding back

Doubling the delay with each failure would punish a fast crash loop for hours after its repair. The delay is
instead twice the longest recent run. A loop with any period below a minute then never gets slots, and a
repaired node waits 10 to 120 s.

## Results

One run each, with 20 nodes of 64 MB, a full cache, 120 gets and 15 sets per second. No get missed or failed.

| fault | result |
| --- | --- |
| only the controller can connect to one node | Named and without slots at the first sample, after 40 s. Another node then drained within 30 s. |
| one node runs for 50 ms after every 6 s | The same. |
| one node restarts every second | Named and without slots at the first sample, after 30 s. A new node had its full 51 slots within 60 s. |

`PartialFailureTest` checks in the simulator that such nodes are named within 15 s and replaced within 60 s.

## A crash loop that keeps its chunks

Once a restarted node inherited its chunks, holding it back was not enough. Each incarnation replaced the last as a chunk source, which changed the epoch of its 51 groups every second. The release of a source takes 3 s in one epoch, so none was released, and an added node stayed at 20 of 52 slots.

| option | problem |
| --- | --- |
| drop an unstable node as a source | More than m such nodes lose objects. |
| let a release span epochs that differ only in sources | It changes the rules that the models check. |
| keep naming the dead incarnation until its successor has run for 10 s | chosen |

The dead incarnation is an absent source, which blocks nothing. The successor answers reads in its name, with chunks and no vote. That also makes inherited chunks readable while no controller runs. Repair cannot copy from it during those 10 s, and decodes instead.
