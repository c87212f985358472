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

## A paused holder

A paused holder stops its replicas' fills, so every reader needs a parity chunk. The first request had not selected that chunk, so its holder named no replica and served all
readers alone: 328 ms. Parity holders now count the reads too, and name replicas that fill only if they are read. Preferring slow nodes to silent ones, when
fewer than k are neither, made no consistent difference and was removed.

## Results

The comparisons above were made while the client's window was still changing. With the final code, the last get finishes after:

| nodes, hosts | limit | without burst detection | with it |
| --- | --- | --- | --- |
| 200, 100 | 54 | 509 | 75 |
| the same, two replicas paused | | | 80 |
| one holder paused at the start | | 517 | 75 |
| one holder paused after 15 ms | | 563 | 110 |
| three holders paused after 15 ms | | 545 | 248 |
| 200, 100, a value of 4 MiB | 3.4 | 39 | 6.3 |
| 32, 100 | 207 | 514 | 285 |
| 200, 1,000 | 277 | 3,922 | 403 |
| 1,000, 1,000 | 54 | | 127 |

On emulated links it takes [a third of the time](measurements-0.4.0.md#broadcast), and 1.75 times that of the link. Ordinary traffic did not change. In three alternating runs of the `scaled` profile
with 2 GB, 1% of the nodes paused and a kill, on an idle machine, p50 was 1.54 ms before and 1.52 after, and p99 2.75 (2.65 to 3.18) and 2.88 (2.79 to 2.92).
The 15,138 gets of a run made 1 to 6 requests to replicas. These runs preceded the change for parity holders.

## What remains

- With 1,000 hosts on 200 nodes, 8,000 requests are still declared late, and their replacements make a holder the busiest node. With 1,000 nodes, the convoy remains.
- On 32 nodes, four chunks have only one replica. Group members are never replicas.
- The bucket drains at 10 Gbit/s whatever the link. Readers that arrive more slowly than that are spread only as heat, even if the holder's link is slower.
  The scenario of the first paragraph is such a case on 8 cores, where 300 processes need 1.5 s to start their gets: the 13 holders still send 70%, and 38% with 40 gets each.
