# One owner for each connection

**Result.** A stream has one owner for a whole read or write, and the loop has one for a whole iteration. No thread waits for another's callbacks,
and TLS needs no lock. Extra loops under load make one process 1.5 to 2 times as fast on loopback, and
2.4 to 3.5 times for small values. A [first attempt](#the-first-attempt-offloaded-transfers) with one fixed loop thread lost on links.
Two [tail latencies rose](#the-adopted-version) between the commits around this change, for a cause that is not isolated.

## Problem

Up to eight threads [ran one loop under one mutex](client-threading.md), and released it inside methods. That limited one process to
about 17 GB/s, and let one thread read a stream while another wrote it, which one `SSL` object does not allow. It also caused a race:
a reader could see the acknowledgement of bytes that the writer had not counted yet.

## Profiles

`perf record` on 8 cores of a shared AMD EPYC virtual machine, with 16 nodes and one client host. Each is one run of 1.3 s.

| threads, at 100 Gbit/s | `recvmsg` | `sendmsg` | user space | `futex` | `epoll_ctl` |
| --- | --- | --- | --- | --- | --- |
| the I/O threads with the shared mutex | 44% | 12% | 41%, a fifth of it spinning | 1.4% | 0.6% |
| the main loop's thread in the first attempt | 36% | 25% | 24% | 7% | 0.6% |

- **Small system calls are not small.** On veth and loopback, a request's `sendmsg` and the acknowledgement in a header's `recvmsg` run the peer's
  network stack. They were 61% of the first attempt's loop thread, which had to make them in turn. That confirms the guess that it ended with.
- **A wakeup is the unit of cost.** Waking a thread on a halted virtual CPU takes about 12 us of the waker: 55% of the client's `sendmsg` time in `scaled`.
  So every handoff to a sleeping thread costs half a request.
- **The count of system calls is not.** Rearming `EPOLLONESHOT` was a fifth of the client's calls, and under 1% of its time. It stays, because it lets the kernel wake exactly
  one thread for a connection. With `EPOLLET`, each packet that arrives during a read would wake a second thread.

## Options

| option | wakeups for each request, besides the socket's two | assessment |
| --- | --- | --- |
| A control thread, and I/O threads that own fixed sockets | 4 | A reply's sink comes from a callback, so the header, the sink, the completion and the next request each cross threads. Not built. |
| A fixed loop thread that lends a stream for one data frame | 2 | The first attempt. Lending it for requests and headers too would make 6. |
| Several independent loops alone | 0 | The link's scheduler runs one get at a time, and so one loop: 3.3 to 4.1 GB/s on 100 Gbit/s. |
| Any thread runs the next iteration or transfer, as in a strand | 0, or 1 if an iteration is running | **Chosen.** |

**Transfers.** A connection describes its next read or write as a `StreamTransfer`, which refers to no state of the loop. The thread ends its iteration, runs the transfer, and queues the
result. If another thread is running an iteration by then, that one handles the result, and this one takes the next transfer or waits for events. A cancellation takes the stream back, and waits if the
transfer has started. Daemons run the same reads and writes directly. The price of one owner is that a request waits while its connection reads a frame.

**Order.** A single thread reads all ready sockets before it runs posted callbacks, writes and timers. Otherwise a timeout would beat the reply that arrived during a pause.

**Extra loops.** `LoopPool` gives blocking gets and sets to the loop with the fewest calls while the first is overloaded. Asynchronous calls stay, so a program's callbacks
still run one at a time. An extra loop copies the main loop's map and has no seeds: otherwise two loops could follow a changed name at different times, and return a stale value.
The host cache shares transfers between loops as between processes.

## Measurements

An otherwise idle 32-core virtual machine ran the variants alternately, three times, with 32 nodes and 2 GB of objects, without TLS or the host cache. Runs last 1 to 4 s, and no call failed or was wrong.
The open loop has about 1,000 gets, so its p99 rests on ten. Other tenants took 29 and 36 CPU-seconds of the second round. Here a thread still spun for up to 50 us while an iteration ran,
and up to 8 loops started from 70%.

| row | shared mutex | one owner, one loop | with extra loops |
| --- | --- | --- | --- |
| 100 Gbit/s, 16 calls, GB/s | 11.4, 10.9, 11.0 | 11.1, 11.2, 11.0 | 11.1, 11.0, 11.0 |
| the same, client CPU s/GB | 0.61, 0.69, 0.67 | 0.66, 0.66, 0.68 | 0.70, 0.75, 0.71 |
| 25 Gbit/s, 16 calls, GB/s | 2.46, 2.44, 2.45 | 2.43, 2.42, 2.44 | 2.47, 2.44, 2.46 |
| 80% of 10 Gbit/s, 4 processes on each of 4 hosts: p50, ms | 13.3, 12.1, 11.2 | | 12.4, 14.5, 13.3 |
| the same: p99, ms | 380, 373, 319 | | 346, 459, 365 |
| the same: CPU s/GB, clients and nodes; memcached 1.52, 1.76, 1.55 | 2.87, 2.70, 2.64 | | 2.62, 3.10, 2.74 |
| loopback gets of one process, GB/s; memcached 17.3, 15.1, 16.2 | 15.5, 16.7, 16.6 | 16.7, 16.1, 17.0 | 30.3, 24.5, 24.3 |
| gets of 4 to 256 KiB, 4 threads, GB/s | 0.28, 0.20, 0.24 | | 0.62, 0.56, 0.55 |
| the same, 32 threads | 0.34, 0.28, 0.32 | | 1.21, 1.01, 1.08 |

| variant | row | result | decision |
| --- | --- | --- | --- |
| no spinning | 100 Gbit/s, one loop | 10.8, 11.1, 11.0 GB/s at 1.28, 1.30, 1.31 CPU s/GB in all, instead of 1.39, 1.38, 1.35 | adopted |
| 16 loops, from 50% | loopback gets of one process | 34.9, 26.6, 30.2 GB/s; 32 processes read 33.2, 28.7, 31.7 | adopted for a cluster on the same host |
| 16 loops with 2 I/O threads each | the same | 29.2, 29.9, 30.8 GB/s | no gain |
| extra loops on a link | 10 Gbit/s | the only run that added one had the p99 of 459 ms | they start from 90% there |
| no receive threshold, one loop | 10 Gbit/s | p99 372, 330, 330 ms; client CPU 1.47, 1.54, 1.50 s/GB instead of 1.33, 1.51, 1.37 | kept: 8% less client CPU |
| no I/O threads | 10 Gbit/s | CPU 2.17, 2.30, 2.41 s/GB, but p99 451, 432, 448 ms | rejected: the p99 is the main number |
| no I/O threads | loopback, 32 processes, 8 gets for each set | 23.8, 20.3, 21.8 GB/s instead of 20.5, 15.5, 19.7 | [see below](#a-saturated-machine) |

**System calls.** A daemon ignores `SIGPIPE`, so it no longer masks it: 5 calls for a zero-copy reply instead of 7, which were 0.2% of a node's samples. The edge-triggered eventfd is
no longer read: one call less for each posted call. `SO_RCVLOWAT` applied only while I/O threads ran; it now follows the loop's rate, on nodes too. The writes of one iteration were already combined for each peer.
io_uring would batch the entries into the kernel, which are 1 to 2% of the samples, and not the wakeups or the network stack. It was not built; [transport.md](transport.md) has its earlier numbers.

### The adopted version

The same method, on another machine. The later commit also has a [new window](transfer-scheduling.md) and sets in two round trips.

| row | `93fc188` | `d79a6e8` | memcached |
| --- | --- | --- | --- |
| loopback gets of one process, GB/s | 10.3, 16.0, 18.8 | 31.0, 27.2, 32.3 | 17.9, 16.1, 18.2 |
| loopback, 32 processes, 8 gets for each set, GB/s | 20.6, 19.5, 22.6 | 21.2, 22.1, 22.8 | 15.7, 15.6, 16.2 |
| one 64 MiB set on loopback, ms | 10.6, 10.6, 10.5 | 11.2, 10.8, 10.7 | |
| one 64 MiB get on 100 Gbit/s, ms | 7.7, 7.6, 8.0 | 9.0, 8.5, 7.6 | |
| 100 Gbit/s, 16 calls, GB/s | | 10.5, 10.8, 10.8 | |
| 80% of 10 Gbit/s, one process on each of 4 hosts: p50, ms | 11.6, 11.9, 11.0 | 11.7, 11.3, 11.5 | |
| the same: p99, ms | 314, 323, 317 | **387, 390, 383** | |
| the same: CPU s/GB | 2.63, 2.77, 2.59 | 2.76, 2.65, 2.60 | |
| `scaled` under faults: p99, ms | 2.40, 2.65, 2.50 | **2.84, 2.85, 2.84** | |
| the same: CPU s/GB | 52.7, 56.9, 53.5 | 57.9, 58.7, 54.1 | |

The cause of the two higher p99s is not isolated. At that commit, uploads had a larger window that cost the downlink 2%, and a later one removed it while gets run. That fits the
1.4% fewer bytes and the faster sets of the 10 Gbit/s row. The first table, which has only this design, shows no clear loss on 10 Gbit/s, but its threads still spun, and the end of
the spinning was measured only on 100 Gbit/s. The next comparison should be `395ce32` against `52c52d3`, which differ only in the threading and the system calls.

### A saturated machine

When clients and nodes use every core, I/O threads only add wakeups. [An experiment](../experiments/preemption_backoff) compares a transfer's CPU time with its duration, and starts no thread
while over 10% is missing. 32 processes then moved 22.5, 23.9 and 24.0 GB/s instead of 21.2, 22.1 and 22.8.
It is not adopted. On a link, a client with a busy host needs its threads most, so the rule could apply only to a cluster on the same machine. There a slow page fault looks like preemption, and then
delays the other calls, and tests on a loaded machine would no longer run the I/O threads.

## What limits the missed targets

The profiles are those of the 8 shared cores, so compare their figures only with each other.

| target | limit | evidence |
| --- | --- | --- |
| Loopback gets of one process: twice memcached's | The machine's cores. | One process has 1.7 to 1.8 times memcached's rate, which is what 32 processes reached on the first machine. |
| CPU for each byte on a link: 1.1 times memcached's | The size of a request. A link's window of about 1 MiB needs four senders at once, so each 256 KiB cost a request, a node's wakeup and two of the client's. memcached has one request for 15 MB. | Requests of 512 KiB and 1 MiB lowered the link's use from 0.91 to 0.82 and 0.66, and saved only 10%. Even with one thread, which fails the p99, the ratio is 1.3 to 1.6. More than half of a node's samples are in `splice`, mostly in the emulated link's per-packet work. |
| Loopback at saturation: twice memcached's throughput | Memory traffic. The client's receive copy, its second copy, the checksum and the benchmark's comparison are a third of all samples. | memcached needs 0.48 CPU s/GB, so the target allows 0.24. Those four alone take about 0.2 of our 0.6, before any node's work. |
| One 64 MiB get within 1.15 times the 5.4 ms of 100 Gbit/s | The emulated link, which carries 11.1 GB/s at best, or 6.0 ms for the value. A round trip and the benchmark's check add about 0.5 ms. | The get takes about 8 ms. Fixed windows of 2 to 16 MiB and a switch buffer of 32 MB gave 9.2 to 10.7 ms. Runs without any drop still retransmitted 50 to 450 segments for each get, probably because veth reorders packets across cores. |
| Half the CPU time of a `scaled` call | The count of messages. Each wakes an idle node with cold caches, and the injected delay wakes it again. | A request is one send, one receive and one wait on each side. No function of the product exceeds 3% of a node's samples. |

## Wrong guesses

- **That the mutex limited one loop on loopback.** Without it, one loop reads the same 17 GB/s. The gain comes from the extra loops alone.
- **That a thread should wait briefly for the running iteration.** It only cost CPU time.
- **That an idle I/O thread can always leave.** If the others were in slow transfers, nobody waited for events. The shared mutex had the same defect, which a test with a suspended sink found.

## The first attempt: offloaded transfers

It was not adopted: one process read 1.5 times as fast on loopback, and clients used 10 to 23% less CPU time on 10 Gbit/s, but the get p99 there was 1.2 times as high,
and 100 Gbit/s lost a fifth. No profile was taken then. Commit `da0e034` has the patch in `experiments/connection_ownership`.

**Offloading.** The loop gives a read or write of at least 96 KiB to an idle worker if the payload has 512 KiB left, or the loop has not slept
for 3 ms. It stops watching the socket meanwhile. A cancellation takes the stream back, and waits if the worker has started. The I/O thread pool, both mutex
classes and `RunPostedCallbacks` are deleted.

**Extra loops.** While the main loop is over 70% busy, blocking gets and sets also use up to seven more. Asynchronous calls do not, so a program's callbacks
still run one at a time. An extra loop copies the main loop's map and has no seeds: otherwise two loops of one client could follow a changed name at different
times, and return a stale value. Concurrent gets of one key stay on one loop, so that they share a transfer.

### Its measurements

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

### Its wrong guesses

- **That wakeups explain the loss.** The first version slept between handoffs, and reached 3.3 to 7.5 GB/s on 100 Gbit/s, on a machine with much steal time. Spinning restored the lone get on loopback, but not the links.
- **That extra loops spoil the schedule on a link.** Without them, and with earlier offloading, neither link row was better.
- **That more offloading helps 10 Gbit/s.** Six times as many handoffs gave a higher p99.
