# A crash at the end of a state transfer left a member joining

- **Found by:** an independent tester (a model), core, from the code.
- **Cause:** Between its last page and its first vote, a member was neither transferring nor a voter. A successor then started no transfer, and the group's change waited for it.
- **Fix:** Such a member counts as transferring in the crash state, so its successor repeats the transfer.
- **Cost:** None.
- **Test:** `CrashBetweenTheLastPageAndTheFirstVoteRepeatsTheTransfer`.
