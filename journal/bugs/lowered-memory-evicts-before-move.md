# A slightly lower `--memory` evicts before slots move

**Found by** an independent tester (a model), recorded histories. Four of 24 nodes, 60% full, were reloaded from 64 MB to 37 MB. They evicted 208 to 361 of
about 2,660 objects within 1 s, although they were at most 75% full once their slots had moved. Release 0.3.0 evicted 277.

**Cause.** `StartOvercommit` decides once, from a measurement that lacks several MB of the new process's code. If the contents fit only by that
error, the next measurement lowers the limit, and the node evicts.

**Fix.** If `--memory` is below the predecessor's, every measurement may start the overcommit, until the node's slots are permanent. It is limited to the
size at the adoption. The snapshot passes that state to a further reload. For a predecessor of 0.3.0, the old limit comes from its map.

With 34, 37 and 41 MB, and with 3 groups, the script then evicted nothing (one run each). At 80% full it evicted 95, and the nodes ended 94% to 99% full.

**Regression,** found by an independent tester (a model), capacity. A node that had shrunk could start another overcommit at its old size.
That size now falls with the contents.

**Limit.** A new incarnation, as after damaged records, does not know the old limit, and still decides once.

**Test.** `LoweredMemoryTest`.
