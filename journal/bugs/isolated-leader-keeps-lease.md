# A leader that reached only etcd kept its lease

- **Found by:** independent tester (a model), membership.
- **Symptom:** No failed node was replaced, although the standby reached everything, and objects were lost.
- **Cause:** The lease was renewed whatever the leader could reach.
- **Fix:** After 3 s with more than three quarters of the nodes silent, a replicated leader stops renewing for 8 s. It keeps leading meanwhile, since the standby may be down.
- **Cost:** While that many nodes are really down, the controllers alternate about every 12 s.
- **Test:** `StalledControlTest.StandbyReplacesALeaderThatReachesOnlyTheStore`.
