# A load generator that is fair to every backend

## Problem

Clients and servers share one machine, so the load generator can dominate a result. All runs here
shared the machine with other jobs; variants alternated, and only large differences count.

## Client processes

The first version ran all 32 threads in one process. Half of the cores stayed unused at saturation,
and p99.9 exceeded a second. The likely cause is Linux's autogroup scheduling, which gives each
session an equal CPU share: each server had one, and all clients together had one.

| full-size reads, 2 rounds | stripecache GB/s | p99.9 ms | memcached GB/s | p99.9 ms |
| --- | --- | --- | --- | --- |
| 1 process, 32 threads | 19.5 | 1,160 | 14.9 | 289 |
| 1 process, 64 threads | 17.5 | 2,410 | 6.5 | 2,780 |
| **32 processes** | 28.0 | 81 | 18.5 | 297 |

Separate processes are also the harder case for tails, since each must discover a paused node by
itself. The `baseline` tag predates this change, so part of any gain over it belongs to the
benchmark unless the newer run uses `--processes 1`.

## Open-loop threads

Each thread claims the next operation and sleeps until its time, so no dispatcher adds a wake-up.
More threads seemed harmless, and were not. With 256, a short backlog made idle threads fault in
12 GB of receive buffers, and p99 reached 1.5 s for stripecache and 2.7 s for memcached. With 64
threads whose buffers are committed in advance, that feedback cannot occur. Peers without hedging
keep 256, because a paused server blocks every call to it.

## Peer settings

| setting | result | decision |
| --- | --- | --- |
| CUBIC instead of BBR on the servers' sockets, 3 rounds | memcached 16.6 to 18.8 GB/s; Valkey 10.5 to 12.8 GB/s; one 64 MiB get about 20% faster | on, since stripecache selects it too |
| huge pages, 3 rounds | Valkey 0.93 CPU-s/GB either way; memcached 0.78 without and 0.93 with, at a load average of 400 | inconclusive; on, as in stripecache |
| jemalloc `oversize_threshold:0` for Valkey | 0.95 against 0.93 CPU-s/GB | off |
| hedge delay of 3, 10, 30, 100 ms, 1 round | memcached p99 60, 74, 66, 101 ms | 10 ms, the middle of the flat range |

Valkey's `io-threads` was not tried: 32 servers and 32 clients already exceed the cores.

In one overloaded run with pauses and a kill, Valkey Cluster returned 52 stale values. Its
replication is asynchronous, so a failover loses acknowledged sets.

## Goodput under overload

At twice the saturation rate, goodput appeared to fall to 79% while clients received 1.3 times the
bytes of their hits. Hedging was the suspect, but the counters showed few hedges. The report was wrong:
the warm-up's backlog used the first 2 of the 9 measured seconds, and its bytes were not counted. With
them, the same load gave 41.9 GB/s against a peak of 39.4, and 1.004 times the bytes.

That run has 64 concurrent calls, and the rest wait in the load generator. With 256, goodput was 34.2
GB/s and 1.013 times the bytes, so hedging stays bounded there too; CPU per byte rose by a quarter.

## Many processes on a host

| question | options | decision |
| --- | --- | --- |
| threads | a fixed number for each process, or for each host | 64 for each host, which claim calls from one counter. No call waits for its own process, and every row has the same limit on concurrency |
| 2,000 gets | 30 s on one host, or 8 s on four | four hosts |
| client CPU per byte | the full or the sparse check | sparse: the full check adds the same time to both clients, which hides a difference |
| no shared transfers in Python, which has no tuning option | add the option, or rotate keys | 8 keys for each of 32 sizes, so that sizes stay independent |
| the Python peer's result | a new `bytes`, or a reused buffer | reused, which favors the peer: `Client.get` allocates |
| calls beside batches | Python or C++ | C++, so that a wait for the GIL does not count as a wait for the link |
| load after an overload | 80% or 30% | 30%: by calculation, the backlog of 10 s at 200% lasts 16 s instead of 67 s |
