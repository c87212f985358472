# Measurements of release 0.4.0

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
