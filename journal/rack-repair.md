# Get latency while a rack is repaired

## Problem

The get p99 during the repair of a rack was 3.8 times that without a fault, for a target of 1.15. [The suspect](repair-allowance.md#results) was the unpaced state transfers.

## Where the time goes

**The protocol costs 8%.** The simulator has no CPU time. With 4 of 40 nodes paused, its p99 rose from 0.74 to 0.80 ms in every window of 5 s, and its slowest get took 1.7 ms. A get that
lacks two holders has no spare chunk left, and waits for the slowest of the others. Changes of the epoch add nothing that shows in the p99.

**The rest is CPU time, which all nodes share on one machine.** A profile of `bench --profile combined-faults --faults rack`, with 40 nodes and 300 gets/s on 8 cores:

| period | busy cores | get p50, ms |
| --- | --- | --- |
| no fault | 1.5 | 1.7 |
| the 8 s in which all 1,024 groups replace members | 5.1 | 4.0 to 6.8 |
| repair after that | 3.6 | 2.3 to 2.8 |

The profile is flat, and no function of the state transfer is among its first 16. **So the guess was wrong:** it is the number of messages. A replacement takes three rounds to 17 nodes, a save of each
one's state file, seven pages of state, and then a probe, a checkpoint and a survey: about 200 calls, of which 7 transfer state. After that, each group was surveyed every 2 to 4 s while its tasks waited behind those of other groups.
These rounds sent over ten times as many messages as the repair's reads (calculated).

## Changes

The simulator's figures are for 40 nodes and 128 groups at the repair rate of 96 GB nodes.

| | replacements in the busiest second | surveys | seconds to full redundancy |
| --- | --- | --- | --- |
| before | 74 | 2,264 | 200 |
| a round waits for half of its receivers' queues | 74 | 2,063 | 200 |
| replacements create work at most 8 times as fast as the nodes repair | 12 | 2,424 | 215 |
| **both** | 12 | 2,202 | 215 |

Pacing costs 7% of the time to full redundancy there, because a node with six new slots may wait long for its first. A group that lacks m members, or already has a chunk source, is never delayed.
The queued time matters where a group's own tasks take under 10 s, as with 4,096 groups, and hardly in this simulation.

| option | verdict |
| --- | --- |
| A fixed rate of changes | A cluster of 17 small nodes would take 20 s for a repair that needs 4. |
| Smaller or slower pages of state | They are 4% of the messages. |
| Batch the rounds of busy groups, as those of idle ones | Not built. A survey takes 0.5 ms on each member, so a batch would stall them. |

With both changes, the median in the same run on real processes stayed between 1.3 and 2.1 ms during the replacements. That machine was too loaded for a p99.
