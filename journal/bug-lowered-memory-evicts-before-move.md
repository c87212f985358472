# A slightly lower `--memory` evicts before slots move (open)

**Found by** an independent tester (a model), recorded histories. Four of 24 nodes, 60% full, were reloaded from 64 MB to 37 MB. They evicted 208 to 361 of
about 2,660 objects within 1 s, although they were at most 75% full once their slots had moved. Release 0.3.0 evicted 277.

**Cause.** `StartOvercommit` decides once, from a measurement that lacks several MB of the new process's code. If the contents fit only by that
error, the next measurement lowers the limit, and the node evicts.

**No fix has been attempted.** The overcommit could start whenever `--memory` is below the predecessor's, and end only after later measurements.

**Test.** `MemoryBudgetKnownIssueTest` is expected to fail.
