# A refilled node evicted hot objects

**Found by** a developer (a model), from a lead in the code. Simulator only.

**Symptom.** On 16 nodes that were 85% full, every fifth object was read six times. Nodes then restarted without their memory, one at a time,
and writes added half of the capacity. They evicted none of the read objects without a restart, 9 after one, 20 after four and 50 after 16.
LRU would evict none.

**Cause.** A state transfer copied records without their access histories. To a new member, all objects were unread and equally old.

**Fix.** Each page has the age and read count of its values, and the history with the most reads wins. Q members see every get of a key, so
one of the S sources does. The learned hit rates are not copied. A new node starts from the prior, which rises with the read count.

**Second cause.** The same runs then evicted 0, 1 and 0 hot objects. The refill itself counted as 0.85 turnovers of age, which added up with each
copy of a history. Restored chunks no longer advance the clock in `ObjectStore::InsertChunk`.

**Regression of that,** found by an independent tester (a model), node. A refilled node was full before its first model update, and gave all read counts
the same rate. The next writes evicted 4 of 300 hot objects. It now computes the prior at once, and they evicted none (one run).

**Cost.** Six appended bytes and one more lookup on each side for each transferred record.

**Test.** `AccessHistoryTest`; `EvictionPriorTest`; the mutation `transfer-without-histories`.
