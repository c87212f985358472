# Bounded callbacks

## Problem

Leaving a group with 830,000 keys blocked a node for 1.7 s. An expired value stayed for 147 s among
300,000 keys, because the scan read 2,048 rows per second. One set made the next round survey its whole
group. All of these search for a few rows among many, or do in one callback what grows with the data.

## Finding rows

An exact index for each purpose (expiry, size, change) would cost about 10 bytes for each key, and would
have to follow every move of a row. One summary for each range of up to 128 keys costs about 1 byte for
each key and serves them all, at the price of reading about 90 rows for each one that matters.

Change counters in the summaries were the first plan for surveys. A production group has only about
seven ranges, whose borders differ among the members, so three writes would have marked most of it. Each
member instead checks at every write whether it holds the chunk of its position, and reports the
exceptions. A complete set now causes no inventory request. A group with a silent member or a chunk
source is still surveyed in full, since most of its stripes are then affected.

## Leaving a group

Each row has the count of its group's discards, so raising that count discards all records at once. The
compactor removes the rows later. It compacts first on a full node, because each hole costs 20 bytes of
heap.

## What the benchmark found

`callback_time` times each event of the simulator, so runs are repeatable, and an event that is slow in
only one run was interrupted. Each row is the longest callback of that kind, on a busy virtual machine.

| callback | time | change |
| --- | --- | --- |
| an upload that commits its huge pages, each of which the hypervisor had to supply | 98 ms | workers populate them, ahead of demand where P5 allows |
| `malloc_trim` with 5 million keys | 17 ms | skipped while the heap is mostly the index |
| the last step of a compaction, which releases most of its regions | 8.5 ms | releases count toward the step's work |
| dropping a checkpoint page of 512 tombstones | 6.5 ms | pages of 256 |
| the model update, quadratic in the age bins | 75% of an eviction test's CPU | linear, with a stack |

One callback of 9 to 13 ms remains while 5 million keys are released. It is probably the first trim
afterwards, of a heap that five nodes share in the benchmark, but that is not confirmed.

Population was first meant to finish before a region took any allocation. That left every upload that
outgrew the reserve with all its faults in one callback. An atomic exchange that changes no byte lets
workers populate a region while the upload arrives, so a callback meets at most the fault of its own page.

Work is limited by estimates for each row and byte rather than by a clock, which would make simulations
irreproducible.

## Large sets among small values

A 64 MiB set on seven nodes of 256 MB needs 6.5% of each: about 30,000 evictions and a compaction. That
takes 1.1 to 2.4 s of CPU on each node, a quarter of it in cache misses on rows. Batched tombstones, fewer
samples for a large deficit, and postponing the compaction until the eviction is nearly done did not
change that beyond the noise of the machine. By calculation, a node of 4.3 GB or more instead keeps room for such a chunk
out of the memory that eviction leaves free anyway.

Evicting whole regions would avoid the compaction, but would evict popular objects with the others.

## Structure

`ObjectStore` applies the protocol's rules for records and chunks. `Compactor`, `GraceQueue` and
`Prefaulter` are its background work, `UploadTracker` belongs to the data service, and the policy to
`eviction/`, whose classes name their dependencies. `NodeContext` remains for the protocol services: nearly
all use four to six of its six members, and none of those refers back to a service.

## The longest callbacks

`build/bin/callback_time run` fills one node of a simulated cluster, and measures the CPU time of each of
its callbacks. It omits the cost of sockets. Each cell has the longest callback in each of two runs, in ms, on
a 32-core AMD EPYC machine while all its cores were busy.

| during | 32.6 GB in 16,600 chunks | 5.05 million keys |
| --- | --- | --- |
| eviction | 0.6, 0.5 | 3.6, 6.3 |
| prefix deletion | 0.7, 0.4 | 2.9, 2.9 |
| repair | 0.5, 0.4 | 2.4, 2.0 |
| mass expiry | 2.2, 2.1 | 5.0, 3.1 |
| drain | 0.4, 0.6 | 1.4, 1.4 |
| release of all groups | 1.0, 2.8 | 13.2, 9.4 |

The options are `--memory 33GB --min-chunk-size 256KiB --max-chunk-size 6400KiB --nodes 16 --groups 80`
and `--memory 1350MB`.

The goal is 5 ms. Only the release with 5 million keys has a callback that exceeded it in both runs. On a
nearly empty node, an upload can wait for one huge page fault, which takes up to 8 ms on this virtual machine.
