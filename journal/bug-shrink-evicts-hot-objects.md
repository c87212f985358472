# A cluster that shrinks below 16 nodes evicts hot objects (open)

**Found by** a developer (a model), with a tester's script for [refilled nodes](bug-new-members-evict-hot-objects.md). No fix was attempted.

**Symptom.** In a full cache of 16 nodes, three were refilled and one was drained. That evicted 2 to 25 of 300 hot objects, among about 2,600 unread
ones. A build in which refills still aged objects evicted 15 and 36. A simulated drain without a refill, followed by writes, evicted 38 to 46 of about 100.

**Probable cause,** from reading the code. A member trusts its history of a key if it is among the first Q of the key's permutation. A change of N
changes the permutation, so members that saw none of the gets rank the object as unread. Retained members would have to exchange their histories.

**Test.** `AccessHistoryKnownIssueTest` is expected to fail.
