# Client threading

## Problem

A get fans out to 12 nodes and must use several cores for a 64 MiB value. The library also runs inside Python processes that fork, and in programs with 1,024 file descriptors. To schedule its link, one part of a process must see all its transfers.

## Options

| option | assessment |
| --- | --- |
| One blocking thread for each chunk | A paused holder blocks a thread, and cancelling needs a closed connection. Not built. |
| Each caller drives a pooled event loop | Release 0.1.0. No handoff, and it scales with threads. But 32 threads and 400 other files exhausted 1,024 descriptors, and calls competed blindly for the link. |
| One loop on a background thread | Two handoffs for each call. Not built, so the handoff's cost is unmeasured. |
| One loop, driven by a blocked caller if it is free | No handoff for a lone call. Built. |

With the caller's thread alone, one 64 MiB get took 23.3 ms, no better than memcached's 21.2 ms, because one core copies every byte. With worker threads and zero-copy sends it took 5.9 ms in the same run. [transport.md](transport.md) separates those gains.

## What one loop costs on loopback

`bench --profile full-size --saturate`, 32 nodes on an idle 32-core machine, medians of three alternating runs of 1.5 s. The shared loop had 31 workers, and includes the get and upload schedulers.

| workload | pooled loops | shared loop |
| --- | --- | --- |
| One 1 MiB get, ms | 0.56 | 0.54 |
| One 64 MiB get, ms | 9.1 | 9.7 |
| One 1 MiB set, ms | 2.26 | 1.91 |
| Gets of 32 processes, GB/s | 29.8 | 27.8 |
| Sets of 32 processes, GB/s | 16.3 | 14.4 |
| Gets of 32 threads in one process, GB/s | 30.7 | 8.8 |
| Sets of 32 threads in one process, GB/s | 13.8 | 6.4 |

One process is limited by its loop, which handles every message and waits for each round of the workers. That is still above a 25 Gbit/s link. Giving the workers payloads from 32 KiB, and full rounds, while more than 13 connections are ready raised its gets from 5.6 to 8.8 GB/s. Its sets measured 5.6 GB/s after that change and the backoff below, in a separate run. A receive window of 512 MiB changed nothing.

## A second loop for sets

Receiving 80% of a 10 Gbit/s veth link takes about three quarters of the loop's core, so an upload on the
same loop delays gets. These are concurrent 4 s runs of the `network` profile with one client host.
Each cell has the get p50, p99 and p99 under 4 MiB, in ms.

| seed | one loop | second loop for sets | memcached |
| --- | --- | --- | --- |
| 1 | 25, 705, 181 | 15, 636, 66 | 40, 879, 232 |
| 1 | 20, 754, 155 | 18, 662, 85 | 46, 879, 92 |
| 2 | 155, 991, 122 | 90, 859, 40 | 57, 796, 226 |
| 3 | 32, 682, 44 | 21, 592, 30 | 41, 729, 69 |

Earlier runs on the same virtual machine collapsed: 0.45 to 0.65 of the link and a p50 of 0.9 to 2.5 s with
one loop, and 0.63 to 0.66 with two, while memcached kept up. Neither a fixed 2 MiB window nor disabling the
workers helped. Two processes, 16 threads, or no sets did. The probable cause is the first touch of memory
that the hypervisor had to supply: the benchmark commits only 16 buffers, and the loop pays for further
ones serially. That is not confirmed by a profile. Several receiving threads would add the missing margin.

## Several threads on one loop

Release 0.2.0 received nearly all bytes of a link on one thread: 2.8 GB/s on 100 Gbit/s against memcached's
11.2, and a p99 of 3.4 s at 80% of 10 Gbit/s. The fork-join rounds and the second loop were removed.

| option | assessment |
| --- | --- |
| A control thread, and I/O threads that own their sockets | Each request and reply crosses threads, so small calls need a second, inline mode, and prefixes need a copy. Not built. |
| Separate connections for payloads, owned by I/O threads | Another handshake and slow start for each node. Not built. |
| Several threads wait on one epoll set, and hold one mutex except during system calls | Built. A completion sends the next request from the same thread, a lone call stays on its caller's thread, and the state machines did not change. |

The figures are single runs of 1.5 or 2 s with 16 calls in one process, on a shared virtual machine whose
speed varied by up to 20% between runs. Each cell is the share of the link, and the client's CPU seconds per GB.

