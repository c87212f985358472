# drain --wait reported full nodes as drained after a restore

**Found by:** an independent tester (a model), operator's tools.

**Symptom:** The controller started on a backup from before four nodes had restarted. Their `drain --wait` exited with 0 while each
had about 1,000 chunks, and stopping them lost 299 to 353 of 1,500 objects. Release 0.3.0 did not show it.

**Cause:** Until a node's first heartbeat, the leader lists its stored incarnation under its id, and the running one under its
address. The report took the second for another node that had inherited the memory, so the first held no data.

**Fix:** While such a member answers and a group names it, every silent node may hold data. That also covers a node whose address
has changed. `status` uses the same report.

**Cost:** The drain of a silent node waits for that member's heartbeat or replacement.

**Test:** `DrainProgressTest.SilentNodeMayBeAMemberThatAnOldStoreKnowsOnlyByItsAddress`.
