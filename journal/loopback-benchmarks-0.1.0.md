# Loopback benchmarks of release 0.1.0

These runs precede the shared client runtime, transfer scheduling and compression.
[docs/benchmarks.md](../docs/benchmarks.md) has the current figures.

With 1% of the nodes paused and one killed, get p99 rises by 10% on 200 nodes and by 21% at full object
sizes. No get missed, failed or was wrong, and every set was saved. Read throughput is about twice that
of Valkey and memcached. The targets for one 64 MiB get and one 64 MiB set are missed.

## Method

Clients and servers share one 32-core AMD EPYC virtual machine (family 25, 125 GiB, Linux 6.18) and
use loopback TCP with CUBIC. The peers are Valkey 9.1.0 and memcached 1.6.18. Every byte of every hit
is checked, for the peers too. [bench.md](../docs/bench.md) defines the profiles and faults. The roofline probe
(`experiments/roofline`) is a striped read with a checksum and no protocol, index or quorum.

```sh
benchmarks/compare.py --series --baseline ../baseline/build/bin/stripecache
```

This prints the tables and the input of `benchmarks/plot.py`. It needs `make build-all`, both peers on
`PATH`, redis-py, pandas, PyArrow, and a build of the tag `baseline` (`4bc35c067a3a`).

- A cell is the median of three alternating rounds, with the worst in parentheses. Ratios are
  computed within each round.
- The `scaled` figures are from commit `3801096`, those marked † from `f6c8c73`, and the others from
  `83b2565`.
- The baseline's `bench` has one client process. With `--processes 1`, stripecache's medians differ
  by at most 10%.
