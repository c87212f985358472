# A value survived a prefix delete after an interrupted delete

**Found by** reading the listing code during another fix, and by an independent tester (a model), core.

**Symptom.** A delete reached one member and was abandoned. A prefix delete that heard that member took the key for deleted, and
a later get whose quorum omitted the member returned the value.

**Cause.** Unlike a get, the listing trusted a tombstone that was not on a quorum.

**Fix.** A prefix delete deletes the key again unless all members of its quorum have the tombstone, or a checkpoint has dropped it.

**Cost.** A prefix delete may repeat a recent delete that a member has not received yet.

**Test.** `PrefixDeleteTest.RepeatsADeleteThatReachedOnlySomeMembers`.
