# Connections beyond the descriptor limit

## Problem

A process has up to two connections to each of 1,000 nodes, and `ulimit -n` is commonly 1,024. The client kept half of that and closed the least recently used, so a warm get opened 5.7 connections.
With TLS each costs the client about 0.6 ms and a node 0.5 ms, which is several times the get. The target was a p99 and CPU time within 1.25 times those without a limit. The hard limit may be 1,024 too, and the program keeps
its own descriptors, its limit and its `select()`.

## Options

Only the last was built. The others' numbers are estimates.

| option | assessment |
| --- | --- |
| One connection for each node | 1,000 still exceed the share of a library, and a get would wait behind an upload |
| Session resumption | Saves the certificate, but not the TCP connection, the key exchange or three round trips. About 3 times the get's CPU time |
| Raise the soft limit | Needs a higher hard limit. The program then gets descriptors above 1,023, which `FD_SET` writes out of bounds, and its children inherit the limit |
| Raise it only while moving a socket above 1,023 | Free afterwards, but it also needs a higher hard limit, and another thread can fork or call `setrlimit` meanwhile. It would save the 0.1 to 0.2 ms below, of a typical get's 10 ms, for a second mechanism |
| io_uring's registered files | Every socket call would have to go through the ring. Container runtimes commonly deny it |
| I/O threads with their own descriptor table | Callers run the loop themselves, and callbacks need the program's descriptors. Every get would cross threads, and one table still has 1,024 |
| Idle sockets in transit on a Unix socket, fetched with `MSG_PEEK` | Needs no thread, but the kernel limits the descriptors in transit for each user, so 64 workers would break each other and the user's other programs |
| Idle sockets in a thread's table, fetched with `pidfd_getfd` | Needs no wakeup, but Linux 6.9 for a thread, and a system call that sandboxes tie to `CAP_SYS_PTRACE` |
| **Idle sockets in a thread's table, fetched with `SCM_RIGHTS`** | Works at any limit, on every supported kernel. One round trip to the thread for all connections of a get |

The limit applies to descriptor numbers in each table, and `close_range(CLOSE_RANGE_UNSHARE)` gives a thread an empty one. The thread keeps its duplicate for the connection's life, so parking is an `epoll_ctl` and a `close`.
Calls only reserve their sockets, and the flush at the end of the iteration fetches them together. A full table adds another thread. Since parking is cheap, idle connections now take a quarter of the limit instead of half.

The kernel also limits the descriptors that one user has in transit to `ulimit -n`. A hand-over that meets that limit closes its connections, as before.

A parked socket has no events. That is no new state: a client's loop does not run between calls either, so a request on a reused connection was already sent again after a failure.

## Measurements

`benchmarks/connections.py`, with TLS and a hard limit. Two processes take turns in 20 blocks. The 1,000 nodes shared 24 cores with other work, at a load average of 105, so their latencies say little. The 200 had 8 cores to themselves.
Each cell has the process without a limit, and then the one with it.

| nodes, limit | call | count | CPU, ms | p99, ms | new connections for each call |
| --- | --- | --- | --- | --- | --- |
| 1,000, 1,024 | get of 64 KiB | 4,000 | 0.67, 0.79 | 11.2, 9.7 | 0.005, 0.002 |
| | get of 1 MiB | 4,000 | 1.13, 1.32 | 11.5, 14.2 | 0, 0 |
| | listing of 100 keys | 100 | 28.7, 34.8 | 150, 149 | 0, 0 |
| 200, 200 | get of 64 KiB | 3,000 | 0.46, 0.61 | 1.06, 1.20 | 0, 0 |
| | get of 1 MiB | 3,000 | 0.97, 1.18 | 2.43, 2.62 | 0, 0 |
| | listing of 100 keys | 100 | 8.3, 9.5 | 26, 40 | 0, 0 |

So a get pays 0.12 to 0.2 ms of CPU time, whatever its size. That is 1.17 times on 1,000 nodes, and 1.33 for the smallest gets on 200 nodes at the same ratio, whose connections are in the processor's cache.
In a profile, the round trip with its two wakeups has 9% of a 64 KiB get, `epoll_ctl` 4.5%, and the scan for the oldest socket 0.3%, which was the first suspect.

## A process with ten free descriptors

A get failed with 8 or 9 free descriptors and the host cache, which keeps two, and with 7 or fewer without it. The cache was only the trigger: a call failed at once if it could not create its socket, although
its own get was about to leave one idle. It now waits for that, and gets of 8 MiB succeed with one free descriptor. The cache also stays off below 34.

The same report had gets fail with 20 MB of free address space. A sweep in steps of 3 MiB showed failures below 44 MiB with the cache and without it, in either order: a new buffer needs
[32 MiB to spare](../docs/internals/client-runtime.md), and a get succeeds only if the pool happens to have its buffers.

## Limits below 64

Calls could keep 32 sockets busy at any limit, so a program with 13 open files and a limit of 48 could not open another. Sockets now stay within half of any limit, and fall to a quarter near it.

**Wrong guess:** that this suffices. With four writing threads, the process still reached 47 descriptors, since each concurrent send by reference takes three for its pipe. Under a limit below 128, sends now copy.
