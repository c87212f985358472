# Which memory repair may take

## Problem

A restored chunk was allocated like an upload, so a full node evicted for it. At 85% and without writes, an
outage of one rack of six for 75 s cost 7% of the objects, and lowering one node's `--memory` by 300 MB cost
25% of a half-empty cluster. All of those chunks were coming back.

## Options

Only the chosen design was built. The others were rejected by argument.

| option | verdict |
| --- | --- |
| Keep an absent node's slots while memory is short. | Checkpoints need every member, so tombstones would accumulate, and sets would lose their spares. |
| Reassign the slots, and restore only into free memory. | Necessary, but alone it deadlocks. A returning node is a reachable source, which blocks the group's rebalancing, and its full successor can never copy its chunks. |
| The same, and give a returning node its former slots. | Chosen. |
| The controller remembers the former slots. | Lost at its restart, and the configuration's encoding cannot be extended. The node infers the slot from eight chunks instead. |
| The coordinator decides which substitutes to free. | Exact, but its rounds take up to 10 s, and an upload needs memory at once. The holder decides instead, and only while the group has the same absent nodes as at the decoding. |

A group that has repaired everything used to release the absent source, which discards the originals. It now
keeps the source while a member with substitutes is short of memory.

## Wrong guesses

- "A node whose final slots do not fit may evict." In a 100% full cache of 24 nodes, one restart without
  memory then evicted 0 to 20 of 1,009 objects (six seeds), because the node received other groups than
  before. Waiting for room on a spare brought that to 0 in twelve seeds. The rule also failed 6 of 5,600
  random simulations, so it now applies only after the cluster has shrunk.
- Ranking a stripe's second and third missing chunks as more redundant delayed the repair of the worst stripes.
  Only stripes without redundancy do that now, so that one task may evict and not three.

## Results

Simulated nodes of 2 MiB with 4 KiB chunks, and a repair rate of 1/256 of memory per second. Single runs of
200 nodes and 1,024 groups, before the first wrong guess was corrected:

| fault | evictions | from the return to full redundancy |
| --- | --- | --- |
| 85% full, one rack of ten paused for 20 minutes | 0 | 22 s |
| the same with four racks | 0 | 29 s |
| full, one rack of ten paused for 10 minutes, while 20% of the capacity is written | 1.11 times those without the fault | 157 s |
| the same with one rack of six | 1.27 times | 224 s |

On 24 nodes, the last case gave 1.24 to 1.34 in seven seeds. That is close to its lower limit: the surviving
five sixths take all writes, which alone costs 1.2, and a third of the stripes need a first spare, which makes
1.31 if no node has free memory. Writes after the return reuse that memory, so the ratio of a longer run falls.

The test was once changed to eight racks for that reason, and has six again. With first spares after 10 s, the target was
not met reliably: 24 seeds gave 1.22 to 1.36, with a median of 1.28, and seven exceeded 1.3.

With six racks, a stripe has 13 x 5/6 = 10.83 reachable chunks. To write a fraction W of the capacity, a fraction
E is evicted, where 10.83 E = C W + (1 - E) / 3, and C is the size of a new object in chunks of k = 10.

| design, with W = 0.2 | C | E / W, calculated | cost |
| --- | --- | --- | --- |
| the present one | 13 | 1.31 | |
| new sets use k = 12 | 12.5 | 1.27 | Sets keep one spare member of three. The test's client fixes k at 10. |
| no first spares | 13 | 1.20 | One more failure makes objects unreadable. |

Neither alternative was built. With k = 10, first spares and victims chosen by value, only memory that was free
at the start brings the ratio below 1.31.

## The end of the permission to evict

`has_shrunk` was true while the registry listed a removed node, which is an hour after `declare-dead`, so later
restarts evicted. Ending it when the plan is empty would be too early, because the controller does not know which
chunks still have to be decoded. It now ends 15 s after the last move, and each node extends it while it has
tasks. Seed 8010955 failed before this change and passed after it.

A second cause remained. Seeds 8083886 and 8200682 at `ff0712d` evicted in a round that removed nothing. A log showed the
permission starting when the operator repeated `declare-dead` in a new term, for a node that had left every group a round
earlier. A new term did the same for each drained node, and an old store for each node whose `--memory` had been lowered.
Only a node that a group still names now starts a shrink, and a stored drain or memory size counts only once the node has reported.

## Stalls while a node is full

The simulator used to delete half of the objects if repair read nothing for 20 s while any node was 7/8 full. That happened in
63 of 1,500 seeds from 8,000,000 at `599b309`. A dump of each node's memory classified them:

| seeds | cause | fix |
| --- | --- | --- |
| 55, including all at 85% | No lasting stall: with a limit of 85 s, they converged. At 1 KiB/s, one decoded chunk uses up to 64 s of the rate limit. | The simulator now checks the memory instead of the time. |
| 4 | Two full nodes were each other's chunk sources, as in seed 8045186 at `1c9e342`. | partial release |
| 2 | A full member was planned to give up a slot. That change waited for the release of a source, which waited for the member. | The member reports the stall, and the change starts anyway. |
| 2 | A node with a lowered `--memory` needs a slot in every group, and its chunks do not fit. | none |

Reading the code found one more: copies for a full member used up each round's budget, so other members received none.

