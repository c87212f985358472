# Slow and distant links

All figures come from network namespaces on one busy 32-core machine, so they only rank the options.

## Sets and a node on a slow link

One node of 20 at 100 Mbit/s cut the set rate to a third. Each set found it late anew, if at all, because any byte
from a node ends a suspicion, and the waste of each replacement lengthens the margins. Its pings stayed quick.

| option | result |
| --- | --- |
| Pings with a payload | Not built: they need about 1 MiB to exceed a link's burst and the 20 ms threshold, on every node forever |
| Compare the delays of parts | Not built: a slow node gets only three parts at once, so their delay understates its cost |
| Compare each upload's time with unacknowledged parts, and share the reads' memory of slow nodes | Chosen: 445 MB/s, against 435 before the fault |

Counting only that time missed the uploads that a spare had already replaced, so those count too. Clients report a node that
stays slow. The reports only name it, since a read token suffices to send them.

## Distant, mostly idle readers

The node selected BBR only where that was the system's default. These are gets of 1 to 16 MiB from 16 nodes over a
30 ms round trip, in two runs of 20 s (`stripecache bench --profile network --round-trip 30ms`):

| condition | CUBIC | CUBIC, `tcp_slow_start_after_idle=0` | BBR |
| --- | --- | --- | --- |
| 3% of 1 Gbit/s, 18 gets: p50 in ms | 334, 191 | 206, 159 | 109, 105 |
| one get at a time, 1 Gbit/s: share of the link | 0.21, 0.23 | 0.23, 0.26 | 0.38, 0.35 |
| the same: dropped packets | 595, 601 | 1,445, 1,149 | 7,984, 3,386 |
| one get at a time, 200 Mbit/s: share of the link | 0.77, 0.79 | 0.82, 0.82 | 0.83, 0.83 |

The sysctl gains less, and changes every connection of the machine. So the node always asks for BBR for a distant peer, and
the package only permits that.

## Drops on a long path

A log of the window's rounds at 1 Gbit/s and 30 ms showed 6 MB against a bandwidth-delay product of 3.6 MB. The gain
of 1.25 that probes for a higher rate was added to the queue of 1 MiB, and together they exceeded the switch's 2 MB.
So did a prefix of 2 MiB. These are single runs of 10 s with gets of 1 to 64 MiB: the share of the link, and dropped packets.

| change, each added to the previous | one reader | eight readers |
| --- | --- | --- |
| none | 0.42; 17,064 | 0.75; 16,223 |
| a prefix of 1.5 MiB | 0.39; 4,970 | 0.69; 5,256 |
| the probing bytes count toward the queue | 0.49; 184 | 0.71; 3,249 |
| bursts of one request instead of 1 MiB (chosen) | 0.52; 164 | 0.78; 2,146 |
| the same after a warm-up of 6 s instead of 4 | 0.59; 669 | 0.89; 167 |
| the rest of a reply that has started counts an eighth (rejected) | 0.45; 14,579 | 0.80; 11,200 |

What remains is each sender's own congestion control. `ss` showed that BBR estimates 60 to 190 Mbit/s for a connection, its
share of the link, and that most of the 32 connections were still starting up after 15 s. With CUBIC and no drop at all, one reader got 0.30.
One reader cannot exceed 0.76, because each get begins with an idle round trip.
