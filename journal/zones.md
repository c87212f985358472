# Surviving the loss of a zone

With 16 slots in three zones, a stripe of 10+3 chunks has about 4.3 in each, so losing a zone made 79% of the objects unreadable, and nothing warned.

## The bound

An object survives the loss of any of Z zones only if the others hold k chunks, so its coded size is at least Z/(Z-1): 1.5x, 1.33x and 1.25x for 3, 4 and 5 zones.
Three and four zones are at that bound, and five keep the 1.3x of k = 10. At the bound, a stripe has no spare chunk during the outage. A code that survives a zone
and one more node at once needs 15 chunks for k = 9 (1.67x), or 12 for k = 7 (1.71x).

## The shape for three zones

All figures in this table are calculated.

| option | spares in a zone | node failures | a set during the outage | a value with k = 4 | verdict |
| --- | --- | --- | --- | --- | --- |
| N = 15, k = 10, m = 5 | 0 | 5 | k = 5, 2x | 2.25x | Every pause delays sets. Its one merit is that the permutation stays. |
| N = 15, k = 8, m = 4 | 1 | 4 | k = 6, 1.67x for the object's life, on all 10 members | 2x | The first plan. |
| N = 16, k = 6, m = 3 | 2 or 3 | 3 | k = 6 | 1.75x | The zone with 6 slots leaves exactly Q = 10. |
| **N = 15, k = 6, m = 3** | 2 | 3 | k = 6, 1.5x, with one member to spare | 1.75x | Chosen. |

Keeping m = 3 also means that formation needs no new default, and that a running cluster can be converted, since m is fixed. It gives up the fourth node failure, which `--parity 4` buys back at the same 1.5x.
The quorum rules are unchanged (N = 15 always had Q = 9), so the models in `spec/` are too.

## Where the zones are recorded

| option | result |
| --- | --- |
| slot i belongs to zone i mod Z | Needs no new field in a group. But 15 nodes that lose one need N = 14 with the short zone last, which renumbers the slots, and four uneven zones do not fit at all. Not built. |
| look each member up in the node list | The list is not versioned with the epoch. Two coordinators with different orders could free each other's copy of a chunk. Not built. |
| **four bits for each slot in the member set** | 10 bytes for each group. The order is fixed in an epoch, a conversion is an ordinary reconfiguration, and a controller without its store learns the setting from the groups. |

The permutation defers the members beyond a zone's first m, and does not interleave the zones. With five or more zones it is then unchanged, so a slot that goes to another zone moves only its own chunks.

A client of 0.3.1 would write 13 chunks in the old order. The flag in the quorum byte makes the configuration invalid for it, so it never learns an epoch in which to write, whichever
daemon it asks. Serving it a map without zones would have kept its reads working, but every error reply carries a configuration too.

## A zone that is down

Replacing its slots would give the other zones half as much again to hold. It keeps them until `--dead-timeout`, by which time writes have replaced most of the cache anyway. The
price is that no checkpoint completes. The first node to return would have inherited a slot in every group, so a node of such a zone gets only its share.

Repair could restore all three missing chunks on the four spares that remain. It restores one, which takes a sixth more memory from the other zones instead of a half.

Evictions in 30 simulated minutes, on 18 full nodes whose writes replace the contents in 45 minutes (one run each):

| outage | evicted by its end | evicted in 30 minutes | over no outage | objects depend on a zone after the heal for |
| --- | --- | --- | --- | --- |
| none | | 442 | | |
| 1 minute | 39 | 442 | 1.00x | under 1 minute |
| 5 minutes | 170 | 447 | 1.01x | under 1 minute |
| 20 minutes | 454 | 458 | 1.04x | under 3 minutes |

Without writes, a 10-minute outage evicts nothing (`FullZoneTest`). With writes, repair evicts early: on 24 full processes, two outages of 30 s evicted 581 cold objects of about 8,700 for repair and 165 for writes.

## A zone and paused nodes

48 nodes on 8 cores, 600 gets/s, 1% of the nodes paused for 0.5 s at a time, and a zone cut off (`benchmarks/zones.py isolate --nodes 48 --logical-mb 200 --rate 600 --seconds 42 --paused-fraction 0.01`, one run):
all 25,423 gets hit and all 3,092 sets were saved. For 19 s, the p99 of most seconds was the pause, 180 to 490 ms. Once each stripe had its spare chunk, it was 2 to 5 ms again. The bound
above is what stands in the way. For 12 TB on 200 nodes, reading every object once at 375 MB/s on 133 nodes takes 4 minutes (calculated), with the objects in use first.

## Conversion

