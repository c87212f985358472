# Separate machines up to release 0.3.0

[Measurements on separate machines](../docs/multi-machine.md) has the hardware and the current results.

## Sixteen processes on a capped link

One 8-core client host runs 16 processes, whose gets fill 80% of its link. Every link is capped at 300 Mbit/s, and the
clusters have `--scale-divisor 16`. Each cell is the median of three alternating rounds at commit `1c9e342`, with the
worst in parentheses. Latencies are in milliseconds, and ratios are computed within each round.

```sh
stripecache bench --profile network --link-rate 300Mbit --address SERVERS --token-file FILE --processes 16 --threads 64 \
    --logical-bytes 250MB --min-size 64KiB --max-size 4MiB --duration 75s --seed ROUND   # or --backend memcached
```

### Against memcached

Sixteen one-core servers run both a node and a one-copy memcached. The larger values use `--logical-bytes 500MB` and
`--duration 135s`. A run has 2,159 to 2,515 gets.

| values | gets | stripecache | memcached | gain | target |
| --- | --- | --- | --- | --- | --- |
| 64 KiB to 4 MiB | p50 | 47 (50) | 99 (117) | **missed**: 2.15x (1.90x) | 2.5x |
| | p99 | 1,164 (1,254) | 1,931 (2,411) | 1.59x (1.54x) | 1.25x |
| | p99 up to 256 KiB | 166 (311) | 1,014 (1,108) | 6.7x (3.3x) | 5x |
| 128 KiB to 8 MiB | p50 | 73 (73) | 177 (231) | 2.53x (2.31x) | 2.5x |
| | p99 | 1,710 (2,240) | 2,431 (4,380) | 1.61x (1.30x) | 1.25x |
| | p99 up to 256 KiB | 178 (212) | 1,960 (2,113) | 10.0x (6.2x) | 5x |

No stripecache call missed or failed. One get and two sets of memcached failed.

### Under faults

Twenty two-core servers run 10 nodes each. With faults, two of the 200 nodes are always paused, for 500 ms each, and
one is killed near the middle of the run. A run lasts 100 s and has about 3,300 gets. No call missed or failed.

| gets | no faults | faults | ratio | target, at most |
| --- | --- | --- | --- | --- |
| p50 | 47 (49) | 48 (50) | 1.03 (1.08) | |
| p99 | 1,090 (2,225) | 1,130 (2,257) | 1.04 (1.06) | 1.1 |
| worst one-second p99 | 2,833 (4,712) | 2,810 (4,595) | 0.99 (1.08) | 1.25 |
| p99 up to 256 KiB | 148 (166) | 168 (176) | 1.09 (1.32) | |

On this link, the p99 is longer than a pause, so the last row is the more sensitive one. The cache is nearly empty, so
the kill causes little repair.

## Reloads, a partition and a lost machine

This run had the sizes of the `scaled` profile: 200 one-core VMs with `--memory 375MB` and 44 GB of objects, eight
four-core client VMs, and every link capped at 2 Gbit/s. Each client ran `bench --rate 312.5` on 2.5 GB of its own
keys. The phases ran once, in this order. Each cell has the get latency in ms of the median client, and of the worst.

| phase | p50 | p99 | p99.9 |
| --- | --- | --- | --- |
| no fault, 25 s | 3.9, 6.8 | 15.5, 21.7 | 25, 72 |
| every node [reloads](../docs/reload.md), over 88 s | 4.3, 6.2 | 15.6, 24.0 | 26, 38 |
| no fault, 22 s | 3.9, 6.4 | 15.2, 21.8 | 27, 62 |
| all nodes reload at once, 14 s | 4.2, 6.2 | 589, 610 | 1,021, 1,080 |

No get missed and no call failed. A client's p99 during the rolling reload was 0.85 to 1.28 times its own without
faults, with a median of 0.99. A node held 295 MB of small chunks, and paused for 470 ms in the median and 763 ms at most.

The clients then ran `fault_check record --fill 0 --keys 2000 --rate 312 --await-redundancy` for 100 s through the faults
below. All 308,164 calls were linearizable, none failed, and each of their objects ended with all its chunks.

| fault | one-second p99 of gets, in ms | misses |
| --- | --- | --- |
| none | 10 to 26 | |
| every node reloads, over 20 s | at most 25 | none |
| two of the ten racks are cut off for 25 s | 2,164 at the start, and 60 to 440 from the fourth second | 1,129 `lost`, of objects with more than m holders there; all hit after the heal |
| one machine is destroyed | at most 21 | none |
