# Quotas and reserves

## Problem

After a backfill that stated a high `recompute_cost`, another team kept 0 of 60 objects in use. A quota needs the usage of a prefix in the whole cluster, which
no node has. Writes can replace a small quota several times between two heartbeats, and any excess is visible to many nodes at once.

## What is counted

Stored bytes before coding, because that is the unit in which teams know their data. Coded bytes would change with k, and a reserve of the size of a dataset would not hold it.
An object counts at least 2 KiB, since its 16 records take about 1.6 kB.

Nodes count records, not chunks. A member has every record of its groups, so its count does not move with repair, substitutes or a lower k.

## Knowing the usage

Only the last option was built.

| option | against |
| --- | --- |
| Each node enforces its share of the quota | A share of a small quota is less than one object. Every object is on 16 nodes, so the node with the largest error decides. |
| The sum of the heartbeats alone | It is 1 to 2 s old, which was several quotas in the runs below. Nothing works without a controller. |
| The sum of each node's latest report, plus the node's changes since its own | The reports have different ages, so after a burst of evictions a node counts the same excess again. |
| A sum for one instant, plus the node's changes since that instant, scaled to all groups | Has a random error on more than 16 nodes. |

The node knows that error: with a fraction f of the groups, its variance is (1 - f) / f^2 times the sum of the squared sizes of the changes.

## Who evicts

If each node that saw an excess evicted it, a namespace would lose 16 objects or more for each one too many. So the first member of a key evicts for that key's set, and once a second each
node evicts its share of what remains, rounded to whole objects at random.

`benchmarks/quotas.py --nodes 32 --memory 192MB --scale-divisor 4`, with a quota of about 300 objects. Usage is relative to the quota. The machine had other jobs, so the rates differ.

| a set evicts if | backfill | highest usage | lowest in the second half |
| --- | --- | --- | --- |
| the estimate less two deviations exceeds the quota; the plain estimate once a sum has reached 90% | 3.2 GB/s | 1.14 | 0.96 |
| the same, but the plain estimate also for 1 s after any eviction in the namespace | 1.6, 2.3, 3.0 GB/s | 1.02, 0.99, 1.01 | 0.94, 0.94, 0.93 |
| the same, and a first victim is rounded up only if f = 1, instead of with a probability of at least f (built) | 0.22, 0.22 GB/s | 1.04, 1.03 | 0.99, 0.99 |

The second row also took the simulator's peak without a controller from 1.12 and 1.15 to 1.04 and 1.02, on 24 and 64 nodes. With 16 nodes it was 0.99 to 1.004 at 2.3 GB/s.
The runs of the third row were too slow to show what that change gains by itself.

## Choosing the namespace

Candidates are compared by expected hits for their size, without the cost. Within a namespace those values are then permuted into the order by cost, so one ranking serves both steps, and a
cluster without namespaces runs the same selection as before. Dividing each cost by its namespace's mean was rejected: a writer could lower its own mean with cheap values.

**Wrong guess:** that the permutation suffices. Another node's candidates arrive in notices of a few keys, so an expensive object was often the only one of its namespace. A victim with
fewer than 16 competitors is now compared with a sample of its namespace. Part of a namespace's expensive objects that outlived cheaper writes, in the simulator:

| nodes | 16 | 24 | 64 |
| --- | --- | --- | --- |
| without namespaces | 100% | 100% | 99% |
| permutation only | 95% | 73% | 48% |
| with the further sample | 98% | 100% | 99% |

## Reserves

A node evicts only what lies above the reserve by three deviations, and at most its share of a third of that surplus in each second.

**Wrong guess:** that the sum is exact. While a rack is silent, the groups have different numbers of reporters, and so different weights. A namespace of exactly its reserve lost 1 of 458 objects
on 24 nodes. The deviation now allows for a quarter of the nodes being absent, so a namespace may keep about 0.4 x sqrt(n) objects beyond its reserve.

Reserves are scaled by what they use, not by what they state, so unused ones cost nothing. They may take 7/8 of the capacity, because uploads may take the other eighth. Without the controller's factor,
the fallback of each node would still end every stall, but the other namespaces would keep nothing.

