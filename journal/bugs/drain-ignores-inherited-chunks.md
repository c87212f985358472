# A drain ignored inherited chunks

- **Found by:** independent tester (a model), recorded histories.
- **Symptom:** After three crashes, `drain --wait` and `safe_to_stop` called full nodes empty. Stopping them lost 20 to 25% of the objects.
- **Cause:** The groups name an unstable node under a dead incarnation, and both answers counted only the groups that name the running one. `drain --wait` also ignored dead chunk sources.
- **Fix:** A drain makes an unstable node a chunk source at once, and the controller counts its predecessors' groups for it. `drain --wait`, `drained` and `safe_to_stop` share `NodeReport::may_hold_data`, which also requires that the node reports no chunk.
- **Cost:** The drain of a dead node waits for repair, and fails while objects are lost.
- **Test:** `StopSafetyTest.DrainMovesTheInheritedChunksOfUnstableNodes`, `ClusterReportTest.NodeWithChunksThatNoGroupNamesIsNotEmpty`, `DrainProgressTest.DrainIsCompleteOnlyWithoutChunks`.
