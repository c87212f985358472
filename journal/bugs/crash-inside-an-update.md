# A crash inside the write of a row or a lease lost the node's records

**Found by** review of the documents. A group lost its objects if 10 members crashed like that.

**Cause.** The keeper walked the dead process's trees. A row was overwritten in place, and a row that grew or moved was freed before the index named
its replacement. The checksums then rejected the records. Nothing protected the trees of pending chunks and of lost files, so a keeper could also fault and lose all memory.

**Fix.** The keeper no longer reads a tree.

| state | how it survives |
| --- | --- |
| a row, a group's versions, a lease | The `UndoLog` saves the bytes before they change, and the keeper restores them. |
| the row index | `CrashSafeSet` is a list of sorted arrays, which change through that log. The tree above them serves only searches. |
| groups, pending chunks, leases, losses | `CrashSafeMap` links its entries in a list, which one store changes. |
| a row that moves, a chunk that leaves its row, a tombstone that becomes a name, markers that merge | The new copy exists before the old one goes. |

**Rejected.** Writing each row to a new location fails on a full node, and every get changes a row. An undo log for Abseil's B-tree needs its internals.

**Cost.** Each change copies the row or 520 bytes of the index first. A group with rows takes at least that much index, and pending chunks and losses have one allocation each. No format changes.

**Tests.** `InterruptedUpdateTest` sets the processor's trap flag, records what a keeper would read after every instruction, and starts a successor from each distinct state.
With a sanitizer, or on another processor than x86-64, it has only the first and the last. It replaces an expected failure that cleared the snapshot by hand.
The mutation `update-without-undo`. On real processes, 40 kills of all 16 nodes under load started no new incarnation.
