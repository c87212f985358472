# Chunk allocator

## Problem

Coding costs 1.31x, and the goal is to add at most 3% to that, as the operating system counts it and
also after half of the objects are deleted. Chunks have 256 KiB to 6.4 MiB at full size, and 1 to
26 KiB in the `scaled` profile. Large chunks also need huge pages, because 4 KiB page faults limit an
upload to 1.8 GB/s, and pages of their own, because they are sent with `vmsplice`.

## Method

`experiments/allocators/allocator_waste` keeps one node full (300 MB scaled, 2 GB full-size) and
replaces random chunks: 2.8 million scaled ones, or 24,000 full-size ones. Sizes drift from the bottom
of the range to the top, then sit just above powers of two, then are log-uniform. Finally half of the
chunks are freed. Figures are waste in percent of the coded bytes, from one seeded run.

Slabs and fixed pages are models that release empty memory at once. The mallocs are real and measured
by resident size. Extents are the product's code, measured by committed size plus extent lists.
`peer_waste.py` runs the same phases on one real server with whole values, and measures Pss.

| scaled | drift | above 2^n | log-uniform | half freed | mean segment |
| --- | --- | --- | --- | --- | --- |
| slab classes, factor 1.25 | 194 | 17.8 | 17.9 | 138 | whole (7.2 KiB) |
| slabs with k fitted to the classes | 171 | 9.1 | 13.4 | 128 | whole |
| glibc malloc, trimmed regularly | 7.1 | 2.6 | 2.1 | 26.8 | whole |
| jemalloc, defaults | 98 | 92 | 92 | 287 | whole |
| jemalloc, `dirty_decay_ms:0` | 32.5 | 15.7 | 28.2 | 63.9 | whole |
| pages of 256 B | 3.1 | 4.8 | 3.4 | 106 | 0.3 KiB |
| pages of 1 KiB | 5.0 | 14.0 | 8.5 | 103 | 1.0 KiB |
| pages of 4 KiB | 14.2 | 38.8 | 27.3 | 27.5 | 3.1 KiB |
| pages of 64 KiB | 350 | 1,116 | 788 | 795 | whole |
| **extents with compaction** | 2.6 | 2.5 | 2.4 | 1.0 | 3.0 KiB |
| memcached 1.6.18 | 13.6 | 12.9 | 12.9 | 119 | |
| Valkey 9.1 | 13.8 | 29.6 | 13.8 | 23.3 | |

| full-size | drift | above 2^n | log-uniform | half freed | mean segment |
| --- | --- | --- | --- | --- | --- |
| slab classes, factor 1.25 | 12.8 | 17.1 | 12.6 | 12.5 | whole (1.8 MiB) |
| slabs with k fitted to the classes | 8.0 | 9.2 | 7.8 | 7.9 | whole |
| glibc malloc, trimmed regularly | 0.1 | 0.1 | 0.1 | 0.2 | whole |
| jemalloc, defaults | 57.6 | 26.6 | 23.5 | 98.8 | whole |
| jemalloc, `dirty_decay_ms:0` | 0.5 | 0.6 | 0.6 | 0.9 | whole |
| pages of 1 KiB | 0.4 | 0.4 | 0.4 | 2.1 | 89 KiB |
| pages of 4 KiB | 0.2 | 0.2 | 0.2 | 0.2 | 92 KiB |
| pages of 64 KiB | 1.7 | 3.2 | 1.8 | 1.8 | 145 KiB |
| **extents with compaction** | 0.6 | 0.5 | 0.6 | 0.5 | 235 KiB |
| memcached 1.6.18 | 12.4 | 11.7 | 12.4 | 152 | |
| Valkey 9.1 | 0.8 | 1.5 | 1.4 | 4.5 | |

The rows for jemalloc's defaults are pessimistic: it returns pages over 10 s, and the run frees much
faster than a node does. The two servers rested for 15 s before each measurement.

`scatter_cost` gives the CPU seconds per GB of one thread on loopback TCP, by segment size. It ran
once on a busy machine, so differences below 0.2 are noise.

