# The conditions of the checks

## Problem

Release 0.2.0 passed 100,000 seeds and 10 million real calls, and still lost 7% to 100% of a cache to faults that healed.
Seven of eight seeds and every fault check had a nearly empty cache, and repair finished in seconds. In the eighth, any
eviction explained a miss.

## Judging an eviction

| option | result |
| --- | --- |
| Trust a cause that the node attaches to its tombstone. | Not built. A wrong label would excuse itself. |
| Allow any eviction in a round with writes. | Not built. Overwrites that need no memory would excuse repair. |
| Count the bytes that clients write to a node while it is full, and the faults. | Chosen. 40% of the rounds have no writes, where the rule is exact. |

Wrong guesses while calibrating it:

- Allocated bytes are a poor measure of a 256 KiB node, whose holes take several percent. The ledger uses resident bytes.
- Nodes still evicted at 86%. The cause was the workload: a client tuned to k = 2 stored a filler in chunks of 32 KiB, for
  which a node keeps an eighth of its memory free. The threshold stayed at 7/8.
- A lower `--memory` first explained evictions only on that node, but its excess moves to the others.
- `lost_slot` first applied to every round. After other faults, slots still move when a quarantine ends.
- The chunk ledger took a restored chunk as safe. A full node may free it again, and the original is then still destroyed.
- It also forgot an exit that relied on a chunk source's duplicate, and then could not explain that source's later crash.

The chunks of a crashed node now count as reachable from its restart, not from the next convergence.

## Cost

A seed takes 0.33 to 0.5 CPU-seconds instead of 0.11, because a repair now spans minutes of heartbeats. Nodes have 256 KiB and
about 100 chunks, pages have at least 32 keys, calls get rarer during a long outage, and convergence is checked every 5 s.
Raising the repair rate after the faults would be cheaper, but would hide what happens while slots return.

The fault check's 200 nodes have 128 MB, to fit a machine of 32 GiB. Their 85% is 102 MB each. Nodes of 48 MB evict from
`--fill 87`, and lost 5 to 82 objects at `--fill 85` to a restart or to overwrites, so the integration tests used 74 until nodes kept a [reserve](heap-reserve.md).

## Results on the old logic

These ran on `c8f2a68`, which has the logic of release 0.2.0. Its 3,000 seeds omit crashes while memory is still moving, which it
did not support.

| kind of violation | seeds |
| --- | --- |
| `unjustified_eviction` | 79 |
| `lost_slot` | 78 |
| `false_miss` | 29 |
| `no_convergence` | 10 |
| `blocked_group` | 1 |

| fault check on 200 nodes | old logic | after the fixes |
| --- | --- | --- |
| 85% full, no writes, 2 of 10 racks cut off | 1,580 of 126,113 keys lost in 2 minutes | none in 4 minutes |
| full, with writes: objects evicted with 1 rack cut off, and without | 6,277 and 1,941 in 2 minutes (3.2x) | 13,610 and 11,279 in 10 minutes (1.21x) |

## What the checks found in the first fixes

| failure | frequency | cause |
| --- | --- | --- |
| A partition of the controller moved slots. | 19 of 5,600 seeds | A node was replaced before any relay had failed to reach it. |
| A restart evicted objects. | 6 of 5,600 seeds | Rebalancing evicted for slots that did not fit. |
| SIGHUP of all nodes to a program that aborts lost everything. | the first run | The local cluster killed a node's keepers when its restart failed. |
| A machine ran out of memory after 8 minutes with 60 isolated nodes. | the first run | An isolated event loop never closed its connections, and had opened 885,000 sockets. |

## Earlier results of the long checks

| check | at `1c9e342` | at `ff0712d` |
| --- | --- | --- |
| simulator, 100,000 seeds from 8,000,000 | 6 failed. | 2 failed. |
| `outage --read-only`, three racks for 20 minutes | Failed: 37 gets were unavailable, and one key missed twice just after the heal. | not run |
| `outage --fill 100`, one rack, with writes | No result: a second check exhausted the VM's memory. | 6,150 objects evicted in 5 minutes, and 5,291 without the outage (1.16x) |
| the other checks | Passed. | Passed, as far as they ran. |

## The check of `a5c478a`

A model that wrote none of the code ran it. [Testing](../docs/internals/testing.md#long-checks) has the results. Each check ran once, with the seeds of
the earlier runs, on its own 8-core VM. The seeds and `local` were each split over eight VMs, and the mutations over six. The
read-only runs at `--fill 100` were new, because the previous losses were in full caches. All of it took 103 core-hours.

| promise | evidence | not covered |
| --- | --- | --- |
| P1, P2 | Every key's history is linearizable, and every byte is verified. | At `--fill 100`, a history accepts any miss but `lost`. Only the nodes' own counts by cause and the missing bytes limit evictions. |
| P3 | No call fails in `local`, and no get reports `lost`. | |
| P4 | The simulator, and 51 refused sets and 5 refused deletes in `reload --signal`. | |
| P5 | No node's peak exceeded `--memory`: at most 125 of 128 MB. | No long check measures the 10%. `test_memory.py` does so without faults, and allows a fixed amount for each process. |
| A fault that heals costs no object. | No object is missing in any read-only run of up to 20 minutes. | On real processes, no run combines a long outage with a second fault. |
| Leases, the gateway, `memoize`, datasets and etcd | The simulator has leases. The rest have integration tests. | The recorded calls use only the C++ client and a controller with a state file. |

The long checks missed a crash of Python's `AsyncClient` on cancellation, which `2de708f` fixed.

Two changes had relaxed the fault check after it failed:

- `79819e1` accepts errors during an outage for the keys whose group has no quorum. That matches the promise, and misses, wrong values and
  errors after the heal still fail. It accepts those errors for the whole outage, although they ended after 30 s, so it would not
  detect a controller that fails to replace the members.
- The [bound for first spares](heap-reserve.md#the-bound-for-first-spares) gained 1% of the cache. The repeated run evicted 15.4 MB. The first
  bound, about 13.7 MB, would probably have rejected it too.

### Excess evictions on 24 nodes of 48 MB

The [excess](bugs/refill-evicts.md) was attributed in part to the growth of a process after a reload. Runs with a
temporary switch for each thread of the fault injector do not support that. Each added 12 to 13 MB, and the bound was about 22 MB.

| faults | MB evicted with `--rate 100` | without `--rate` |
| --- | --- | --- |
| none | 13.5, 13.6, 14.0, 15.0 | 20.0, 23.7 |
| reloads | 11.0, 12.8, 13.5 | 21.7 |
| short pauses and isolations | 13.2, 14.0, 14.4 | not run |
| one kill | 18.1, 22.7, 29.2 | 35.1 |
| all | 21.1, 21.8, 26.3, 27.4 | 39.9, 46.0, 48.4 |
| all, with the default `--copy-time` | not run | 29.5 |

After the kill, the nodes that evicted had gained 0.5 to 1 MB, which is one or two slots, and stayed at their fill limit until they had freed others.
The restarted node also reached its limit as its last slots arrived. Restricting a full node that is releasing memory to its spare bytes did not help: one kill then
cost 24.7 to 29.2 MB. Returning the former slots to the restarted node was not tried in this check.

Without `--rate`, a node had up to 0.6 MB of transient buffers, which expired within 10 s after the load. They are probably superseded chunks that
`ReaderTable` pins for readers that never request the last block.
