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

**Phases** are those of [a read's trace](../docs/reads.md#phases). `start_delay` is the wait for a free thread of the load generator. A typical get is the mean of those from p45 to p55. Nothing uses a disk.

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
