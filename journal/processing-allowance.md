# A window that covers processing

## Problem

With TLS, four hosts saturated at 0.80 of 10 Gbit/s, against 0.91 in plain text. At 80% load the get p99 was therefore [2,000 to 3,600 ms](measurements-0.4.0.md#why-tls-raises-the-p99) instead of 520.
The window was the round trip of an empty reply plus 1 MiB, which is 0.84 ms. It counts a request until the client has decrypted and verified its last byte.

## Method

`stripecache bench --profile=network --client-hosts=4 --processes=64` ran on a VM with 32 AMD EPYC cores, with each variant selected by an environment variable. A *share* is that of the link under
`--saturate --threads=64 --logical-bytes=1GB --warm-up=1s --duration=2s`. It counts the payload that arrives in each 100 ms, because the report's own share counts whole gets, and varies by 4% in so short a run.

**The first sweep misled.** It gave a share of 0.66 for TLS with windows from 1.3 to 4.3 MiB, which seemed to clear the window. But its interval included the drain after the run, and the VM's cores
waited for the host's for 0.4 to 1.8 s in each second. A machine that lacks cores shows no gain from any window.

## Where the link idles

A capture on one client host, in plain text on 8 cores of a busy machine, had payload on the link for 0.857 of the time. The rest was:

| cause | share of the link |
| --- | --- |
| packet headers | 0.039 |
| idle for under 0.1 ms at a time, beyond the token bucket | 0.041 |
| idle for 0.1 to 3 ms at a time | 0.061 |
| duplicates, since veth reorders packets between cores (part of the payload) | 0.008 |

In ten sampled gaps, a node answered 0.5 to 1.5 ms late, the client sent no request for as long, or new connections were in slow start. No single cause dominated. TLS adds the encryption of a whole request
before its first byte leaves, and its decryption before the window is free again.

## Options

Each row changes one thing, in single runs in which the cores waited for under 0.3 s in each second. An earlier round, with 1.3 to 2.2 s, had shares that were 0.03 to 0.14 lower.

| variant | share: TLS | plain text | TLS: CPU s/GB | dropped packets |
| --- | --- | --- | --- | --- |
| unchanged | 0.733 | 0.851 | 5.4 | 0 |
| a window of 384 KiB more | 0.802 | 0.892 | 5.2 | 10 |
| 768 KiB more | 0.841 | | 5.1 | 375 |
| 768 KiB more, and requests of 384 KiB | 0.872 | | 4.7 | 172 |
| TLS sends of 64 KiB instead of 256 | 0.790 | | 5.3 | 0 |
| a scheduler slice of 0.2 ms (`sched_setattr`) | 0.755 | | 5.2 | 0 |
| no I/O threads | 0.743 | | 4.6 | 0 |
| no I/O threads, and 384 KiB more | 0.784 | | 4.5 | 18 |
| no `SO_RCVLOWAT` | | 0.868 | | 33 |
| `tcp_slow_start_after_idle=0` on the nodes | | 0.881 | | 0 |

At 80% load, 384 KiB more lowered the p99 with TLS from 1,117 to 611 ms, and raised the p99 up to 4 MiB from 12.7 to 15.1 ms. The short slice changed nothing there (637 ms).

A fixed larger window would lengthen every short get on machines with fast ciphers and free cores, and overflow their switch. So **the allowance follows a quantile of the reply delay.**
A reply to a request that had waited for the window adds 32 KiB if it starts within 0.4 ms of the round trip, and otherwise removes a fifteenth of that. The queue is then nearly empty for one reply in 16.
The rule needs no rounds, so it behaves alike with 1 and 64 processes, which pass it on through the host's table. Its limit of 768 KiB keeps the window at the switch's 2 MB.

The first version also applied at 1 Gbit/s, where the queue of 2.5 ms already covers that time. On a link with fair queueing every reply looks quick, so a short get became slower there, and a test failed.

Only the first send of a TLS write is 64 KiB. [An earlier trial](tls.md#speed) rejected small sends because it measured lone calls, and not a saturated link.

### Stalls

The [allowance for stalls](stalls-and-long-paths.md) let the window reach 16 MiB on a local link, which [dropped thousands of packets](measurements-0.4.0.md#run-3) when cores were short. To survive a stall, the bytes must
wait in the switch, so no pace can avoid that loss. Within a round trip of 0.3 ms, that allowance now ends at 1.75 MiB too.

## Results

These compare `aea7458d` with this window, [quadratic aging](host-schedule.md#quadratic-aging) and the [record layer](tls.md) that decrypts in place, with 16 processes on each host at 80%.
The old code's p99 with TLS was three times that [on an earlier VM](measurements-0.4.0.md), and this one's cores waited for the host's for 0.3 to 0.9 s in each second. Each cell has seeds 1, 2 and 3, of 3,336 gets each, in ms.
The [spread over parity holders](slowest-holder.md#on-a-local-link) is off. No get failed, missed or was wrong.

| | p50 | p99 | p99 up to 4 MiB | CPU s/GB |
| --- | --- | --- | --- | --- |
| TLS, before | 23.2, 17.4, 17.1 | 8,620, 5,960, 6,256 | 391, 17.7, 17.9 | 4.9, 4.6, 4.6 |
| TLS | 16.6, 15.7, 13.1 | 2,706, 2,492, 1,071 | 20.4, 20.7, 16.3 | 4.1, 4.0, 3.8 |
| plain text, before (seed 1) | 11.6 | 556 | 13.9 | 2.8 |
| plain text | 12.3, 12.5, 17.4 | 465, 479, 4,150 | 15.3, 12.7, 22.8 | 2.6, 2.6, 3.1 |
| memcached | 35.8, 39.1, 38.7 | 740, 825, 1,082 | 89, 90, 101 | 1.6, 1.6, 1.8 |

The third plain-text run was in a period with 0.7 s of waiting; the same seed with the spread had a p99 of 685 ms a minute earlier. With the spread and 64 processes on each host, one run of 8 s had 15.2, 454 and 23.9 ms, against 37.3, 661 and 90 for memcached.

- **The p99 with TLS is a third of what it was, but not within 10% of plain text.** TLS saturated this VM at 0.75 to 0.82, with 22 to 24 of its 32 virtual cores busy, and plain text at 0.85 to 0.88.
  AES-GCM of OpenSSL 3.0 is a quarter of all CPU time. Four hosts, 32 nodes and their links share those cores, so what remains is CPU time for each byte. A larger window would overflow the switch.
- **The plain-text p99 is back at that of 0.3.1,** which had 466 to 486 ms for seed 1. Its rise had no single cause: `SO_RCVLOWAT` costs 0.017 of the link, and the window had no slack for that.
- **The costs** are 0.7 ms of p50, 1.4 ms of the p99 up to 4 MiB, and 3 ms of a set's p50, whose acknowledgements cross the longer queue. On this VM the allowance stayed near its limit even in plain text, so the rule was not seen to shrink on a real link.

| also tried | result |
| --- | --- |
| Requests of 256 KiB in the larger window | Shares of 0.742 and 0.849 instead of 0.750 and 0.819, which settles nothing. Beside slow nodes, the simulated p50 was 16 instead of 18 ms. |
| A new get reserves 768 KiB beyond its prefix, so that the queue drains for it | p50 12.2 and 12.7 ms instead of 12.3 and 12.5. Not adopted. |

## Rooflines

| row | limit | measured | what stands in the way |
| --- | --- | --- | --- |
| 80%: p50 | 8.1 ms on an ideal link, plus a queue of 0.8 ms and the benchmark's check: about 3.7 times lower than memcached's | 2.9 to 3.1 times | A queue of 1.5 ms, which a new get crosses twice, and slow start on its idle connections |
| 80%: p99 | 312 ms if payload fills 0.956 of a busy link, and 375 at 0.92 | 465 to 479, or 1.6 to 1.7 times lower | The idle time in the table above |
| 80%: p99 up to 4 MiB | 5.3 ms, plus the same queue | 13 to 15, or 6 to 7 times lower | It trades against the p99 through the window. A switch with priorities would end that trade. |
| 50%: p50 | 7.7 ms, or 1.6 times lower than equal shares | 12.4 with the spread (one run) | The link's time for the median value |
| One 64 MiB get on 100 Gbit/s | 5.6 ms with headers | 13.5 on this VM (one run), and 8 on faster ones | [The emulated link's CPU time](connection-ownership.md#what-limits-the-missed-targets) |
| 10 Gbit/s and 30 ms | 0.88 | 0.63 to 0.71 | [Slow start and loss](stalls-and-long-paths.md#a-second-attempt) |

## BBR from a round trip of 1 ms

BBR was [suspected](where-the-time-goes.md) of slowing separate machines. It is kept. With TLS, 16 processes, 5 Gbit/s and a round trip of 2 ms:

| | 50% load: p50; p99 in ms, two runs | saturated share |
| --- | --- | --- |
| BBR | 29; 470 and 31; 475 | 0.944 |
| CUBIC | 39; 537 and 37; 535 | 0.917 |

[Separate machines](slowest-holder.md#the-cause) show no gain from CUBIC either.
