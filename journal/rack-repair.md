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
| **replacements create work at most 8 times as fast as the nodes repair** | 12 | 2,424 | 215 |
| both | 12 | 2,202 | 215 |

Pacing costs 7% of the time to full redundancy there, because a node with six new slots may wait long for its first. A group that lacks m members, or already has a chunk source, is never delayed.
Only the pacing was kept. The [wait for queues](../experiments/queued_repair_time/rounds.patch) saved 9% of the surveys here. It may save more where a group's own tasks take under 10 s, but that is unmeasured, and with it one test met the outlier below.

| option | verdict |
| --- | --- |
| A fixed rate of changes | A cluster of 17 small nodes would take 20 s for a repair that needs 4. |
| Smaller or slower pages of state | They are 4% of the messages. |
| Batch the rounds of busy groups, as those of idle ones | Not built. A survey takes 0.5 ms on each member, so a batch would stall them. |

With both changes, the median in the same run on real processes stayed between 1.3 and 3.0 ms during the replacements. That machine was too loaded for a p99, so **the target is unconfirmed on processes**.

## An outlier in the eviction of objects in use

`RepairAllowanceTest.StopsOnceOnlyNewObjectsAndThoseInUseRemain` has 80% of the objects in use and a sixth of the nodes paused, and allows 13 misses. Its start was shifted ten times:

| | misses |
| --- | --- |
| neither change | 1 to 7, and once 35 |
| the wait for queues | 2 to 8, and once 35 |
| the pacing | 2 to 8 |
| both | 0 to 12, and once 24 |

So about one timing in 13 evicts 3 to 5% of the objects in use, with or without these changes, and the test passes only for its own timing. `ColdMemoryMonitor` let repair
continue once most of a node's last 16 victims were in use, even if repair itself had evicted them. Removing that exception confirmed it: of 36 other shifts, the four worst fell from 41, 26, 14 and 11 misses to 12, 11, 9 and 9, and no other changed.

The exception is needed in a cache that is read evenly, and a node does not know why another node evicted an object. So it now applies only if the victims were already in use when repair first took memory on that node within 10 minutes.
A cache whose cold memory runs out during a repair therefore leaves the remaining stripes degraded for up to that long, unless objects become cold.

## Combined faults

With 40 nodes on 8 loaded cores, all five faults gave no wrong answer, no miss in 22,086 gets and no failed set. The p99 was 3.0 times that without faults, and the worst second 3.7 times, but
the median doubled too, so that measures the shared cores. An earlier preload read each object once, which is not "in use" to the eviction policy, and one of them missed before any fault.

With 200 nodes on 32 idle cores, the preload took 2.5 minutes. The only run was ended by a timeout of its script after 85 of 120 s, with no failure in 252,345 calls and before its report.
