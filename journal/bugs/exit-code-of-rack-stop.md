# Stopping one rack gave exit code 3

- **Found by:** independent tester (a model), reloads.
- **Symptom:** The four nodes of a rack exited with 3 although every object was readable without them.
- **Cause:** The final exit check compared m with the absent holders of all the node's groups together.
- **Fix:** It takes the maximum over the groups.
- **Cost:** None.
- **Test:** `StopSafetyTest.NodesOfOneRackExitWithSuccess`.
