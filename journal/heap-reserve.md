# Memory for the heap of a full node

## Problem

`MemoryBudget` had one limit: `--memory` less the measured rest of the process and a margin. Writes filled a node
to 0.8% below it, so any larger growth of the heap evicted. On 24 nodes of 48 MB at that threshold, a read-only outage
of 30 s evicted 6 to 117 objects in seven of eight runs. The integration tests hid that with `--fill=74`.

The guess was that state transfers and surveys allocate at the heal. heaptrack showed otherwise: nodes that stayed
peaked at 1.4 to 1.8 MB, and returning ones at 2.6 to 3.0 MB, of which 1.35 MB were 256 absence checks. Readers had
queued those requests during the outage.

## Options

| option | result |
| --- | --- |
| Without writes, let the heap use the margin of 3 MiB. | No eviction in four runs. Rejected: that margin keeps a small node within `--memory`. |
| Limit absence checks by memory, to between 64 and 256. | Chosen. It saves 1 MB on a small node (calculated), but other faults allocate elsewhere: repair needs up to 3 MB. |
| Fill to a fixed distance below the current limit. | Rejected by argument. One write during the heal would evict for the whole growth, and writes during a partition would take the memory of its closed connections. |
| Fill to a fixed distance below a moving average of the limit. | Chosen. |
| A reserve in proportion to memory. | Unnecessary: the 0.8% for uploads is 750 MB of a 96 GB node, and 30,000 connections need 30 MB. |

The reserve is 1/128 of the memory, between 2 and 8 MiB. It costs 4.4% of a node of 48 MB, 0.8% of 375 MB and 0.01% of
96 GB. The average has a time constant of 30 minutes, or the age of the process if that is less, because a new
process is still loading its code. The shorter constant never lowers the level below the node's contents. A node that is not nearly full uses the current limit.

Reading the code revealed a second cause. Every node declared a demand for memory after its start, which only one with a
lowered `--memory` needs, so a restarted full node would have evicted to restore the reserve.

## Results

Single runs on a busy machine. The changes were not measured separately.

| run | evictions |
| --- | --- |
| 24 nodes of 48 MB, two racks isolated for 30 s, read-only, at 85% and at 100% | 0 |
| the same nodes at 100%: controller faults, a restart of all, and failed reloads | 0 |
| 200 full nodes of 64 MB, one rack isolated for 60 s, with first spares after 10 s | 15, all for first spares |
| the same with two racks, and the [longer delay](repair-memory.md#the-delay-of-first-spares) | 0; the highest peak was 60.2 MB |
| 6,000 new connections to a full node of 1 GB, which took 5.6 MB | 0 |

## Continuous faults with writes

`fault_check local --fill 100` kills, pauses and reloads nodes while clients add objects. Nodes of 48 MB fail its bound on
evicted bytes, as they did before the reserve. The nodes attribute all evictions to writes.

| cluster and run | added, MB | evicted, MB | bound, MB |
| --- | --- | --- | --- |
| 24 nodes of 48 MB, `--copy-time 4s`, 40 s, without the reserve | 10 | 29, 35 | 20 |
| with it, and an average that may fall below the contents | 12 | 39, 42, 50 | 22 |
| the present design | 12 | 21, 28, 30 | 22 |
| the same, with the average passed through a reload (not adopted) | 12 | 21, 23, 31 | 22 |
| the present design, 5 minutes | 90 | 120, 126 | 123 |
| 24 nodes of 256 MB, `--copy-time 16s`, 40 s | 64 | 87 | 126 |
| 200 nodes of 64 MB, `--copy-time 32s`, 90 s | 300 | 348 | 457 |

A process that has repaired or reloaded stays about 0.7 MB larger, which is 2% of the capacity of a 48 MB node. That
explains a part of the excess. The rest was not identified. [Later runs](standard-conditions.md#excess-evictions-on-24-nodes-of-48-mb) found other causes.

## Returning the same slots

A patch gave a node that restarts empty within a minute the slots of its predecessor.
Side by side, the 40 s run above evicted 37 and 41 MB without it, and 24, 27 and 30 MB with it. A fourth run with it evicted
35 MB. In that one, the mean `capacity_bytes` fell by 1.8% and the lowest by 4.1%, and the logical bytes by 4.3%. The patch was not
adopted, because it did not reach the bound of 22 MB. The excess had [other causes](bugs/refill-evicts.md).

## The bound for first spares

A read-only pause of one rack of six for 25 minutes evicted 16.2 MB of 24 full nodes of 48 MB, all for first spares, whose
chunks needed 10.5 MB. The check's first bound, 1.3 times that, rejected the run. It was then widened by the 1% of the cache that writes
get, and a later run passed with 15.4 MB. Nothing showed that the bound was wrong, so it has been restored.

## P5 after a mass deletion

The documentation blamed tombstones for an excess of about 10 s. They are only 1% of the chunk bytes. The excess was
holes: compaction started once a second, and a request within 10 ms of the previous compaction was dropped. It now
also starts whenever the referenced chunks have shrunk by 1%. A threshold on free bytes was rejected, because a nearly
empty node under overwrites would release huge pages and fault them in again for every set.

Pss above the coded bytes, on 16 nodes of 375 MB with 80 groups and `scaled` sizes, in single runs:

| time since the last delete | 0 s | 0.5 s | 1 s | 2 s | 20 s |
| --- | --- | --- | --- | --- | --- |
| half of a full cache deleted, before | 32.7% | 10.5% | 10.5% | 7.8% | 6.2% |
| after | 6.9% | 6.9% | 6.5% | 6.6% | 5.9% |
| half of the rest deleted, before | 20.8% | 20.8% | 9.7% | 9.7% | 9.1% |
| after | 9.8% | 9.9% | 9.4% | 9.5% | 8.7% |

With 1,024 groups, each of 16 nodes is in all of them instead of the 82 of the `scaled` profile. Its heap is then 6.3 MB
instead of 4 MB, and the quarter-full cache settled at 12.2%.
