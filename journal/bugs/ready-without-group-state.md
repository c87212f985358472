# `/ready` was 200 for a node without any group

- **Found by:** independent tester (a model), reloads.
- **Symptom:** A rolling restart that waited for `/ready` lost 12 to 100% of the objects.
- **Cause:** A new incarnation is in no group, so it had the state of all of them as soon as it had the map.
- **Fix:** A node is not ready while a group names a predecessor as a member, while it has inherited chunks that no group names, or while it is joining and votes nowhere.
- **Cost:** Readiness takes one reconfiguration longer, and needs a controller. Each check reads the whole map.
- **Test:** `StopSafetyTest.RestartsThatWaitForReadinessKeepTheRecords`.
