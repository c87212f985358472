# Remembering why a key misses

## Problem

A checkpoint drops a tombstone 9 to 17 s after its write, and the reason for the miss then became `no_record`. An analyst asks minutes later. The tombstone never had the cause of an eviction, although
"your quota" and "the cache is full" need different responses.

## Options

The capacities are computed, not measured.

| option | bytes in the cluster for one removal | why not |
| --- | --- | --- |
| Keep tombstones for 10 minutes | 16 x (key + 40), without a bound | Listings and checkpoints pay for each one. |
| Use the `LossTable` of datasets | 16 x the key and its entry | It has no deletes and no cause. Members copy it from each other without versions, so it can name an outdated loss. |
| A ring of hashes on each member | 16 x 16 | A lookup scans the ring. |
| The same ring on three members only | 3 x 16 | Wrong. Positions change with the slot count, so a member can keep `evicted` and not record the later delete. |
| **A set-associative table: every member removes, few add** | 3.8 x 13.5 | Chosen. |

Every record that a member stores removes the key's entry, which costs one hash and one bucket of 256 bytes. The first three members of the permutation, and the evicting one, then add a new entry. So an entry
always describes the member's latest record, whatever its position was. Discarding a group's records changes the seed of the group's hashes, which invalidates its entries in constant time.

The entry travels in the reply to every read that finds no value. A separate request for `inspect` would have left gets, statistics and metrics with `no_record`.

## Why the reason is never outdated

A member may have missed later writes. The client therefore uses only the replies that have the record which the quorum selected. For `no_record` that is the floor, and a checkpoint raises a floor only after every member has stored
every record up to it. The cost is a moment during each checkpoint in which the floors differ, and the reason may be unknown. Two keys are confused only if their 64-bit hashes are equal.

The random simulator checks each remembered reason against the saved writes: 6,753 reasons in 150 seeds, and no violation.

## Saying "no longer known"

Each bucket keeps the time of the last entry that it displaced, and each group the time since which the node has had its slot. The later one bounds how far back the absence of an entry proves anything.

## Size

The table is resident from the start. Allocating it at the first removal would take up to 4 MiB from the heap reserve at the moment at which the node has just become full.
A reload does not hand it over, so a rolling reload of all nodes forgets every reason.
