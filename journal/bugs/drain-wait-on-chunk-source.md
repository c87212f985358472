# `drain --wait` waited forever for a chunk source

**Found by:** an independent tester (a model), operator.

**Symptom:** Two of 15 nodes had given up their slots when a third was lost. With stripes of 13 chunks, the command
printed its progress without end.

**Cause:** It reported a suspended drain only for a node with slots, but chunks without a receiver stay too.

**Fix:** It does so for every node that a group names. That includes a dead one, whose chunks repair cannot rebuild
either: the command hung for it in the same way, and the controller now gives the cause for it too.

**Cost:** None.

**Test:** `DrainProgressTest.SuspendedDrainOfAChunkSourceFails` and
`StalledControlTest.StatusNamesTheCauseOfADeadChunkSourcesSuspendedDrain`.
