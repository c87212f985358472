# Separate machines before the host's schedule

These figures are from the client of release 0.2.0, whose processes each scheduled the link alone.
[Measurements on separate machines](../docs/multi-machine.md) has the hardware and the current results.

## Gets on capped links

Sixteen one-core servers run both a node and a one-copy memcached. Every link is capped at 300 Mbit/s.
Each cell is the median of three alternating rounds at commit 770c19a, with the worst in parentheses.

```sh
stripecache bench --profile network --link-rate 300Mbit --address SERVERS --token-file FILE \
    --logical-bytes 60MB --min-size 512KiB --max-size 8MiB --ratio 1:0 OPTIONS   # or --backend memcached
```

| options | measure | stripecache | memcached |
| --- | --- | --- | --- |
| `--rate 11 --duration 40s`, about 70% of the link | p50, ms | 92 (104) | 165 (222) |
| | p99, ms | 816 (1,595) | 1,257 (2,671) |
| | p99 of the smallest size class, ms | 131 (199) | 854 (1,012) |
| `--saturate --threads 1 --duration 12s` | latency over the link's time, p50 | 1.08 (1.11) | 1.14 and 1.15 |
| | the same, p99 | 1.60 (2.84) | 1.52 and 1.56 |
| `--saturate --threads 128 --duration 12s` | useful share of the link | 98% (98%) | not recorded |
| | failed gets, of about 300 | 0 (0) | 28 and 28 |

memcached has only two rounds of the saturated runs.

## Concurrency on emulated links

Each round of `benchmarks/network.py 'concurrency-*' idle` ran on its own 8-core machine with 16 nodes, at
commit 60b9451, or 770c19a for gets at 400 Mbit/s. A cell has the useful share of the client's link in
percent, as the median of three rounds and the worst. The target is 90 from 8 calls up.

| calls, processes | gets, 400 Mbit/s | sets, 400 Mbit/s | gets, 50 Mbit/s and 30 ms | gets, 10 Gbit/s and 30 ms | sets, 10 Gbit/s and 30 ms |
| --- | --- | --- | --- | --- | --- |
| 1, 1 | 94 (93) | 94 (82) | 95 (94) | 13 (12) | 10 (10) |
| 8, 1 | 93 (91) | 94 (89) | 96 (96) | 40 (38) | 11 (11) |
| 128, 1 | 90 (88) | 94 (91) | 96 (96) | 16 (14) | 29 (20) |
| 1,000, 1 | 86 (86) | 93 (86) | 95 (91) | 15 (10) | 55 (45) |
| 64, 64 | 93 (84) | 94 (92) | 61 (53) | 10 (4) | 13 (13) |
| 1,000, 64 | 93 (89) | 93 (93) | 94 (94) | 10 (6) | 14 (14) |
| wasted bytes, highest median | 1.7% | 2.1% | 3.1% | 1.0% | 4.8% |

One set failed, with 1,000 calls in 64 processes at 10 Gbit/s. No other call failed or missed. Sets at
50 Mbit/s are not measured. At 10 Gbit/s, one process adds the delay to every packet, and whether it or the
client is the limit is not known.

After 10 s of idleness, the p99 of a get at 625 Mbit/s is 1.10 (1.19) times the link's time.