- The host has other tenants. [Variation between runs](#variation-between-runs) has the other runs.

## Latency under faults

On average 1% of the nodes are paused, for 500 ms each, and one node is killed at mid-run. Latencies
are in milliseconds from the scheduled start.

| ratio | target | `scaled` | `full-size` |
| --- | --- | --- | --- |
| get p99, over no faults | at most 1.25 | 1.10 (1.18) | 1.21 (1.28) |
| get p99.9, over no faults | at most 2 | 1.27 (1.35) | 1.25 (1.33) |
| worst one-second p99, over no faults | at most 2 | 1.29 (1.32) | 1.18 (1.24) |
| set p99, over no faults | at most 2 | 1.12 (1.22) | 1.17 (1.26) |
| misses; sets saved | 0; 99.9% | 0; 100% | 0; 100% |
| extra bytes read | at most 5% at full size | 25%, also without faults | under 1% |
| get p99, against three hedged memcached copies | 2x lower | | 5.1x (3.6x) |
| get p99.9, against Valkey Cluster | 10x lower | | 156x (146x) |

### `scaled`: 200 nodes, 47 GB, 2,500 gets/s

| variant | get p50 | p99 | p99.9 | maximum | worst one-second p99 | set p99 |
| --- | --- | --- | --- | --- | --- | --- |
| no faults | 1.27 (1.30) | 2.01 (2.08) | 2.51 (2.57) | 5.26 (5.27) | 2.12 (2.17) | 5.50 (5.62) |
| faults | 1.29 (1.31) | 2.27 (2.28) | 3.12 (3.47) | 6.60 (9.02) | 2.70 (2.80) | 6.28 (6.41) |

![Get latency on 200 nodes, over time and by percentile](plots/scaled-faults.svg)

The plots show each variant's median round. The kill is at 10 s, and the rise 2 s later is repair,
which competes for the same 32 cores. Full redundancy was confirmed 11.1 (12.3) s after the kill.

### `full-size`: 32 nodes at half of saturation

| variant | get p50 | p99 | p99.9 | maximum | worst one-second p99 | set p99 |
| --- | --- | --- | --- | --- | --- | --- |
| no faults | 4.15 (4.85) | 21.0 (26.7) | 28.8 (37.2) | 36.8 (48.7) | 27.1 (35.0) | 29.3 (40.9) |
| faults | 4.51 (5.53) | 23.7 (34.2) | 35.6 (49.6) | 56.7 (62.4) | 33.8 (41.4) | 34.4 (51.6) |
| memcached, three hedged copies, faults | 11.8 (18.9) | 120 (267) | 243 (466) | 434 (786) | 310 (406) | 408 (631) |
| Valkey Cluster, two replicas, faults | 1,860 (2,870) | 4,740 (5,200) | 6,990 (7,230) | 7,900 (8,510) | 6,610 (7,230) | 6,850 (7,230) |

![Get latency at full object sizes, over time and by percentile](plots/full-size-faults.svg)

The load, 10.9 GB/s, is half of **stripecache's** saturation rate. Three memcached copies are near
saturation there, and Valkey Cluster is past it: it served 8.6 GB/s. Their tails are therefore largely
queueing, not the faults. Valkey Cluster failed the answer check 75 (611) times; that count includes
stale values.

## Throughput and single calls

These use the `full-size` profile: 32 nodes, and objects of 1 to 64 MiB.

| measure | stripecache | baseline | Valkey | memcached | roofline | target | result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| reads, GB/s | 32.5 (31.7) | 15.0 (14.6)† | 14.9 (14.8) | 14.6 (14.0) | 38.4 (36.4) | 2x the faster peer; 80% of roofline | 2.19x (2.00x); 86% (83%); **missed in two other runs** |
| reads at 8:1, one-copy peers, GB/s | 24.5 (24.2) | 12.4 | 13.8 (13.2) | 14.8 (14.3) | | 1.5x | met: 1.66x (1.55x) |
| reads at 8:1, three-copy peers, GB/s | the same | the same | 10.5 (10.4) | 11.7 (11.5) | | 2x | met: 2.10x (2.09x) |
| 64 MiB get, ms† | 4.61 (5.12) | 21.3 (24.6) | 29.2 (33.4) | 14.1 (14.5) | | 4x | **missed**: 3.2x (2.8x) |
| 64 MiB get from Python as `bytes`, ms† | 11.9 (12.1) | | 126 (142) | | | 10x redis-py | met: 10.5x (10.4x) |
| 64 MiB set, ms† | 11.4 (12.0) | 49.1 (50.4) | 16.3 (17.6) | 9.78 (13.9) | | 2x | **missed**: 0.84x (0.81x) |
| 1 MiB get, ms† | 0.505 (0.509) | 0.596 (0.620) | 0.833 (0.929) | 0.511 (0.552) | | 1x | met: 1.01x (0.95x) |
| 64 MiB get with 3 holders dead, ms† | 11.3 (11.7); healthy 8.47 (8.70) | | | | | at most 1.5x healthy | met: 1.32x (1.38x) |
| goodput at twice saturation, GB/s† | 23.6 (22.8); peak 22.5 | | | | | 90% of peak | met: 102% (101%) |

- **Reads** cost 0.92 CPU s/GB, against 1.45 for Valkey and 1.88 for memcached. When the probe also
  compares every byte, as `bench` does, it reads 28.9 GB/s, less than stripecache.
- **One get** is bound by the kernel's copies and by waking 12 nodes and 9 threads. The transport
  alone is no faster ([journal/transport.md](transport.md)).
- **One set** sends 1.3 times the bytes. On a family 26 machine, a quarter of its time is encoding, half is the upload,
  and a quarter is the reserve and commit rounds. Encoding does not overlap the upload.
- **Overload** has 64 concurrent calls, and a call that cannot start within 3 s fails. The largest node
  peaks at 0.82 GB, against 0.78 GB at saturation.
- The goal of 40 GB/s of reads with 5 GB/s of writes is missed on this machine: 24.5 with 3.35 GB/s.
  On a family 26 machine, two single runs reached 39.4 with 5.1, and 37.7 with 4.8.

## Variation between runs

These are the other runs of three rounds, from commits `f6c8c73` to `3801096`.

| experiment | CPU time lost to other tenants | result |
| --- | --- | --- |
| reads† | 1% | 1.92x (1.80x) the faster peer; 79% (74%) of roofline |
| reads | 8% | 1.82x (1.27x); 77% (53%) |
| `scaled` faults | 13% | p99 1.15x (8.5x), p99.9 1.36x (14x), worst second 1.48x (17x) |
| `scaled` faults | under 1% | p99 1.07x (1.15x), p99.9 1.23x (1.27x), worst second 1.20x (1.29x) |
| `scaled` faults, `3801096` | 13%; up to 9 cores in one round | p99 1.22x (5.8x), p99.9 1.77x (4.2x), worst second **2.01x** (4.5x) |
| `full-size` faults† | under 1% | p99 1.22x (1.32x), p99.9 1.30x (1.31x), worst second 1.30x (1.53x) |

The runs in the earlier sections lost at most 3%.

## Where a peer wins

| measure | stripecache | Valkey | memcached |
| --- | --- | --- | --- |
| 1 MiB set, ms (commit `9ab20be`) | 1.8 (2.1) | | 0.56 (0.59) |
| memory for 16 GB of values, GB of Pss | 22.2 | 18.4; 52.6 with three copies | 19.2; 51.9 with three copies |

One-copy memcached also wins the 64 MiB set above. A stripecache set encodes parity and has reserve,
upload and commit phases; a one-copy peer has one round trip and survives no failure. Small operations
contact several nodes instead of one, so Valkey is faster at 1 KiB; see
[interface-speed.md](measurements-0.1.0.md#interface-speed).
