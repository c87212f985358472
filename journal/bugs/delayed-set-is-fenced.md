# Sets on a congested link ended with an unknown outcome

**Found by** an independent tester (a model), core, in the fix of [set-saved-on-dead-holders.md](set-saved-on-dead-holders.md).

**Symptom.** With 1.3 to 2.2 s of queueing delay, 16 of 255 sets failed with `outcome_unknown`.

**Cause.** The repeated reservation put a second round trip between the last chunk and the commit, but a holder keeps a
checkpoint from fencing the version for only 2.5 s. A fenced commit cannot start again.

**Fix.** That reservation renews the 2.5 s. It fails if the version is already fenced, and the set then starts again. So does that of a
writer that was paused before its commit, which used to end with an unknown outcome.

**Cost.** None measured. Nodes of 0.3.0 do neither, so such sets can fail until the nodes are upgraded.

**Tests.** `DelayedWriterTest`.
