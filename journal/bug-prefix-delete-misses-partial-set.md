# A dead writer's value appeared after a prefix delete

**Found by** an independent tester (a model), core.

**Symptom.** A client died while it committed. A later `delete_prefix` succeeded, and a still later get returned that value.

**Cause.** The record was only on members outside the listing's quorum, so the key was not deleted. A get that heard one of
them wrote it back.

**Fix.** For a prefix delete, a member also lists the keys for which it has a chunk above its record. A commit follows k+m
acknowledged chunks. With the default m, that is at least S members, so one of them is in the quorum.

**Limit.** That needs k+m holders to intersect every quorum, so at least 7 of 16. With `--parity` 1 or 2 and a small value, or a
lowered k, they may not. This is from reading the code.

**Cost.** A prefix delete also deletes the keys whose sets are in progress, which it was always allowed to do.

**Test.** `PrefixDeleteTest.SupersedesASetThatReachedOnlyAMemberOutsideItsQuorum`.
