# `status` was healthy while a member did not vote

- **Found by:** an independent tester (a model), once, just after `init`. The cause is from the code.
- **Cause:** The controller lists the founders as `up` at once, but each gets the map only with its next heartbeat. `healthy` required only a quorum of voters.
- **Fix:** A group counts as changing while a member answers but does not vote in it. That includes a restarted member that awaits its confirmation.
- **Cost:** `status --wait` can return a heartbeat later.
- **Test:** `ClusterReportTest.ClusterIsNotHealthyUntilEveryMemberVotes`.
