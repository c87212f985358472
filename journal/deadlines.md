# Deadlines and overload

## Problem

`timeout` limits time without progress, and a call that waits behind others makes progress. At twice the nodes' capacity, gets therefore queued for as long as the backlog lasted.

## The deadline

One timer for each call aborts its operation as a timeout would. That reuses the rules which decide between "refused" and "outcome unknown", and destroying the operation cancels its requests. Two defects appeared:

- An aborted prefix delete passed on its cause, so it was `kUnavailable` after it had deleted keys. Only cancellation had reached that path before.
- With a deadline shorter than a fetch of the map, each call restarted the fetch, and no call lived long enough to suspect an outdated map. The client failed forever. The fetch now outlives the call, and an expiry without a backlog asks for a new map.

Requests carry no deadline to the nodes. A request is at most a fraction of a window, so a client's queue is in the client, and a node holds little that it could drop.

## A deadline alone loses goodput

The link scheduler serves the shortest transfer first, and every new get has a prefix. So large gets receive a part of their bytes and then expire.

| option | assessment |
| --- | --- |
| Refuse a call whose predicted end is after its deadline | Not built. It needs the size before the first request, and a rate, which the other clients change. |
| A queue in order of arrival | Not built. Each call would start just before its deadline. |
| **Admit as many calls as ended in the last D/n, the newest first** | Chosen. By Little's law an admitted call then takes D/n. It needs neither sizes nor rates. It admits more while the link has no backlog, so it leaves no link idle. |

Goodput over the nodes' link rate in `OverloadTest` (simulated; 8 nodes, 4 clients, twice the capacity, D = 2 s, at least 4 calls admitted; one run of about 400 successful calls each):

| n | no limit | 2 | 4 | 8 | 16 | 32 |
| --- | --- | --- | --- | --- | --- | --- |
| gets | 0.67 | 0.77 | 0.87 | 0.90 | 0.91 | 0.90 |
| sets | 0.85 | 0.92 | 0.87 | 0.93 | 0.87 | 0.95 |

My guess of at least 4 calls was wrong with many hosts, where four values are already more than a host's share can finish. These are single runs of `benchmarks/overload_load.py` on a busy machine, with 16 nodes at 100 Mbit/s, 16 hosts, only gets and D = 2 s:

| calls that are always admitted | 4 | 2 | 1 |
| --- | --- | --- | --- |
| goodput | 0.64 | 0.70 | 0.81 |
| received bytes over those of hits | 1.26 | 1.20 | 1.09 |

A minimum of one would make a small get wait behind a large one in a healthy cluster. So the limit applies only for one deadline after a call has needed over half of its own.

I also assumed that an overload always shows as a backlog. On a busy machine the window grows, the requests wait in the nodes, and every call was admitted. Without a backlog the limit is now doubled instead of lifted, unless no byte is outstanding.
With the documented command and D = 2 s, that raised the goodput of three runs from 0.45, 0.54 and 0.70 to 0.69, 0.71 and 0.72. The two sets of runs were minutes apart, on a busy machine.

## What limits goodput now

Without any deadline, the same cluster delivers 0.63 to 0.70 of its links to 4 hosts, and 0.70 to 0.82 to 16. Packet headers allow 0.956. The likely cause of the rest is the window, which is sized for the client's link: with N requests outstanding
over 16 nodes, a closed queueing network keeps about N/(N+15) of them busy, which is 0.68 for 32.

The calls of a batch after its first keep their own admission, so an overload that consists of batches can still waste transfers.
