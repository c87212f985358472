# Eviction

## Problem

A full cache is the normal state, and a miss costs ten minutes at any size. That favors small objects
64 to 1. But most objects are written in order to be read later, so a large one must survive until
then. No node sees the whole cache, and only the first Q members of a key's permutation see every get.

## Policies

`experiments/eviction_policies`, for a cache of 1,000 objects of the mean size (1 to 64 MB,
log-uniform), three seeds. Each cell is the percentage of recompute cost that misses incur, first
accesses included, and in parentheses the miss percentage of objects above 32 MB. "4x" is the
footprint, and delays are in bytes written, both relative to the capacity.

| trace | LRU | S3-FIFO | GDSF | learned hit rate |
| --- | --- | --- | --- | --- |
| zipf, 4x capacity | 30.96 (31.5) | 27.03 (27.6) | 19.03 (36.4) | 17.82 (37.4) |
| zipf 4x, write scans | 34.02 (34.4) | 26.72 (27.5) | 20.99 (38.6) | 17.90 (37.9) |
| zipf 4x, read scans | 40.02 (40.3) | 33.38 (34.1) | 28.17 (44.1) | 26.88 (43.6) |
| zipf 2x, write scans | 22.10 (22.3) | 15.78 (16.4) | 11.34 (25.9) | 9.07 (25.0) |
| zipf 16x, write scans | 51.74 (51.7) | 42.44 (43.1) | 39.13 (54.8) | 35.63 (52.7) |
| zipf 1x, one scan of 5x | 20.12 (19.8) | 14.42 (14.7) | 16.39 (19.8) | 13.44 (14.7) |
| zipf 4x, changing | 32.86 (30.3) | 31.87 (29.6) | 26.69 (38.7) | 25.31 (38.0) |
| zipf 4x, costs 1-100 | 32.27 (34.7) | 27.75 (30.0) | 13.89 (43.3) | 13.24 (44.8) |
| changing, costs 1-100 | 32.94 (28.1) | 32.04 (27.4) | 22.42 (39.1) | 21.64 (37.8) |
| 1 read at 0-0.5 | 0.00 (0.0) | 72.65 (73.8) | 14.59 (60.6) | 0.00 (0.0) |
| 1 read at 0.4 | 0.00 (0.0) | 93.51 (93.6) | 26.53 (92.7) | 0.00 (0.0) |
| 1-4 reads at 0-0.5 | 0.00 (0.0) | 22.02 (22.0) | 10.05 (40.5) | 0.00 (0.0) |
| 1-15 reads at 0-0.7 | 0.90 (0.9) | 7.62 (7.6) | 10.51 (38.7) | 0.00 (0.0) |
| 1-4 reads, costs 1-100 | 0.00 (0.0) | 22.23 (22.7) | 5.66 (50.6) | 0.00 (0.0) |
| 1-15 reads, costs 1-100 | 0.85 (0.8) | 7.57 (7.6) | 5.84 (50.5) | 0.02 (0.7) |
| 1-4 reads at 0-2 | 54.80 (54.5) | 62.62 (63.3) | 34.02 (81.0) | 15.90 (76.2) |
| zipf 4x, 1 read at 0-1 | 32.46 (32.6) | 44.95 (45.7) | 25.64 (50.7) | 15.55 (32.7) |
| idle during backfill | 3.62 (3.0) | 0.00 (0.0) | 0.00 (0.0) | 0.00 (0.0) |

S3-FIFO and GDSF both fail on read-after-write: the first gives a new object a tenth of the cache, and
the second evicts a large one at once. The chosen policy learns the rate of hits by read count and
age, like LHD, and is at least as good as the other three on every trace. On Zipf traces the largest
objects miss up to 11 points more than under LRU.

It differs from LHD in treating an eviction as a censored observation: the rate is hits over the time
that objects spent at that age. Small objects stay long, so they supply the rates at ages that large
ones never reach, and no object is kept just for exploration.

Each part alone, during tuning, in percent of misses on "zipf 4x, write scans":

| change | without | with | kept |
| --- | --- | --- | --- |
| read counts that outlive eviction | 20.3 | 17.3 | yes |
| 8 rather than 2 such counts for each object | 17.5 | 17.5 | no |
| a prior of 1 rather than 0.1 hits for each bin (4: 17.4) | 18.0 | 17.5 | 2 hits |
| a weak prior beyond a class's oldest hit | 17.7 | 17.9 | at first: 1-4 reads at 0-0.7 in a cache of 100 missed 0.55 rather than 1.08 |
| protection of unread objects for 1/8 of a turnover (1/4: 18.7) | 17.3 | 17.8 | 3/32: it is the only guarantee when the workload changes |
| decay of read counts | 17.4 | 17.7 | no |

Three faults appeared only later:

- The first long scan flushed the cache, because time without any read counted as evidence against
  popular objects. Every earlier trace had repeated scans, from which the policy learned. That time now
  counts only once hits resume: "one scan of 5x" fell from 20.0 to 13.4.
- A real cluster missed 2 of 7,372 read-after-write gets where LRU missed none, since a tiny learned rate
  over a small size still beat a large object. Ages beyond every hit now rank last: 0 and 1 in two runs.
- Without reads, the smallest objects accumulated. After churn, a `scaled` node had 200,000 records, and
  an overhead of 12.2%, or 16.2% after deleting half. Ranking never-hit objects more by age than by size
  left 90,000, and packing the rows cut the cost of a 1 kB object from 4.0 to 3.4 kB. Together: 6.4% and
  9.1%. A workload whose popular objects are all tiny still pays for their records.

## Misses on read-after-write

