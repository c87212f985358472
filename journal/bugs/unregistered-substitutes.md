# Without a controller, repair's chunks were no substitutes

**Found by** an independent tester (a model), core.

**Symptom.** With the controller down and 2 of 24 nodes paused for 90 s, writes that fitted evicted 203 objects.

**Cause.** `RestoreAllocator` counted a holder that missed a survey as absent, and restored its chunks into free memory.
`SubstituteTable` read only the map, so it did not list them, and nothing could free them.

**Fix.** The table also counts the survey's silent holders, each until it answers a probe. A reload probes them again.

**Cost.** One empty `InventoryRequest` every 2 s from each node to each silent holder that the map calls reachable.

**Test.** `SubstituteTest.IsFreedBeforeAnyObjectWithoutAController`.
