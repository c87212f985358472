# Measurements of release 0.3.0

[docs/benchmarks.md](../docs/benchmarks.md) has the method and the current figures.

Commits `0a82b69` and `18b0d32` ran on different 32-core AMD EPYC virtual machines, so a difference between them
may come from the machine. A cell is the median of three rounds, with the worst in parentheses. Ratios are computed
within each round, latencies are in milliseconds, and **bold** marks a missed target. No call in the load runs failed or was wrong.

## Both commits

| gain over memcached at 80% of 10 Gbit/s: p50; p99; p99 up to 4 MiB | `0a82b69` | `18b0d32` |
| --- | --- | --- |
| C++, 1 | 3.13 (2.98); 1.64 (1.22); 7.35 (6.45) | 3.50 (3.03); 1.71 (1.16); 12.4 (8.90) |
| C++, 4 | 3.09 (2.91); 1.44 (1.23); 7.79 (6.51) | 3.15 (3.04); 1.49 (0.65); 8.31 (7.68) |
| C++, 16 | 2.87 (2.73); 1.43 (1.06); 5.23 (4.13) | 2.89 (0.03); **0.70 (0.08)**; 5.12 (0.02) |
| C++, 64 | 2.61 (2.57); **1.20 (0.79)**; **4.98 (4.64)** | 2.65 (2.59); **0.85 (0.48)**; 6.59 (4.32) |
| Python, 1 | **2.13 (2.10)**; 1.38 (1.17); 7.32 (5.76) | **2.24 (2.15)**; 1.41 (1.31); 5.81 (5.43) |
| Python, 4 | **2.26 (2.13)**; 1.63 (1.30); 6.65 (6.12) | **2.31 (2.21)**; 1.50 (1.11); 6.35 (5.83) |
| Python, 16 | **2.06 (2.03)**; 1.42 (1.11); 6.55 (5.26) | **2.05 (1.76)**; **1.21 (0.65)**; 5.32 (4.37) |
| Python, 64 | **1.94 (1.79)**; **1.20 (0.66)**; **4.93 (4.62)** | **2.12 (1.68)**; **1.10 (0.80)**; 6.87 (4.42) |
| tables, 16 | **1.69 (1.68)**; **2.73 (2.56)**; 0.64 (0.61) | **1.70 (1.43)**; **2.81 (2.40)**; 0.82 (0.73) |

| measure | `0a82b69` | `18b0d32` |
| --- | --- | --- |
| 200 nodes, p99: faults; no faults | 798 (1,540); 934 (1,660) | 2,580 (3,820); 1,540 (4,940) |
| faults over no faults: p99; worst second | 0.93 (1.02); 1.03 (1.06) | **1.16 (1.68)**; 1.13 (1.69) |
| 25 Gbit/s over memcached: throughput; client CPU per byte | **0.96 (0.95)**; 0.91 (0.94) | 1.01 (0.98); 0.74 (0.81) |
| 100 Gbit/s over memcached: throughput; client CPU per byte | 1.02 (1.01); **1.44 (1.46)** | 1.03 (1.01); 1.14 (1.22) |
| one 64 MiB get over memcached's | **0.43 (0.45)** | **0.41 (0.50)** |
| p99 that batches in another process add to a get; a delete | **8.6 (19.8)**; 2.1 (3.2) | 2.8 (2.9); 1.7 (2.0) |
| the same for large compressed sets | 3.5 (3.6); 3.4 (3.5) | 3.0 (3.5); 2.9 (3.8) |
| recovery from overload, s | 0 (0.2) | 0 (0.1) |
| idle buffers, MiB | 18.2 (21.4) | 16.9 (18.7) |
| `scaled` p99 under faults over that of `f0a8c11` | **1.36 (1.36)** | **1.41 (1.57)** |
| loopback throughput over that of `f0a8c11`: 1 process; 32 | **0.49 (0.45)**; **0.91 (0.83)** | **0.55 (0.51)**; **0.87 (0.87)** |

The closed loops on 25 and 100 Gbit/s ran for 2 s at `0a82b69` and for 5 s at `18b0d32`. Gets that start during
the warm-up do not count, which lowers the throughput of a shorter run, so those rows also differ in method.

## The p99 gain with 16 C++ processes does not repeat

