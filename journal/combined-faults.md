# Get latency under combined faults: the client's side

## Problem

With all faults of `bench --profile combined-faults` at once, the get p99 must stay within 1.25 times that without faults, and 2 times in the worst second.
One run at `2680b97e` on an idle 32-core machine had no miss or wrong answer, but missed both targets:

| faults | p50, ms | p99, ms | worst second, ms |
| --- | --- | --- | --- |
| all, with 180 reloads in 90 s and 19 busy cores | 1.9 to 5.2 | 3.9 to 168 (43x) | 428 |
| `rack` alone | | 3.6 to 6.4 | |

## Method

A temporary patch wrote one line for each get: the state, chunk, request time and reply time of each member, and the client's reply timeout. That sorted the slow gets by what they waited for.

## Causes

**A get asked 12 members, but 13 hold a chunk.** With 10 racks, 59% of the groups have two members in any one rack. Their replacements answer at once, without a chunk. The get then needed all ten other holders
that it had asked, and did not ask the thirteenth until one of them was overdue. A paused holder thus cost the timeout, a probe, a request for the record and a request for the chunk. On the idle machine,
these were 0.7% of the gets, and half of those beyond the p99.

**The reply timeout raised itself.** Its sample was the slowest reply of a get. A get without a spare chunk waits for its slowest holder, so the sample was a whole pause, which can triple the timeout. With a longer timeout,
gets that do have a spare wait for stalled holders too. Ten waits of 300 ms took the timeout from 1.2 to 550 ms (`WaitsForTheLastOfKHoldersDoNotRaiseTheReplyTimeout`).

**All nodes share the cores.** The faults double the busy cores, from 10 to 20, and the median rises with them. No choice of holders avoids that.

## What each change gains

`combined_faults_experiment SEED 0` runs the pauses, reloads, rack and joins on 200 simulated nodes, which have no CPU time. A message takes 0.4 to 0.8 ms, and 5% take up to 3 ms more.
The cache is not full, and has no sets. `variants.patch` beside it turns each change off. These are the ranges of three seeds, with 60,000 gets each. Without faults, the p99 is 2.9 to 3.0 ms, and the worst second 3.0 to 3.2.

| client | p99, ms | worst second, ms | cost |
| --- | --- | --- | --- |
| before | 6.1 to 6.4 | 9.4 to 10.5 | |
| asks a 13th member while the group has a chunk source | 4.1 | 7.4 to 8.5 | a twelfth more requests, and small chunks, in those groups |
| requests spare chunks once it needs every holder | 4.2 | 6.4 to 7.2 | 31,600 requests, or 4% more |
| limits a sample of the reply time to four times the get's median | 6.3 to 6.5 | 9.1 to 9.8 | |
| all three, chosen | 4.1 to 4.2 | 6.8 to 7.3 | the first, and 16,000 requests |

**The limit on samples gains nothing here.** It stays because its test shows the feedback, which needs many gets without a spare in one process. The p99.9 is 13 to 88 ms in every variant.

**The floor.** The result is 1.4 times the p99 without faults, so even the simulator misses 1.25. A healthy get takes the tenth of 12 replies, and one that lacks two chunks the tenth of 11. Only repair removes that difference.
With `SEED 10`, ten more nodes stall for half of every 200 ms. The p99 is then 26 to 27 ms before, and 24 to 28 after: a quarter of the stripes have one spare, and two of their holders are often absent together.

On processes, with one run each on an idle 32-core machine:

| code | p50, ms | p99, ms | worst second, ms |
| --- | --- | --- | --- |
| the [nodes' first changes](membership-change-cost.md); no 13th member or spare request, and samples only from a get's first 16 replies | 1.7 to 3.3 | 3.4 to 21.7 | 284 |
| with all of the client's changes, under `perf record`, while the virtual CPUs waited 2,400 s for their host | 2.1 to 7.8 | 5.6 to 232 | 471 |

The second run is no comparison, but it shows that this benchmark collapses when the machine lacks cores. In it, gets that hedged to an unasked holder were under 0.05% after the replacements, against 0.7% in the first.
Most of the gain from 168 ms therefore precedes the first two changes. [One run with all changes](membership-change-cost.md#on-processes) had 15.7 ms, and [the final two](../docs/capacity.md#combined-faults) 37.8 and 23.6 ms, each commit on another VM.
The commits did not run alternately, so **the client's gain on processes is unproven, and a regression after the 15.7 ms is not excluded.** The worst second fell from 284 ms to 40 and 109.

## Misses after reloads of small nodes

With `--memory 32MB`, three of six runs of 200 nodes with reloads missed 46 to 66 objects in use, at a load average of 150 to 250. No run with 128 MB did. A log of every eviction showed two things.

**A reload briefly needs 3 to 5 MB more.** Such a node holds 9.5 MB of chunks, of which 6.6 are in use. In the first 1.3 s of some new processes, the pool's limit fell from 10.7 to 7.5 MB, so they evicted down to 7.1 MB, about what the
objects in use and the protected new ones take. The capacity then stays up to 2 MB lower, because it is a slow average. The heap of 400 TLS handshakes is the likely cause, but was not profiled.
This is not fixed: the node must keep its `--memory`, and 5 MB are 0.005% of 96 GB. None of the three logged runs missed, so the link to the misses is inferred.

**A reload forgot a part of the policy.** Without its usual rate of first reads, the burst detector took ordinary writes for a burst. That held for 91% of the last evictions of a rolling reload, and for none in a run without reloads.
All five objects in use that the logged runs evicted after the preload went that way. The times of recent ticks were lost too, and so was the period after a repair in which objects in use go last.
The snapshot now has all three, and no eviction after a reload was in a burst. That alone did not end the misses: the run with 56 had this fix.

## Wrong guesses

| guess | finding |
| --- | --- |
| Placement puts three members of many groups in one rack, which leaves no spare. | It does so for 1% of the pairs of a group and a rack. |
| Reloads cause the tail. | The median pause of a reload was 232 ms, so two a second add half a paused node to the two of `pause`. A reload costs about 0.5 s of CPU time in the cluster, mostly for 400 TLS handshakes between nodes. That is one of the ten added cores. Both figures are from overloaded machines. |
| Changes of the epoch cost a round trip. | Members answer a read in their own epoch. |
| The factor on the lateness margin grows with real faults. | The median margin stayed within 5% of the reply timeout. |

## Not built, or dropped

| option | reason |
| --- | --- |
| Pass the TLS connections through a reload. | It would save about one core here. A wrong sequence number would reuse a nonce. |
| Spare requests for chunks of any size. | `BroadcastTest.SpreadsOverReplicas...` counted a failed fill, and a large chunk takes longer than the saved round trip. |
| Limit a sample to twice the median. | The same test failed. That proves little: with a limit of 3, of 4 and without one, 4, 5 and 5 of 40 other seeds fail too, because two holders choose one replica. |
| Smaller nodes, for a shorter preload. | With 32 MB, the objects in use fill 70% of the cache, not 20%. |
| Shorten the pause of a reload. | Its profile is flat. The largest part is the switches between the node and its keeper, which exchange the rows one group at a time. |
| 128 threads for the preload, not 32. | It took 109 s in one run, against about 150 s, but with other changes. The preload is limited by CPU time: a set takes about 8 ms on the nodes. |
