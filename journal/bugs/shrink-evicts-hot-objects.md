# A cluster that shrinks below 16 nodes evicts hot objects

**Found by** a developer (a model), with a tester's script for [refilled nodes](new-members-evict-hot-objects.md).

**Symptom.** In a full cache of 16 nodes, three were refilled and one was drained. That evicted 2 to 25 of 300 hot objects, among about 2,600 unread
ones. A build in which refills still aged objects evicted 15 and 36. A simulated drain without a refill, followed by writes, evicted 38 to 46 of about 100.

**Cause.** A member trusts its history of a key if it is among the first Q of the key's permutation. A change of N, in either direction,
changes the permutation, so members that saw none of the gets ranked the object as unread.

**Fix.** After such a change, `HistoryRefresher` merges the histories of S other members, with the requests of a state transfer. Until then, the member trusts
only the keys that it also observed before. Of two saturated read counts, the more recent wins. The script then evicted no hot object in two runs.

**Rejected on paper.** A state transfer by all retained members would delay the change of N for data that only eviction needs.

**Cost.** After a change of N, each member reads the group's records up to 7 times: one page at a time, with a pause of 10 us for each record.
A reload during that time ends the refresh early.

**Tests.** `AccessHistoryTest.Shrink*` and `Growth*`.
