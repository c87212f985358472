# A controller restart undid a confirmed drain

- **Found by:** independent tester (a model), membership.
- **Symptom:** A restart right after `drain` forgot it, and one after `drain --cancel` resumed it.
- **Cause:** The reply preceded both the next save and the next heartbeat.
- **Fix:** `drain`, `declare-dead` and `upgrade finalize` start a save, and are confirmed when it succeeds or when the nodes have learned the change. Otherwise they fail after 4 s, and say that the request is in effect but not saved.
- **Cost:** One store write per request. While the store is down, `declare-dead` takes effect but exits with 3.
- **Test:** `OperatorRequestTest.DrainAndCancellationSurviveAnImmediateRestart`, `OperatorRequestTest.DeclarationThatTheStoreCannotSaveIsNotConfirmed`.
