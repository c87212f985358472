# Measurements of the host cache

[measurements-0.4.0.md](measurements-0.4.0.md#host-cache) has the figures from an idle machine. This file has the choices behind the method, the miss, and
figures from 8 reserved cores of a machine whose other 24 had a load of 80 to 140. Those share memory bandwidth and the hypervisor, and are single runs.

## Method

- **Hosts.** Each has its own network, IPC and mount namespaces. Otherwise all emulated hosts would share one cache, and every result would be too good.
- **The mix.** No public trace says how much is reused, so `host_workloads.py` generates each kind alone. A test checks the reusable share of each trace.
  The number of arrivals and the sizes are the same for every seed, because a run has only about 30 fan-outs, and they decide its p99.
- **Wrong guess: 2 s of warm-up suffice.** First reads of the popular keys took half of the bytes that were meant to be reusable. The warm-up now reads each twice.
  The link still carries 0.73 of the bytes and not 0.67, because that ratio includes the warm-up, and sets overwrite popular keys.
- **Client faults.** A randomly chosen process is rarely the fetcher of another's get. So an additional process leads each large fan-out by 2 ms, and is killed or paused
  halfway through its transfer. Its own calls are not measured, and it also runs in the variant without faults.
- **A benchmark that measured nothing.** The scripts turn the cache off when they are imported, which also applied to the probe under `--sharing cache`. Its count of
  bytes on the link showed it: 64 copies.

## The missed p50

The median get of `mixed` is 2.04 times faster than memcached's, and the target is 2.5, or 8.6 ms. Hits are at most a sixth of the gets, and a fan-out still waits for one
transfer, so the median get crosses the link: at the 40th percentile of the sizes, 5.3 MiB take 4.6 ms. The other 5.8 ms include the queue behind other gets, the new `bytes` object and the comparison of each byte.
We did not measure their shares. On the reserved cores, the median read-once get took 1.45 times its link time, a fan-out 1.95 times, and a popular key 0.77 times.
A larger cache cannot change that; only a faster miss or more reuse can. The memcached client receives into reused buffers, and uses 0.85 s of CPU for each GB against our 1.48.

The slowest gets were always the first large fan-out: eight processes each fault in a new `bytes` of 59 MiB, which took 200 to 360 ms on 8 cores, with or without retention.

## Three variants, on the reserved cores

| | no sharing | shared transfers alone | full cache |
| --- | --- | --- | --- |
| 64 processes: copies on the link | 64.5 | 1.01 | 1.01 |
| last over a lone get | 63 | 1.46 | 1.34 |
| copies in memory | 67 | 1.16 | 1.19 |
| repeated `get_object`; `get`, ms | 57.6; 58.8 | | 1.8; 6.9 |
| `mixed` on 2 hosts, without the warm-up: bytes on the link | 1 | 0.82 | 0.75 |

Shared transfers alone remove most of the tail. On the idle machine, retention lowers p50 by a further 14%, and p99 by 16%.

## The missed read-once row, and faults

The three rounds on the idle machine, in order:

| over the reference | 1 | 2 | 3 |
| --- | --- | --- | --- |
| read-once: p50, p99, CPU | 1.14, 1.34, 1.49 | 1.05, 1.13, 1.09 | 1.02, 1.02, 1.00 |
| faults: p99 | 1.02 | 1.67 | 1.09 |

The read-once variant with the cache ran first in every round, and its excess vanished as the new virtual machine aged. That suggests the hypervisor's cost of memory that is touched for the first time,
but no run in the other order has confirmed it. On the reserved cores, read-once and overwritten data caused no fill, so the cache copied no byte; two runs there gave CPU ratios of 1.11 and 0.84.
The p99 of a run with faults depends on 13 gets, and one delayed fan-out has 8. We did not find which fault delayed them in round 2.

With `mixed-reread`, in which a key is read only twice, the link carried 0.69 of the bytes, so admission does keep such values at their first read.

## Workloads that it was not tuned for

`host_cache_probe.py` under `bench --run`, with `--max-size` and `--processes`:

| hit, ms | `get_object` | `get` | a range of 1 MiB | without the cache: `get` |
| --- | --- | --- | --- | --- |
| 300 KiB | 0.58 | 0.57 | | 0.38 |
| 1 MiB | 0.86 | 0.79 | | 1.07 |
| 8 MiB | 1.08 | 1.93 | 0.58 | |
| 64 MiB, compressible to half | 1.36 | 7.2 | 0.53 | |
| 1,000 MiB | 6.8 | 48 | 0.56 | |

| fan-out | last over a lone get | copies on the link | copies in memory |
| --- | --- | --- | --- |
| 4 processes, 64 MiB | 1.04 | 1.00 | 1.05 |
| 16 processes, 1 MiB | 3.1 | 1.05 | 5.9 |
| 16 processes, 8 MiB | 1.55 | 1.01 | 1.6 |
| 16 processes, 64 MiB, compressible | 1.22 | 0.50 | 1.6 |
| 8 processes, 1,000 MiB | 1.35 | 1.00 | 1.01 |

Near the threshold of 256 KiB a hit gains no time on an idle 10 Gbit/s link, because it still takes the quorum's round trip.

A working set above the limit does no harm. `host_cache_load.py repeated --popular-keys 64` reads 1 GB on one host, with 279 measured gets:

| `STRIPECACHE_HOST_CACHE_SIZE` | p50, ms | p99, ms | bytes on the link | CPU, s for each GB |
| --- | --- | --- | --- | --- |
| 0 | 9.0 | 97 | 1.00 | 1.16 |
| 256MB | 4.8 | 77 | 0.67 | 1.16 |
| 4GB | 2.5 | 68 | 0.22 | 1.02 |
