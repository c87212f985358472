# `safe_to_stop` was true while objects waited for dead nodes

- **Found by:** independent tester (a model), operator tools.
- **Symptom:** Stopping nodes that `status` called safe, in a cluster that it called healthy, destroyed objects whose crashed holders then returned.
- **Cause:** `min_redundancy` and `degraded_object_count` exclude lost objects. The exit check of a node allowed for that, and `status` had its own rule, which did not.
- **Fix:** Both call `RedundancySummary::ValidateChunkLoss`. `healthy` is false while objects are lost, because `status --wait` gates maintenance.
- **Cost:** After a permanent loss, `status --wait` returns only after `declare-dead`, or once those objects are overwritten, deleted or evicted.
- **Test:** `ClusterReportTest.LostObjectsMakeHoldersUnsafeToStopAndTheClusterUnhealthy`. `DeadChunkSourceCausesAWarningButNoRebalancing` expected `healthy` with lost objects; it now checks `IsRebalancing`, and `healthy` without them.
