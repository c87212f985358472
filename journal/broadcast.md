# Spreading a broadcast

**Problem.** At the start of a job, many hosts get one object at once. With 300 readers on 100 nodes, the object's 13 holders sent
100% of the bytes, even when each reader got it 40 times. There were two causes, and we expected only the first:

1. [Heat](hot-objects.md) is a rate over windows of 0.5 s, and a replica was used only after it had answered a poll. Most broadcasts had ended by then.
2. A replica held a whole chunk, and P5 leaves a node with 39 MB of chunks 128 KiB for replicas. No chunk of the largest objects fitted
   on the nodes of any test profile, so replicas never started.

## The limit

A 64 MiB value takes T = 54 ms on 10 Gbit/s, and one of its 10 chunks 5.4 ms. H hosts that read from the holders alone need H × 5.4 ms.
If the 10 holders and the N − 16 nodes outside the group all send, they need max(T, H × T / (N − 6)). Each copy of a chunk costs its
holder's link a further 5.4 ms.

## Designs

`build/bin/broadcast_experiment` (experiments/broadcast) runs the production nodes and clients in the simulator, with 10 Gbit/s on every link.
Times are simulated, and from one seed. The hosts start within 2 ms, and each figure is the last to finish, in ms.
These are for 200 nodes and 100 hosts, whose limit is 54:

| design | last | argument |
| --- | --- | --- |
| rate windows alone | 510 | `burst_reads=100000` |
| leaky bucket, and 18 whole copies that answer once they are filled | 415 | |
| the same, answering while they fill | 144 | `copies=100` |
| 1 copy in 18 slices | 92 | `copies=1` |
| 2 copies | 77 | `copies=2` |
| **4 copies** | 73 | |
| 9 copies | 97 | `copies=8` |
| 4 copies, answering only from complete segments | 74 | |
| 4 copies, without prefetching the next segment | 76 | |

- **Detection.** A reader asks for the record before it requests the bytes, so the holder knows the demand before its link has a queue. A leaky
  bucket of announced bytes fires at the seventh reader. Thresholds from 2 to 10 readers differed by under 5%. At 6, Poisson reads at the rate of the most popular
  Zipf key (85 a second, 6.7 MB) are in a burst less than once in 1,000. Measuring the send queue was not built: readers limit their requests to a window, so that
  queue grows only after they have all been assigned to the holder.
- **Whole copies** make the holder the bottleneck: 18 fills take 97 ms, and its own readers share that link.
- **One copy in slices** has the least fill and memory, but readers start at the same offset, so they move as a convoy over the few nodes that have the current
  segments. Several copies divide the convoy. Segments of 64 or 128 KiB gained nothing and need more messages. Contiguous slices were rejected without a run: all readers would use
  one slice's nodes at a time.
- **A tree** of whole copies was not built. It would relieve the holder as slices do and has no convoy, so it might gain up to the 19 ms that remain here, and about half of the time with 1,000 nodes.
  But it needs a whole chunk of memory on every replica, which is the second cause above, and a paused inner node stalls its subtree.

## Hedging destroyed most of the gain

We expected detection to be the hard part. It was the readers' reaction to a queue. Every replica has one in a broadcast, so requests were declared late and
moved to the holder, whose fills then slowed down, which made more replicas late. With 100 nodes and 100 hosts (limit 57), and with 200 nodes and 1,000 hosts (limit 277):

| a request to a replica is late after | 100 hosts | 1,000 hosts |
| --- | --- | --- |
| the usual margin, and that replica is never used again by the get | 334 | |
| the usual margin | 101 | 729 |
| a further T/4 | 76 (with 3 or 10 ms) | 402 |
| **a further T/4, and the duration of the slowest recent request** | | 315 |
| a further T/4, and three times that duration | | 314 |

With two paused replicas among 200 nodes, the last three rows take 99, 92 and 123 ms, against 73 without a fault. A margin of T takes 143.

Pausing holders in mid-broadcast found two more defects. A request to the holder cancelled the late one to its replica, and the reverse, so a get alternated
between two silent nodes until the fill timed out after 1 s. And a new process has not measured its link, so T was 0 for exactly the readers that start a job.

## What remains

A paused holder stops its replicas' fills, and the parity holder that replaces it is not redirected, because the readers already have their records. With 40 hosts on 56 nodes, the
broadcast takes 60 ms without a fault, 170 to 210 with one holder paused after 15 ms, and 215 to 245 with three. Without replicas it takes 205 to 220 in all three cases. With three holders and three replicas paused, it takes 400 to 490.
At 1/8 of the sizes and rates, the last get then takes up to 1.1 s, with or without replicas: after many late requests, the client's margin
reaches an eighth of its timeout. Preferring slow nodes to silent ones in that state made no consistent difference, and was removed.
