# One schedule for a host

## Problem

Each process scheduled the shared link alone, so with one get in each there was no order. With 24 processes at 80% of 10 Gbit/s, p50 and p99 were 42 and 633 ms, against 31 and 568 ms for memcached. [docs/internals/host-schedule.md](../docs/internals/host-schedule.md) has the resulting rules.

## Sharing

| option | assessment |
| --- | --- |
| A daemon that issues grants | It needs setup, and its pauses stop every process. Not built. |
| Nothing shared, with a target delay that depends on the remaining bytes | Order would come only from a queue, which is the delay to be removed. Not built. |
| A file in `/dev/shm` | Any user could truncate it, which raises SIGBUS in every reader. |
| A System V segment | Chosen. Its size is fixed. It outlives its processes, at 21 KiB for each network namespace. |

No process wakes another, which [gained nothing](#a-wakeup-between-processes). A waiting process divides the bytes ahead of it by the link's rate, and sleeps that long, at most 1 ms on a fast link. The window's queue hides the error.

A first version only guaranteed a minimum share, so a process that claimed the link without using it kept a 5 MiB get from finishing in 30 simulated seconds. Claims now count only while the host's delivered bytes rise.

Publishing every late request as a slow node would mark about a third of 32 nodes at any time, since up to 1.5% of requests are late by chance. Only silence of 8 ms during a call, and repeated lateness, are published.

## Order

`experiments/read_policies/host_orders_main.cc` serves 200,000 gets of 1 to 64 MiB in grants of 256 KiB, on an ideal 10 Gbit/s link with packet headers at 80% load. Times are in ms. A half-life is counted in delivered bytes, and the cap limits the factor by which waiting can shrink a get.

| order | p50 | p99 | p99.9 | p99 under 4 MiB |
| --- | --- | --- | --- | --- |
| equal shares | 30.7 | 658 | 1,215 | 61.4 |
| shortest remaining first | 8.1 | 476 | 1,599 | 5.4 |
| the same, with 25% for the oldest | 10.4 | 466 | 906 | 7.1 |
| half-life 256 MiB, no cap (release 0.2.0) | 8.6 | 413 | 650 | 6.6 |
| half-life 128 MiB, cap 4 | 9.2 | 314 | 955 | 8.0 |
| the same, with 6.25% for the oldest | 9.8 | 342 | 867 | 8.7 |
| half-life 128 MiB, cap 16 | 9.9 | 362 | 510 | 15.5 |
| half-life 64 MiB, cap 16 | 13.8 | 289 | 740 | 43.3 |

A fixed share of 25% was the expected winner. Aging with a cap of 4 has a lower p50 and p99, and cannot become first come, first served either. The product approximates its curve by a line, and gives the oldest get one grant in 32.

### A floor for aging

With a cap alone, an old get of 30 MiB passes a new one of 8 MiB, and the median get pays for that. The p99 depends only on the order
among the largest gets. So no get now ages below 8 MiB. The same program gives the roofline of each row, in ms:

| order | load | p50 | p99 | p99.9 | p99 under 4 MiB |
| --- | --- | --- | --- | --- | --- |
| equal shares, as with memcached | 80% | 30.7 | 658 | 1,215 | 61.4 |
| cap 4, 3% for the oldest | 80% | 9.5 | 330 | 911 | 8.4 |
| the same with the floor (chosen) | 80% | 8.5 | 331 | 914 | 5.5 |
| equal shares | 50% | 12.5 | 185 | 307 | 17.2 |
| shortest remaining first | 50% | 7.7 | 143 | 290 | 4.9 |
| the chosen order | 50% | 7.8 | 138 | 219 | 5.0 |

The ideal gains over equal shares are 3.6x, 2.0x and 11x at 80%. **At 50% the ideal gain in p50 is 1.6x,** because the median get of 8 MiB
needs 7.0 ms of the link in any order. A target of 2x there needs fewer bytes, or a peer that is slower than equal shares.

The p99 depends on the link's efficiency far more than on the order. With the product's formula it is 350, 466 and 788 ms when payload
fills 0.956, 0.92 and 0.88 of a busy link. A floor of 12 MiB gained 0.2 ms of p50 and cost 6% of the p99. A cap of 8 lowered the p99.9
by a quarter, but raised the p99 by 15% on an efficient link.

On four emulated hosts that were overloaded for lack of cores, the floor alone lowered p50 from 30.2, 28.6 and 24.7 ms to 21.7, 19.5 and
16.8 ms, and the p99 up to 4 MiB from 27.3, 24.8 and 26.3 ms to 25.2, 19.1 and 19.1 ms (three seeds of 2,000 gets).

### Quadratic aging

Linear aging starts at once, so it reorders short backlogs, where size alone is best, and it reaches its cap too late for long ones. A search over 50 formulas chose the factor
1 + (awaited bytes / 128 MiB)^2, with a cap of 6 and a floor of 10 MiB. These are p50; p90; p99; p99.9 in ms at 80% load, without the share for the oldest get, which needs several gets in one process:

| payload on a busy link | linear, cap 4 | quadratic, cap 6 (chosen) | quadratic, no cap |
| --- | --- | --- | --- |
| 0.956 | 8.4; 117; 333; 988 | 8.1; 143; 312; 810 | 8.1; 148; 367; 623 |
| 0.92 | 8.8; 142; 418; 1,565 | 8.5; 175; 375; 1,300 | 8.5; 190; 473; 796 |
| 0.89 | 9.2; 171; 546; 2,439 | 8.9; 210; 487; 2,098 | 8.9; 246; 639; 1,064 |

The price is a p90 that is 23% higher, and a p99 of 140 instead of 134 ms at 50% load. With sizes uniform from 1 to 64 MiB the p99 fell by 13%, with two modes by 1%, and with sizes of 1 to 16 MiB it rose by 12%.
The first port to the product gained nothing in the p99, because it ordered the gets at the floor by their size instead of their aged size.

## A wakeup between processes

Sixteen processes use less of a saturated link than one, and the suspect was the sleep on an estimate.
`experiments/read_policies/futex_wakeup.patch` lets the previous process wake the next one. These are three runs of 3 s on an idle
machine, with 16 calls, gets and sets, and 8 cores for each run.

| variant | share of the link | retransmitted segments |
| --- | --- | --- |
| one process | 0.930, 0.927, 0.931 | 18,000 to 22,000 |
| 16 processes, sleeping (kept) | 0.886, 0.914, 0.906 | 37,000 to 43,000 |
| woken by a futex | 0.894, 0.907, 0.911 | 34,000 to 42,000 |
| both | 0.895, 0.902, 0.908 | 39,000 to 40,000 |
| sleeping, with `tcp_slow_start_after_idle=0` | 0.911, 0.905, 0.911 | 36,000 to 41,000 |
| sleeping, with a queue of 1.5 MiB | 0.915, 0.912, 0.922 | 36,000 to 39,000 |

The wakeup gains nothing, and needs a thread in each process. The estimate uses the highest recent rate, so a process wakes early and not late,
and its last sleep of at most 150 us ends while the queue still holds 600 us. The extra retransmissions explain 0.007 of the gap of 0.027.
None follows a drop: the emulated link reorders packets between cores, and 512 rarely used connections learn that later than 32 busy ones.
The larger queue raised the p50 up to 4 MiB from 3.6 to 4.8 ms.

## Batches

Beside `get_many` of 50 values of 8 MiB, the p99 of a 1 MiB get was 13 ms above its own, although it had priority on the link. `mmap` under the loop's mutex was the first guess, but no such call took 3 ms. The cause was the batch's 600 first requests. Starting three calls, and more only while the link has no backlog, left 2.6 ms (one run each).

## Loopback

With the learned window, 32 processes on a saturated machine look like 10 Gbit/s links, and read 25.5 GB/s in requests of 256 KiB. With a fixed window they read 37.3 GB/s, and release 0.1.0 read 38.9 (one run each). The separate loopback rules for downloads and uploads are gone, but a loopback cluster still selects a fixed window.

## Exceptions that became the rule

64 processes that all set on 400 Mbit/s wasted 6.8% of the bytes, and finished together instead of one after another.
Counting the reason for each grant showed that only 114 of 3,139 fitted the window. The others came from the two
protections against a misbehaving process.

| cause | change |
| --- | --- |
| All waiting processes notice a stall at once, and each then filled a window of its own. | Each sends one request, and more only if that one arrives. |
| A window of parts on a slow link takes longer than the stall timeout of three requests. | The timeout is one and a half windows. Three windows made a stuck process cost 21 ms at 1 Gbit/s. |
| 64 minimum shares of 1/256, of an overestimated rate, took over half of the link. | Together they get 1/32. |
| A process that took the others for stalled kept the window full, so they stayed stalled until its get ended. | The most urgent process may send one request after it has waited for one window. |

These are single runs of 4 s, several at a time.

| rules | share of the link | wasted | dropped packets | set p50, s |
| --- | --- | --- | --- | --- |
| before | 0.927 | 2.9% | 9,046 | 6.8 |
| the first change | 0.942 | 1.3% | 0 | 6.1 |
| the first and second | 0.924 | 3.1% | 0 | 7.3 |
| the first and third | 0.941 | 1.3% | 0 | 5.8 |
| the first three, with three windows | 0.945 | 0.6% | 0 | 4.2 |

With all four, at 80% of 10 Gbit/s, the p99 up to 4 MiB fell from 16.3 to 13.2 ms with 16 processes on a host, and from 18.7
to 14.6 ms with 64. Those runs also have fewer I/O threads.

## What separates many processes from one

At that load, p50 was 11.9 ms with one process and 12.6 to 13.3 ms with 16. Each of their connections is idle for about 0.7 s
between gets, so CUBIC restarts slow start, and each of its round trips waits in the queue of the other gets. With
`tcp_slow_start_after_idle=0` on the nodes, 16 processes had 12.0 ms (single runs). Linux has no such option for one socket.

Python's `get` returns a new `bytes` object. Its page faults were half of the worker threads' samples, and p50 varied from
13.7 to 16.3 ms between runs.

| way to reuse that memory | why it was not built |
| --- | --- |
| Keep a reference, and reuse the object when no other remains. | `del` would no longer free the value, and an idle process cannot release it without the GIL. |
| Hook Python's raw allocator. | Stopping `tracemalloc` can remove the hook, and `free` would then get a pooled address. |
| `mallopt` | It changes every allocation of the host program. |

## The p99 in long backlogs

The p99 gain over memcached varies from below 1 to above 2 between seeds. Where a backlog lasts for seconds, over 1% of the gets are
the largest ones, which wait until it ends. Every lost percent of the link lengthens it. Saturated with gets and sets, 16 processes used
0.86 of the link, or 0.83 with 200 nodes, and one process 0.91. A queue of 1.5 MiB added only 0.01. About 1.1% of the segments were spurious
retransmissions, which `nstat` attributed to reordering on the emulated link. With 200 nodes, the rules before and after the previous
changes gave a p99 of 1,438 and 1,235 ms on one machine.

Letting old gets age further, toward 6 MiB, serves the large ones in order of arrival and still lets small ones pass. These are single
runs with 16 processes on each host at 80%: p50; p99; maximum, in ms.

| order | seed 1 | seed 2 |
| --- | --- | --- |
| memcached | 39.6; 898; 1,934 | 56.0; 1,207; 1,940 |
| cap 4 (kept) | 12.7; 398; 1,900 | 17.1; 1,227; 2,839 |
| further aging after 384 MiB | 13.5; 703; 1,276 | 19.0; 949; 1,376 |
| further aging after 640 MiB | 13.7; 843; 1,149 | 18.3; 956; 1,322 |

It lowers the maximum and the worse p99, but raises p50 and the better p99. An old batch would also hold up larger single calls,
unless its earlier values were excluded. It is the better order if the worst second matters more than the whole run.

## A thousand calls in one process

With 1,000 concurrent calls on 10 Gbit/s, release 0.2.0 used 0.90 of the link for gets and 0.92 for sets. With the one priority, that
fell to 0.74 and 0.58. Each acknowledgement sorted all writes, and each comparison computed two priorities, under the loop's mutex.
A heap of precomputed priorities, and a bound that skips most gets, gave 0.83 and 0.73 (single runs of 3 s). The order is the same:
300 simulator seeds have identical counters. Both scans are still linear, and the rest of the gap has not been explained.
