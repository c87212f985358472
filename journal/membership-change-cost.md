# What a lost rack and joining nodes cost

## Problem

At `2680b97e`, `bench --profile combined-faults --faults rack` raised the get p99 from 3.6 to 6.4 ms, for a target of 1.15 times. With all faults it was 168 ms. [The client's part](combined-faults.md) has its own entry.
On separate machines, growth from 200 to 1,000 nodes had not finished after 300 s, and the controller logged hundreds of false warnings.

**Result.** The client's fixes and these took the p99 with all faults to 15.7 ms. **Both latency targets stay missed, and the rack alone measured worse than before.** The growth's targets are met in the simulator.

## Method

The machine for profiles had a load of 100 to 230, so latencies on it meant nothing. The simulator runs the same code, so it gave counts of messages by type, and `perf` on it the nodes' user time.
Its cluster had 50 nodes of 48 MB and 128 groups, with the profile's sizes, write rate and repair rate. Requests of one instant to one node count as one packet. Each figure is one run.

## Where the time goes

Requests between servers in 90 s with a lost rack, in thousands of packets:

| work | before | after | what one unit costs |
| --- | --- | --- | --- |
| reads and forwards of repair | 81 | 66 | 10 reads for a stripe |
| evictions | 74 | 74 | 31 messages for an object, since almost every victim is alone in its group |
| rounds | 74 | 68 | 68 calls: probe, two phases of a checkpoint, survey |
| changes of members | 9 | 9 | about 70 calls |
| in all, with heartbeats and pings | 255 | 234 | without a fault: 62 |

**Wrong guess:** that the changes of members are the cost. They are 4% of it. **Another:** that many groups have three members in the lost rack. One in a hundred has.

| finding | change | gain alone |
| --- | --- | --- |
| 26% of the user time went to `ColdMemoryMonitor`, which sampled 1,024 objects four times a second. | While the cold share is far from its threshold, it samples every 10 s, or when evictions have used up the margin. | That share. Of 16 timings of the test with 80% in use, the misses were 2 to 12 before and 2 to 13 after. |
| Tasks that start together were meant to share packets, but their order mixed the groups, and a batch was 100 ms of the rate limit. | A batch has one group, and up to 250 ms. | 21% of the reads' packets. 500 ms saved 39%, but exceeded the rate limit by 5% over 9 s. |
| A forwarded chunk searched all 2,048 queued tasks. | `RestoreTaskSet` orders them by group too. | Most of 2.3% of the user time. |
| After a replacement, rounds came after 2, 4 and 8 s, although the tasks took longer. | A probe announces the idle interval if the group has a chunk source. | 13% of the surveys in the first 40 s. |
| During growth, 24% of the user time encoded the state file, and 5% searched the list of 300 nodes. | No copies of the configurations, and an index. | The copies were half of the former. Not measured again. |
| Joining nodes took slots of groups whose silent members were about to be replaced. That removed a further chunk from its position, and exempted the replacements from their pacing. | Such a group waits for its replacements. | 77 changes instead of 115 in the 10 s after the join. |

**Joining nodes slowed the repair.** Being empty, each took four times its share of the rack's slots, and read them at the same rate as any node. The join's other moves wait behind that. The factor now falls to 1.5 where
it would exceed an eighth of a node's slots. With 50 nodes of 12 MB and 64 groups:

| | stripes decoded after 170 s | decoding ends, s | the join ends, s | evictions in 870 s |
| --- | --- | --- | --- | --- |
| a rack alone | 4,436 | 320 | | |
| with a join, factor 4 | 2,919 | 820 | 870 | 3,591 |
| with a join, factor 1.5 | 3,697 | 620 | 720 | 3,529 |

The gain is small there, because a node inherits only two slots on average, and the limit rounds up to four. This change is later than the runs below.

## On processes

One run each, on an idle 32-core machine, at `e503c343` with the client's changes and 128 threads for the preload. No get missed, and no set failed.

| faults | p50, ms | p99, ms | worst second | busy cores |
| --- | --- | --- | --- | --- |
| none | 1.7 | 3.5 | | 10 |
| `rack` | 2.3 | 8.0 (2.3x) | 3.0x | 14 to 18 |
| all | 3.5 | 15.7 (4.5x) | 8.3x | 20 to 25 |

The earlier 6.4 ms for `rack` was another sandbox with a slower preload. The two commits have not run alternately, so **a regression is not excluded**.

In both runs, the p99 of each second follows the busy cores: 3.5 ms at 10, 6 at 14, 9 at 17, 13 at 21 and 20 at 24. Every phase of a slow get grows by about the same factor, even the load generator's own delay, and at most 2% of those gets replace a request.
So on one machine they wait for cores, and for no step of the protocol.

**The limit.** A ratio of 1.25 allows about 11.5 busy cores, or 1.5 for all faults. A call costs about 0.24 ms on this machine, from 10 cores for an estimated 42,000 a second. At the profile's rate, repair reads
11,000 chunks a second, and the backfill makes 270 sets of 45 messages and as many evictions of 31. Those are over 2 and 4 cores, before any reload. **With these messages the target is out of reach on 32 shared cores.**
Objects of full size need the same messages for 256 times the bytes.

## Evictions that share messages

| option | packets | verdict |
| --- | --- | --- |
| Each step evicts at least 1/2,048 of the memory. | 24% fewer for evictions with a rack, and 23% with a join and a backfill too | It evicted three values of a write burst in `WriteBurstTest`. Any unread writes count as a burst, so with an exception for bursts it never applied. |
| [During repair, add the group's objects that are as cold as the median victim.](../experiments/shared_evictions/next_victims.patch) | 10% and 18% fewer in all | About 5% more objects were evicted, and the gain is about one core. Not adopted without a test of hit ratios. |

## Growth from 200 to 1,000 nodes

In the simulator, with 4,096 groups and 40 bytes of framing for each message:

| | before | after | change |
| --- | --- | --- | --- |
| steps of changes | 330 MB | 205 MB | While 32 groups are changing, each takes one step in a tick. With 64 nodes, that sends 15 requests for a change instead of 46. |
| first maps | 192 MB | 4 MB | Any node serves them from the configurations of its updates, which it keeps apart from the unpublished ones. |
| updates and heartbeats | 180 MB | 138 MB | The growth is shorter, and a release shares an epoch with the next change. |
| **in all** | **709 MB** | **346 MB** | The target is 395 MB. |
| until all are `up` | 213 s | 129 s | 830 changes a second instead of 320. |

With 1,024 groups it stays at 89 s, because each group makes its 13 moves in sequence. 1,250 changes a second were possible too, but each node then installs more groups in one callback.

The first version of the batching never published a group's last epoch: all reports arrived between two ticks, and the tick skips idle groups. A quarter of the simulator's seeds now batch every change.

**The false warnings.** A new node's second heartbeat, or the next tick, starts an indirect probe. While the controller is busy with handshakes, that often wins against the direct one, and the node has a relay until the next
direct probe. The warning now needs a relay for longer than `call_timeout`.

## Two seeds

- Seed 39 with listings reported a key whose only set was refused. Its group was reset during that set, and a member with a chunk but no record cannot tell whether the dead members had the commit. It must keep the name as lost, so the check now allows exactly that.
- One of 3,000 seeds, 3245 before `e503c343`, ended with 16, 8 and 8 slots on the three nodes of a zone, and with no planned move. Racks that span zones probably forbid the moves. That was not confirmed.
