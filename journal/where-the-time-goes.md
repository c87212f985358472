# Where the time goes

On one machine, 200 nodes and their clients share 32 cores, and values are scaled down. Where does a get of 1 to 64 MiB spend its time when 200 nodes have their own machines, with 1%
paused and one killed? What limits the load?

## Method

| | the user | this run |
| --- | --- | --- |
| nodes | 200 of 96 GB | 200 of 10 GB, each on a virtual machine with 3 cores, in 10 racks |
| logical data | 12 TB | 1.2 TB |
| values | 1 to 64 MiB | the same, log-uniform and incompressible |
| client processes | 3,000 | 10 on each of 299 machines with 2 cores |
| reads, writes | 40, 5 GB/s | see the tables; one set for 8 gets |

At most 500 machines were available, and all of their memory would hold less than 12 TB. Their packets pass through software tunnels on their own cores, with an MTU of 60,000 and a round
trip of 2 to 3 ms. They share physical cores with others, so time is stolen from them, unevenly. These are slow, noisy machines: the ratios matter, not the milliseconds.

Each host runs two open-loop `bench --address ... --profile full-size --skip-preload --sample-file` commands. 23% of its gets read 2 GB that all hosts share, which is the head of Zipf 0.9 over 12 TB. The rest and the sets
use 4 GB of its own keys. Every byte is checked. With faults, two nodes at a time are stopped for 500 ms, and one is killed in mid-run. `benchmarks/time_breakdown.py` makes the tables.

**The limit.** Just before the run, every host reads from 32 random nodes with plain TCP for 6 s, all at once (`tcp_probe.py`). The limit of a get is its latency on an ideal link of that host's
rate, which receives the same gets, serves the shortest remainder first, and adds 2 ms. It leaves out the sets and the check of the value.

