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

## Wrong guesses

- I expected a fixed N for each zone count. One node in a fourth zone would then have had a slot in every group. The policy compares the usable memory of each N and limit.
- The policy could lower N below the width of stored stripes while more nodes existed, and a chunk source was then never released. One simulator seed of 3,300 found it. Stored stripes now bound N.
- `status` reused a group's last healthy survey if the epoch was unchanged. A zone's outage changes no epoch, so it would have reported tolerance for the sets of a short outage. A group with misplaced chunks is now surveyed again.