| segment | `writev` | `vmsplice` | receive |
| --- | --- | --- | --- |
| 256 B | 1.26 | 9.67 | 3.88 |
| 1 KiB | 0.66 | 2.63 | 1.46 |
| 4 KiB | 0.58 | 0.73 | 0.37 |
| 16 KiB | 0.49 | 0.52 | 0.18 |
| 64 KiB | 0.53 | 0.50 | 0.18 |
| 1 MiB | 0.45 | 0.66 | 0.26 |

## Choice

Extents with compaction are the only option under 3% in every column of both tables. Scatter is free
from 16 KiB on, which is therefore the smallest hole that a large chunk fills.

| smallest hole, small / large | scaled: worst waste, bytes copied per byte written | full-size |
| --- | --- | --- |
| 64 B / 4 KiB | 2.5%, 0.00 | 0.6%, 0.00 |
| **512 B / 16 KiB** | 2.6%, 0.00 | 0.6%, 0.00 |
| 512 B / 64 KiB | 2.6%, 0.00 | 1.0%, 0.00 |
| 2 KiB / 256 KiB | 3.0%, 0.02 | 2.8%, 0.00 |
| no scatter within a region | 3.5%, 0.08 | 11.9%, 0.42 |

Rows live in the small arena rather than on the heap, so that the same compaction returns them.

## Wrong guesses

- glibc malloc was expected to fragment, and is the best at full size. It loses only after deletions of
  small chunks, and because it gets that result with 4 KiB pages that it trims and faults in again.
- Fitting k to the slab classes removes at most half of their waste, since a lower k costs parity.
- With a 1% pool of free memory, a chunk was expected to end up in about 50 extents. It has 8.
- The two arenas first committed memory on demand up to a common limit. On a full node the large arena
  held all of it, with 16 MB in holes, and a 16 KiB chunk was rejected. Each rejection evicted more,
  which only made more large holes: the cache lost 13% of its contents at a time, and a
  read-after-write trace missed 50 of 4,870 gets. Now each arena has a claim to room for its next
  allocations, and the other compacts to honor it: no rejection, and 2 misses.

## Pacing compaction

With a step every 0.5 ms, compaction on the nodes that gave chunks away was the main cause of slow gets
during growth. Steps are now 20 ms apart unless the node is full or holes exceed 3%. Full-size churn
settles in 18 to 25 s rather than 13 s, at the same 0.7%. The exception for a full node is reasoned, not
measured: the holes of a region that is being emptied take no upload. The 64-node `scaled` churn ran
without it.

Each compaction of the small arena scans the whole index. In a profile of that churn, with 150,000 records on a node,
`RowTable::VisitRows`, which serves every scan of the index, took 38% of the nodes' CPU.

## Exceeded bounds

| case | cause | change | before | after |
| --- | --- | --- | --- | --- |
| a draining node with 200,000 small values | each chunk without a record moved to a heap map | it keeps its row | 1.33 of `--memory` | under 1, and 0.93 to 0.95 in the drain |
| readers that exit after one get | they confirm no bytes, so their chunks' pages are replaced, and a partly unmapped huge page stays allocated | `MADV_COLD` splits it first, with retries while a send pins it | 1.40 of `--memory` in page frames | 0.98 |
| overwrites on nodes with 78 MB of `scaled` chunks | the limit on superseded chunks was a share of `--memory`, and holes and replicas had limits of their own | they share what P5 leaves of the stored bytes | 12.8% | 9.6% |
| small sets in a cache full of 100 B to 10 kB values | holes under 512 bytes took no chunk, but counted as free | a full pool uses holes from 128 bytes, and smaller ones count as used | p99 1.9 s, some refused | p99 3.4 ms |

`MADV_COLLAPSE` would restore the huge page, but needs Linux 6.1 and also fails while a send pins it.
Copying the region to a new huge page needs all of its chunks to be idle. Neither was built.

At first fragments counted as used on every node, so that no compaction removed them: 10.4% during
overwrites instead of 9.1%. They now do so only near the limit. Later, a second copy of the group
configurations, 0.9 MB, and committing all the permitted free memory ahead of writes gave 11.3%. The
configurations are now shared, and half of that memory is committed ahead.

After deleting half of a full cache on 16 nodes, the overhead above (k+m)/k was 14.7% at once, 10.1% after
9 s and 9.0% after 33 s. The heap stayed at 6.7 MB on a node with 170 MB of chunks, of which the index and
the configurations explain about 3 MB. Fragmentation by the B-trees of holes is the likely cause.