24 full simulated nodes under writes had moved all slots 8 minutes after `enable-zones`. Of the about 880 stripes of 13 chunks, 194 were left after 30 minutes and 78 after 50, because eviction samples and
so keeps some old objects. Re-encoding them would need a writer on the nodes, and a new record for the same version. It is not built; `status` counts them.

## Four and five zones, and conversion, on real processes

These ran at `2680b97e` on a machine with a load of 60 to 290 on 32 cores, once each, so their latencies mean nothing and are omitted.

`benchmarks/zones.py isolate kill --zones Z --nodes 40 --logical-mb 300 --rate 600 --seconds 27`: in each of the four runs, all 16,393 gets hit and all 1,994 sets were saved, and so did those with a second zone killed.

| zones | until another zone may fail: after a heal | after an empty restart |
| --- | --- | --- |
| 4 | 18 s | 13 s |
| 5 | 0.4 s, because the sets of the outage keep the limit with k = 9 | 7 s |

`fault_check zone --nodes 40 --racks 20 --copy-time 30s --fill 100 --calls 0 --rate 300 --duration 30s` found no failed call, stale answer or unexplained miss in any run. Four runs failed its rule for evictions:

| nodes | fault | result |
| --- | --- | --- |
| 128 MB, `--groups 200` (80 for each node, as in the standard conditions) | 4 zones, 5 zones | Both pass. |
| 64 MB, 1,024 groups (400 for each node) | 4 zones, 5 zones, with `--kill` | Both pass. |
| the same | 3, 4, 5 zones | 1, 51 and 20 of about 12,000 objects were evicted for `process_memory`. |
| the same, without zones | `outage --failed-racks 5` | 20 were, so zones are not the cause. |

Such a node's [heap reserve](heap-reserve.md) is 2 MiB, and it is in five times as many groups as a node of the standard conditions. What grew was not profiled.

`enable-zones` on a full cluster under load, with values of 1 to 64 MB, was part of the [upgrade check](release-0.4.0.md#upgrade), and caused no miss or error:

| zones, nodes | until `status --wait` returned | objects that then depended on a zone |
| --- | --- | --- |
| 3, 18 (two runs) | 43 s, 101 s | 198 of 480; 187 of 583 |
| 4, 16 | 45 s | 156 of 526 |
| 5, 20 | 26 s | none |

The script that had shown the problem pauses racks and zones of 90 nodes in 9 racks, and gets 2,000 objects. Unchanged, it gives no node a zone. A copy added `--zone`:

| paused | hits without `--zone` | with it |
| --- | --- | --- |
| one rack | 2,000, and then 1,997 at a load of 200, with three gets beyond their timeout of 2 s | 2,000 |
| two racks in different zones, which is more than the cluster survives | 1,467 | 1,922 |
| one zone | 420, and 30 of 300 sets were refused | 2,000, and all sets were saved |
| after each resumption | 2,000 | 2,000 |

## A duplicate hid a dependence

`test_no_call_fails_while_one_zone_after_another_is_lost[isolate]` failed in 2 of about 75 runs on a busy machine: one or two old objects missed as `lost` in the second outage. They were intact afterwards.
The client's survey showed 2 chunks in the zone that had returned, and 3 in the third, which leaves 4 in the lost one. This sequence produces that layout:

1. A set finds two members slow, and puts their chunks on spares in each other's zones. Each zone has 3.
2. While zone 0 is away, repair rebuilds its spare's chunk in position, in zone 1, which then has 4.
3. After the heal, the old copy in zone 0 makes the stripe look independent. `status` says so, and the coordinator sees no reason for an early round.
4. The round frees that copy as a duplicate. The stripe depends on zone 1 until the other chunk has moved.

A survey now judges a stripe without its duplicates, and a duplicate that the stripe needs stays until the planned moves have ended. The order in which copies survive is unchanged, since two coordinators rely on it.
With longer outages, the simulator had shown the false report in 4 of 1,000 seeds. It showed none in 600 afterwards, and the test's command passed 102 of 102 runs at a load of 70 to 200.
Random pauses during the initial sets were meant to raise the failure rate, but reproduced nothing in 21 runs without the fix.

I first blamed the reuse of the last survey. That is [another defect](bugs/zone-tolerance-after-short-outage.md), but it concerns only objects that are set during the outage.

## Wrong guesses

- I expected a fixed N for each zone count. One node in a fourth zone would then have had a slot in every group. The policy compares the usable memory of each N and limit.
- The policy could lower N below the width of stored stripes while more nodes existed, and a chunk source was then never released. One simulator seed of 3,300 found it. Stored stripes now bound N.
- `status` reused a group's last healthy survey if the epoch was unchanged. A zone's outage changes no epoch, so it would have reported tolerance for the sets of a short outage. A group with misplaced chunks is now surveyed again.
