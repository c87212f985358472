# One broken link lowered the redundancy in `status`

**Found by** a developer (a model), from a lead in the code. Simulator only.

**Symptom.** With one node unreachable, and one broken link between the coordinator and another member, the survey reported a redundancy of 1
instead of 2, and 39 degraded objects instead of 32.

**Cause.** The coordinator's rounds used a relay for that member, but its surveys for `status` did not.

**Fix.** They use the relays of the latest round. Until a round has found one, the survey still reports too little.

**Cost.** None.

**Test.** `BrokenLinkTest.StatusSurveyUsesTheRelaysOfTheCoordinator`.
