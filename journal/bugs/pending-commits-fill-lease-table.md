# The pending commits of dead writers made a node refuse leases

- **Found by:** a developer (a model), from the code, and reproduced in the simulator.
- **Symptom:** With 2 MiB of [pending commits](prefix-delete-misses-partial-set.md) on 7 of 16 members, no lease was granted within the timeout.
- **Cause:** They counted toward the limit for grants, and only a checkpoint ends them, which needs every member.
- **Fix:** Only grants count toward that limit.
- **Cost:** The table can reach 6 MiB instead of 4. While it exceeds 2 MiB, each new grant scans it.
- **Test:** `LeaseTest.PendingCommitsOfDeadWritersLeaveRoomForGrants`.

Two other leads did not reproduce on real processes. All 5,329 results were stored during 60 kills of all 16 nodes. So were 64 of 64 results, in each
of two runs, when 13 nodes shrank to 10 and one or two retained members had [broken links](shrink-blocks-repair.md).
