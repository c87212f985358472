# A mutation was no longer detected

**Found by** a run of all 61 mutations at `47f1d8b`. Scripted tests detected 60. Neither they nor 600 seeds detected `ignore-death-during-poll`.

**Cause.** Its test declares a silent node dead, and restarts another member 0.2 s later. A reset now waits 23 s for a silent declared node,
which hid the rule under test. The rule is still needed where a node answers at the declared address.

**Change.** `DeclarationOfALostStateFileWaitsForAMemberThatRestartsDuringThePoll` covers that case. With the mutation, it loses the value.
