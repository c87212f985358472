# `status` showed a quorum while every member awaited a confirmation

- **Found by:** an independent tester (a model), operator's tools.
- **Symptom:** After an outage of all nodes, without a controller, every get failed. `status` showed no unavailable group, and every node as safe to stop.
- **Cause:** A node listed its suspended groups as votes, for `status` and for the check before another node's exit.
- **Fix:** Both omit them, and the warning about the missing controller names this case.
- **Cost:** The object count omits those groups meanwhile.
- **Test:** `NodesVoteAfterALongOutageOnceAControllerAnswers`.