| option for sources | verdict |
| --- | --- |
| Send the checkpoint's Drop to sources too. | It misses what was deleted while the source was absent, and frees no copied chunk. |
| The receiver tells the source after each copy. | It frees no deleted chunk, and needs its own safety argument across epochs. |
| A partial release, after the three steps of a release. | Chosen. The argument for a release applies to each chunk. It costs one checkpoint for each round, so only a source that needs memory asks for it. |

After these changes, 22,000 seeds passed, and 72 of them deleted objects. Thirteen of those were at 85%: nine had a node with a
lowered `--memory`, and four (9100818, 9102323, 9102642 and 9104943 at `1271148`) had the following cause.

The planner still counts slots and not bytes. With the simulator's four groups, a node can end with large groups that do not fit,
while a node with one slot fewer has memory. Such a node now [gives up a slot](bugs/slots-do-not-fit.md).

## Copies whose originals may return

Copies from a stopping node, and all chunks restored for a quarantined one, were ordinary chunks, so writes evicted objects
instead. They are now substitutes. A copy cannot yield while its source is still draining: it would have to block the release,
and at 85% no drain would finish. Its redundancy counts no chunk of any source or absent holder, because each of those may
have a substitute too.

## The heap of a returning node

With 60 real nodes of 64 MB at 85%, overwrites, and two racks of ten cut off for 60 s, 62 of 19,500 objects were
missing afterwards. A log showed that returning nodes evicted in the first seconds, because their heap grew by
3 to 4 MB, which was all their free memory. With four returned slots at a time, 11 were missing (single runs).
The socket leak of the isolation hook does not explain the misses: without it, 18, 29 and 45 objects were missing.
A log of each node's budget showed two causes.

**The isolation hook kept every unsent request.** An isolated loop wrote nothing and applied no send timeout, so
its allocated heap grew from 0.9 to 5.4 MB in 110 s. A real partition closes such a connection. The hook now closes
stalled outgoing connections too, and the same node's heap stayed below 2 MB.

**`--fill 85` fills nodes of 64 MB.** It subtracts 8 MB for each process, but a node reserves 12.6 MB: 7.9 MB of code,
1.4 MB of private memory and the margin of 3.3 MB. Of its limit of 51.4 MB, it keeps 0.7 MB free for uploads. The
median node held 47.5 MB and the fullest 50.3 MB. Two of four runs evicted during the fill, before any fault. In the
other two, the fullest nodes evicted during the outage, when they had 85 slots instead of 68 and took those slots'
writes. With `--fill 79`, which is 86% of the limit, no object was missing after 60 s of isolation or pause with the
old hook, or after 180 s of isolation with either hook. In that run with the old hook, one isolated node started to
evict. These are single runs. The check now uses the capacity that nodes report, and they keep a [reserve](heap-reserve.md).

## Rate limit for small chunks

The limit of 250 chunks per second was meant for the `scaled` profile, but also held a 96 GB node with
compressed tables to a fifth of its rate. It now grows with the byte rate, to one chunk per 32 KiB. A node with
`--repair-rate 375MB` and 1 GB of such chunks drained at 1,838 chunks/s.

## The delay of first spares

A first spare could evict after 10 s. That certainly costs one object for about 11 stripes without redundancy. On 200
nodes, even a certain further failure would destroy only 10 in 180 of those stripes, although not the least valuable.

| option | verdict |
| --- | --- |
| Limit first spares to a share of the evictions for writes. | Not built. A cache without writes would never get one. |
| Evict the stripes without redundancy first. | Not built. Such a victim yields 11 chunks, and an average one 11.2. |
| Wait until the node has lacked memory for 21 minutes. | In 5 of 24 seeds, up to four stripes still had no spare after 28 minutes. |
| Wait 2 minutes, and until each silent holder has been silent for 21 minutes. | Chosen. All stripes had a spare after 28 minutes in 24 seeds, and 8 minutes after crashes. |

With six racks, the ratio of the 24 seeds fell from 1.22 to 1.36 to between 1.17 and 1.27, with a median of 1.21. The cost is
that stripes of a full cache stay without redundancy, and their gets wait for any paused holder, for that much longer.

## Which holders are absent

Seeds 8003024, 8014224, 8025758 and 8039792 at `d3b41da` ended with a full member that was planned to give up a slot,
but reported no stall. A member took every chunk source for absent, so the decodes of chunks that a reachable source
lacked counted as first spares or substitutes, which wait for a return. Being more urgent, they also displaced the
copies that would have reported the stall. Counting first spares as a stall covered only stripes without redundancy.

The opposite guess was wrong too: a node counted as silent only if the map called it unreachable. In a full cache of 24
nodes, a pause of one rack without a controller evicted 25 objects, and a partition that spared the controller evicted 15.

| option | verdict |
| --- | --- |
| Count rejected substitutes as a stall too. | Not built. They still could not evict after a removal, and the early evictions remain. |
| The coordinator times the outages. | Not built. Its state ends with each epoch. |
| Each assignment lists the holders that did not answer the survey. | Chosen. |

With that change, 1 of 100,000 seeds failed. In seed 8022450, a new term raised N from 5 to 6 in a group with two
members that had exited but counted as reachable, and the added node exited too. Growth now waits for every member's report.
