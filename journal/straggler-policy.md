# Straggler policy

## Problem

With 1% of nodes paused, one get of ten data chunks in ten meets a paused holder. Most of 3,000 clients make about one get a second, so a policy must work without knowing which nodes are slow.

## Options

At commit f0a8c11 all were values of `read_policy`; [experiments/read_policies](../experiments/read_policies) builds that commit and repeats the comparison. The runs below were made with pauses of 0.5 s and with `remember_slow_nodes=0`, so that every get meets a paused node as a new client does.

### Small chunks

200 nodes, 4 to 256 KiB, 0.5 ms round trip, 2,500 gets/s. Medians of three runs, with the worst in parentheses. Compilers shared the machine, which doubled all tails.

| policy | p99, ms | p99.9, ms | bytes read per value byte |
| --- | --- | --- | --- |
| no faults | 4.42 (5.08) | 7.00 (8.28) | 1.25 |
| k only | 2,300 (2,440) | 2,570 (2,640) | 1.03 |
| k+1 | 4.25 (4.71) | 156 (179) | 1.14 |
| k+2 | 4.53 (4.94) | 6.73 (7.67) | 1.25 |
| all k+m, from all 16 members | 6.05 (6.08) | 9.53 (9.60) | 1.36 |
| hedge after a fixed 20 ms | 21.9 (22.6) | 23.0 (28.2) | 1.04 |
| hedge on a late reply | 5.52 (14.9) | 7.34 (21.4) | 1.05 |
| adaptive, which is k+2 here | 4.43 (9.56) | 7.67 (14.8) | 1.25 |
| adaptive, remembering slow nodes (default) | 4.46 (5.80) | 6.95 (8.98) | 1.25 |

With k only, stalled gets occupied every client thread, so even the median was 1.3 s. k+1 fixes p99 but not p99.9. Reading everything is slower than k+2, because messages are the whole cost at this size. Hedging on replies costs a round trip, which is 1.25x at p99.

### Large chunks

32 nodes, 1 to 64 MiB, half of saturation. Medians of two runs, with the worse in parentheses.

| policy | p99, ms | p99.9, ms | bytes read per value byte |
| --- | --- | --- | --- |
| no faults | 22.4 (23.7) | 46.6 (62.2) | 1.00 |
| k only | 488 (491) | 567 (573) | 1.00 |
| k+1 | 40.5 (43.8) | 73.4 (81.6) | 1.10 |
| k+2 | 32.2 (32.3) | 52.4 (52.6) | 1.20 |
| all k+m | 37.8 (39.0) | 53.7 (55.4) | 1.31 |
| hedge after a fixed 20 ms | 31.1 | 44.5 (45.0) | 1.01 |
| hedge on a late reply | 21.7 (22.6) | 35.2 (36.9) | 1.01 |
| adaptive, which hedges here | 22.1 (23.0) | 36.9 (37.4) | 1.01 |
| adaptive, remembering slow nodes (default) | 22.9 (25.2) | 43.3 (55.4) | 1.01 |

Extra chunks now cost more latency than they save. Remembering slow nodes gained nothing measurable at either size: a new client does as well as an experienced one.

## Decision

The default reads k+2 chunks where a chunk is cheap next to a round trip, and hedges on late replies and stalled transfers everywhere. [docs/internals/reads.md](../docs/internals/reads.md#slow-nodes) has the present rules, and [transfer-scheduling.md](transfer-scheduling.md) explains how real links changed them.

## What went wrong first

- **Hedging while the client was the bottleneck.** Timers fired between two batches of socket reads, when a silent node was only an unread socket. Waiting for one empty poll, together with a byte debt that lengthens the delay, cut saturated reads from 134 to 433 hedges in 1,700 gets to 69 to 112 in 3,100 (three runs each). Uploads to spares on a healthy cluster fell from over 1,000 per run, preload included, to at most 5. Zero-copy sends arrived in the same comparison, so these gains were not measured alone.
- **Resending after one second.** A resend discarded the first request's reply, so holders that answered after 1.5 s never counted, and the get reported a lost object. Pending calls are now never repeated.
- **Charging every replacement to the debt.** After a kill, degraded reads add no bytes, yet they delayed hedges around paused nodes until repair had finished. Found by review; only speculative requests count now.
- **Measuring silence with the clock.** A client that was itself paused for half its timeout took all holders for failed. The simulator found it. Silence is now the sum of the retry delays.
- **Refreshing the map after 250 ms without progress.** On 200 saturated machines, 45,458 calls downloaded it 8,390 times. Without an error, the client now waits a quarter of its timeout.
- **A hedged upload left two copies** until the next survey. The writer was changed to free the copy later in the permutation, on the assumption that repair always keeps the earlier one. Repair prefers the copy at the chunk's own position, so together they could free both. One simulator seed in 504,000 lost a value that way, and the change was reverted.

## Related

[coding.md](coding.md) compares ways to decode, and [repair-pacing.md](repair-pacing.md) covers the tail after a kill. Limiting incast gained nothing ([transport.md](transport.md)), but loopback has no switch buffer to overflow.