| commit and machine | variant | p50 | p99 | p99 up to 4 MiB |
| --- | --- | --- | --- | --- |
| `0a82b69`, first | stripecache | 14.2 (16.2) | 532 (1,130) | 16.8 (18.8) |
| | memcached | 40.8 (52.9) | 924 (1,200) | 87.8 (128) |
| | gain | 2.87 (2.73) | 1.43 (1.06) | 5.23 (4.13) |
| `0a82b69`, second | stripecache | 15.1 (15.9) | 940 (1,220) | 14.6 (15.1) |
| | Valkey with CUBIC | 41.3 (56.6) | 905 (1,210) | 106 (111) |
| | gain | 2.84 (2.74) | **0.99 (0.96)** | 7.26 (5.85) |
| | the previous release, `e781e1f`, with its own `bench` | 67.2 (79.5) | 991 (1,430) | 147 (253) |
| `18b0d32`, third | stripecache | 18.8 (1,320) | 1,860 (12,400) | 17.4 (4,230) |
| | memcached | 40.9 (69.2) | 970 (1,310) | 97.4 (129) |
| | gain | 2.89 (0.03) | **0.70 (0.08)** | 5.12 (0.02) |

With seed 1, the p99 of `0a82b69` was 532 on the first machine and 940 on the second.

## The rounds of `18b0d32`

| p50; p99; p99 up to 4 MiB | seed 1 | seed 2 | seed 3 |
| --- | --- | --- | --- |
| C++, 1 | 11.7; 364; 10.7 | 16.4; 1,170; 12.8 | 11.6; 382; 10.3 |
| C++, 1, memcached | 40.9; 981; 133 | 78.4; 1,360; 201 | 35.2; 654; 91.7 |
| C++, 4 | 12.5; 372; 11.5 | 18.7; 1,970; 15.2 | 11.7; 435; 11.7 |
| C++, 4, memcached | 39.4; 886; 88.3 | 69.6; 1,280; 129 | 35.6; 648; 97.2 |
| C++, 16 | 1,320; 12,400; 4,230 | 18.8; 1,860; 17.4 | 12.3; 479; 12.6 |
| C++, 16, memcached | 40.9; 970; 97.4 | 69.2; 1,310; 129 | 35.5; 629; 64.5 |
| C++, 64 | 16.0; 1,290; 14.6 | 20.6; 2,420; 21.4 | 14.0; 491; 17.2 |
| C++, 64, memcached | 42.6; 1,100; 131 | 54.5; 1,160; 141 | 36.3; 637; 74.3 |
| Python, 1 | 15.3; 431; 15.2 | 15.9; 470; 15.1 | 15.2; 691; 13.2 |
| Python, 1, memcached | 34.3; 683; 82.6 | 34.2; 665; 87.8 | 40.8; 902; 104 |
| Python, 4 | 15.1; 469; 13.6 | 14.1; 366; 12.8 | 16.3; 786; 14.4 |
| Python, 4, memcached | 34.9; 704; 86.3 | 31.2; 668; 74.6 | 40.6; 874; 153 |
| Python, 16 | 19.8; 1,070; 19.9 | 16.4; 504; 16.0 | 16.2; 751; 16.7 |
| Python, 16, memcached | 34.8; 693; 86.9 | 33.7; 660; 85.1 | 38.2; 911; 152 |
| Python, 64 | 17.6; 601; 16.5 | 19.6; 639; 23.1 | 18.7; 1,150; 17.9 |
| Python, 64, memcached | 37.4; 692; 168 | 33.0; 701; 102 | 40.2; 924; 123 |
| tables, 16 | 5.69; 27.3; 12.5 | 6.09; 29.3; 10.4 | 4.85; 22.9; 9.92 |
| tables, 16, memcached | 9.67; 76.8; 9.18 | 8.68; 70.2; 8.54 | 8.35; 64.8; 9.02 |

| 200 nodes: p99; worst second; p99.9; maximum | seed 1 | seed 2 | seed 3 |
| --- | --- | --- | --- |
| faults | 3,820; 6,690; 7,650; 8,480 | 2,580; 3,980; 4,640; 5,680 | 614; 927; 1,200; 1,820 |
| no faults | 4,940; 8,050; 8,050; 8,890 | 1,540; 2,350; 2,640; 3,200 | 531; 817; 890; 1,590 |

"C++, 16" with seed 1 was the machine's first run, and had 8.4 cores of steal time. memcached's run after it had 0.3.

Steal time does not explain the other high tails: it was at most 0.3 cores with 200 nodes. There, the p99 without faults
was 4,940 with 2.36 s of client CPU per GB, and 531 with 1.43, at about the same offered load. The cause was not isolated.
