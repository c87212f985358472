# Stalls, slow senders and long paths

## Problem

The window was the highest recent rate times the *minimum* round trip, plus at most 1 MiB. That is right when every byte that is
outstanding is on the path or in the link's queue. It failed wherever bytes wait elsewhere.

| condition | symptom |
| --- | --- |
| A client VM with up to 55% steal time | Its delays looked like a queue, so window and rate fell together, to 22 to 32 MB/s. The p99 was 4.3 to 6.5 s, and 0.71 s with a fixed 8 MiB. |
| Idle VMs with a round trip of 2 ms | The mean request took 8 ms, and a host got 36 to 41% of raw TCP. |
| Four emulated hosts at 80% on 16 cores | The links carried 0.66 to 0.70 of their rate, and the p99 was 2.8 to 5.1 s. memcached sustained the load. |
| 10 Gbit/s and 30 ms | 4 to 32% of the link. |

[docs/internals/host-schedule.md](../docs/internals/host-schedule.md#window) has the resulting rules.

## Roofline

By Little's law, a full link needs a window of its rate times the *mean* time of a request. To survive a stall of the client of length T, rate x T
must be queued in the switch or in the senders. A short get waits for the whole window. So no window is both short and robust, and the rule
has to tell which of the two the host needs at present.

## Signals

| signal | assessment |
| --- | --- |
| The minimum reply delay is high | It cannot tell a queue from a client that did not run. This caused the collapse. |
| The lateness of the client's timers | It misses stalls of the nodes and of the path. Not built. |
| A gap between deliveries while the window is full (chosen, for stalls) | A link that is the bottleneck delivers continuously, however long its queue. Gaps above 150 ms are ignored, or a process that is stopped periodically would give its host 16 MiB. Uploads are acknowledged whole and can all end together: at first, that made a set on a slow link use two spares. |
| The fastest reply meets no queue while the window is full | Alone, it failed five tests: the simulated link queues fairly, as `fq_codel` does, so replies pass a full queue. A short get then took 30 ms instead of under 20. |
| The same, and the rate is not steady | A trickling holder also makes the rate unsteady. The larger window then delayed its replacement, from under 60 to 68 ms. |
| The same, and the window was full for two thirds of the round (chosen, for slow senders) | A get that waits for one straggler has an empty window. |

## Results

On eight client VMs with a round trip of 2 ms and 390 MB/s of raw TCP, these are the median host's figures in one run of an early version, which grew by an eighth in each round
and shared only the allowance for stalls:

| window | saturated, MB/s | p50; p99 at 160 MB/s, in ms |
| --- | --- | --- |
| old | 190 | 52; 775 |
| with both allowances | 292 | 50; 700 |
| fixed at 8 MiB | 311 | 36; 390 |

A process that reads now and then never reached the size that its host needed. So the processes now pass both allowances on through the
host's table, and the one for senders grows by up to half of the window in a round.

### What it cost on a local link

The first version applied both allowances on any path, and added each stall to the window at once. On 10 Gbit/s without delay, any window above
2 MB overflows the switch. These are single runs on 8 cores of a loaded machine.

| condition | rules | share | drops | p99 up to 4 MiB, ms |
| --- | --- | --- | --- | --- |
| saturated, beside 16 busy loops | old | 0.805 | 191 | 18 |
| | every stall counts | 0.845 | 690 | 51 |
| | fixed at 8 MiB | 0.847 | 986 | 37 |
| 16 processes at 80%, two seeds | old | 0.832, 0.707 | 24, 16 | 16, 13 |
| | every stall, and senders on any path | 0.827, 0.707 | 479, 196 | 115, 21 |
| the same, in later runs | old | 0.827, 0.707 | 0, 55 | 16, 13 |
| | stalls beyond an eighth of the time, and no allowance for senders within 0.3 ms (chosen) | 0.814, 0.707 | 0, 0 | 18, 13 |

The chosen rule gives up the 4% that a moderately busy host could gain. In those later runs of about 500 gets, the overall p99 was 1,956 and
288 ms, against 1,311 and 174 ms. The new build also had other changes, to threads and sets. With gets alone, both saturated the link equally (0.931 and 0.933),
and with sets the new one used 0.899 against 0.926. The allowances had also enlarged the uplink's queue, in which the requests of gets wait. With the uplink's window limited
to 1.1 MiB while gets run, two runs used 0.924 and 0.933, against 0.913 and 0.898 without the limit and 0.922 and 0.904 for the old build. Uploads now get no allowance while gets run.

With 1% of the nodes paused and one killed, three seeds of about 500 gets on one host gave these figures in ms, before and after all changes. The machine was loaded, and
its steal time differed between the runs.

| build | p50 | p99 | p99 up to 4 MiB |
| --- | --- | --- | --- |
| old | 25.8, 13.1, 21.7 | 3,338, 180, 1,405 | 33, 21, 38 |
| new | 18.1, 12.2, 15.0 | 2,551, 304, 1,292 | 31, 21, 24 |

The second seed is worse without faults too: its p99 was 169 to 184 ms in the old build, and 187 to 304 ms in the new one. It was 202 ms
without the allowances and the lone requests, 208 ms without the floor for aging, and 190 and 240 ms without the receive threshold. These differences are within the
variation between equal runs, so the cause is open, and needs an idle machine.

## Long paths

### The emulation

The forwarding process had one thread for each direction. It copies each packet twice and runs the receiver's TCP, and was at 100% of a core
at about 0.5 GB/s on a loaded machine. It now has a queue and two threads for each 2.5 Gbit/s. memcached with BBR and 32 long flows then
reaches 0.87 of the link on an idle machine, with 1.1 million retransmitted segments, and 0.89 to 0.91 with a buffer of 60 MB. Every share here includes the start.

### The client

With that emulation, the old rules reached half of the link, so both were limits. These are two runs each on an idle machine, of 7 s with
32 calls unless stated. The switch's buffer of 2 MB is 5% of the bandwidth-delay product.

| rules | share | drops | p50, ms | p99 up to 4 MiB, ms |
| --- | --- | --- | --- | --- |
| old | 0.50, 0.48 | 131, 240 | 77, 79 | 96, 189 |
| steps of a quarter of the path while the rate rises | 0.56, 0.65 | 346, 241 | 76, 79 | 116, 559 |
| and a quarter of the path for slow senders | 0.62, 0.61 | 1,542, 1,417 | 173, 164 | 409, 527 |
| eight paths for slow senders | 0.68, 0.62 | 5,685, 5,159 | 315, 462 | 1,433, 901 |
| the same, paced at no more than 0.93 of the link | 0.64, 0.62 | 3,349, 4,373 | 513, 563 | 977, 1,391 |
| eight paths, with a buffer of 60 MB | 0.82, 0.84 | 0 | 76, 75 | 79, 78 |
| the same with 8 calls | 0.73, 0.77 | 0 | 75, 75 | 74, 76 |

The first guess was that pacing the requests below the link's rate would prevent loss. It does not, because a sender does not send when it is asked.
Its own TCP holds bytes back while it starts up or repairs a loss, and releases them later, on top of the paced requests to the other senders.
That overflows a shallow buffer, which delays more senders. Paced at two thirds of the link, a run had 24 drops. With CUBIC in the nodes, the
share was 0.30 to 0.36 (single runs on a loaded machine).

A loss also holds back the bytes behind it for a round trip, and their release measured as up to 1.7 times the link's rate. On a long path,
a round's rate is therefore averaged with the previous one.

**The target of 85% is missed.** The chosen rule allows a quarter of the path for each process, with steps of an eighth. One run of it on a loaded machine
used 0.67 of the link, with 234 drops, a p50 of 73 ms and a p99 up to 4 MiB of 102 ms. What stands in the way is loss in a buffer of 1.6 ms, as the rows with 60 MB show. memcached passes 85% by ignoring that loss, and its
gets then take over a second. 
### A second attempt

The rate in each 300 ms shows three separate losses. These are two runs of 6 s each on an idle machine, with 32 calls.

| rules | share after 2 s | with the start | drops |
| --- | --- | --- | --- |
| the chosen ones | 0.89, 0.78 | 0.71, 0.63 | 6, 1,064 |
| a pace that is fixed at 0.88 of the link, reached in steps of a half, in a window of 1.25 round trips | 0.78, 0.75 | 0.66, 0.64 | 1,417, 733 |
| the same, with a pace for each node (`experiments/read_policies/sender_pacer.patch`) | 0.81, 0.79 | 0.67, 0.66 | 978, 1,127 |
| that at 0.92 of the link, in a window of 1.1 round trips | 0.87, 0.77 | 0.65, 0.65 | 526, 836 |

- **The start takes 1.5 s,** or 0.15 of a run of 8 s. Larger steps saved only 0.3 s, since the first second is the TCP slow start of 32 connections that each get a part of the requests.
- **The path has two states.** Without loss it holds 0.89. After the first losses it stays near 0.77, even at a pace below the link's rate. The probable cause is that a loss ends BBR's startup on a
  connection, after which it paces at its own small share and keeps a backlog. The pace for each node, which follows each node's delivery rate, was meant to remove that backlog and did not.
- **The window can stop short.** It covers the minimum round trip plus 3%, while the mean request took 4% longer. One run stayed at 0.77 for 3 s with an empty queue. That also keeps a run in the better state, so it was left.

The roofline for 8 s is about 0.88: 0.956 for headers, less 20 round trips of slow start.

With 64 processes, each connection is in slow start for most of its use, and a chunk takes about eight round trips. They reached 0.24 to 0.26 without drops. Sets reached 0.63 with either buffer.
