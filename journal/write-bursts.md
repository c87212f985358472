# Write bursts

## Problem

1,000 processes each set a 4 MB partition in a full cache of 50 nodes of 250 MB, which held unread values of 1 MB. They sent
4.9 times the coded bytes, and 285 partitions were evicted before their first read. There were two independent causes.

## Admission

A full node keeps 0.8% of its memory free, and rejected a chunk after its bytes had been sent. The writer then tried a spare,
which was as full. The reservation's own admission ignored chunks under 128 KiB, and memory that eviction had yet to free.

| option | verdict |
| --- | --- |
| Stop reading the socket until there is room. | Not built. The connection also carries the commits that would make room. |
| Keep the payload on the heap meanwhile. | Not built. The heap has a reserve of 2 to 8 MiB. |
| Hold the reservation. | Not built. It needs any 10 of 16 members, and the upload 13 particular ones. |
| A waste budget in each client. | Not built. It bounds the waste over a process's life, but 1,000 processes spend theirs in the same burst. |
| **An empty first part claims the memory, and waits in a queue.** | Chosen. Release 0.3.1 already allocates for an empty part, so no feature level is needed. |

A set holds memory on some members while it waits for others. All queues have the same order, that of the versions, which avoided every
deadlock in simulations with up to 2 ms of skew, even at two chunks per node. With 300 ms of skew, later sets get in first, and the
oldest takes their memory back. The victim is not told, and finds out with its first part. Up to a third of those sets still started again, and
the waste stayed below 25%. A second limit that only older sets may use was rejected on paper, since a long enough chain of inversions fills it too.

**Wrong guess:** that a member without an admission for 0.5 s is stuck. It was usually full of claims that waited for one slower node, and the
writers used 4,013 spares. With 1 s, and no map refresh for a set that merely queues, they used 1,063, as many as were late.

| 1,000 sets, single runs on a loaded machine | network over coded bytes, before | after | received by nodes, before | after |
| --- | --- | --- | --- | --- |
| 500 kB | 1.54 | 1.29 | 1.32 | 1.05 |
| 4 MB | 4.86 | 1.16 | 4.59 | 1.03 |

The target of 1.25 is missed for 500 kB because each process is new. It fetches the map of 40 kB from 2.8 seeds, which adds 0.18. At 4 MB,
most of the rest is 20,000 segments that TCP sends again while the receivers wait for a core.

Further runs on 8 cores gave 1.26 for 500 kB, 1.17 for 4 MB, 1.11 and 1.16 for 6 MB, and 1.26 and 1.39 for 1.5 MB. There, about one upload of each set
seems late and goes to a spare. Every partition hit, except one before the last change under [ranking](#ranking).

A burst leaves the cache 8% to 17% below its previous contents, since the fullest node decides, and it evicts up to an eighth of its memory ahead. Before, that was
about 7%. A shorter look-ahead was not tried.

## Ranking

The policy divides a hit rate by the size. For values that have no hits, that rate is what remains of the prior, and falls only as 1/age. So
a value four times as large went at a quarter of the age.

Each cell is the percentage of misses in `experiments/eviction_policies`.

| rank by recency, without the size | Zipf 4x, write scans | Zipf 16x, write scans | 1-4 reads at 0-2 |
| --- | --- | --- | --- |
| never | 17.90 | 35.63 | 15.90 |
| at every age beyond a class's last hit | 21.58 | 41.58 | 36.28 |
| unread values, while they take a quarter of the memory and wait for over a turnover | 18.61 | 36.49 | 37.73 |
| in a burst: new values get under a quarter of their usual first reads | 18.03 | 36.41 | 15.94 |
| the same; no first read at all for values that follow a miss; ten times the evidence that a class is finished | 17.90 | 35.82 | 15.94 |
| **the same; the smallest eighth of the memory is exempt, instead of a sixteenth** | 17.90 | 35.60 | 15.91 |

The permanent rules fail because small objects are the policy's only exploration: once they go as early as large ones, no hit is seen at a higher age.
Of the 18 earlier traces, 13 are unchanged, four gain up to 0.47 points, and one loses 0.01.

In the new traces, three stages write 20%, 40% and 60% of the capacity, and each is then read once.

| the cache before the stages | before | after |
| --- | --- | --- |
| unread | 19.8 | 0 |
| a fifth read three times | 16.0 | 0 |
| the same, and each partition follows a miss | 20.9 | 11.4 |
| all read twice | 17.5 | 14.2 |
| Zipf over 4 times the capacity, no value set without a miss | 41.5 | 40.1 |
| six other histories | 0 | 0 |

The three remaining cases are the price of scan resistance. The older values have been read repeatedly, and until its first read a stage is
the same sequence of requests as the scans of the other traces. A longer protection [costs 0.9 points](eviction.md#policies) there at a quarter of a turnover.

A simulated cluster still lost 1 partition of 94. A node that had not yet detected the burst had sent two candidates to another, with its own much higher
threshold. To the values of a burst, the receiver now also applies the threshold of its own recent victims. Applied to all candidates, that
kept cold values, and repair evicted 19 of 720 values in use, where 14 are allowed. Finally, a value that was read counts half as much as an unread one of the same
idle time, because a stage's last reads coincide with its first writes.

A namespace can replace its whole quota within one tick of the node's clock, so no rate is learned for it. There, an unread value simply never ranks below an older one
that was requested at most once. That gives up the preference for small values among those two kinds.

## Keys in use

Writes had evicted [1 or 2 of 200 keys in use](independent-check-0.4.0-repair-and-listing.md), all of 12 to 35 MB. Their three reads gave them a prior of 3 hits per turnover. The
same reads were the first of a fifth of the values, which gave the unread ones about 0.2. Once the large unread values were gone, small ones outranked the large ones in use.
The factor that [protects values in use during repair](repair-allowance.md#objects-in-use) now also applies while unread values fill most of the memory and wait for over a turnover.
It cannot always apply: where each value has a few readers, the finished ones would displace those that await their first.

## What finite memory does not allow

The known issues about [timeouts](bugs/timeouts-discard-data.md) and [overwrites during an outage](bugs/overwrites-evict-after-outage.md) remain. In both, the bytes that must be stored exceed the reachable
memory, so waiting cannot help. A waiting overwrite does not make a node evict ahead for it.
