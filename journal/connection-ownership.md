# One owner thread for each connection

**Result: built, measured and not adopted.** One process reads 1.5 times as fast on loopback, and clients use 10 to 23% less CPU time
on 10 Gbit/s. But the get p99 at 80% of that link is about 1.2 times as high, and 100 Gbit/s loses a fifth of its throughput. That p99 is
the product's main number. The code is in [experiments/connection_ownership](../experiments/connection_ownership).

## Problem

Up to eight threads [run one loop under one mutex](client-threading.md), and release it inside methods. That limits one process to
about 17 GB/s, and lets one thread read a stream while another writes it, which one `SSL` object does not allow. It also caused a race:
a reader could see the acknowledgement of bytes that the writer had not counted yet. `SendQueue` now counts the write in progress.

## Options

| option | assessment |
| --- | --- |
| A control thread, and I/O threads that own the sockets | A reply's sink comes from a callback, so each reply crosses threads four times, and small calls need an inline mode. Not built. |
| Several independent loops | No handoff, but a lone 64 MiB get has one core, and each loop has its own connections. Built, as the second half. |
| The loop owns every connection, and gives a stream to a worker for one data frame | Messages stay on one thread, and a frame costs two more wakeups. Built, as the first half. |

**Offloading.** The loop gives a read or write of at least 96 KiB to an idle worker if the payload has 512 KiB left, or the loop has not slept
for 3 ms. It stops watching the socket meanwhile. A cancellation takes the stream back, and waits if the worker has started. The I/O thread pool, both mutex
classes and `RunPostedCallbacks` are deleted.

**Extra loops.** While the main loop is over 70% busy, blocking gets and sets also use up to seven more. Asynchronous calls do not, so a program's callbacks
still run one at a time. An extra loop copies the main loop's map and has no seeds: otherwise two loops of one client could follow a changed name at different
times, and return a stale value. Concurrent gets of one key stay on one loop, so that they share a transfer.

## Measurements

An otherwise idle 32-core virtual machine ran both versions alternately, three times. Runs last 0.7 to 4 s, with 2 GB of objects, and no call failed or was wrong. Closed loops
use `--sparse-check`, except the lone get on 100 Gbit/s. The open loop has only about 1,000 gets, so its p99 rests on ten; each round has the same arrivals.

| row | `be5ca7b` | the patch |
| --- | --- | --- |
| loopback gets of one process, GB/s | 8.3, 18.2, 16.3 | 29.3, 26.8, 19.0 |
| loopback gets of 32 processes, GB/s | 30.0, 36.2, 31.8 | 33.7, 34.3, 31.4 |
| one 64 MiB get on loopback, ms | 5.2, 4.6, 5.0 | 4.8, 4.7, 4.8 |
| one 64 MiB set on loopback, ms | 11.5, 10.3, 10.8 | 10.3, 10.8, 10.5 |
| 25 Gbit/s, 16 calls, GB/s | 2.41, 2.41, 2.42 | 2.41, 2.28, 2.34 |
| 100 Gbit/s, 16 calls, GB/s | 11.1, 11.4, 10.8 | **9.5, 9.1, 7.9** |
| one 64 MiB get on 100 Gbit/s, ms | 13.1, 11.9, 12.5 | 13.3, 13.5, 14.7 |
| 80% of 10 Gbit/s, 16 processes on each of 4 hosts: p50, ms | 13.2, 12.8, 13.2 | 13.7, 14.7, 16.4 |
| the same: p99, ms | 399, 382, 404 | **452, 485, 481** |
| the same: client CPU s/GB | 1.50, 1.35, 1.38 | 1.15, 1.22, 1.24 |

The patch was on top of other changes, so a further comparison used its parent commit. That has 11.3, 10.3 and 11.2 GB/s on 100 Gbit/s, and a p99 of 399, 341 and
374 ms. The patch is therefore the cause.

| variant of the patch | row | result |
| --- | --- | --- |
| no extra loops, offloading after 0.5 ms without sleep | 100 Gbit/s, GB/s | 7.6, 6.2, 6.7 |
| extra loops from 30% | the same | 8.9, 8.2, 8.9, at 0.84 to 0.96 CPU s/GB instead of 0.70 to 0.75 |
| no offloading, extra loops from 50% | the same | 4.1, 3.3, 3.7 |
| workers spin for 200 us instead of 40 | the same, one run | 9.2 |
| `SO_RCVLOWAT` for every frame | 10 Gbit/s p99, ms | 423, 470, 463 |
| the same, without extra loops, offloading after 0.5 ms | the same | 480, 552, 493 |
| no extra loops, offloading from 64 KiB after 0.2 ms | the same | 496, 520, 506 |
| the loop does not poll for 200 us while a transfer is offloaded | 64 MiB get on loopback, one run, ms | 5.4 instead of 4.7 |
| workers do not spin | the same, one run | 4.9 instead of 4.8 |
| no offloading; no extra loops | loopback gets of one process, one run each on a disturbed machine, GB/s | 20.2 at 0.40 CPU s/GB; 12.2 |
| no offloading or extra loops, `SO_RCVLOWAT` for every frame | 10 Gbit/s, one process on each host, one run | p99 358 ms at 0.81 CPU s/GB; `be5ca7b` had 313 at 1.21 in its one undisturbed run |

## Wrong guesses

- **That wakeups explain the loss.** The first version slept between handoffs, and reached 3.3 to 7.5 GB/s on 100 Gbit/s, on a machine with much steal time. Spinning restored the lone get on loopback, but not the links.
- **That extra loops spoil the schedule on a link.** Without them, and with earlier offloading, neither link row was better.
- **That more offloading helps 10 Gbit/s.** Six times as many handoffs gave a higher p99.

## What to try next

No profile was taken. The loss does not depend on how many payload bytes the loop moves, so the probable cause is that one thread now makes all small system
calls in turn. On veth, a request's `sendmsg` and the acknowledgements of a `recvmsg` run the peer's network stack, and the window of 1 MiB covers only 0.8 ms of the link. The patch
delivered 1% fewer bytes in the measured time, which may be enough to move the p99 at that load.

1. Profile the loop's thread in the 10 Gbit/s row, and test a larger window.
2. Extra loops are independent of offloading, and bring the gain on loopback. They also fit the present loop.
3. TLS needs only exclusive use of a stream, not a fixed owner. One `TransferLock` for both directions would give that.
4. I/O threads that also send the requests and read the headers are the remaining design.