**Phases** are those of [a read's trace](../docs/internals/reads.md#phases). `start_delay` is the wait for a free thread of the load generator. A typical get is the mean of those from p45 to p55. Nothing uses a disk.

## Before the work on the window

The commit is `da0e034` with the trace: no host cache and no TLS. A defect of the probe, a listen backlog of 5, left 79 hosts waiting for it, so 220 hosts gave the load, and it reached 31 GB/s instead of 40. Plain TCP
delivered 79 GB/s to them: 358 MB/s to the median host, 224 at the tenth percentile and 137 to the slowest. Each column is one run of 24 to 30 s.

| | 14 GB/s | 15 GB/s, faults | 30 GB/s | 31 GB/s, faults |
| --- | --- | --- | --- | --- |
| gets; not started within 10 s | 23,479; 0 | 27,492; 0 | 55,984; 230 | 63,306; 2,659 |
| misses, wrong answers | 0 | 0 | 0 | 0 |
| p50; its limit, ms | 89; 26 | 101; 25 | 325; 26 | 729; 27 |
| p90; its limit, ms | 346; 136 | 403; 137 | 4,728; 155 | 11,666; 160 |
| **p99; its limit, ms** | **1,262; 326** | **1,946; 340** | **22,790; 560** | **infinite; 587** |
| p99.9; maximum, ms | 3,905; 9,035 | 9,197; 31,278 | infinite | infinite |
| p99 of the worst second, ms | 2,057 | 2,906 | infinite | infinite |
| p99 of the median host; of the 90% host; of the last, s | 0.6; 1.5; 9.0 | 0.7; 2.1; 27 | 7.5; 35; infinite | 15; infinite; infinite |
| a typical get: record, link, reply, payload, check, ms | 4, 1, 6, 75, 1 | 5, 1, 14, 80, 1 | 6, 64, 59, 185, 2 | 5, 212, 129, 227, 3 |
| the slowest 1% of hits: the same | 25, 798, 507, 986, 19 | 37, 1,686, 1,018, 1,321, 23 | 17, 20,863, 1,775, 1,822, 30 | 14, 20,505, 1,472, 1,479, 27 |
| their `start_delay`, ms | 4 | 681 | 2,865 | 6,031 |
| cores of the first 90% of hosts: computing, system calls, kernel and tunnel, stolen, idle, % | 2, 4, 19, 8, 67 | 2, 3, 19, 8, 67 | 7, 8, 35, 16, 35 | 7, 8, 34, 15, 35 |
| cores of the last 10% of hosts | 3, 6, 20, **37**, 33 | 3, 6, 19, **38**, 34 | 8, 10, 26, **41**, 15 | 8, 9, 24, **42**, 16 |
| cores of the nodes | 1, 2, 20, 13, 64 | 1, 3, 21, 15, 60 | 2, 4, 27, 18, 49 | 2, 4, 28, 18, 48 |

Decoding takes at most 1 ms, and the quorum nothing.

**Machines mostly wait.** The product uses 3 to 6% of the nodes' cores. While a host has a get in progress, it receives 153 MB/s at the lower load and 133 at the higher, which is 41% and 36% of plain TCP. So the higher load,
140 MB/s for each host, is past saturation on links that are 39% used.

**The last hosts are slower machines:** 37 to 42% of their time is stolen, against 8 to 16%. They have the same work, and the faults do not single them out: 12 to 63% of the slowest gets had a replaced request, and 11 to 34% of typical ones.

### Why a host gets 40% of its link

These runs had 16 to 20 nodes and 4 to 8 hosts. Each is a single run, and the stolen time changed between them.

| guess | test | result |
| --- | --- | --- |
| The window is too small. It covers the *minimum* round trip and at most 1 MiB more, but a request of 256 KiB takes about 8 ms, because its sender waits for a core. | a fixed window of 8 MiB; 8 calls in a closed loop on each of 4 hosts | **Right.** 206 to 351 MB/s instead of 89 to 167. Plain TCP had 333 to 495. |
| The learned window collapses on a starved host: a lower rate lowers the window, which lowers the rate. | 8 hosts at 165 MB/s | **Right.** The worst host received 22 and 32 MB/s, and 68 with 8 MiB. p99 was 6.5 and 4.3 s, 2.3 s with 3 MiB and 0.71 s with 8 MiB. |
| Connections are cold. A process uses each of its 200 connections once in 25 to 50 s, so most transfers are a connection's first or second. | plain TCP, 256 KiB from one node | **Right.** The first transfer takes 10 to 19 ms, later ones 4 to 7. With a large receive buffer from the start, the first takes 4 to 13. |
| Slow start after idleness | the same, after 0.5 s | Minor at this MTU: 4 to 10 ms. |
| BBR, which a node selects from a round trip of 1 ms, paces too slowly. | CUBIC, learned window | Probably: 143 to 258 MB/s instead of 89 to 167. No difference with 8 MiB. |
| Client or node CPU, decoding, the quorum | the table above | Wrong. |

`SO_RCVBUF` would enlarge the buffer, but it turns off the kernel's tuning and is capped by `net.core.rmem_max`, which is 208 KiB on Debian 12. Raising `SO_RCVLOWAT` and lowering it again has the same effect without either limit, so each outgoing connection
now does that. By itself, it lowered the p50 of 20 new processes at 90 MB/s in 12 of 16 pairs of runs, by 22% in the median. It does not change the throughput of warm connections.

## After the work on the window

The commit is `c3354b09`: a window that covers slow senders, the larger receive buffer, one owner for each stream, and sets in two round trips. The host cache is off, since its gain depends on the reuse that a workload assumes.
All 299 hosts gave load, on new machines. Plain TCP delivered 111 GB/s: 379 MB/s to the median host, 249 at the tenth percentile and 115 to the slowest. The first two columns use the client of the table above against the same nodes. Each column is
one run of 21 to 24 s, in this order. Four nodes were killed in all, and three were quarantined as slow.

| | earlier client, 21 GB/s | the same, faults | 21 GB/s | 21 GB/s, faults | 41 GB/s | 42 GB/s, faults | TLS, 42 GB/s | the same, faults |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| gets; not started within 10 s | 32,830; 0 | 34,144; 0 | 33,055; 0 | 34,540; 0 | 65,665; 10 | 69,219; 222 | 59,808; 62 | 68,838; 562 |
| misses, wrong answers | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| p50; its limit, ms | 118; 25 | 103; 25 | 82; 24 | 100; 25 | 248; 25 | 287; 25 | 417; 25 | 562; 25 |
| p90; its limit, ms | 437; 128 | 401; 131 | 319; 130 | 372; 130 | 1,346; 146 | 1,796; 148 | 2,948; 149 | 5,333; 150 |
| **p99; its limit, ms** | **1,318; 309** | **1,282; 312** | **703; 314** | **847; 321** | **7,016; 502** | **10,819; 525** | **11,742; 508** | **20,856; 554** |
| p99.9; maximum, s | 3.5; 9.6 | 4.1; 10.9 | 1.4; 2.6 | 1.6; 4.5 | 15; infinite | infinite | infinite | infinite |
| p99 of the worst second, s | 1.5 | 1.8 | 0.9 | 1.1 | 8.9 | 13.8 | 19.8 | infinite |
| p99 of the median host; of the 90% host; of the last, s | 0.8; 1.5; 8.8 | 0.7; 1.4; 7.7 | 0.6; 0.9; 2.4 | 0.7; 1.0; 3.3 | 2.3; 7.3; infinite | 2.8; 9.1; infinite | 5.9; 17; infinite | 6.7; 19; infinite |
| a typical get: record, link, reply, payload, check, ms | 4, 2, 11, 99, 1 | 4, 1, 16, 80, 1 | 4, 1, 14, 62, 1 | 4, 1, 22, 71, 1 | 6, 12, 76, 150, 2 | 6, 16, 97, 162, 2 | 10, 30, 149, 212, 3 | 9, 52, 208, 249, 3 |
| the slowest 1% of hits: `start_delay`, link, reply, payload, s | 0, 0.7, 0.4, 1.1 | 0, 0.8, 0.5, 1.0 | 0, 0.1, 0.1, 0.7 | 0, 0.1, 0.1, 0.9 | 3.7, 3.2, 1.0, 2.1 | 6.5, 3.4, 1.0, 1.8 | 1.7, 9.7, 1.9, 2.4 | 4.0, 10.4, 1.7, 2.0 |
| cores of the first 90% of hosts: computing, system calls, kernel and tunnel, stolen, idle, % | 2, 4, 20, 8, 65 | 2, 3, 20, 6, 68 | 2, 3, 18, 6, 70 | 2, 3, 18, 6, 70 | 6, 7, 35, 11, 41 | 6, 7, 35, 11, 40 | 15, 8, 36, 12, 29 | 15, 8, 36, 12, 29 |
| cores of the last 10% of hosts | 3, 6, 21, 30, 41 | 3, 5, 20, 27, 45 | 3, 4, 20, 17, 56 | 3, 4, 19, 22, 53 | 8, 10, 33, 33, 16 | 9, 10, 34, 30, 18 | 17, 11, 32, 27, 14 | 17, 10, 32, 24, 16 |
| cores of the nodes | 1, 3, 23, 15, 58 | 2, 3, 25, 12, 58 | 1, 3, 23, 14, 59 | 2, 4, 25, 14, 56 | 2, 6, 34, 14, 44 | 3, 6, 35, 13, 44 | 9, 6, 32, 13, 39 | 9, 6, 33, 12, 40 |

Filling the cache is the one phase that ends. Each host wrote 4 GB, or 5.3 with parity: half had finished after 40 s, 90% after 44 s, and the last after 68 s. No set failed. The probe's 111 GB/s, which was measured in the other direction, would allow 14 s.

**At half of the user's load, the p99 fell from 4.3 to 2.2 times the limit,** and with faults from 4.1 to 2.6. The wait for the link has left the tail. The p50 is still 3.4 to 4 times its limit.
The user's full load is now carried, but with a p99 of 14 to 21 times the limit, and 23 to 38 with TLS.

### What stood in the way

- **The slowest hosts are overloaded.** The load is 140 MB/s plus 23 of uploads, and plain TCP gave the slowest host 115. The last tenth have only 14 to 18% of their cores idle, while the kernel, the tunnel and stolen time take 56 to 66%. Their backlog is the p99:
  `start_delay` and `link`. Only fewer bytes help there, as from the host cache. The limit is too low for them, because it leaves out the uploads and the product's own CPU time.
- **A get waits for its slowest holder.** At half load the hosts are 70% idle and a typical get does not wait for the link, yet it spends 76 ms in `reply` and `payload` for what the link carries in about 22. A tenth of the nodes lose over 30% of their time, so most
  gets from 8 to 10 holders have such a node, and only 10% of typical gets replace a request. The limit assumes 32 senders that share the work freely. The next design to try spreads a get over all k+m holders in proportion to their speed, and decodes the difference.
  That this is the cause is an inference: the trace does not name nodes yet.
- **Sets** fill the cache at a third of the probe's rate. They have no trace.
- **TLS** takes 9 points of the hosts' cores and 7 of the nodes'. On hosts that are nearly saturated, that doubles the latency.

## After the spread over parity holders, and at 1,000 nodes

Does [the spread](slowest-holder.md) lower the p99 too, on hosts that are short of CPU time? Does a cluster grow from 200 to 1,000 nodes under load without a miss, and do 1,000 nodes hold the tail when they do not share 32 cores?

The method is the same, with TLS unless stated, and 4,096 groups. Nodes have 2 GB and hold 210 GB in all, so that four more fit on each machine. These machines were new and faster: plain TCP delivered 581 MB/s to the median host, and 312 to the slowest.
**So compare ratios to the limit, not milliseconds, with the tables above.** For the spread, half of the hosts had it off at a time, and the halves then swapped.

**Only 61 of the 299 hosts are counted.** All gave load, but the script's timeout ended the others before they had compressed their files, and the cluster was released before that was noticed. These 61 finished first, so they are probably
the faster ones, and the tail of all hosts is probably longer. Each column is one run, or two for the spread. Most have fewer than 10,000 gets.

| | 21 GB/s, plain text | 21 GB/s | 21 GB/s, faults | 42 GB/s, faults, no spread | 42 GB/s, faults | 21 GB/s, 800 nodes join | 1,000 nodes, faults |
| --- | --- | --- | --- | --- | --- | --- | --- |
| gets; misses, errors and wrong answers | 5,154; 0 | 5,369; 0 | 5,197; 0 | 10,974; 0 | 10,840; 0 | 38,444; 0 | 4,783; 0 |
| p50; its limit, ms | 35; 16 | 40; 16 | 44; 16 | 87; 16 | 64; 16 | 46; 16 | 81; 16 |
| p90; its limit, ms | 149; 75 | 175; 76 | 186; 75 | 332; 81 | 281; 78 | 190; 73 | 297; 73 |
| **p99; its limit, ms** | **303; 132** | **403; 139** | **379; 133** | **1,001; 171** | **796; 164** | **432; 133** | **715; 136** |
| p99.9; maximum, s | 0.5; 0.5 | 1.3; 2.1 | 0.6; 0.8 | 1.7; 2.7 | 1.5; 2.9 | 0.8; 1.7 | 1.7; 2.5 |
| p99 of the worst second, s | 0.4 | 1.5 | 0.5 | 1.6 | 2.1 | 1.1 | 1.7 |
| p99 of the median host; of the 90% host; of the last, s | 0.3; 0.4; 0.5 | 0.4; 0.6; 2.1 | 0.4; 0.6; 0.8 | 0.8; 1.3; 1.8 | 0.7; 1.0; 2.6 | 0.4; 0.6; 0.8 | 0.6; 1.0; 2.5 |
| a typical get: record, link, reply, payload, ms | 4, 0, 3, 27 | 4, 0, 4, 32 | 4, 0, 4, 34 | 4, 1, 22, 59 | 5, 0, 11, 45 | 5, 0, 5, 35 | 5, 0, 14, 59 |
| the slowest 1%: the same | 5, 71, 31, 247 | 18, 161, 78, 413 | 6, 126, 57, 293 | 6, 644, 199, 414 | 12, 455, 173, 448 | 11, 133, 73, 363 | 9, 254, 187, 564 |
| cores of the first 90% of hosts: computing, system calls, kernel and tunnel, stolen, idle, % | 2, 2, 16, 2, 77 | 5, 4, 18, 4, 70 | 4, 3, 17, 3, 73 | 8, 5, 30, 7, 50 | the same run | 4, 2, 16, 4, 74 | 6, 4, 20, 5, 65 |
| cores of the last 10% of hosts | 2, 2, 16, 3, 76 | 5, 4, 18, 6, 67 | 4, 3, 18, 4, 71 | 9, 6, 32, 9, 44 | the same run | 4, 3, 17, 8, 68 | 7, 5, 22, 11, 56 |
| cores of the nodes' machines | 3, 3, 27, 7, 61 | 6, 4, 26, 7, 57 | 8, 5, 29, 7, 51 | 10, 6, 37, 7, 40 | the same run | 8, 5, 30, 7, 50 | 19, 10, 40, 8, 24 |

**The spread lowers the p99 too:** by 20% at the user's load with faults, where the p50 falls by 26%, and by 7% at half of it (431 to 399 ms; p50 48 to 41). The worst second and the last host did not gain.
In plain text the p50 is now 2.2 times its limit instead of 3.4, and the p99 2.3 times, as before. At the user's load with faults and TLS, the p99 is 4.9 times its limit.

**Growth did not finish.** No counted get missed and nothing was evicted, but 200 s after 800 nodes had registered, none had all of its slots. So the last column is a cluster that is rebalancing, on machines with five nodes each and
24% idle time. It does not say what a settled cluster of 1,000 machines does. A `bench` command also took 25 s longer to start or end there, probably for its report of 1,000 nodes, which 598 commands asked for at once.
The controller logged 730 warnings that a node answered only through other nodes, mostly while nodes registered. Their cause is unknown.

### What stands in the way

- **Senders are short of CPU time.** The last hosts now have as much idle time as the first, so the tail is no longer theirs. The nodes' machines spend 26 to 40% in the kernel and the tunnel, and a tenth of them lose over 15% to others, the last one 35 to 61%.
  A typical get spends 45 ms in `payload` for 14 ms of link time. Parity gives a get only three spare holders.
- **The largest gets wait behind smaller ones** (`link`: 455 ms), as the schedule intends. That time grows with the share of the link that slow senders leave unused.
- **TLS** raises the p50 by 14% and the p99 by 25 to 33%.
- **Sets** have no trace. Their p50 is 105 ms in plain text, three times that of gets.
