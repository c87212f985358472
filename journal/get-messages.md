# The messages of a get

## Problem

A 1 MiB get took 24 messages and a notice, and a 64 MiB get 544, since no request exceeded 256 KiB. The guess was that messages explain
most of the CPU time beyond memcached's, and that larger requests would be free.

## Roofline

A get needs a quorum of 10 replies, and asks two more members so that two paused ones cost nothing
([straggler-policy.md](straggler-policy.md)). That is 24 messages at any size, and only a different quorum rule could lower it.

Further requests number size x senders / window. The window bounds the wait of a short get that arrives next, so fewer requests mean
either fewer senders at once or a longer wait.

## Larger requests

These are the medians of three runs of 3 s on 10 Gbit/s, on an idle machine with 8 cores for each run. CPU is that of clients and nodes.

| request; window | 16 processes: share of the link | CPU s/GB | one get at a time: share | CPU s/GB |
| --- | --- | --- | --- | --- |
| 256 KiB; 1 MiB | 0.906 | 3.79 | 0.859 | 2.71 |
| 448 KiB; 1 MiB | 0.869 | 3.53 | | |
| 512 KiB; 1 MiB | 0.817 | 3.36 | 0.829 | 2.37 |
| 512 KiB; 1.25 MiB | 0.877 | 3.51 | | |
| 768 KiB; 1.5 MiB | 0.795 | 3.51 | 0.808 | 2.44 |
| 1 MiB; 1.5 MiB | 0.657 | 3.43 | 0.721 | 2.23 |

The guess was wrong twice. A quarter of the requests saves only a tenth of the CPU time. And the link needs about four senders at once:
an emulated node runs the switch and the client's TCP inside its `splice`, at 1.3 s/GB, so one alone cannot fill 10 Gbit/s. A real node
that serves other hosts cannot either. Requests of 192 KiB in a window of 768 KiB used as much of the link as the first row (0.904).

So requests stay small under load. A get takes 512 KiB at a time, three at once, only if no gets of its host have overlapped for 1 s,
which describes a job that reads one value after another. In one pair of runs on a loaded machine, that cut the requests for each get from 53 to 30
and the CPU time from 2.23 to 1.55 s/GB, and raised the share from 0.854 to 0.866. The first short get that arrives meanwhile waits
for up to 512 KiB more, which is 0.4 ms, and ends the mode. The last 1.5 MiB of a get use small requests, so a holder that pauses near the end is
replaced as soon as before.

## Notices

`ReadOutcomeNotice` only feeds metrics, yet woke a node in each get.

| option | assessment |
| --- | --- |
| Collect notices, and send them from a timer | A timer needs a running loop. A process that makes one call a second would pass each call to the background thread, and lose its counts at exit. |
| Let a member count its own reply, and send only corrections | A paused member counts later, and a correction would lower a monotonic counter. |
| Write the notice with `MSG_MORE` (chosen) | The kernel holds it for the connection's next message, for at most 200 ms. It needs no timer and no new message, and it keeps its order. |

The client still makes the system call, but transmits nothing in it. The gain was not measured alone: it is at most one of a get's 13 wakeups of nodes.

## The CPU time of a small get

The target was half of the `scaled` profile's CPU time for each call. A profile of 200 nodes at 1,250 gets/s, on 8 cores of a loaded machine, gives:

| part | ms for each call | source |
| --- | --- | --- |
| idle nodes: probes, heartbeats and timers | 0.67, or 0.33 at the profile's full rate | 0.95 cores at 10 gets/s |
| requests in the nodes | 1.1 | the difference |
| clients | 0.69 | |

A call visits about 17 nodes if the sets are included, at 65 us for each visit. The emulated delay adds a second wakeup to each request. No function
of the read path has over 2% of the nodes' samples. A quarter of them are the wakeup of the receiver and the switch to a cold task, and the rest
are spread over TCP and cache misses. So the cost is the number of processes that a call wakes, and half of it needs a smaller quorum.
Seven members intersect every write quorum, but cannot show that a version is on one, so that would change the protocol. It was not tried.
