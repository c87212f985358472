# The upgrade of a full cache evicted

**Found by** an independent tester (a model), reload.

**Symptom.** After a reload from 0.2.0, full nodes of 48 MB evicted up to 2% of the objects for `process_memory`, in two of three runs.

**Cause.** Release 0.2.0 keeps no heap reserve, and the new program is larger. Its limit for chunks was below what it had adopted.

**Fix.** Adopted objects may use half of the safety margin of 3 MiB, until writes have evicted for the reserve.

The script then reported no eviction in 13 runs. In two of them, one object was still missing. Its control, which reloads 0.2.0,
loses one or two in three of ten runs, so those are probably evictions by the old processes.

**Cost.** Until then, such a node is up to 1.5 MiB closer to `--memory`. A program that outgrows that and its predecessor's free memory
still evicts, because `--memory` limits the whole process.

**Test.** `MemoryBudgetTest.InheritedObjectsUseMarginUntilWritesEvict`.
