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
