# Which misses the checks accept

## Problem

Release 0.1.0 passed 120,000 seeds and 12 million real calls, and then lost 35% of its objects in a healed
75 s partition. The checks had been written from `docs/promises.md`, which had been fitted to the code:

| the simulator accepted | so it could not see |
| --- | --- |
| any loss after more than m holders had been paused or cut off at any time in the round | a timeout that discards intact chunks |
| any miss once a partition had occurred, since every node then counted as failed | a client that takes its own timeouts for failed holders |
| any reset without a live quorum | a reset although S members have the records |

It also lacked the faults: no outage outlasted 6 s, links never failed fast or had a rate, and no node got
SIGTERM. The fault check never exceeded m failures, and set a key again after each miss.

## Options

| source of truth | verdict |
| --- | --- |
| the chunks that nodes hold at the time of the miss | Circular: a product that frees the chunks first justifies its own miss. |
| every chunk that a fault has touched in the round | The old rule. Chunks that repair has restored still count. |
| no node ever frees the last copy of a live chunk | Stricter than the promise: a shrunken group has no room for a wide stripe. |
| a ledger that only faults add to, and that repair removes from | Chosen. |

The ledger keeps an entry while only a duplicate from before the fault exists, because repair may already have
told its holder to free it. A get's `lost` is judged from snapshots at the start and the end of that call.
A graceful exit adds no entry if it takes a stripe below k chunks, unless another node crashed after the signal.

## Results on the released logic

Seeds 1 to 5,000 of the first version of these rules. 482 failed; the same logic passed 600 of 600 under the old rules.

| kind | seeds | cause |
| --- | --- | --- |
| `discarded_group` | 230 | resets with S surviving members; SIGTERM of many nodes |
| `discarded_object` | 114 | silence taken for death; SIGTERM of many nodes |
| `false_miss` | 80 | a client's own timeouts and connection errors |
| `reset_of_quorum` | 36 | an old store during a partition |
| `wrong_answer` | 18 | the same, in all 18 |
| `failed_get`, `failed_write` | 4 | SIGTERM of many nodes (3); overwrites starved the get of a congested client (1) |

On real processes of 0.1.0 with 1,000 keys, `fault_check outage --duration 70s` (32 nodes, 8 racks) found
43 keys with an unexplained miss, and `fault_check stop` (16 nodes) found 303.

## What the rules found in the fixes

The first fixes passed their scripted tests and 2,499 of 2,500 seeds. 50,000 seeds then had 22 failures:

| defect | effect |
| --- | --- |
| A stopping node ignored objects that needed a holder that was only presumed dead. | Its exit destroyed them. |
| A stopping node trusted a survey that overlapped a membership change. | The same, with no fault but SIGTERM. |
| It counted members toward the quorum that did not have the records yet. | The group was reset. |
| A change raised Q with a new member that had no map. | Gets failed with m failed nodes while no controller led. |
| Repair moved a chunk from a healthy member to a failing one while the stripe lacked chunks. | Gets failed with m failed nodes. |
| `declare-dead` took effect before a running witness had answered. | A group was reset although S members had its records. |
| Slow calls fetched the map 55 times a second. | The replies filled a slow link, and a set was refused. |

Later batches of 80,000 to 100,000 seeds, with reloads, compression and range reads:

| defect | effect |
| --- | --- |
| A node that had just exited replaced a member that only the controller could not reach. | The group had no quorum. |
| The first fix of that gave no slot to any stopping node. | In a small cluster, no node could exit before its drain timeout. |
| A reload forgot the map version. | A controller with an empty store never recovered the map. |
| The controller forgot an incarnation that had just become a chunk source. | It aborted. About 1 seed in 2,000 finds this. Two scripts failed to reproduce it. `UnpublishedSourceTest` does, by dropping the configuration that names the source, and restarting the node again. |
| A node with inherited chunks that no group named yet exited at once on SIGTERM. | Its exit destroyed objects. |
| A member that restarted during a recovery poll counted as having no state file. | A group was reset although S members had its records. |
| Repair freed an intact duplicate in favor of a corrupt copy. | A stripe with k chunks was lost. |

No batch of that size has been free of failures yet. `docs/internals/testing.md` lists those of the latest one. The fault
check on real processes found none of these defects: each needs a coincidence within a fraction of a second.

## Corrections of the checks

| false result | cause |
| --- | --- |
| failed calls in rounds with only SIGTERM | The nodes of an empty cache exit at once, on purpose. Such rounds now have a permanent object in every group. |
| a group waited for an operator, with one machine away | That machine had the S-th copy of the records, so a reset would have discarded data that might return. |
| the same | One machine had two slots of the group, as two incarnations. The rule now counts slots. |
| the same | The missing machines were members of a change or reset that no running node had installed, or that started after the faults. |
| a false miss in a partition | The end of one link fault had healed links of another. Faults of a link are now counted. |
| a false miss after a crash | A duplicate that the next process inherited counted as a repaired chunk. |
| a discarded group | An exit counted as premature although the current members kept S copies of the records. |