## Side effects

An eviction used to mean that the cache is full, which lets repair evict. One for a quota must not, and its tombstone is the same. A node therefore ignores the evictions of a namespace with a quota
while it has spare memory, and subtracts those near the quota from the growth that [repair's allowance](repair-allowance.md) measures.

## Cost

`zipf-with-scans` of `benchmarks/memory.py` after four and a half capacities of sets, on 7 nodes of 96 MB with `--scale-divisor 16`. The three clusters ran at the same time, twice, at a load average above 200.
The CPU times are therefore far above those of an idle machine, and too noisy to show a difference below 20%.

| | misses of 15,540 gets (LRU: 5,541) | CPU time of the nodes' loops for a set, in ms |
| --- | --- | --- |
| release 0.3.1 | 3,842, 3,844 | 4.7, 4.9 |
| with this change, without namespaces | 3,788, 3,758 | 5.2, 4.2 |
| with 10 namespaces, of which one has all keys | 3,795, 3,843 | 5.0, 5.0 |

## The latency of other teams

The first `benchmarks/quotas.py` ran on loopback, on an overloaded machine, and had no timed reader. With 32 nodes of 192 MB and a backfill of 0.22 GB/s, its two seeds had a highest usage of 1.039 and 1.034, and
0.986 and 0.993 as the lowest in the second half. All 295 and 296 reserved objects hit, as did all 125 and 119 in use, and no set failed.

The script now runs on links, as [the rows `host-backfill-*`](../docs/namespaces.md#measurements). The product was commit `2680b97e`. Each of three reader hosts has 8 Python processes, and each backfill host 8 writers. The readers' schedule runs twice in one
cluster, so both periods have the same gets. Nodes have 256 MB with one backfill host and 375 MB with two. Cells give seeds 1, 2 and 3, and times are in ms.

| | one host | two hosts |
| --- | --- | --- |
| gets in each period | 12,654, 12,789, 12,708 | 10,504, 10,476, 10,405 |
| backfill, GB/s | 0.84, 0.84, 0.81 | 1.59, 1.39, 1.53 |
| p50 alone | 4.78, 4.85, 5.76 | 4.94, 4.82, 5.03 |
| p50 during the backfill | 5.11, 5.02, 5.80 | 5.85, 8.50, 6.30 |
| p99 alone | 35.5, 35.9, 38.8 | 37.6, 34.8, 34.0 |
| p99 during the backfill | 34.8, 36.4, 41.9 | 41.3, 231, 43.1 |
| p99 up to 4 MiB alone | 9.48, 9.41, 12.0 | 9.41, 9.19, 10.1 |
| the same during the backfill | 10.3, 9.75, 14.5 | 11.7, 42.4, 14.0 |
| idle share of the 32 cores: alone; during the backfill | 78%; 57% | 77%; 36% |
| time that the cores waited for the hypervisor, s | 1.1, 1.0, 16.9 | 2.1, 68.6, 2.3 |
| highest usage | 1.072, 1.047, 1.047 | 1.040, 1.060, 1.049 |
| lowest usage in the second half | 0.952, 0.955, 0.947 | 0.969, 0.988, 0.980 |
| reserved objects, all of which hit | 402, 389, 396 | 572, 572, 590 |

- **One host meets the target of 1.2, and two miss it.** The nodes' links are not the limit: each carries 0.5 Gbit/s of uploads and 0.4 of replies. The probable cause is the shared machine. With two hosts, two thirds of its cores are busy, and the
  p50 rises as much as the p99, so all gets are slower and none waits for an eviction. Separate machines would settle it, and were not tried.
- **The usage errs in both directions,** by about 5%. That is 20 objects of a quota that the backfill replaces every 2 s, while [each node's estimate](../docs/namespaces.md#accuracy) errs by about 35. The error in objects follows the rate of writes
  and not the quota, so a quota of thousands of objects should be within 1%. Evicting 3% earlier would meet the bound here, but take objects from every namespace that is within its quota, so the rule was not changed.
