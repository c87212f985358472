# Transfer scheduling

## Problem

Each get asked ten holders for their whole chunks at once. That overflowed the switch's buffer, and the client then hedged against congestion that it had caused. With 128 threads on 400 Mbit/s, 51% of the link carried useful bytes; on 100 Mbit/s with a 30 ms round trip, 203 of 243 gets failed.

[docs/internals/reads.md](../docs/internals/reads.md) has the resulting rules. Unless stated, each figure below is **one run** of `bench --profile network` with 16 nodes, for 4 to 12 s, on a 32-core virtual machine that other jobs loaded heavily, at times with 37% of its CPU time stolen. They guided the design, and are no benchmark results.

## Roofline

With an MTU of 1,500, payload is at most 0.956 of a link. A lone get needs one round trip plus its bytes' time. The table under "Order" gives the ideal queue at 80% load.

## Grants

A grant is a ranged `ReadChunk`, which released nodes already serve, so nodes keep no credit state. It costs a request for each 64 to 256 KiB. It also let overwrites starve a slow get, because the chunk was freed between two requests; `ReaderTable` now pins a superseded chunk for its readers.

## Order

`experiments/read_policies/queue_orders.py` simulates 400,000 gets of 1 to 64 MiB on an ideal 10 Gbit/s link at 80% load. Times are in ms. Weight 0 is shortest remaining first, and weight 1000 is first come, first served.

| aging | p50 | p99 | p99.9 | p99 under 4 MiB |
| --- | --- | --- | --- | --- |
| linear, weight 0 | 7.7 | 360.5 | 1133.3 | 5.0 |
| linear, weight 0.03 | 8.2 | 379.5 | 749.8 | 9.4 |
| linear, weight 0.1 | 10.3 | 330.9 | 514.4 | 35.8 |
| linear, weight 0.3 | 19.0 | 285.1 | 433.4 | 206.3 |
| linear, weight 1000 | 48.2 | 307.8 | 452.8 | 292.7 |
| half-life 64 MiB | 11.5 | 282.4 | 433.0 | 98.2 |
| half-life 128 MiB | 8.8 | 300.3 | 461.4 | 10.0 |
| half-life 256 MiB | 8.0 | 331.8 | 527.1 | 5.7 |
| half-life 1024 MiB | 7.8 | 383.1 | 742.4 | 5.1 |

Linear aging with weight 0.1 was built first, and was a wrong guess: in a long busy period, old large gets pass every new small one. A half-life keeps the ratio between sizes. The product uses four times the size of a recent large value, close to the 256 MiB row.

The orders also ran on the emulated link, equal shares included (`equal_shares.patch`), but the loaded machine could not sustain 80%. Those runs show only behavior in overload, where any aging approaches first come, first served: p50 was 35 ms without aging and 1.1 to 2.6 s with the others, and p99 9.6 s against 1.9 to 4.6 s.

## Window

Figures are the useful share of the link, with 8 concurrent gets of 1 to 4 MiB unless stated.

| change | condition | before | after |
| --- | --- | --- | --- |
| The rate excludes a get's first round trip | one get at a time, 200 Mbit/s, 30 ms | 0.35 | 0.47 |
| BBR instead of CUBIC for distant readers | the same | 0.47 | 0.64 |
| the same | 1 Gbit/s, 30 ms | 0.41 | 0.36 |
| the same | one get at a time, 200 Mbit/s, no delay | 0.89 | 0.88 |
| The queue covers recent gaps between deliveries | 400 Mbit/s | 0.82 | 0.89 |
| Growth and prefixes of at most 1 MiB, and half the gap as target delay | 1 Gbit/s, 30 ms | 0.44, 3,109 drops | 0.52, 464 drops |
| the same | 64 processes, 1 Gbit/s | 0.92, 3.3% wasted | 0.94, 1.9% wasted |
| An overtaken request leaves the window, and the target delay may be twice as long | 1 to 64 MiB, 10 Gbit/s, two runs | 0.56, 0.53 | 0.66, 0.50 |

On 16 separate machines with 300 Mbit/s and a 2 ms round trip, where memcached used 0.99, the delay varied more than the emulation's, and the window shrank without need:

| rule | share |
| --- | --- |
| learned, with a target delay of 1 ms | 0.66 |
| fixed at 256, 512 and 1,024 KiB | 0.95, 0.99, 0.99 |
| learned, with a target delay of at least 2, 4 and 8 round trips | 0.75 to 0.99, 0.98, 0.99 |

Four round trips, at most 8 ms, were chosen. A fixed window wins on the link that it suits, but 1 MiB allows at most 0.28 of 1 Gbit/s at 30 ms, and 8 MiB caused 9,031 drops in 10 s on 2.5 Gbit/s, where the learned one caused none.

On loopback, delay is a wait for a core, so the queue may be 100 ms there. With 16 clients, the new and old readers reached 16 and 29, 35 and 28, and 27 and 28 GB/s in three pairs of runs.

## Lateness

A request is late only after a later request has been answered, so congestion alone replaces nothing. At the end of a lone get that costs one round trip, for an empty probe. With one get at a time on 10 Gbit/s, on a nearly idle machine:

| node 0 | p50, ms | p99, ms | p99 over the link's time | late requests |
| --- | --- | --- | --- | --- |
| healthy | 8.5 | 60.6 | 2.26 | 1 |
| delayed by 100 ms | 8.9 | 63.2 | 2.18 | 1 |
| 10% loss | 8.8 | 63.1 | 2.46 | 3 |
| 1/40 of the rate | 9.2 | 61.1 | 2.63 | 4 |

## Ranges

The object's checksum cannot verify a decoded part, and the failed holder has its block checksums. So a range read fetches one block beyond k and encodes it again. Repair shares `ChunkSink` with the client, but not the transfer: it also rebuilds parity, at its own rate limit, from holders that the coordinator has chosen.

## Open problems

- **One receiving thread.** At 0.8 GB/s on the loaded machine, the loop took about 85% of a core. Of the client's samples, 42% were in `recvmsg` and 20% in `sendmsg`; the emulation runs the switch and the peer's TCP inside those calls. An open loop at 80% of 10 Gbit/s then overloads one process (share 0.41, p50 7.3 s). Four processes sustained it (p50 42 ms, p99 960 ms), as did memcached (49 and 927 ms). Neither a 6 MB window, nor requests of 512 KiB, nor transfer threads from 64 KiB gained more than 0.04.
- **Page faults.** A backlog needs new buffers, whose faults slowed the loop further. Taking them on worker threads raised the overloaded rate from 0.25 to 0.36 GB/s, and from 0.35 to 0.41 in another pair of runs.
- **Long, fast paths.** At 30 ms, 8 gets use 0.93 of 50 Mbit/s, but 0.84 of 400 Mbit/s and 0.74 of 1 Gbit/s, with thousands of drops. Grants are not paced, which is the likely cause.
- **Many processes.** Each keeps at least one block outstanding, so 64 of them exceed a 2 MB buffer. At 10 Gbit/s they used 0.90 of the link and wasted 4.8%.
