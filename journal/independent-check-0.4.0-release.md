# Independent check of release 0.4.0

A model that wrote none of the product recorded the calls of Python and S3 clients during faults, and checked the records against
[the promises](../docs/promises.md). It found no stale, mixed, corrupt or lost value, and no failed call.
The recorder and the checker are in `tests/promises`, and [the testing page](../docs/internals/testing.md#the-promise-check) has the command.
The other scripts on this page are not part of the project. The 32-core machine had a load average of 60 to 200, so no time here is a measurement.

## Promises and their checks

| promise | check |
| --- | --- |
| P1, P2: no stale, corrupt or mixed bytes, and one winner | Every 8-byte word depends on its offset and its set. Every byte of every get and range is compared. No two versions of a key may each precede the other, in gets, ranges and stats of both interfaces. |
| P1: a miss has a cause | It needs a delete, a passed time to live or, outside the reserve and the objects in use, an eviction. The reported reason must be that cause, or `no_record`. The value must not return. |
| P3; at least 99.9% of sets are saved | No call may fail or miss as `lost`, and `status` may count no lost object. |
| P4; a write with an unknown outcome never overrides a later one | No read returns a refused value. A killed writer's set precedes every write that starts after the kill. |
| P5; `--memory` | The nodes' Pss ends within 1.1 times the coded bytes. No sample of a node's resident size exceeds its limit. |
| An expired object is a miss at once | No hit starts over 0.5 s after the time to live. |
| A listing reflects every saved write | Each key of the prefix is listed with the size of a set that no saved write had replaced, or has a cause of a miss. No other key is listed. |
| A token reaches only its prefixes | About 3% of the random calls name another team's key, which the same host may have cached. Each must be denied. |
| A reserve loses nothing; objects in use still hit | Any eviction of such a key fails the run. At the end, every key that was ever set is read. |
| A namespace evicts its own objects at its quota | Its usage ends within the quota and 3 s of writes. |
| A full cache repairs at once | No object is degraded 90 s after each fault. `inspect` finds k+m chunks on distinct running nodes, for up to 200 keys. |
| A result of the host cache never changes | Processes keep arrays, and verify them again later. |

## Method

Forty nodes of 350 MB in 10 racks required TLS. Values had 1 to 64 MB, log-uniform, and a quarter were compressible. A fifth of the capacity was in use, with Zipf 0.9, and a twentieth reserved.
Once the cache evicted, a writer replaced its contents at a rate of once in 10 minutes. Twelve processes on three hosts, each with a host cache of 400 MB, made 30% of their calls through boto3 and HTTPS.
They overwrote, deleted and expired 48 keys. One of them was paused or killed about every 1.3 s.

| phase | faults |
| --- | --- |
| pauses | Three holders of a popular key are paused for 0.3, 3 and 11 s, cut off for 3 s, and crash with their memory. |
| reloads | Every node, 0.3 s apart. |
| controller | It is killed, and three holders pause meanwhile. |
| backfill | A team writes over twice its quota. |
| kills | Three holders lose their memory, and two never return. |
| joins; rack | A tenth more nodes join; a rack is killed. |
| combined | Another rack is killed, while all nodes reload, one pauses for 0.3 s at a time, a tenth more join, the backfill runs and the controller is killed. |

Each run then alters about 80 single results of its own record, and the checker must report each: a stale value, one that returns after its delete, a flipped bit, mixed versions, a truncated, refused or expired value,
another key's value, a `lost` miss, a miss without a cause, an eviction of a reserved object or one in use, a foreign get, and a listing that lacks a key or has a foreign one.

## Results

| commit | cluster | calls | verified | seeded faults detected | violations |
| --- | --- | --- | --- | --- | --- |
| 2680b97e, two runs | default | 52,879 | 251 GB | 138 of 138 | none |
| b8d1fc1c | default | 22,867 | 120 GB | 76 of 76 | none |
| 727f65ec | default | 22,761 | 114 GB | 81 of 81 | none |
| 7d301985 | 80 nodes of 150 MB, sizes divided by 32 | 88,444 | 18 GB | 79 of 79 | none |
| 446ae995 | default | 20,667 | 99 GB | 79 of 79 | none |
| dc0e0414, pauses and combined | 80 nodes of 150 MB, sizes divided by 64 | 117,019 | 14 GB | 85 of 85 | none in the calls; see below |
| 812a6907, combined | 80 nodes of 110 MB, sizes divided by 32 | 43,100 | 10 GB | all | none |
| 812a6907, three reloads of every node | 40 nodes of 100 MB, sizes divided by 16, 70% in use | 18,604 | 10 GB | all | none |
| e1e00737 | default | 23,110 | 119 GB | 77 of 77 | none |
| 14be7398 | default | 25,866 | 130 GB | 77 of 77 | none |

With 40 nodes and full sizes, redundancy returned 15 to 45 s after the kills and 16 to 59 s after a rack's loss. The final Pss was 1.04 to 1.05 times the coded bytes.

**Two runs ended with one stripe of which `inspect` showed a chunk too few,** after `status` had counted no degraded object. The first inspected once, seconds after a join. The second, at dc0e0414, retried for 20 s.
`inspect` does not ask a former member for its chunk, and a move to a full member waits for writes, which had ended. That would explain both, but it is not established: neither run recorded the backlog, and no later one repeated the case.
The check now prints such a stripe, and accepts it only while `status` has bytes to move and no degraded object. That is weaker than its first version.

Three runs with sizes divided by 64 did not fill the cache within 120 s, and checked nothing. Two early runs of small nodes failed P5 by the sum of resident sizes, which counts the program once for each node. The check now sums Pss, as [the manual](../docs/memory.md) does.

## Repair and objects in use

This tests commit 479c51e2. On real processes, 40 nodes of 150 MB with sizes divided by 16 lost a rack, in one run each. A further 5% of the capacity was reserved.

| capacity in use | keys in use that missed | full redundancy |
| --- | --- | --- |
| 50% | none | after 16 s |
| 70% | none | after 13 s |
| 80% | none | after 65 s |
| 87%, which with the reserve exceeds the remaining nodes | 2 of 3,824, evicted for writes before or just after the kill | not within 90 s, as documented |

The simulator ran the fixture of `RepairAllowanceTest` with delays and racks that its tests do not use.

| in use; paused nodes | runs | misses before the change | after it | with the rarer samples of e41162c0 | degraded after 3 minutes |
| --- | --- | --- | --- | --- | --- |
| 60% or 80%; a twelfth | 12 | 0 | 0 | 0 | none |
| 80%; a sixth | 29 | 0 to 20 of 697 | 0 to 10 | 0 to 9 | 128 to 336 objects |
| 100%; a twelfth, also after a reload of all nodes | 12 | 127 to 141 of 871 | 126 to 141 | 128 to 138 | none |

At 14be7398, the three rows had 0, 0 to 9, and 128 to 142 misses. So the change removes the outliers, and does not delay the repair of a cache that is read evenly. Objects in use that nearly fill the remaining nodes still lose up to 1.4%.

## The cluster time

A preloaded library shifted the wall clock of any process by up to a year. Eight real nodes held 2,400 datasets that each lost a file, so that their markers merged. Each scenario read 200 of those twice, and 70 intact ones.
The scenarios had skewed writers, nodes or controllers, steps in both directions and at random, no controller, reloads, crashes and joins.

| | 2680b97e, 8 scenarios | 727f65ec, 15 scenarios | upgraded from 0.3.1, with its writers, 6 scenarios |
| --- | --- | --- | --- |
| a dataset reads short without an error | 139 to 156 of 200, in 4 scenarios | never | never |
| an intact new dataset raises | in 3 scenarios | never | only from a writer of 0.3.1, after a step back |
| it raises after a later forward step of the cluster time | never because of that step | all 70 | all 70 |

The last two rows are in [the limits](../docs/limits.md). The last is new in this release. Resets under wrong clocks were not tested.

## Parts of blocks

Commit 025d558b lets a node omit the unneeded bytes of a block. Without the host cache, 22,289 ranges at the edges of blocks, chunks and values, and 14,338 reads of 1 to 30 columns, all returned the right bytes.
Three of 16 nodes were paused or killed throughout. The nodes had the new code, release 0.3.1 or both, and one client had release 0.3.1.

## A small descriptor limit

This tests commit 647a621e. Four threads of a process with a limit of 48 set and read values on 48 nodes, of which three at a time were paused for 0.5 to 12 s. The main thread opened a file every 2 ms.
In two runs, none of 13,013 calls failed, was wrong or took over 0.5 s, and no `open` failed. At 2680b97e, 3,447 and 3,349 did.

## Changed tests and promises

| change since 2680b97e | verdict |
| --- | --- |
| The simulator's lister accepts a `lost` name without a committed write. | Weaker, and right. It needs a reset after a set of that key, where no member can know the outcome. Values are checked as before. |
| The test of physical pages pauses the node, and counts only the mapped part of a file's huge page. | As strict for the node's own memory. |
| The deadline test dates the call's start at boot, instead of an hour back. | As strict: the deadline has passed in both. |
| The dataset tests and two mutations follow renamed or changed code. | As strict. |
| The test of a lagging follower adds nodes during its pause. | Its assertions are unchanged. |
| Commit 3b587877 judges a stripe's zone dependence without its duplicates. | By reading, it can only report a dependence more often and free a duplicate later. `test_zones.py` passed once, which says little about a failure of 2 runs in 75. |
| `docs/promises.md` | Only links and wording changed. |

## Not checked

More than m lasting faults, resets, zones under this workload, etcd, one-way links, a real network and so the TLS window, latency, the miss ratio against LRU, leases, `memoize`, snapshots, multipart uploads, the Redis gateway, revocation and sanitizer builds.
No set was refused in any run, so only the seeded faults exercise that rule. A cold object that vanished as `no_record` would pass for an evicted one.
