# Drained nodes were refilled

- **Found by:** independent tester (a model), membership.
- **Symptom:** After `drain --wait` of 5 of 18 nodes, one other node failed. Stopping the drained nodes then lost 132 of 200 objects.
- **Cause:** When too few nodes remained for the drain, the planner treated draining nodes as ordinary receivers.
- **Fix:** A node that an operator has drained keeps any slots that it still has, but never gets others.
- **Cost:** A cluster that falls below k+m nodes stays degraded until a node joins or the drain is cancelled.
- **Test:** `StopSafetyTest.DrainedNodesStayEmptyAfterAnotherNodeFails`.
