# A drain's wait failed when the controller removed a dead node

**Found by:** an independent tester (a model), gateway, by reading the code. It was not reproduced on a cluster, which takes an hour.

**Symptom:** `drain --rack --wait` exits with 3, "the controller does not list node", if a dead node of the rack reaches its
removal timeout of 1 h during the wait.

**Cause:** A rack's drain includes its dead nodes, and an unlisted node counts as one that may hold data.

**Fix:** The wait ignores an unlisted node that was dead and held no data when it was last listed.

**Limit:** If its repair ends only after that hour, the node may be removed before the wait sees it empty. The command then
still exits with 3, and has to be repeated.

**Test:** `DrainProgressTest.UnlistedNodeIsDrainedOnlyIfItWasDeadAndEmpty`.
