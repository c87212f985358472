# A membership change ended a live lease

**Found by** an independent tester (a model), from the code. Reproduced on real processes without any failure, in three ways: drains of
16 members one after another, growth from 7 to 16 nodes, and drains from 16 to 7. Each time a waiter computed too, and the holder's
result was not stored.

**Causes.**

- A lease could not gain witnesses, so it ended once fewer than Q of the first ones were members.
- A witness gave up when Q fell to an earlier N-Q, since it could not tell whether it had missed a write.
- A renewal in an old epoch was rejected and not repeated, so changes at least every 2 s let the grants expire.

**Fix.** A state transfer ends with a survey of the members' valid grants. More of them than a quorum can omit prove that no write
has completed, so a new member becomes a witness before it votes, and a retained one forgets the earlier N-Q. Renewals and releases
follow a newer epoch. The first page of the transfer also has the versions that leased writes may still commit, which a prefix delete
could otherwise miss.

**Options that lost,** by reasoning.

| option | problem |
| --- | --- |
| Take the grants from the S sources of the records. | All S must be witnesses. One member of 16 that is none is among the sources of 7 of 16 transfers, and each of those makes another. |
| The holder adds witnesses at a renewal. | A new member may have acknowledged a write before its grant (`leases.md`), and a group can grow from 7 to 16 between two renewals. |

**Cost.** One request to each member per transfer, only if the group has a lease; up to 2 s if a lease depends on a silent member. A new
message, and appended fields. A release that crosses a survey leaves a grant on the new members for up to 10 s.

**Tests.** `test_lease_outlasts_changes_of_the_members`; in `LeaseTest`, `Outlasts*`, `NewMembers*` and `ShrinkingDoesNotHideDelete`; the
mutation `lease-inherited-from-too-few-witnesses`. `spec/` does not model leases.
