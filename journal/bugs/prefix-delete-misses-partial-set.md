# A dead writer's value appeared after a prefix delete

**Found by** an independent tester (a model), core.

**Symptom.** A client died while it committed. A later `delete_prefix` succeeded, and a still later get returned that value.

**Cause.** The record was only on members outside the listing's quorum, so the key was not deleted. A get that heard one of
them wrote it back.

**Fix.** For a prefix delete, a member also lists the keys for which it has a chunk above its record. A commit follows k+m
acknowledged chunks. With the default m, that is at least S members, so one of them is in the quorum.

With `--parity` 1 or 2 and a small value, or a lowered k, a quorum can omit all holders, and a scripted test showed the same symptom.
Such a set now repeats its reservation before the commit. A quorum thereby stores a [pending commit](result-survives-prefix-delete.md), as for
a leased write.

**Limit,** from reading the code. A stripe with exactly S holders has no pending commit. If one of them is replaced before the next round has
merged the record, the others can all be outside the quorum.

**Cost.** A prefix delete also deletes the keys whose sets are in progress, which it was always allowed to do. A set with fewer than S
holders takes one more round trip.

**Test.** `PrefixDeleteTest.SupersedesASetThatReachedOnlyAMemberOutsideItsQuorum` and `SupersedesAPartialSetWhoseHoldersAreOutsideItsQuorum`;
the mutation `narrow-stripe-without-pending-commit`.
