# `status` called readable objects lost

- **Found by:** independent tester (a model), recorded histories.
- **Symptom:** After three crashes of 8 of 24 nodes, every object hit, but `status` counted hundreds as lost, suggested `declare-dead` and said healthy.
- **Cause:** Gets read inherited chunks under the name of the dead incarnation, but surveys treated that holder as dead.
- **Fix:** `status` names the nodes that answered at the address of another incarnation, and the survey lists their chunks. Repair, and so the `lost_objects` metric, counts a holder as dead only if no live node has its address. A running node with data and a `problem` makes the cluster unhealthy.
- **Cost:** An appended field in `GetRedundancyRequest`. The metrics and the exit check still count such chunks as missing.
- **Test:** `test_inherited_chunks.py`, `StopSafetyTest.ObjectsWithInheritedChunksAreNotCountedAsLost`.
