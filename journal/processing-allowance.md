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