| change | 25 Gbit/s | 100 Gbit/s |
| --- | --- | --- |
| memcached | 0.93, 1.16 | 0.89, 0.44 |
| a queue of 0.8 ms of the link | 0.94, 1.52 | 0.56, 0.78 |
| a queue of 1 MiB plus 2 ms of the rate above 1.5 GB/s, and a longer spin for the mutex | 0.93, 1.97 | 0.84, 0.98 |
| `SO_RCVLOWAT` at the rest of the frame | 0.94, 1.11 | 0.85, 0.93 |
| the same, with threads that stay for 20 ms instead of 2 | 0.93, 1.50 | |
| the same, with requests twice as large | 0.93, 0.92 | |
| the same, with 8 threads instead of 16 | | 0.90, 0.66 |

Wakeups were the largest cost on a link: 27% of the client's samples, and 31% of memcached's.

**The wrong guess** was that a callback holds the mutex for about 5 us. It takes 20 to 25 us when consecutive
callbacks run on different cores, and about 30% of that is in `malloc`; cache misses are the probable cause. On
loopback the mutex was held for 79% of the time at 15 GB/s, and the I/O threads spent 23% of theirs waiting for
it. Spinning for 300 us instead of 20 raised 9.7 GB/s to 14.4. One process therefore stays at 12 to 17 GB/s,
where release 0.1.0, with a loop for each caller, read 35. A control thread would keep that state in one cache,
and is the next thing to try.

Nodes are unchanged. [connection-ownership.md](connection-ownership.md) replaced this mutex.

## The mutex at 100 Gbit/s

In a profile of one process at 10.8 GB/s, the I/O threads spent 45% of their time in `recvmsg`, 17% spinning for the mutex,
11% in the second copy and the checksum, and about 10% in callbacks, with no function above 0.5%. Single runs of 1.5 or 2 s;
seven runs of the unchanged code gave 0.79 to 0.89 CPU s/GB at 10.0 to 10.5 GB/s.

| change | GB/s | client CPU s/GB |
| --- | --- | --- |
| memcached | 10.9 to 11.1 | 0.46 to 0.48 |
| one event for each frame of 1 MiB instead of two | 10.2 | 0.78 |
| the same, with 8 threads (chosen) | 10.5 | 0.63 |
| the same, with 16 threads and no staging | 9.7 | 0.73 |
| the same, with 16 threads that spin for 10 us instead of 100 | 9.6 | 0.65 |
| frames of 4 MiB | 9.9 | 0.63 |
| frames of 4 MiB, 8 threads, a spin of 20 us and half as much more queue | 10.1 to 10.6 | 0.58 to 0.67 |

The last row doubled the latency of small gets. On loopback one process read 23 GB/s with 16 or 28 threads, and 16 to 20 with 8.
No link of a client host is that fast, so the lower CPU time won.

## Overlapping small calls

The `scaled` get p99 was 1.7 ms against 1.2 ms for release 0.1.0, also without faults. Running each client against each
release's nodes showed that the nodes made no difference. With one thread in each process it was 1.4 ms. A send on loopback takes
25 us, because it wakes the receiver, so the driver spent 0.3 ms on another caller's requests while its own replies waited.

| a second caller | `scaled` p99, ms | small gets per second of one process with 4 threads | with 32 |
| --- | --- | --- | --- |
| posts its call to the driver | 1.68, 1.71 | 3,833 | 10,080 |
| always sends its own requests | 1.48, 1.50 | | 7,671 |
| does so while at most four calls run (chosen) | | 5,991 | 10,749 |

Each get also costs about 0.1 ms more than in 0.1.0, spread over many functions.

## Consequences of the shared loop in release 0.2.0

- Workers are no longer gated by `/proc/loadavg`, which describes the host and not a container. At a load average of 97, one process then read only 0.65 GB/s, presumably because each round waited for a worker without a core. The loop now works alone after such waits; that gain was not measured.
- An allocator may block, or wait for Python's GIL, so the caller leaves the loop to run it.
- Nothing reads the sockets between calls. A late reply is therefore seen by the next call, which is why suspicion ends on "any byte received".
- An early `GetCounters` skipped the loops that were running a call. The benchmark's first snapshot then missed the warm-up's bytes, and reported 25 to 46% extra bytes read. That was wrongly attributed to hedging until a run showed 87% extra bytes with 16 hedges in 674 gets.
