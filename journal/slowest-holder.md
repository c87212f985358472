# Waiting for the slowest holder

## Question

On [separate machines](where-the-time-goes.md), a typical get takes 3.4 times its limit while its host is 70% idle. Does it wait for its slowest holder, for the window, or for TCP? One machine cannot
answer that, because its nodes share their cores and have no round trip. The smallest cluster with the same load on each machine has 20 nodes and 24 hosts.

## The cause

Each host ran 20 processes at 70 MB/s in plain text, with one set for 8 gets. A column is two runs of about 1,500 gets, so its p99 is rough. Times are in ms.

| | healthy: p50 | p99 | two slow nodes: p50 | p99 |
| --- | --- | --- | --- | --- |
| plain TCP, 8 MiB from 10 nodes at once | 17 | | | |
| k data holders, BBR | 25, 30 | 263, 330 | 48, 54 | 302, 346 |
| the same with CUBIC | 27, 29 | 275, 303 | 52, 59 | 338, 360 |
| CUBIC, a fixed window of 8 MiB | 30, 29 | 312, 352 | | |
| CUBIC, **the least busy of k+m holders** | 28, 28 | 303, 256 | **34, 31** | **250, 229** |
| the same, but two requests before parity gets one (one run) | | | 40 | 316 |

One slow node added 3 to 18 ms to each packet, and the other had a link of 800 Mbit/s.

These machines lost little time to others, and a healthy get took only 1.6 times as long as plain TCP. **So the window and BBR were wrong guesses:** neither changed anything. Two slow nodes in 20 doubled the p50, although
they were hardly ever late: only 0.4% of the bytes were replaced. They answer every request, just later, and the deadline lengthens until at most 1.5% of requests miss it. A get then hands a slow holder its whole chunk, and waits.

## Options

| option | rule |
| --- | --- |
| least busy | Each request goes to the holder with the fewest outstanding ones, parity holders included. |
| data first | The same, but a parity holder gets a request only if no idle data holder has blocks left. |
| avoid | A holder gets no request while one of its requests is older than twice the get's median. |
| repeat | Also, once nothing else waits for the link, another holder is asked for that request's blocks. |

`experiments/slow_holders` runs 1,000 gets from 16 hosts on 100 simulated nodes, a tenth of them with 4% of a link. `variants.patch` there has the last two options.

| p50; p99, ms | 10 Gbit/s at 70% | 4 Gbit/s at 15%, 2.5 ms round trip | the latter without slow nodes |
| --- | --- | --- | --- |
| k data holders | 24 to 26; 340 to 352 | 35; 200 | 18.5; 183 |
| least busy | 13.5; 220 | 27; 187 | 18.6; 183 |
| data first | 15.6; 222 | 31; 195 | 18.4; 183 |
| avoid | | 33; 194 | 19.0; 183 |
| repeat | 13.4; 205 | 24; 186 | 19.0; 183 |

A second cluster, of 20 nodes and 18 hosts with 2 cores each, lost up to 65% of a machine's time to others, like the full-size run. Alternating runs there differed more than the options did: one option's p50 ranged from 77 to 178 ms.
So all options ran at the same time, on different hosts, and rotated 12 times, at 105 MB/s for each host. No node was slowed on purpose.

| | k data holders | least busy | repeat | both |
| --- | --- | --- | --- | --- |
| gets | 5,345 | 5,301 | 5,338 | 5,261 |
| p50; that of values under 2 MB, ms | 71; 27 | 56; 17 | 56; 22 | 54; 17 |
| each host's p50; p90; p97 over its own with k data holders, geometric mean | 1 | 0.82; 0.91; 0.90 | 0.83; 0.96; 0.95 | 0.78; 0.89; 1.01 |
| p99 of all gets, ms | 735 | 1,985 | 1,260 | 1,212 |

**The last row favors the old rule, and does not settle the question.** It is decided by the few runs in which a host lost over 45% of its time: with "least busy", one of 65% had a p90 of 5.9 s, and with the old rule one of 61% had 2.2 s.
Decoding may make such a host worse. On the first cluster at 215 MB/s for each host, the p99 was 849 and 655 ms with the old rule, and 972 and 922 with "least busy", whose p50 was 54 and 48 instead of 56 and 61.

[The full-size run](where-the-time-goes.md#after-the-spread-over-parity-holders-and-at-1000-nodes) then compared both rules at the same time, with about 11,000 gets each: p50 87 to 64 ms, and p99 1,001 to 796. It counts no host that was as starved.

## Decision

"Least busy" gains as much as "repeat" on real machines, with no timer and no repeated request. A holder also gets no further request if its latest one exceeded the median by more than the link's time for all unrequested blocks. By itself,
that lowered the simulated p99 beside slow nodes by 1 to 5%.

**Costs.** Parity is 13 to 16% of the bytes instead of 0.2 to 2%, and 40 to 64% of the rows are decoded in a healthy simulated cluster, instead of 0 to 53%. [Decoding](coding.md) takes about 0.05 s for each GB. A parity block can also replace a
prefix that is on its way, which adds up to 0.9% to the link's bytes.

So it applies only on links of 0.1 to 2 GB/s. These bounds are reasoned, not measured. It does not apply to the gateways, which limit their parity memory, or beside hot replicas, where it raised a simulated broadcast's p50 from 34.9 to 37.2 ms.

## On a local link

With healthy nodes on emulated 10 Gbit/s links at 80% load, the spread cost more than it gained. These are two seeds of 3,336 gets in plain text, in ms:

| | p50 | p99 | p99 up to 4 MiB | replaced requests |
| --- | --- | --- | --- | --- |
| k data holders | 12.3, 12.5 | 465, 479 | 15.3, 12.7 | 111, 82 |
| least busy | 14.3, 14.8 | 453, 537 | 21.2, 21.7 | 615, 595 |

So within a round trip of 0.3 ms, a get now spreads only while one holder takes three times as long as the median one, and as a whole window. In the simulator at 70% with slow nodes, three seeds have a p50 of 23, 16 and 18 ms
instead of 18, 13 and 14, and the first has 32 without any spread. On 8 cores of a busy machine, the rule decoded about 1,600 rows in 4 s, against 2,400 to 3,400 in 5 s, and 100 to 700 without the spread.
Its latency on an idle machine was not measured; `--tuning=spread_over_parity=0` gives the comparison. Counting each parity holder as one request busier halved the decoding too, but it decodes for healthy nodes by design.
