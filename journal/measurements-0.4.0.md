# Measurements of release 0.4.0

[The last section](#the-release) measures the release, for [benchmarks.md](../docs/benchmarks.md). The others precede it, and [one](#figures-of-earlier-commits) has the rows that were not measured again.

An [earlier comparison](connection-ownership.md) showed a get p99 of 387 against 317 ms on 10 Gbit/s, and 2.84 against 2.5 ms for `scaled` under faults.
This one compares four commits to find the cause. Against 0.3.1, the p99 is 5% higher with one process per host, 14% higher with 16, and 9% higher for `scaled`.
The get p50 on the link is 8% to 13% lower.

## Method

| Commit | Content |
| --- | --- |
| `be5ca7b` | Release 0.3.1 |
| `b80b4f3` | Before the threading change, with the large initial receive buffer |
| `52c52d3` | After the threading change, which includes an adaptive `SO_RCVLOWAT`, and a faster CRC-64/NVME |
| `7235b9c` | Also the host cache (off here), extra loops, the new link window and sets in two round trips |

The rows ran in turn, three times, on an otherwise idle VM with 32 AMD EPYC cores and 128 GiB.

```sh
export STRIPECACHE_TLS=off STRIPECACHE_HOST_CACHE_SIZE=0
network="--profile=network --client-hosts=4 --link-rate=10Gbit --duration=12s --warm-up=1s --logical-bytes=2GB"
stripecache bench --json $network --processes=4
stripecache bench --json $network --processes=64    # Also with --tls required, and with --backend memcached
stripecache bench --json --profile=scaled --paused-fraction=0.01 --kill=1 --logical-bytes=1GB --duration=6s
```

Cells give runs 1 and 2, in which no get failed, missed or was wrong. [Run 3](#run-3) lacked CPU time. Times are in ms.
A network run has 3,336 gets, too few for a precise p99, and every run replays the same seed. Small gets are those up to 4 MiB.

## 10 Gbit/s at 80% load

| Processes per host | Build | Get p50 | Get p99 | Small get p99 | Set p50 | CPU s/GB | Dropped packets |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | `be5ca7b` | 12.00, 11.69 | 393, 395 | 15.1, 10.9 | 18.5, 18.7 | 2.55, 2.51 | 9, 8 |
| 1 | `b80b4f3` | 10.53, 10.64 | 393, 397 | 8.3, 8.8 | 18.1, 17.5 | 2.56, 2.61 | 4, 20 |
| 1 | `52c52d3` | 10.79, 10.92 | 402, 414 | 7.9, 8.9 | 17.7, 17.6 | 2.55, 2.58 | 9, 51 |
| 1 | `7235b9c` | 10.68, 11.06 | 416, 408 | 8.7, 9.4 | 16.0, 16.9 | 2.43, 2.53 | 0, 75 |
| 16 | `be5ca7b` | 12.98, 12.95 | 486, 466 | 16.1, 13.9 | 23.4, 24.1 | 2.73, 2.76 | 43, 26 |
| 16 | `7235b9c` | 11.07, 11.53 | 535, 549 | 12.1, 12.7 | 21.1, 21.3 | 2.54, 2.78 | 62, 6 |
| 16 | `7235b9c`, TLS | 13.29, 13.90 | 1,768, 2,316 | 12.9, 13.3 | 25.7, 28.6 | 4.33, 4.49 | 19, 38 |
| 16 | memcached | 35.95, 35.24 | 746, 733 | 80.3, 72.9 | 26.9, 25.3 | 1.50, 1.45 | 6,592, 6,751 |

With TLS, the p99 is about four times that without it, and above memcached's plain-text p99. The emulated hosts, nodes and links share the 32 cores.

### Why TLS raises the p99

These are medians of three runs at `10e0676` on another idle VM, with 16 processes on each host and 1 GB of objects. No get failed, missed or was wrong. A run has 230 to 2,845 gets.

| | plain text | TLS |
| --- | --- | --- |
| one host, 16 gets in a closed loop: useful share of the link | 0.94 | 0.90 |
| four hosts: the same | 0.91 | **0.80** |
| one host at 80%: get p50; p99 | 11.6; 417 | 12.8; 1,093 |
| four hosts at 80%: get p50; p99 | 11.9; 513 | 16.0; 3,629 |
| their 30 slowest gets: mean time in `link`; `reply`; `payload` | 902; 23; 55 | 4,644; 62; 52 |

With TLS, four hosts cannot use more than the offered load, so the largest gets wait for the link in a growing queue. The payload takes no longer, but the wait for a reply's start does. The probable cause is the window, which
is limited to 1 MiB beyond the round trip of an empty reply, and so does not cover the time to encrypt and decrypt a request. [A later sweep](processing-allowance.md) confirmed that. Part of it is also the shared machine, since one host alone loses less.

## `scaled` with paused nodes and one kill

A run has 15,165 gets.

| Build | Get p50 | Get p99 | Set p50 | CPU µs per call |
| --- | --- | --- | --- | --- |
| `be5ca7b` | 1.37, 1.31 | 2.42, 2.34 | 4.3, 4.1 | 3,024, 2,796 |
| `52c52d3` | 1.42, 1.35 | 2.55, 2.40 | 4.4, 4.2 | 3,165, 2,856 |
| `7235b9c` | 1.43, 1.36 | 2.63, 2.55 | 3.4, 3.2 | 3,016, 2,849 |

## Probable causes

- With one process per host, the threading change accounts for 13 of the 18 ms. Its two runs differ by 12 ms, so this is weak evidence. The receive buffer costs nothing.
- The earlier 22% did not recur. That comparison preceded `1840e78`, which removed the uploads' window allowance while gets run. It also had another baseline, `93fc188`.
- For `scaled`, about half of the increase precedes `52c52d3` and half follows it. Sets in two round trips are a candidate for the second half, since they upload during the reservation. This is untested.
- With 16 processes, no intermediate commit was measured. The adaptive `SO_RCVLOWAT` is a candidate: a process sees the bytes of a frame later, so it frees its part of the host's window later.

On 8 cores of a busy machine, four mechanisms were disabled one at a time: `SO_RCVLOWAT`, the stall allowance, 512 KiB requests and sets in two round trips.
One saturating host then received 873 to 992 MB/s, against 860 and 916 with all four, and 920 to 944 with 0.3.1. Each run had about 210 gets.
The two runs of one variant differed by up to 13%, so this isolates nothing.

## Run 3

The VM's cores waited 2,583 s for the host's, against 12 and 2 s in the other runs. The wait was not recorded per row, so these rows cannot be compared with each other.

| Row | Build | Get p50 | Get p99 | Failed, missed or wrong gets | Dropped packets |
| --- | --- | --- | --- | --- | --- |
| 1 process | `be5ca7b` | 70 | 8,799 | 0 | 2 |
| 1 process | `b80b4f3` | 552 | 13,342 | 0 | 53 |
| 1 process | `52c52d3` | 971 | 13,532 | 0 | 83 |
| 1 process | `7235b9c` | 761 | 13,255 | 0 | 2,970 |
| 16 processes | `be5ca7b` | 3,179 | 21,636 | 6 | 15 |
| 16 processes | `7235b9c` | 5,730 | over 1% failed | 48 | 11,079 |
| 16 processes | `7235b9c`, TLS | 4,054 | over 1% failed | 69 | 9,240 |
| 16 processes | memcached | 1,909 | 8,484 | 0 | 11,011 |
| `scaled` | `be5ca7b` | 6.77 | 44.3 | 0 | |
| `scaled` | `52c52d3` | 7.42 | 32.8 | 0 | |
| `scaled` | `7235b9c` | 4.52 | 20.9 | 0 | |

Only the last commit drops thousands of packets without enough CPU time. The cause is the [stall allowance](stalls-and-long-paths.md), which lets the window exceed the switch's buffer.
The one-process row shows it on 8 cores, too few for its load (6 s, 1 GB, 1,671 gets per run, none failed). The p99 does not favor either variant:

| Stall allowance | Dropped packets | Get p50 | Get p99 |
| --- | --- | --- | --- |
| On | 4,363, 3,265 | 681, 40 | 8,125, 2,395 |
| Off | 331, 167 | 34, 26 | 6,241, 4,793 |

## The release candidate

These are all the runs of `9d46cfee`, on two otherwise idle VMs with 32 AMD EPYC cores (family 25, model 1), with the host cache off. Cells give rounds 1, 2 and 3, and times are in ms.
[The summary](#gets-at-80-of-the-link) has the commands. The variants of `stripecache bench` alternated, with the round as the seed.
In its 57 runs, no get failed, missed or was wrong, and no set failed or was refused. Steal time is that of a whole run, in whole seconds summed over the cores.

### 80% of 10 Gbit/s

A run has 3,889, 3,885 and 3,847 gets with four hosts, and 1,937, 1,909 and 1,896 with two, so a p99 rests on 39 or 19 gets. The cores waited for the host's for 18.4, 4.2 and 1.9 s in rounds of about 150 s.

| Hosts | Variant | Get p50 | Get p99 | Small get p99 | Set p50 | CPU s/GB | Steal, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4 | `be5ca7b` | 13.3, 13.0, 12.0 | 514, 446, 590 | 17.2, 13.9, 12.8 | 25.7, 26.4, 22.1 | 2.86, 2.69, 2.56 | 7, 0, 0 |
| 4 | plain text | 12.2, 12.4, 11.8 | 420, 394, 511 | 14.6, 17.3, 14.7 | 25.8, 29.4, 26.3 | 2.56, 2.46, 2.43 | 4, 0, 0 |
| 4 | `spread_over_parity=0` | 12.3, 12.2, 11.7 | 420, 415, 509 | 14.4, 14.0, 13.4 | 25.2, 30.6, 25.2 | 2.53, 2.47, 2.44 | 2, 0, 0 |
| 4 | TLS | 13.0, 13.7, 13.0 | 567, 1,043, 803 | 16.4, 15.5, 13.7 | 28.4, 32.2, 26.8 | 3.69, 3.87, 3.65 | 3, 1, 0 |
| 4 | memcached | 36.4, 38.1, 35.4 | 721, 774, 946 | 76.8, 89.5, 82.5 | 27.3, 30.2, 22.7 | 1.58, 1.61, 1.52 | 0, 0, 0 |
| 2 | plain text | 11.8, 11.5, 11.0 | 314, 332, 319 | 15.8, 11.8, 14.2 | 27.1, 27.6, 30.7 | 2.52, 2.41, 2.44 | 0, 0, 0 |
| 2 | TLS | 12.6, 11.9, 11.5 | 378, 375, 350 | 14.3, 12.1, 15.6 | 27.8, 28.2, 30.5 | 3.66, 3.66, 3.67 | 0, 0, 0 |
| 2 | memcached | 28.6, 31.8, 25.9 | 570, 600, 525 | 66.9, 74.1, 63.9 | 20.7, 26.3, 23.8 | 1.39, 1.41, 1.33 | 0, 0, 0 |

- **Against 0.3.1,** the p99 is 12% to 18% lower and the CPU time 5% to 10% lower. In the two rounds without steal time, the p99 of small gets is 15% and 25% higher, and a set's p50 11% and 19%. The [longer queue](processing-allowance.md#results) is the probable cause.
- **The spread over parity holders costs nothing measurable** in p50, p99 or CPU time on healthy nodes. The p99 of small gets was higher with it in each round, by 0.2, 3.3 and 1.3 ms, which three rounds cannot separate from noise.
- **TLS misses the target of 1.1 times the plain-text p99:** 1.35, 2.64 and 1.57 with four hosts, and 1.21, 1.13 and 1.10 with two. Halving the load on the shared cores removes most of the increase, but not all.

### `scaled` with paused nodes and one kill, against 0.3.1

A run has 12,626, 12,622 and 12,538 gets. The cores waited for 9.0, 21.9 and 26.0 s in rounds of 70 s, which include the next table.

| Build | Get p50 | Get p99 | Set p50 | CPU µs per call | Steal, s |
| --- | --- | --- | --- | --- | --- |
| `be5ca7b` | 1.456, 1.435, 1.447 | 2.61, 2.56, 2.74 | 4.60, 4.53, 4.60 | 3,211, 3,072, 3,239 | 1, 4, 3 |
| `9d46cfee` | 1.517, 1.487, 1.548 | 2.71, 2.63, 2.82 | 3.55, 3.53, 3.61 | 3,222, 3,179, 3,388 | 1, 2, 3 |

**Small gets have regressed** in every round: by 4% to 7% at the p50, and 3% to 4% at the p99. Sets take 22% less time. The cause was not isolated.

### Loopback

A run lasts 2 s. The p50 and p99 are those of gets, except in the rows with only sets, which have no p99.

| Load | Build | GB/s | p50 | p99 | CPU s/GB | Steal, s |
| --- | --- | --- | --- | --- | --- | --- |
| Gets, 1 process | `be5ca7b` | 17.3, 16.9, 16.2 | 22.1, 20.4, 21.0 | 94, 101, 105 | 0.72, 0.73, 0.76 | 0, 0, 0 |
| | `9d46cfee` | 28.5, 26.9, 25.7 | 12.0, 13.0, 12.6 | 64, 78, 74 | 0.90, 0.93, 0.94 | 0, 0, 1 |
| | memcached | 17.0, 16.5, 16.5 | 14.5, 13.9, 15.2 | 156, 165, 165 | 1.56, 1.61, 1.58 | 0, 1, 2 |
| Gets among sets, 32 processes | `be5ca7b` | 21.2, 20.6, 19.7 | 12.5, 12.6, 13.2 | 62, 63, 64 | 1.20, 1.22, 1.21 | 0, 1, 2 |
| | `9d46cfee` | 21.1, 20.8, 17.6 | 13.2, 13.5, 14.9 | 68, 64, 79 | 1.22, 1.20, 1.36 | 0, 1, 3 |
| | memcached | 14.6, 14.7, 15.0 | 15.7, 14.7, 13.9 | 159, 160, 174 | 1.68, 1.63, 1.54 | 0, 2, 2 |
| Sets, 32 processes | `be5ca7b` | 11.1, 10.5, 10.6 | 36.3, 36.5, 37.9 | | 2.54, 2.56, 2.53 | 0, 1, 2 |
| | `9d46cfee` | 11.0, 10.9, 11.1 | 34.1, 33.5, 35.0 | | 2.56, 2.49, 2.42 | 0, 2, 2 |
| | memcached | 19.1, 19.8, 19.9 | 13.5, 13.6, 13.7 | | 1.37, 1.36, 1.33 | 0, 2, 1 |

One process reads 1.6 times as fast as with 0.3.1, for 25% more CPU time for each byte. Its p99 of small gets rose from 33, 26 and 30 ms to 35, 38 and 46.

### The S3 gateway

`benchmarks/s3_gateway.py --rounds 1 --systems stripecache minio minio-one-process` ran three times on the second VM, with MinIO `RELEASE.2025-01-20T14-49-07Z`. The cores waited for 0.8, 6.0 and at most 3.5 s in rounds of 113 s.

| Measure | stripecache | MinIO, 16 processes | MinIO, one process |
| --- | --- | --- | --- |
| p50 of 1 MiB | 1.06, 0.85, 0.97 | 4.79, 4.47, 4.56 | 2.28, 2.85, 1.90 |
| p50 of 4 MiB | 2.85, 2.72, 2.99 | 8.34, 7.83, 8.60 | 4.74, 5.81, 4.06 |
| p50 of 16 MiB | 9.18, 6.95, 6.47 | 19.3, 18.3, 18.2 | 14.5, 16.4, 11.9 |
| p50 of 64 MiB | 29.5, 30.5, 24.5 | 60.4, 60.4, 60.2 | 49.6, 52.4, 41.9 |
| All sizes, GB/s | 10.1, 9.96, 9.76 | 5.44, 5.74, 5.24 | 13.7, 12.3, 13.6 |
| p99 with a paused server | 32.8, 31.9, 31.7 | 1,750, 1,820, 1,840 | |

The throughput still misses twice MinIO's, and is below that of one MinIO process, which has no network between its drives.

### Overload

The three variants of [the documented command](../docs/diagnosis.md#deadlines) ran at the same time, with the same 2,049 gets in each round. No set failed. Steal time was 27, 9 and 69 s in rounds of 78 s.
The host counted 27.0, 8.1 and 70.8 s of waiting, the last with the next table's run. Times are in seconds.

| Deadline | Goodput | Failed gets | p50 of hits | Longest get | The same after recovery | Received over hit bytes |
| --- | --- | --- | --- | --- | --- | --- |
| None | 0.717, 0.652, 0.715 | 0, 0, 0 | 1.99, 2.41, 2.10 | 44.1, 46.6, 44.2 | 24.9, 26.4, 26.6 | 1.01, 1.01, 1.01 |
| 5 s | 0.698, 0.662, 0.708 | 975, 981, 947 | 0.85, 0.72, 0.85 | 5.02, 5.03, 5.04 | 1.25, 0.97, 1.54 | 1.06, 1.06, 1.06 |
| 2 s | 0.679, 0.634, 0.730 | 1,096, 1,118, 1,066 | 0.68, 0.64, 0.67 | 2.02, 2.01, 2.03 | 0.62, 0.67, 0.56 | 1.12, 1.10, 1.09 |

An idle machine gives no more goodput than [a busy one](deadlines.md#what-limits-goodput-now) did, so a lack of CPU time is not what leaves the links idle.

### A descriptor limit with 1,000 nodes

`benchmarks/connections.py --nodes 1000` completed once, in 95 s with 1 s of steal time. A second run was interrupted after about 70 s, when the time for measurements ended, and printed no figures. No measured call opened a connection.

| Call | p50; p99; CPU at 16,384 descriptors | At 1,024 |
| --- | --- | --- |
| 10,000 gets of 64 KiB | 0.571; 0.89; 0.576 | 0.828; 1.46; 0.78 |
| 10,000 gets of 1 MiB | 2.16; 3.58; 2.32 | 2.36; 3.72; 2.54 |
| 100 listings | 24.0; 34.6; 24.5 | 34.5; 44.6; 31.9 |

Gets of 64 KiB and listings miss [the target](connection-limit.md) of 1.25 times. These are the medians and the worst of seven new processes:

| TLS | First get | Its CPU time | First 20 gets | Their CPU time |
| --- | --- | --- | --- | --- |
| Off | 5.48 (5.96) | 4.95 (5.45) | 28.5 (32.3) | 27.6 (31.8) |
| Required | 14.3 (17.9) | 12.5 (15.8) | 103 (122) | 101 (119) |

## Figures of earlier commits

This was the page of results before the release was measured. Each part names its commit.

At 80% of 10 Gbit/s with 16 processes on each of four hosts, plain-text gets of incompressible values have a 3.0x lower p50 than
those of one-copy memcached, a 1.85x lower p99, and a 5.25x lower p99 up to 4 MiB. With TLS, which is the default, the p99 over all sizes
shows no reliable gain over plain-text memcached. No stripecache call in the load runs failed or was wrong.
[multi-machine.md](../docs/multi-machine.md) has capped links between separate machines.

### Their method

The figures are from commit `18b0d32`, which has no TLS and an older link window, except where a section names another.
Clients and servers share an otherwise idle 32-core AMD EPYC virtual
machine. The [`network` profile](../docs/bench.md#network-links) has 32 nodes, 4 client hosts and values of 1 to 64 MiB.
Every answer is checked, and no gets share a transfer except under [Host cache](#host-cache). [bench.md](../docs/internals/benchmark-scripts.md#rows-for-client-hosts) defines the rows.

```sh
benchmarks/network.sh 'host-*' --peers memcached-cubic --baseline ../f0a8c11/build/bin/stripecache
```

- A cell is the median of three alternating rounds, with the worst in parentheses. Ratios are computed
  within each round, so they differ from the ratios of the medians. Each round has its own seed. Latencies are in milliseconds.
- An open loop measures over 2,000 gets in 8 to 9 s, so its p99 depends on about 20 gets. Closed loops run for 3 or 5 s.
- The peer is memcached with CUBIC, one copy and the same number of processes. It is not always the fastest: in one
  round with 16 processes, its p50, p99 and p99 up to 4 MiB were 40.9, 970 and 97.4. Those of memcached with BBR
  were 39.8, 812 and 246, and those of Valkey with CUBIC 39.8, 903 and 90.8.
- Other tenants of the host took 8.4 cores (steal time) during one run of a row that has since been measured again,
  and at most 0.9 in any other run.

[The journal](measurements-0.3.0.md) has the individual rounds, and an earlier commit on two other machines.

### Gets at 80% of the link

These figures are from commit `9d46cfee`, with 16 C++ processes on each host. A run has about 3,900 gets with four hosts and 1,900 with two, too few for a precise p99.
No get failed, missed or was wrong. [The journal](#the-release-candidate) has every run.

```sh
STRIPECACHE_HOST_CACHE_SIZE=0 stripecache bench --json --profile=network --client-hosts=4 --processes=64 --link-rate=10Gbit \
    --duration=14s --warm-up=1s --logical-bytes=2GB --seed=1 --tls off    # or --tls required, or --backend memcached
```

| hosts | variant | p50 | p99 | p99 up to 4 MiB | set p50 | CPU s/GB |
| --- | --- | --- | --- | --- | --- | --- |
| 4 | plain text | 12.2 (12.4) | 420 (511) | 14.7 (17.3) | 26.3 (29.4) | 2.46 (2.56) |
| 4 | TLS | 13.0 (13.7) | 803 (1,040) | 15.5 (16.4) | 28.4 (32.2) | 3.69 (3.87) |
| 4 | release 0.3.1 | 13.0 (13.3) | 514 (590) | 13.9 (17.2) | 25.7 (26.4) | 2.69 (2.86) |
| 4 | memcached | 36.4 (38.1) | 774 (946) | 82.5 (89.5) | 27.3 (30.2) | 1.58 (1.61) |
| 2 | plain text | 11.5 (11.8) | 319 (332) | 14.2 (15.8) | 27.6 (30.7) | 2.44 (2.52) |
| 2 | TLS | 11.9 (12.6) | 375 (378) | 14.3 (15.6) | 28.2 (30.5) | 3.66 (3.67) |
| 2 | memcached | 28.6 (31.8) | 570 (600) | 66.9 (74.1) | 23.8 (26.3) | 1.39 (1.41) |

| gain over memcached | p50, target 2.5x | p99, target 1.25x | p99 up to 4 MiB, target 5x |
| --- | --- | --- | --- |
| 4 hosts, plain text | 2.99 (2.99) | 1.85 (1.72) | 5.25 (5.18) |
| 4 hosts, TLS | 2.79 (2.73) | **missed**: 1.18 (0.74) | 5.77 (4.70) |
| 2 hosts, plain text | **missed**: 2.43 (2.35) | 1.81 (1.65) | **missed**: 4.50 (4.24) |
| 2 hosts, TLS | **missed**: 2.27 (2.25) | 1.51 (1.50) | **missed**: 4.66 (4.10) |

### Many processes on a host

Gets of incompressible values fill 80% of each host's 10 Gbit/s link.

| processes on a host | p50 | p99 | p99 up to 4 MiB | memcached: p50 | p99 | p99 up to 4 MiB |
| --- | --- | --- | --- | --- | --- | --- |
| C++, 1 | 11.7 (16.4) | 382 (1,170) | 10.7 (12.8) | 40.9 (78.4) | 981 (1,360) | 133 (201) |
| C++, 4 | 12.5 (18.7) | 435 (1,970) | 11.7 (15.2) | 39.4 (69.6) | 886 (1,280) | 97.2 (129) |
| C++, 64 | 16.0 (20.6) | 1,290 (2,420) | 17.2 (21.4) | 42.6 (54.5) | 1,100 (1,160) | 131 (141) |
| Python, 1 | 15.3 (15.9) | 470 (691) | 15.1 (15.2) | 34.3 (40.8) | 683 (902) | 87.8 (104) |
| Python, 4 | 15.1 (16.3) | 469 (786) | 13.6 (14.4) | 34.9 (40.6) | 704 (874) | 86.3 (153) |
| Python, 16 | 16.4 (19.8) | 751 (1,070) | 16.7 (19.9) | 34.8 (38.2) | 693 (911) | 86.9 (152) |
| Python, 64 | 18.7 (19.6) | 639 (1,150) | 17.9 (23.1) | 37.4 (40.2) | 701 (924) | 123 (168) |

| gain over memcached | p50, target 2.5x | p99, target 1.25x | p99 up to 4 MiB, target 5x |
| --- | --- | --- | --- |
| C++, 1 | 3.50 (3.03) | 1.71 (1.16) | 12.4 (8.90) |
| C++, 4 | 3.15 (3.04) | 1.49 (0.65) | 8.31 (7.68) |
| C++, 64 | 2.65 (2.59) | **missed**: 0.85 (0.48) | 6.59 (4.32) |
| Python, 1 | **missed**: 2.24 (2.15) | 1.41 (1.31) | 5.81 (5.43) |
| Python, 4 | **missed**: 2.31 (2.21) | 1.50 (1.11) | 6.35 (5.83) |
| Python, 16 | **missed**: 2.05 (1.76) | **missed**: 1.21 (0.65) | 5.32 (4.37) |
| Python, 64 | **missed**: 2.12 (1.68) | **missed**: 1.10 (0.80) | 6.87 (4.42) |

### Host cache

These figures are from commit `776a9b49`, with Python clients and without TLS. [bench.md](../docs/internals/benchmark-scripts.md#rows-for-the-host-cache) defines the rows.
The three rounds had the same seed.

```sh
RAY_PYTHON=/path/to/python benchmarks/network.sh 'cache-*'
```

| one 64 MiB array, which takes 56 ms on the link | measured | target |
| --- | --- | --- |
| 64 processes at once: copies on the link | 1.01 (1.02) | 1.1 |
| the last to finish, over a lone get | 1.19 (1.26) | 1.5 |
| copies in memory | 1.18 (1.19) | 1.2 |
| a hit through `get_object`, reading each page | 1.54 (1.60) ms: 36 (35) times faster than the link | 30 |
| the same, over `ray.get` of Ray 2.54 plus one round trip | 0.85 (1.00) | 2 |
| a hit through `get`, which returns `bytes` | 7.0 (7.3) ms: 8.0 (7.7) times faster than the link | 8 |

In the `mixed` load, 8 processes on each of 4 hosts request 40% of its link, and a third of the bytes are reusable. A run has 1,310 gets, so its p99 depends on 13.

| | p50 | p99 | bytes received, over those returned | gain over memcached: p50, target 2.5x | p99, target 6x |
| --- | --- | --- | --- | --- | --- |
| one-copy memcached | 21.4 (21.4) | 642 (676) | 1 | | |
| shared transfers alone | 12.1 (12.2) | 112 (114) | 0.84 | 1.75 (1.75) | 5.8 (5.6) |
| the full cache | 10.4 (10.5) | 94.4 (95.6) | 0.73 | **missed**: 2.04 (1.98) | 6.9 (6.6) |

These ratios are from commit `0eb62247`, with a different seed in each round:

| | p50 | p99 | client CPU time | target |
| --- | --- | --- | --- | --- |
| read-once data, over the cache turned off | **missed**: 1.05 (1.14) | **missed**: 1.13 (1.34) | **missed**: 1.09 (1.49) | 1.03 |
| constantly overwritten data, over the cache turned off | 0.98 (1.03) | 0.99 (1.00) | 1.00 (1.03) | 1.03 |
| `mixed` with paused and killed nodes and client processes, over no faults | 1.02 (1.06) | 1.09 (1.67) | 1.01 (1.04) | 1.1 for p99 |

No get failed or was wrong. [The journal](host-cache-measurements.md) discusses the misses, and has the variant without sharing and other sizes, from a busy machine.

### Broadcast

`benchmarks/broadcast.py` lets 50 hosts get one new 64 MiB object from 100 nodes at once. Every link has 1 Gbit/s, so that one machine can carry them all, and
the value takes 537 ms on it. The figures are from commit `776a9b49`, and from `5f862173`, which has no [burst detection or slices](../docs/internals/hot-objects.md).

| | p50 | last | bytes sent by the busiest 13 nodes |
| --- | --- | --- | --- |
| without | 2,714 (2,827) | 2,900 (2,972) | 94% (95%) |
| with | 826 (855) | 942 (1,037) | 22% (22%) |

### Real tables

The held-out Arrow files of `benchmarks/data_sets.py` compress 7.52x to 39.9x, and 13.1x in total.
Their logical bytes fill 80% of the link, from 16 processes on each host.

| variant | p50 | p99 | p99 up to 4 MiB |
| --- | --- | --- | --- |
| stripecache | 5.69 (6.09) | 27.3 (29.3) | 10.4 (12.5) |
| memcached with LZ4 | 8.68 (9.67) | 70.2 (76.8) | 9.02 (9.18) |
| gain | **missed**: 1.70 (1.43) | **missed**: 2.81 (2.40) | 0.82 (0.73) |
| target | 2 | 4 | |

### Faults

With 200 nodes and 16 processes on each host at 80%, 1% of the nodes are paused and one is killed.

| measure | faults | no faults | ratio | target, at most |
| --- | --- | --- | --- | --- |
| p50 | 21.3 (27.7) | 16.3 (29.9) | 1.05 (1.31) | |
| p99 | 2,580 (3,820) | 1,540 (4,940) | **missed**: 1.16 (1.68) | 1.1 |
| p99 of the worst second | 3,980 (6,690) | 2,350 (8,050) | 1.13 (1.69) | 1.25 |
| p99 up to 4 MiB | 19.8 (25.7) | 16.9 (22.8) | 1.15 (1.17) | |
| p99.9 | 4,640 (7,650) | 2,640 (8,050) | 1.35 (1.76) | |
| maximum | 5,680 (8,480) | 3,200 (8,890) | 1.14 (1.77) | |

The rounds differ more than the variants: without faults, the p99 ranges from 531 to 4,940.
In the slowest round, both variants delivered 3.2 of the offered 4 GB/s.

### Fast links

One process runs 16 concurrent gets, except in the last row.

| measure | stripecache | memcached | ratio | target |
| --- | --- | --- | --- | --- |
| 25 Gbit/s: GB/s | 2.79 (2.72) | 2.74 (2.70) | 1.01 (0.98) | at least 0.97 |
| 25 Gbit/s: client CPU s/GB | 0.961 (1.14) | 1.30 (1.41) | 0.74 (0.81) | at most 1.15 |
| 25 Gbit/s: p50; p99 | 8.47; 1,290 | 41.0; 426 | 0.21 (0.21); 3.0 (3.8) | |
| 100 Gbit/s: GB/s | 11.5 (9.93) | 11.4 (9.12) | 1.03 (1.01) | at least 0.97 |
| 100 Gbit/s: client CPU s/GB | 0.624 (0.744) | 0.512 (0.739) | 1.14 (1.22) | at most 1.15 |
| 100 Gbit/s: p50; p99 | 6.69; 293 | 10.8; 112 | 0.57 (0.64); 2.6 (2.9) | |
| 100 Gbit/s: one 64 MiB get | 7.96 (9.96) | 19.6 (26.6) | **missed**: 0.41 (0.50) | at most 0.25 |

### Interference, overload and idle memory

Alone on 10 Gbit/s, a 1 MiB get has a p99 of 3.42 (5.12) ms, and a delete 2.95 (5.00) ms.
The target is that other work adds at most 5 ms.

| other work | added to the get's p99 | to the delete's |
| --- | --- | --- |
| `get_many` | 2.0 (2.0) | 1.2 (1.4) |
| `set_many` | 2.2 (3.0) | 3.6 (3.7) |
| large sets | 0.6 (1.3) | 0.7 (1.0) |
| large compressed sets | 3.0 (3.5) | 2.9 (3.8) |
| a destination that takes 5 ms per MiB | 1.3 (1.5) | 0.5 (0.6) |
| batches in another process | 2.8 (2.9) | 1.7 (2.0) |
| a stopped process | 1.2 (1.8) | 1.1 (1.1) |

| measure | result | target, at most |
| --- | --- | --- |
| time from the backlog's end to a normal p99, after 10 s at twice the link's rate | 0 (0.1) s | 1 s |
| buffers of a process that has been idle for 10 s | 16.9 (18.7) MiB | 32 MiB |

### Loopback and `scaled`

These figures are from commit `9d46cfee`. A `scaled` run has about 12,600 gets, and a `full-size` run lasts 2 s.

```sh
export STRIPECACHE_HOST_CACHE_SIZE=0
stripecache bench --profile=scaled --paused-fraction=0.01 --kill=1 --logical-bytes=1GB --warm-up=1s --duration=5s
stripecache bench --profile=full-size --logical-bytes=2GB --warm-up=1s --duration=2s --ratio 1:0 --processes=1
```

| measure | stripecache | release 0.3.1 | ratio | memcached |
| --- | --- | --- | --- | --- |
| `scaled` under faults: get p50 | 1.52 (1.55) | 1.45 (1.46) | 1.04 (1.07) | |
| get p99 | 2.71 (2.82) | 2.61 (2.74) | 1.03 (1.04) | |
| set p50 | 3.55 (3.61) | 4.60 (4.60) | 0.78 (0.78) | |
| CPU time of a call | 3.22 (3.39) | 3.21 (3.24) | 1.03 (1.05) | |
| gets of 1 process, GB/s | 26.9 (25.7) | 16.9 (16.2) | 1.59 (1.59) | 16.5 (16.5) |
| gets of 32 processes, with one set for 8 gets, GB/s | 20.8 (17.6) | 20.6 (19.7) | 0.99 (0.89) | 14.7 (14.6) |
| sets of 32 processes, GB/s | 11.0 (10.9) | 10.6 (10.5) | 1.03 (0.99) | 19.8 (19.1) |

The target of being no worse than commit `f0a8c11` is **missed**. On an earlier machine of this type, that commit had a `scaled` p99 of 1.98 ms, and read 31.5 GB/s in one process.
[The journal](cpu-per-message.md) compares the present code's CPU time and loopback throughput with memcached's, and has the hardware's limit for each.

### Links and compression

These figures are from commit `096d859`, on the same kind of machine, with memcached and CUBIC as the only peer.
A cell is the median of three rounds with the worst in parentheses, unless it is marked as one run. Each host runs one
process unless stated. No stripecache call missed, failed or was wrong, but [one run](#slow-and-distant-links) timed out.
Steal time was at most 0.8 cores unless stated.

```sh
benchmarks/network.sh ROW... --peers memcached-cubic --baseline ../f0a8c11/build/bin/stripecache --common='OPTIONS'
```

| rows | options |
| --- | --- |
| `tables`, `tables-codec`, `slow-node` at 50% | `--warm-up=1s --duration=5s --logical-bytes=2GB` |
| `table-get`, `table-set`, `random-set`, `loopback` | `--warm-up=1s --duration=2s --logical-bytes=2GB` |
| `faults`, `hedged` | `--warm-up=1s --duration=8s --logical-bytes=4GB` |
| `single`, `slow-node` with single gets, `concurrency-10000M-0ms` | `--duration=3s` |
| the other `concurrency-*` rows | `--logical-bytes=300MB` |
| `get-object`, `incompressible`, `columns`, `range`, `get-many`, `table-memory`, `idle` | none |

#### Compression and partial reads

The logical bytes of the held-out tables fill 50% of the link. Only stripecache has faults: 1% of the nodes paused and one killed.

| variant | get p50 | p99 | stripecache's gain in p50 | in p99 | target |
| --- | --- | --- | --- | --- | --- |
| stripecache | 4.87 (5.07) | 22.7 (25.3) | | | |
| memcached | 17.4 (21.3) | 209 (255) | **missed**: 3.93 (3.30) | 10.1 (6.71) | 5 |
| memcached with LZ4, which beat zstd | 8.17 (9.31) | 62.2 (71.7) | **missed**: 1.84 (1.61) | 2.83 (2.63) | 2 |

| measure | result | target |
| --- | --- | --- |
| one get of a table of 50 to 64 MiB: gain over the link's time | 7.39 (6.21) | at least 3 |
| the same through `get_object`, for the slowest table | 5.67 (5.22) | at least 3 |
| one set of such a table: gain over memcached | 4.42 (3.44) | at least 2 |
| the nodes' Pss over 32 GB of tables, parity included (one run) | 0.128 | at most 0.35 |
| one incompressible 64 MiB set, over the link's time | **missed**: 1.45 (1.50) | at most 1.4 |
| the same on loopback, over memcached's time | **missed**: 1.06 (1.16) | at most 1 |
| incompressible get; set, over `compression="none"` | 1.025 (1.133); 1.008 (1.036) | at most 1.03 |
| 2 of 200 columns of 64 MiB: gain over the whole value | **missed**: 14.6 (10.7) | at least 15 |
| their received bytes, over those needed | 1.28 (1.28) | at most 1.3 |
| a 1 MiB range of 64 MiB: gain over the whole value | 27.8 (24.6) | at least 15 |
| its received bytes, over those needed | 1.07 (1.07) | at most 1.3 |

#### The cost of compression

Each cell is one run of 15 Python calls on the largest table: the median in ms, then the client's CPU seconds per GB.

| client | set, `auto` | set, `none` | get, `auto` | get, `none` |
| --- | --- | --- | --- | --- |
| 10 Gbit/s | 13.2; 1.28 | 77.3; 1.48 | 11.4; 1.36 | 58.1; 1.29 |
| 10 Gbit/s, one core (`taskset -c 0`) | 53.1; 0.79 | 91.0; 1.34 | 29.2; 0.44 | 59.5; 0.79 |
| loopback (`--profile=full-size`), on another machine of that type | 10.8; 1.68 | 11.4; 1.32 | 7.2; 1.29 | 11.3; 0.57 |

```sh
stripecache bench --json --profile=network --client-hosts=1 --skip-preload \
    --run='python3 benchmarks/network_probe.py build/data/held-out compression-cost'
```

#### Faults, slow nodes and single gets

Values are incompressible. At 80% of the link on 32 nodes, the p99 is 380 (1,100) without faults and 390 (1,080) with them.
Three memcached copies have 2,610 (3,440) under faults with a hedge delay of 50 ms. With 10 ms they have 4,060 (4,430), and one get missed or failed.

| ratio | result | target, at most |
| --- | --- | --- |
| p99 with faults, over none | 1.02 (1.06) | 1.15 |
| p99 of the worst second with faults, over none | 1.03 (1.18) | 1.5 |
| p99 with faults, over three hedged copies | 0.31 (0.38) | 0.67 |
| one get at a time: p99 of latency over the link's time | **missed**: 1.65 (1.98) | 1.25 |
| the same after 10 s of idleness (one run of 112 gets) | 1.17 | 1.25 |
| `get_many` of 64 values of 4 MiB, over the link's time | 1.07 (1.11) | 1.1 |

With one slow node, the target is at most 1.2x the latency without it.

| slow node | single gets: p90 | p99 | 50% load: p90 | p99 |
| --- | --- | --- | --- | --- |
| 100 ms delay | 1.00 (1.02) | 1.00 (1.05) | 1.01 (1.08) | 0.99 (1.02) |
| 10% loss | 1.02 (1.07) | 1.01 (1.02) | 1.02 (1.04) | 1.00 (1.04) |
| 1/40 of the rate | 1.02 (1.07) | 1.01 (1.04) | 1.02 (1.02) | 1.02 (1.03) |

#### Concurrency

One host has a 10 Gbit/s link without added delay. The targets are at most 3% wasted bytes and, from 8 calls, 90% of the link.

| calls | processes | gets: % of the link | % wasted | sets: % of the link | % wasted |
| --- | --- | --- | --- | --- | --- |
| 1 | 1 | 86.5 (86.5) | 0.32 (0.41) | 80.6 (76.6) | 0.63 (0.89) |
| 8 | 1 | 94.8 (93.9) | 0.48 (0.71) | 91.6 (91.4) | 0.65 (0.67) |
| 128 | 1 | 93.7 (91.8) | 0.40 (0.52) | 90.3 (86.2) | 0.50 (0.67) |
| 1,000 | 1 | **missed**: 80.9 (71.9) | 0.51 (0.60) | **missed**: 51.7 (47.2) | 0.76 (0.79) |
| 64 | 64 | 93.3 (91.7) | 1.12 (1.67) | 90.2 (86.8) | 1.96 (2.00) |
| 1,000 | 64 | 90.2 (86.4) | 1.36 (1.47) | **missed**: 84.4 (80.6) | 2.70 (2.97) |

The lowest shares of sets in 64 processes are from runs with 1.4 and 2.6 cores of steal time. With 1,000 calls,
one process had 1 connection to each node for gets and 2 for sets, in every run. The target is at most 4.
Its shares precede [cheaper queue scans](host-schedule.md#a-thousand-calls-in-one-process).

#### Slow and distant links

The targets are the same. Each cell is one run: the percentage of the link, then the percentage wasted. Misses are bold.

| calls | processes | 400 Mbit/s: gets | sets | 50 Mbit/s, 30 ms: gets | sets | 10 Gbit/s, 30 ms: gets | sets |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 1 | 93.7; 0.2 | 93.9; 0.4 | 93.8; 0.2 | 88.2; 0.2 | 4.8; 0.1 | 4.7; 0.9 |
| 8 | 1 | 94.6; 0.2 | 94.4; 0.3 | 95.9; 0.3 | **88.0**; 0.3 | **11.8**; 0.2 | **32.3**; 0.6 |
| 128 | 1 | 93.9; 0.4 | 94.7; 0.4 | 95.8; 0.6 | **88.6**; 0.9 | **21.5**; 0.1 | **29.3**; 0.3 |
| 1,000 | 1 | 92.3; 0.6 | 94.1; 0.9 | not run | not run | **16.5**; 0.2 | **12.3**; 0.8 |
| 64 | 64 | 94.6; 0.4 | 94.3; 1.2 | **77.0**; 0.4 | 94.4; 1.1 | **4.7**; 0.1 | **3.6**; 0.2 |
| 1,000 | 64 | 95.0; 0.5 | 94.3; 1.1 | not run | not run | **4.2**; 0.2 | **timed out** |

Six runs shared the machine at a time. Those at 10 Gbit/s also had 2.1 to 8.4 cores of steal time, and a forwarding
process adds their delay, so they do not isolate the client's own limit. The run that reached its timeout of 120 s
had completed 878 sets without a failure after 110 s.

#### Loopback calls

The target is to stay within 5% of commit `f0a8c11`, with the `full-size` profile.

| measure | stripecache | `f0a8c11` | ratio |
| --- | --- | --- | --- |
| reads, GB/s | 29.0 (28.0) | 31.5 (31.0) | **missed**: 0.91 (0.89) |
| reads with one set for 8 gets, GB/s | 19.6 (15.9) | 23.6 (19.5) | **missed**: 0.83 (0.81) |
| 64 MiB get | 5.44 (6.93) | 4.49 (7.27) | **missed**: 1.21 (1.21) |
| 1 MiB get | 0.469 (1.03) | 0.440 (0.492) | **missed**: 1.07 (2.08) |
| 64 MiB set | 10.2 (13.1) | 10.5 (12.8) | 0.96 (1.02) |
| 1 MiB set | 2.13 (3.06) | 2.08 (2.28) | **missed**: 1.09 (1.34) |

#### Not measured

These figures have no comparison with the project's baseline, commit `4bc35c0`, and no run of 1,000 calls at 50 Mbit/s.
Loopback throughput against Valkey was last measured
[for 0.1.0](loopback-benchmarks-0.1.0.md).

## The release

These are all the rounds behind [benchmarks.md](../docs/benchmarks.md), at commit `812a6907`. The names are those of `benchmarks/release_rows.py`. Cells give seeds 1, 2 and 3, and times are in ms. The CPU time of the Python loads is that of the clients alone.

| variant | p50 | p99 | p99 up to 4 MiB | CPU s/GB | most stolen cores | gets | up to 4 MiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| once plain | 17.7, 14.3, 14.5 | 981, 381, 489 | 22.6, 15.2, 14.6 | 2.31, 1.57, 1.57 | 0.3 | 10,269 | 3,519 |
| once memcached | 39.4, 32.7, 37.2 | 963, 636, 784 | 146, 116, 110 | 1.17, 0.955, 1 | 0 | 10,269 | 3,519 |
| once release | 16.9, 15.2, 16.3 | 942, 440, 613 | 17.9, 13.8, 18.9 | 1.86, 1.73, 1.68 | 0.3 | 10,269 | 3,519 |
| once baseline | 294, 272, 283 | 2120, 2020, 2110 | 1040, 1080, 1070 | 1.87, 1.68, 1.63 | 0.2 | 10,269 | 3,519 |
| once faults | 25.4, 20.2, 19.9 | 3160, 1450, 1450 | 920, 28.4, 24.2 | 2.53, 2.33, 2.27 | 0.4 | 10,269 | 3,519 |
| once | 16.9, 16.6, 15.9 | 917, 505, 609 | 18.6, 17.4, 16.9 | 2.23, 2.21, 2.14 | 0.1 | 10,269 | 3,519 |
| once baseline faults | 456, 298, 309 | 2790, 2060, 2310 | 1970, 1190, 1380 | 1.89, 1.72, 1.59 | 2.2 | 10,269 | 3,519 |
| mixed | 14.8, 10.9, 11 | 145, 112, 105 | 25.5, 14.6, 18.8 | 1.88, 1.75, 1.68 | 2.9 | 10,275 | 3,339 |
| mixed memcached | 27.7, 20.1, 20.8 | 924, 545, 642 | 131, 71.4, 69.9 | 1.05, 0.815, 0.831 | 4.1 | 10,275 | 3,339 |
| mixed faults | 12, 11.8, 12.1 | 169, 178, 159 | 18.8, 18, 17.4 | 1.67, 1.82, 1.77 | 0.2 | 10,275 | 3,339 |
| mixed baseline | 195, 91.8, 168 | 1200, 1140, 1200 | 499, 463, 631 | 1.3, 1.39, 1.34 | 0.1 | 10,275 | 3,339 |
| c++ | 11.9, 14.1, 12.2 | 398, 1080, 591 | 13.6, 19.4, 16.3 | 2.43, 2.89, 2.6 | 1 | 10,394 | 3,166 |
| c++ memcached | 34.6, 40.5, 36.1 | 733, 816, 982 | 81.3, 85, 94.9 | 1.53, 1.75, 1.61 | 0.1 | 10,394 | 3,166 |
| c++ tls | 13.2, 14.3, 12.7 | 476, 576, 554 | 16.5, 19, 13.7 | 3.76, 3.84, 3.62 | 0.2 | 10,394 | 3,166 |
| c++ faults | 12.7, 15.8, 12 | 433, 1880, 527 | 15.9, 25.8, 12.3 | 2.84, 3.15, 2.64 | 1.4 | 10,394 | 3,166 |
| c++ tls faults | 14.4, 19.8, 13.5 | 575, 3160, 618 | 19.1, 28.3, 19 | 4.16, 4.31, 3.96 | 1.4 | 10,394 | 3,166 |

| variant | figures | rounds | most stolen cores |
| --- | --- | --- | --- |
| scaled | get p50; p99; set p50; CPU us of a call; gets | 1.55, 1.56, 1.41; 2.74, 6.56, 2.48; 3.59, 3.73, 3.29; 3280, 3430, 2900; 10600, 10600, 10500 | 1.3 |
| scaled release | get p50; p99; set p50; CPU us of a call; gets | 1.5, 1.5, 1.35; 2.77, 5.02, 2.33; 4.74, 4.82, 4.26; 3320, 3420, 2830; 10600, 10600, 10500 | 1.1 |
| scaled baseline | get p50; p99; set p50; CPU us of a call; gets | 1.36, 1.41, 1.35; 2.34, 2.58, 2.28; 4.28, 4.54, 4.22; 3240, 3380, 3330; 10600, 10600, 10500 | 0.7 |
| reads | GB/s; CPU s/GB | 26.7, 22.9, 29.1; 0.937, 0.998, 0.877 | 0.1 |
| reads memcached | GB/s; CPU s/GB | 16.2, 15.9, 17; 1.63, 1.63, 1.54 | 0.2 |
| 8:1 | GB/s; CPU s/GB | 20.1, 18.9, 19.8; 1.25, 1.26, 1.24 | 0.2 |
| 8:1 memcached | GB/s; CPU s/GB | 14.3, 14.7, 15.7; 1.59, 1.58, 1.49 | 1.8 |
| sets | GB/s; CPU s/GB | 10.8, 10.8, 12.1; 2.43, 2.49, 2.36 | 0.6 |
| sets memcached | GB/s; CPU s/GB | 19.3, 19.3, 20.2; 1.34, 1.35, 1.32 | 0.7 |
| reads release | GB/s; CPU s/GB | 16, 15.7, 17; 0.766, 0.762, 0.711 | 0.2 |
| reads baseline | GB/s; CPU s/GB | 14.6, 13.4, 14.6; 1.81, 2.01, 1.91 | 0.6 |
| 8:1 release | GB/s; CPU s/GB | 21.4, 20.2, 20.9; 1.12, 1.21, 1.18 | 0.2 |
| 8:1 baseline | GB/s; CPU s/GB | 12.5, 11.5, 12.9; 1.91, 2.12, 1.92 | 0.4 |
| sets release | GB/s; CPU s/GB | 10.7, 10.5, 11.5; 2.45, 2.54, 2.45 | 0.4 |
| sets baseline | GB/s; CPU s/GB | 9.4, 9.66, 10.2; 2.75, 2.72, 2.74 | 0.2 |

### What the rounds show

- **Faults cost the most with the defaults at 80%.** The Python p99 rose 3.4, 2.9 and 2.4 times, with at most 0.4 stolen cores. In C++, it rose 1.2 and 1.1 times with TLS in rounds 1 and 3, and 1.1 and 0.9 times in plain text.
  The cause was not isolated. Decoding and repair add about 10% of CPU time, on a machine on which Python, TLS and the emulated links already compete, so the probable cause is a [link that falls below the offered load](processing-allowance.md). The slow gets are the large ones, except in round 1.
  A later attempt on another machine, at `04cb1ae6`, did not reproduce it. Its one quiet round had a p99 of 765 ms without faults and 896 with them. The guess that the unscaled repair rate causes it was not supported: at 1/256 of the memory, it was 996.
  In two more rounds, with up to 292 s of steal time in a run, the three were 1,807, 13,796 and 2,405, and 13,726, 10,613 and 9,586. At this load, the tail follows the cores that the machine really gets.
- **Steal time was not rare.** The cores waited 282, 155 and 27 s for the hypervisor's in rounds of 440 s. Only each variant's worst run was recorded, not its round. The five C++ variants of round 2 ran within 90 s, and three of them have a tail far above their other rounds. No time remained to repeat runs.
- **TLS meets its target of 1.1 only in the pooled figures.** Its p99 was 1.20, 0.53 and 0.94 times that of plain text, whose round 2 was slow. Its p50 was 1.11, 1.01 and 1.04 times.
- **Small gets are slower than at the baseline,** by 4% to 14% at the p50 of `scaled`. 32 processes on loopback read 5% to 6% less than with 0.3.1.
- **Not run, for lack of time:** the rows `release-half-load`, `release-fan-out`, `release-hit`, `release-100G` and `release-30ms`, and memcached with faults.

### Choices of method

- **The baseline on links.** Its `bench` has no links and only one process, so earlier comparisons with it were on loopback. Its Python client has the calls that the Python load needs, so `older_servers.py` swaps the servers under the present `bench`.
  The first version let the nodes of 0.3.1 inherit the memory of the killed ones, which delayed the start by 10 s. Release 0.3.1 runs the same way, because its `bench` writes no samples to pool.
- **No reuse with the defaults.** The earlier Python load rotates through 256 keys, which the host cache would serve. `read-once` has no key to reuse, so the cache can stay on and shows only its cost.
- **Pooling.** A host makes about 65 gets a second at 80% of its link. Three rounds of 10,000 gets would have taken three times as long as the machine was available. A pooled p99 is closer to the worst round than the median is.
- **Six hosts with reuse,** instead of four, for the same reason. That leaves fewer idle cores, which costs stripecache more than memcached.
