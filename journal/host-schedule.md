# One schedule for a host

## Problem

Each process scheduled the shared link alone, so with one get in each there was no order. With 24 processes at 80% of 10 Gbit/s, p50 and p99 were 42 and 633 ms, against 31 and 568 ms for memcached. [docs/host-schedule.md](../docs/host-schedule.md) has the resulting rules.

## Sharing

| option | assessment |
| --- | --- |
| A daemon that issues grants | It needs setup, and its pauses stop every process. Not built. |
| Nothing shared, with a target delay that depends on the remaining bytes | Order would come only from a queue, which is the delay to be removed. Not built. |
| A file in `/dev/shm` | Any user could truncate it, which raises SIGBUS in every reader. |
| A System V segment | Chosen. Its size is fixed. It outlives its processes, at 21 KiB for each network namespace. |

No process wakes another, since a futex cannot join an epoll set. A waiting process divides the bytes ahead of it by the link's rate, and sleeps that long, at most 1 ms on a fast link. The window's queue hides the error.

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

## Batches

Beside `get_many` of 50 values of 8 MiB, the p99 of a 1 MiB get was 13 ms above its own, although it had priority on the link. `mmap` under the loop's mutex was the first guess, but no such call took 3 ms. The cause was the batch's 600 first requests. Starting three calls, and more only while the link has no backlog, left 2.6 ms (one run each).

## Loopback

With the learned window, 32 processes on a saturated machine look like 10 Gbit/s links, and read 25.5 GB/s in requests of 256 KiB. With a fixed window they read 37.3 GB/s, and release 0.1.0 read 38.9 (one run each). The separate loopback rules for downloads and uploads are gone, but a loopback cluster still selects a fixed window.

## Open problems

- At 1 Gbit/s and 30 ms, one reader used 0.43 of the link, and eight used 0.64, with thousands of drops in spite of paced grants (runs of 4 s that include the start).
- 64 new processes that all start sets on 400 Mbit/s wasted 6.6% of the bytes.
