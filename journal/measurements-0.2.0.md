# Measurements of release 0.2.0

[docs/benchmarks.md](../docs/benchmarks.md) has the current figures.

On 10 Gbit/s links, gets of real tables under faults have a 3.2x lower p50 and an 8.1x lower p99 than
those of memcached without faults. With incompressible values at 80% of the link, the latency targets
are missed: stripecache is slower than one-copy memcached with one process on each host, and faster with four.
No stripecache call in these runs missed, failed or was wrong.
[multi-machine.md](../docs/multi-machine.md) has capped links between separate machines, and concurrency on slow links.

## Method

Clients and servers share one 32-core AMD EPYC virtual machine with Linux 6.18. The
[`network` profile](../docs/bench.md#network-links) has 32 nodes, 4 client hosts and values of 1 to 64 MiB.
Every answer is checked, and no gets share a transfer. "Faults" are 1% of the nodes paused and one killed.

```sh
benchmarks/network.sh host-load-1p faults hedged --common='--warm-up=1s --duration=8s'
benchmarks/network.sh tables tables-codec --common='--warm-up=1s --duration=5s --logical-bytes=2GB'
benchmarks/network.sh --help    # lists the other rows
```

- A cell is the median of three alternating rounds, with the worst in parentheses. Ratios are computed
  within each round. Each round has its own seed.
- The peers are memcached 1.6.18 and Valkey 9.1.0, each with CUBIC and BBR. All ran in the first round,
  and the fastest for each measure ran in the later rounds and at `af5d76d`. That was always memcached.
- The runs are short. Open loops use the durations above. Closed loops run for 2 or 3 s on 1 or 2 GB.
- Each client host runs one process unless stated.
- The compression section is from commit `770c19a`, the first two tables at 80% from `af5d76d`, and the
  others from `4f19b29`. "Previous client" is commit `b19eb3c`, which has no shared runtime or transfer scheduling.
- Other tenants of the host took up to 0.4 cores on average in a round. The rounds at 80% vary widely.

## Compression and partial reads

The tables are the held-out Arrow files of `benchmarks/data_sets.py`. Their logical bytes fill 50% of the link.

| variant | get p50, ms | p99, ms | stripecache's gain in p50 | in p99 | target |
| --- | --- | --- | --- | --- | --- |
| stripecache, faults | 5.53 (5.54) | 23.9 (24.4) | | | |
| memcached | 17.8 (18.6) | 189 (232) | **missed**: 3.2x (3.2x) | 8.1x (6.1x) | 5x |
| memcached with LZ4, which beat zstd | 8.39 (8.41) | 62.6 (66.6) | **missed**: 1.5x (1.5x) | 2.7x (2.5x) | 2x |

| one call at a time | result | target |
| --- | --- | --- |
| get of a table of 50 to 64 MiB | 10.5 (11.0) ms; 9.8x (9.3x) faster than the link's time | 3x |
| `get_object` of the slowest such table | 6.8x (6.7x) faster than the link's time | 3x |
| set of such a table | 12.4 (12.5) ms; 4.0x (4.0x) faster than memcached | 2x |
| incompressible 64 MiB set | **missed**: 1.44x (1.44x) the link's time | 1.4x |
| the same on loopback | **missed**: 1.16x (1.19x) the time of one-copy memcached | 1x |
| incompressible get; set, over `compression="none"` | 1.01x (1.05x); 1.01x (1.03x) | 1.03x |
| 2 of 200 columns of 64 MiB | 19x (12x) faster than the whole; 1.28x (3.45x) the needed bytes | 15x; 1.3x |
| a 1 MiB range of 64 MiB | 36x (35x) faster than the whole; 1.07x (1.07x) the needed bytes | 15x; 1.3x |

In one run with 32 GB of tables, the nodes' Pss was 0.125x the logical bytes, parity included. The target is 0.35x.

### The cost of compression

Compression about doubles the client's CPU time on loopback, and makes a set slightly slower there. Each
cell is one run of seven Python calls on a 63 MiB table: the median in ms, then the client's CPU seconds per GB.

| client | set, `auto` | set, `none` | get, `auto` | get, `none` |
| --- | --- | --- | --- | --- |
| loopback | 11.9; 1.88 | 11.3; 0.94 | 7.9; 1.46 | 12.5; 0.74 |
| 10 Gbit/s | 13.5; 1.89 | 76.4; 1.22 | 8.0; 1.60 | 58.2; 0.79 |
| 10 Gbit/s, one core (`taskset`) | 38.3; 0.56 | 84.1; 1.02 | 29.7; 0.45 | 57.6; 0.68 |

## Incompressible values

Gets fill 80% of each host's link. Latencies are in milliseconds from the scheduled start.

| variant | get p50 | p99 | p99 up to 4 MiB | % of the link served | CPU s/GB |
| --- | --- | --- | --- | --- | --- |
| stripecache | 79.2 (100) | 1,330 (2,790) | 925 (2,170) | 74.6 (62.6) | 2.27 (2.82) |
| stripecache, 4 processes on each host (`--processes=16`) | 32.7 (38.4) | 777 (1,340) | 40.6 (46.9) | 78.5 (78.5) | 2.90 (2.96) |
| memcached, one copy | 39.2 (56.4) | 874 (1,160) | 108 (128) | 80.7 (79.2) | 1.61 (1.78) |
| previous client, in a separate and noisier run | 341 (2,110) | 3,150 (5,450) | 708 (3,170) | | 4.15 (5.23) |

One process does not keep up with this load, although one memcached client process does. All three targets are **missed**:

| over one-copy memcached | 1 process on each host | 4 processes | target, at most |
| --- | --- | --- | --- |
| p50 | 1.41 (2.56) | 0.81 (0.83) | 0.5 |
| p99 | 1.14 (3.19) | 0.89 (1.15) | 0.8 |
| p99 up to 4 MiB | 7.2 (23) | 0.37 (0.43) | 0.25 |

### Faults and single calls

At 80% with faults, the p99 is 1,810 (1,840) ms. In the same run it was 1,460 (1,560) ms without faults,
and 4,090 (4,360) ms for three hedged memcached copies with faults.

| ratio | result | target, at most |
| --- | --- | --- |
| p99 with faults, over none | **missed**: 1.18 (1.24) | 1.15 |
| worst one-second p99 with faults, over none | 1.17 (1.24) | 1.5 |
| p99 with faults, over three hedged copies | 0.44 (1.03) | 0.67 |
| one get at a time: p99 of latency over the link's time | **missed**: 1.56 (1.61) | 1.25 |
| one node with 100 ms delay, 10% loss or 1/40 of the rate, over none: the highest p90 or p99 ratio, for single gets and at 50% load | 1.04 (1.07) | 1.2 |
| `get_many` of 64 values of 4 MiB, over the link's time | at the limit: 1.10 (1.23) | 1.1 |

### Concurrency

One host has a 10 Gbit/s link without added delay. The targets are at most 3% wasted bytes and, from 8
calls, 90% of the link. Misses are bold.

| calls | processes | gets: % of the link | % wasted | sets: % of the link | % wasted |
| --- | --- | --- | --- | --- | --- |
| 1 | 1 | | 0.5 (0.7) | | 1.3 (1.5) |
| 8 | 1 | 94.9 (94.3) | 0.4 (0.6) | 92.2 (91.4) | 1.7 (2.2) |
| 128 | 1 | 93.1 (91.5) | 0.4 (0.5) | 93.1 (92.7) | 1.4 (1.7) |
| 1,000 | 1 | 90.2 (87.3) | 0.4 (0.5) | 91.8 (91.1) | 1.8 (2.0) |
| 64 | 64 | **87.4** (86.4) | **8.9** (8.9) | 90.4 (83.1) | **3.4** (5.4) |
| 1,000 | 64 | **88.7** (88.3) | **7.1** (7.7) | **89.9** (89.0) | **5.6** (5.9) |

In one run of 1,000 concurrent calls, a process had 1 connection to each node for gets, and 2 for sets.

## Loopback

These use the `full-size` profile. The target is to stay within 5% of the previous client.

| measure | stripecache | previous client | ratio |
| --- | --- | --- | --- |
| reads, GB/s | 27.9 (21.5) | 27.6 (22.4) | 1.01 (0.96) |
| reads with one set for 8 gets, GB/s | 20.9 (15.8) | 20.3 (16.2) | 0.98 (0.98) |
| 64 MiB get, ms | 5.90 (6.94) | 5.30 (5.79) | **missed**: 1.20 (1.22) |
| 1 MiB get, ms | 0.499 (0.581) | 0.448 (0.558) | **missed**: 1.08 (1.14) |
| 64 MiB set, ms | 11.3 (12.2) | 12.1 (13.9) | 0.91 (0.93) |
| 1 MiB set, ms | 2.07 (2.12) | 2.17 (2.46) | 0.98 (0.98) |

The throughput rows use one process for each core. One process is limited by its event loop, and
**misses** the target: with 32 threads it reads 8.8 GB/s, against 30.7 GB/s with a loop for each thread
([journal/client-threading.md](client-threading.md)).

Loopback throughput against the peers, and faults on 200 local nodes, were last measured
[for release 0.1.0](loopback-benchmarks-0.1.0.md).
