# A member without objects exited although its group needed its vote

**Found by** a long simulator run: seed 70040098 at `522bc8d` failed with `discarded_group`.

**Symptom.** All nodes got SIGTERM. One had missed the only sets of its group during a partition. It exited before its timeout while another member was down,
which left too few records, and the group was reset.

**Cause.** A node may exit without a quorum if its groups have no objects, so that an empty cluster stops quickly. It judged that by its own store and by the
coordinator's survey, and was itself the coordinator.

**Fix.** Each peer's `ExitState` lists the groups in which it has values, and the node counts those too. A value that only absent members know is still not seen.

**Cost.** An appended field in a message that only stopping nodes request.

**Test.** `ExitTest.EmptyMemberStaysForTheQuorumOfASetThatItMissed`. The seed passes with the fix.
