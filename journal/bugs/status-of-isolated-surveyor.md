# `status` called readable objects unreadable

- **Found by:** independent testers (models), recovery and capacity, as a lead.
- **Symptom:** One of 20 nodes could open no connection to its peers, and three others ended. `status` showed a `min_redundancy` of -10 and warned
  that objects miss, but all 300 hit.
- **Cause:** That node surveyed some groups, and counted no chunk of a holder that it could not reach, although the holder had just answered the command.
- **Fix:** If such holders could have the missing chunks, the group's redundancy is unknown. No node is then safe to stop, as before.
  A result of 0 or more stays, as a lower bound: otherwise one broken link would block every exit and staged reload.
- **Cost:** None.
- **Test:** `RepairTest.RedundancyIsUnknownIfOnlyTheSurveyorCannotReachTheHolders`.
