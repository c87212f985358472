# Sets evict on a node that waits for its slots to move (open)

**Found by** an independent tester (a model), core.

**Symptom.** 18 nodes of 200 MB were 25% full. Two were reloaded with 48 MB, and 30 keys were overwritten during the next seconds. That evicted 2 to 7 of 600 objects,
and 4 and 88 on release 0.3.0.

**Cause.** The limit of an overcommitted node is its size at the reload. It is therefore full until its slots have moved, and an upload to it evicts.

**Attempt.** None. The node could reject uploads meanwhile, as one does that cannot evict.

**Test.** `LoweredMemoryKnownIssueTest`, which is expected to fail.
