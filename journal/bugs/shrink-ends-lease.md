# A group that shrank could still end a lease

**Found by** `test_lease_outlasts_changes_of_the_members`, which failed in 4 of 19 runs on a loaded machine.

**Cause.** A change that lowers N-Q ended once a quorum of the retained members had merged. The slower ones had not surveyed the
witnesses, so they later gave up their grants, and fewer than Q witnesses remained.

**Fix.** Such a change waits for every retained member that has not failed, as it does for new ones. The test then passed 25 of 25 runs under the same load.

**Cost.** A retained member that answers the controller but cannot read the state delays the change [by 10 s](shrink-blocks-repair.md). The group keeps serving meanwhile, but repairs nothing.

**Test.** `StalledShrinkTest`.
