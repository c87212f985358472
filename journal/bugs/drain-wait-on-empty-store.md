# `drain --wait` succeeded while the controller had no state

- **Found by:** independent tester (a model), operator tools.
- **Symptom:** A controller restart on an empty or old store made the command print "Drained" for full nodes. Stopping them lost about 60% of the objects. An old store also made it report a cancellation.
- **Cause:** Nodes that the controller did not list counted as empty, and the first status of a term counted as final.
- **Fix:** Each node must be listed, and must report that it has no chunk and no vote. A silent node is empty only by a map that the members confirm. A node that is not listed as draining fails the command only after 5 s.
- **Cost:** A cancelled drain is reported 5 s later.
- **Test:** `DrainProgressTest.DrainIsCompleteOnlyWithoutChunks`, `ClusterReportTest.SilentNodeIsNotEmptyByAnOutdatedMap`.
