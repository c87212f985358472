# Listings whose cost follows the result

## Problem

A listing made one quorum call for each group: 16,384 requests for any prefix, and 65,536 with 4,096 groups. On 200 nodes that was 0.9 s of node CPU and 4.6 MB, and
`read_parquet` of a directory made about four. [docs/listing.md](../docs/listing.md) describes the result.

## Measurements

`benchmarks/listing.py`, 200 nodes, 1,024 groups and 100,000 other keys, two rounds each, on 32 shared cores at a load average of 20 to 50. The versions ran one after the other, not alternately.

| query | be5ca7b: node CPU, ms | traffic, kB | one request for each node: node CPU, ms | traffic, kB |
| --- | --- | --- | --- | --- |
| no match | 950 | 4,480 | 32 | 73 |
| 100 keys | 1,160 | 4,640 | 30 | 114 |
| 100 files, with sizes and losses | 912 | 4,580 | 33 | 130 |
| the same with Spark's 67-byte names | 856 | 4,640 | 37 | 182 |
| all 100,000 keys | 2,290 | 67,500 | 1,930 | 38,300 |
| the first 100 of those | | | 44 | 204 |
| their 20 directories | | | 171 | 317 |

Omitting the bytes that a key shares with the start and the end of the previous one then took the two rows of files to 124 and 140 kB. That run had 20,000 other keys and a load average
of 300, so its CPU times (35 and 41 ms) compare with nothing. At that load, 1,000 nodes did not form a cluster, and get latency says nothing about listings. Neither has been measured.

## Options

The numbers without a measurement are estimates.

| question | option | numbers | chosen |
| --- | --- | --- | --- |
| whom to ask | every node, for all of its groups | 1,600 copies of 100 keys, which alone use the 150 kB that a thirtieth allows | no |
| | exactly Q members of each group, on a greedy cover | 1,000 copies; about 160 of 200 nodes | yes |
| | S members, which meet every write quorum | They may all be former members of a superseded epoch | no |
| | Q + 1 members | Two paused nodes still share some of 1,024 groups, so a second round remains | no |
| epochs | one for each group in the request | 230 bytes for each node, even as varints | no |
| | a digest, and the epochs only after a mismatch | 8 bytes, and one more round trip after a change | yes |
| floors | one for each group in the reply | 1.3 kB for each node, which is more than the rest of a listing | no |
| | the highest one, and a quorum call if it matters | 21 bytes; 6 such calls in 94,660 simulated listings under faults | yes |
| search on a node | one for each group | About 30% of a node's profile; the kernel has 39% | yes |
| | one ordered index for each node | Saves at most that 30%, but costs memory for each row, and must follow relocations and crashes | not built |
| | an index for each directory | A few nodes for each listing, but each write would update a second group, which clients of 0.3.1 do not | not built |
| confirming a listing for the file system | list twice | 2 listings | only after an overlap |
| | compare creation times with the start | A writer's clock would decide an answer | no |
| | the time of a group's last change | At 3,000 sets a second, some of 100 groups always has one | no |
| | the time of each recent record, on its node | At most 800 hashes for each node | yes |

## What remains

- The cost is still linear in the nodes, and a request costs one of them about 0.2 ms with cold caches. CPU is 23 to 39 times lower, so the target of 30 is met only for some rows.
- A cover of 1,000 nodes exceeds the 512 connections of `ulimit -n 1024`. Asking the open connections first should leave about 300 new ones for each listing. Only relays or a directory index would remove those.
- A delimiter costs a search for each common prefix in each group, so it saves little for directories with fewer files than there are groups. This is where an index for each node would gain most.

## Wrong guesses

- A common prefix seemed to need any one value from each node. But the client can verify a value only if every member reports the same key, so it must be the lowest.
- `has_more` used to count as evidence for a loss marker. With small pages it would have let one outdated marker fail a dataset. A member that has the lost key's name now counts on that key's page.
- The simulator's first three failures were in the check: a coordinator stores the tombstone of a lost stripe one round before it sends it, and a listing already sees it.
- No test at first needed the rule that keys after a node's first value are unknown. It takes two sets of members that have missed different deletes.

## One straggler detector and one fan-out

Record reads, block transfers and uploads now share `StragglerDetector`, and they, `QuorumCall` and `LeaseRound` share `GroupFanOut` where they address a group. Each caller still computes its own deadline, because
the evidence differs: a majority of replies, a reply to a later request, or the median part. So the change removes duplicates but hardly any lines. A lease round now ignores replies after its operation has ended.
Without that, 300 simulator seeds give identical counters. With it, hedges go from 1,385 to 1,387, and spares from 6,032 to 6,031.

