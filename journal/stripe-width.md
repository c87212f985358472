# Choice of k by object size

## Problem

With m = 3, memory is (k+3)/k times the value. A larger k saves memory and spreads a large read over more nodes, but needs more uploads and leaves fewer spares: 16 slots keep three spares up to k = 10.

## Sweep

One call at a time against 16 nodes on loopback, 1 GB of objects of one size, four gets for each set. Medians of three runs of 1 s, with the worst in parentheses. Other jobs ran on the machine, so differences under about 30% in latency mean nothing. Pss includes overwritten chunks that await reclamation.

```sh
benchmarks/compare.py --variant k4=--tuning=k=4 --variant k10=--tuning=k=10 \
    --common='--profile full-size --nodes 16 --min-size 4MiB --max-size 4MiB --logical-bytes 1GB --threads 1 --ratio 4:1 --duration 1s' \
    --metrics get.call.p50_ms,set.call.p50_ms,cpu.us_per_operation,memory.node_pss_bytes
```

| size | k | get, ms | set, ms | CPU per call, ms | node Pss, GB |
| --- | --- | --- | --- | --- | --- |
| 1 MiB | 2 | 0.67 (1.01) | 2.76 (4.87) | 3.8 | 2.87 |
| | 4 | 0.73 (1.04) | 2.75 (4.30) | 2.9 | 2.06 |
| | 8 | 0.68 (1.23) | 2.48 (4.64) | 3.0 | 1.64 |
| | 10 | 0.59 (1.22) | 2.31 (4.41) | 3.3 | 1.54 |
| 4 MiB | 2 | 1.03 | 3.28 | 7.4 | 2.91 |
| | 4 | 0.86 (0.88) | 2.88 (2.93) | 6.7 | 2.10 |
| | 8 | 1.13 | 3.27 (3.33) | 6.3 | 1.72 |
| | 10 | 1.33 (1.35) | 3.95 (3.98) | 6.1 | 1.66 |
| 64 MiB | 2 | 12.1 (12.5) | 111 (136) | 81 | 3.13 |
| | 4 | 8.0 (10.0) | 19.7 (24.8) | 51 | 2.29 |
| | 8 | 5.3 (10.7) | 12.1 (22.2) | 53 | 1.70 |
| | 10 | 7.8 (9.9) | 17.6 (20.9) | 56 | 1.64 |

## Decision

k is the size divided by 512 KiB, limited to 4 through 10.

- Above 5 MiB, k = 10. These objects hold 94% of the bytes of a log-uniform mix from 1 to 64 MiB, so they decide the memory.
- At 4 MiB, the only quiet sweep, k = 4 was 1.5 times as fast as k = 10 and used 27% more memory. Smaller objects are 39% of the calls but 6% of the bytes, so their narrower stripes raise the total from 1.30x to only 1.32x.
- k = 2 never won.

The thresholds were chosen before the sweep, which gave no reason to move them. One guess was not confirmed: k = 4 was expected to be clearly faster at 1 MiB, but latency did not depend on k there, since a get asks 12 members for its quorum whatever k is. A cache that holds mostly 1 MiB objects would save a quarter of its memory with k = 10, for about 15% more CPU.