With six seeds, a real cluster of 16 nodes of 192 MB still missed 1 to 5 of about 7,400 gets, and LRU
none. The guess was that new objects did not survive for their first reader. A log of the victims
showed otherwise: all 12 had been read one to three times, and 10 were among the largest. Age was
then the time since the last access. By that measure a large object that awaits its last reader
looks like the many finished ones, and it loses to the small ones among them.

The trace leaves little room. The simulated LRU has no process, headroom or imbalance to pay for, and
so has about a tenth more memory than such small nodes. The options were compared in a throwaway model of
16 nodes with that overhead, each with its own policy, which reproduced the real figures:

| policy | misses in 40 runs, 1-4 readers | 1-6 readers | Zipf with scans, over LRU |
| --- | --- | --- | --- |
| before | 55 | 56 | 0.668 |
| LRU itself, in the memory that the nodes have | 508 | 792 | |
| 4 rather than 2 age bins in an octave, alone | 30 | | 0.678 |
| 11 rather than 8 ranges of read counts, alone | 18 | 61 | 0.678 |
| age from the write until the fifth read, alone | 0 | 1 | 0.667 |
| 8 bins, 11 ranges, steep demotion beyond each class's own oldest hit | 5 | 15 | 0.641 |
| the same, dividing by the square root of the size | 4 | 15 | 0.692 |
| the same with age from the write instead | 0 | 0 | 0.650 |
| **8 bins, 11 ranges, age from the write, demotion only beyond all hits** | 0 | 0 | 0.642 |

An intermediate result is read within some time of its write, so that is the age to learn. Counting it
until the 33rd read instead costs 0.6 points when popularity changes. The weak prior is gone.

Finer bins did cause misses of first readers that came slightly later than any before: finished
objects had shown that age to be without hits. An unread object is now demoted only on the evidence of
other unread ones.

## Coordination

Any holder among the first Q members may evict an object. The other holders could be told of reads,
but that adds messages to every get, and each node already sees the reads of most of its chunks.

That alone was wrong. If the same node is always the fullest, the objects whose gets it does not see are
never evicted, and displace all others. On seven simulated nodes, a Zipf trace with scans missed 3,271
times against LRU's 4,002. The first guess was that sampling adjacent keys was to blame, but strided
sampling made it 3,968. Now each eviction sends the sampled keys of that kind to a member that sees their
gets, which evicts one if it is worth less than the sender's victim: 2,637 (2,686 with strides).

All nodes fill at about the same time, and an eviction frees memory on k+m of them. If each evicted its
whole deficit, the cluster would free 13 times too much. A node therefore has only a sixteenth of its
deficit in flight.

## Mixed sizes

With 200,000 small keys and 800 large objects on seven nodes, 100 hot large objects missed 115 times in
two minutes, and the small keys 7% of the time. A sample of 48 rows rarely had a large object, and never
two to compare, so any large object that appeared in one was evicted.

| option | result |
| --- | --- |
| one sample for every S bytes of a scan | not built: it reads all the small rows between two samples |
| an index for each size class | not built: 10 bytes for each key, and [12 had already broken P5](repair-pacing.md) |
| **a cursor for each size class, over [summaries of key ranges](bounded-callbacks.md)** | 0 misses of either kind, in two runs |

Samples follow each class's share of the bytes. Values under 256 KiB also have hit rates of their own, so
that their number does not decide those of large objects. The two were measured only together.

A sample is one range of adjacent keys, and a test with 100 valuable keys in a row lost some of them: the
other nodes had evicted the retained candidates, and the new sample had nothing else. A selection whose
best candidate is worth more than twice the upper quartile of recent victims now samples up to 16 more times.

## Costly idle objects

The demotion of ages without hits multiplies by 0.4 in each bin, so it outweighs a cost ratio of 600 once
an object is twice as old as another. On "idle during backfill" the policy missed 3.61%, as LRU does.

A floor on the demotion was rejected on paper: at equal costs, idle objects could then fill the cache, and
new objects would never live long enough for the model to see their first reads. Instead the cost scales
the age, as in Greedy-Dual, relative to the geometric mean of recent writes. At equal costs nothing
changes. The trace now misses 0.00%, and "1-15 reads, costs 1-100" pays for it with 0.02% instead of 0.00%.

## Backpressure

At first a full node only rejected uploads, and a writer that was stuck abandoned its stripe and started
again. With 200 simultaneous 64 MiB sets on 20 nodes of 512 MB, the writers kept encoding and sending
stripes that could not complete: 113 s, with 62 of 160 sets refused. Admitting sets at the reservation,
before any encoding, gave 24 s and no refusal. Each is one run on an overloaded machine, and fewer
readers were stalled in the second, so only the direction is reliable.

The simulator found that the chunks of a chunk source, which have no record, used up the budget of
uploads, so that repair into a full node never finished. They now count as objects.

## Not built

A node that is full while others are not could redirect chunks to spares instead of evicting. That would
help only nodes that hold a few dozen chunks, and a data chunk on a spare slows every get of its object.

## Unknown costs

A cost of 0 meant unknown and counted as 600 s, so every measured cost below that was evicted first.
These options were compared on paper:

| an unknown cost counts as | outcome |
| --- | --- |
| a smaller constant | Still wrong for every workload whose measured costs are far from it |
| the geometric mean of the known costs | A user who marks only one very expensive value raises all others to its rank |
| the lesser of that mean and 600 s | Chosen. Costs up to 1 ms are left out of the mean, so that 0 ranks below unknown |

Records keep 0 for unknown, and store a cost of 0 as 1 ns, which release 0.2 also takes for cheap.
