# Sets evict on a node that waits for its slots to move

**Found by** an independent tester (a model), core.

**Symptom.** 18 nodes of 200 MB were 25% full. Two were reloaded with 48 MB, and 30 keys were overwritten during the next seconds. That evicted 2 to 7 of 600 objects,
and 4 and 88 on release 0.3.0.

**Cause.** The limit of an overcommitted node is its size at the reload. It is therefore full until its slots have moved, and an upload to it evicts.

The same holds for a node whose contents only just fit the new limit.

**Fix.** Until its slots are permanent, a node with a lowered `--memory` answers `conflict` to an upload that does not fit its free memory, unless the cache is full anyway.
The writer uses a spare, or lowers k.

**A set must not be refused for it.** If nearly all members are lowered and no controller runs, no slot ever moves. A timeout on the node would bring the evictions back
for two lowered nodes, too. Only the writer knows that it has run out of members, so it sets `is_last_resort` after an attempt with k = 1 has failed, and the nodes then evict.
A first version set it in the third attempt. With 6 of 24 nodes lowered, that evicted 52 objects.
Clients of 0.3.1 are refused in that case.

**Tests.** `LoweredMemorySetTest` and `LoweredMemoryTest.RejectsUploadsUntilSlotsHaveMovedUnlessTheCacheIsFull`.
