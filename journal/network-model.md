# Emulating network links on one machine

## Problem

All earlier comparisons ran on loopback, which has no link to saturate and no buffer to overflow. On
real links the lead over memcached disappeared, so the benchmark needed real TCP over finite links.

## Options

| option | outcome |
| --- | --- |
| A delay inside the process (`--network-delay`) | It has no rate or loss, and cannot apply to the peers. |
| Separate virtual machines | Their tunnels reach only a few hundred Mbit/s. Kept to confirm findings. |
| Namespaces, veth pairs and `tbf` | Chosen. The kernel's TCP, drops and counters apply equally to all backends. |
| `netem` for delay and loss | The test kernel lacks it. A process between two TUN devices adds them instead, only on links that need them. |

A token bucket has to cover its timer's latency, or the link falls short of its rate. It holds 150 us of
traffic and 16 KiB, which is 204 kB at 10 Gbit/s. That much can pass at once after idleness, so a 1 MiB
transfer can take up to a fifth less than its link time, on every backend. Segmentation offload stays on
to save CPU time, limited to a third of the bucket. One drop therefore discards several frames.

All hosts share the machine's cores, and so does the forwarding process, which copies every packet.
Results at 10 Gbit/s need an otherwise idle machine.

## First result

At 80% load with two client hosts on a busy machine, the client that gave each call its own
connections had a p50 of 863 ms and a p99 of 4,130 ms. memcached had 36 ms and 465 ms (one run each).

| the same runs, 8 s each | p99 up to 4 MiB | worst second's p99 | wasted bytes | drops | CPU s/GB |
| --- | --- | --- | --- | --- | --- |
| connections for each call | 2,058 ms | 4,675 ms | 4.8% | 41,069 | 4.1 |
| memcached, CUBIC | 67 ms | 526 ms | 0.5% | 1,687 | 1.6 |

## Checks of the model

One memcached get at a time, 239 gets at 10 Gbit/s on a busy machine:

| property | result |
| --- | --- |
| rate | The median get took 1.068 times the link's time. Headers at MTU 1,500 account for 1.046. |
| drops | None, but 660 segments (0.03%) were retransmitted, probably after reordering between cores. |
| CPU | 1.1 s/GB for the client and the servers together |

The switch routes instead of bridging. A bridged packet should stay charged to its sender's socket,
which would stop the sender before the buffer overflows. The two were not compared. The buffer's depth
and the accuracy of delay and loss were not measured. [The forwarding process](stalls-and-long-paths.md#the-emulation)
needs several threads for 10 Gbit/s.