## A filter of directories

With 4,096 groups, a listing of 100 files cost 200 nodes 78 and 84 ms instead of 25, and one without a match 51. The profile had 20% in the search of each group's rows, 10% in finding the group, 10% in its epoch and 10% in its floor:
four chains of cache misses for each of 41,000 pairs of node and group.

| option | memory | assessment |
| --- | --- | --- |
| One ordered index for each node | about 10 bytes for each row | Must follow relocations and crashes |
| Exact counts for each directory and group | about 30 bytes for each row, if directories are small | |
| A Bloom filter for each group | 2 bytes for each row | Still a cache miss for each group |
| **One Bloom filter of (directory, group), with a directory's bits in three cache lines** | 2 to 16 bytes for each row, from the first listing on | Three cache misses for all groups. Removed keys stay, so a full filter is rebuilt in slices |

A skipped group reports the node's highest floor, which the client already treated as an upper bound. The table of groups keeps each epoch's hash. The client collects a group's replies only if it has keys or a reset.

Single runs on 8 reserved cores, with 200 nodes, 4,096 groups and 20,000 other keys. The idle cluster's CPU time is subtracted, which makes them noisy.

| query | node CPU before, ms | after | client CPU before, ms | after |
| --- | --- | --- | --- | --- |
| 100 files | 78, 84 | 38, 16 | 8.4, 10.3 | 7.7, 6.6 |
| no match | 51 | 10 | 7.8 | 5.9 |

On 1,000 nodes with 4,096 groups, at a load average of 105, 100 files cost 68, 81, 71 and 95 ms, and 460 to 500 kB. Release 0.3.1 needed 3,500 ms and 19,000 kB there in an earlier run, so that is about 45 and 40 times less.
Against 0.3.1 with 1,024 groups it remains 14 and 10 times.

**What stands in the way.** Every group needs 10 of its 16 members, so any cover has at least 625 of 1,000 nodes, and ours has about three quarters. A thirtieth of 1,070 ms leaves each of the 625 57 us, and a request without a match costs 60 us on 200 nodes.
A thirtieth of the traffic leaves each 255 bytes, of which three TCP headers take 156 and the copies of the keys 80. So no cover can meet that target.

| way around the fan-out | why it was not built |
| --- | --- |
| An index that only names a directory's keys | Verifying 100 keys asks 1,000 members, which is again most nodes |
| An index with the records | Evictions, expiry, checkpoints, lost keys and resets would each have to reach a second group before they take effect, and so would the writes of 0.3.1's clients |
| A stored listing that the next write invalidates | Helps only repeated listings, and one missed invalidation omits a file forever |
| Relays that combine the listings of many clients | Bounds each node's wakeups, but puts a process that can pause on the path, and leaves a single listing as it is |

**Gets beside listings.** On 200 nodes, 1,000 listings a second send each node 800 requests, of about 200 groups and 6 keys. `listing.py --nodes 16 --groups 256 --files 6` gives a node the same work. Each request then costs 50 us, so they take
4 to 5% of a node's thread. With those nodes and all clients on 8 cores, the get p99 rose from 6.2 to 9.8 ms, and at 1,000 gets a second from about 3 to 5 and 8.
A control sent the listings to a second cluster on the same cores, which raised the p99 as much: 13, 9, 8 and 110 ms, against 6, 7, 15 and 10 for the same cluster and 12, 5, 4 and 9 without listings. So these runs measure the wait for a core. Whether it stays within 10% on separate machines is not measured.

The simulator's keys have no slash, so a scratch build also took `-` and `1` for separators. 300 seeds with 139,564 listings and 3,650 builds of a filter passed.

**A listing that began before it had a map.** `simulate run --listings --seed 138` found a settled listing with a later write. Its clock started with its first request. It now starts with the call.

## On an idle machine

Three alternating runs, with 20,000 other keys and 1,024 groups. Each cell has the node CPU time of one listing of 100 files, in ms.

| nodes | 0.3.1 | `bf85a65` |
| --- | --- | --- |
| 200 | 709, 792, 769 | 25.0, 24.3, 24.9 |
| 1,000 | 1,010, 1,070, 1,070 | 73.0, 76.6, 75.1 |
| 1,000 at `ulimit -n 1024` | not run | 116, 98.5, 112, with 220 to 224 new connections |

On 200 nodes, 627, 735 and 719 listings a second raised the get p99 from 1.76, 1.65 and 1.99 ms to 17.7, 13.6 and 13.1. The cost follows the number of nodes
and not the result, so one request to each node is still too much. An index for each directory is the remaining option.
