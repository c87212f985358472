# Measurements of release 0.4.0

[The last section](#the-release-candidate) measures the release candidate. The others precede it.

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
[benchmarks.md](../docs/benchmarks.md#gets-at-80-of-the-link) has the commands. The variants of `stripecache bench` alternated, with the round as the seed.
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
