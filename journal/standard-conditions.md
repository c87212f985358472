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
