# `status` reported unreadable objects after one restart

**Found by:** an independent tester (a model), operator's tools.

**Symptom:** One node of 16 restarted during overwrites. For about 1 s, `min_redundancy` was -9 or -10 and `status` warned of misses, although every get hit.

**Cause:** A survey for `status` compares the members' chunks with one member's records, without a checkpoint first. That member had missed commits,
and the others had freed the old stripes.

**Fix:** For a stripe that seems unreadable, such a survey reads the record of a member that lacks its chunk. If that is newer, the group's redundancy is unknown,
so the cluster is still neither `healthy` nor safe to stop until the member has caught up.

**Cost:** One more request for each unreadable object in a survey for `status`.

**Test:** `RepairTest.MemberThatMissedAnOverwriteReportsNoUnreadableObject`.
