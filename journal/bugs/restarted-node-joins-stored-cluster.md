# One restarted node kept the controller on the store of an earlier cluster

- **Found by:** an independent tester (a model), operator's tools.
- **Symptom:** As in [store-of-previous-cluster.md](store-of-previous-cluster.md), if one node had restarted empty: 6 of 10 new clients got `unavailable`.
- **Cause:** That node took the stored map, and then counted as proof that the stored cluster was running.
- **Fix:** Until a node reports the stored cluster, a leader gives nobody its map for 1 s, and for longer if nodes of another cluster send heartbeats.
- **Cost:** A start of all processes without memory takes up to 1 s longer. If the other nodes are silent for that second, the node still joins the stored cluster.
- **Test:** `NodeWithoutAMapDoesNotJoinTheStoredCluster`.
