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
| Smaller nodes, for a shorter preload. | With 32 MB, 46 and 66 gets of objects in use missed in two runs with reloads, and none with 128 MB. The cause was not established; a node of that size has little room beside its heap. |
| 128 threads for the preload, not 32. | It took 109 s in one run, against about 150 s, but with other changes. The preload is limited by CPU time: a set takes about 8 ms on the nodes. |
