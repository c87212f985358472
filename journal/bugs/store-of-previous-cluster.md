# A backup from before a second `init` broke new clients

- **Found by:** independent tester (a model), membership.
- **Symptom:** Clients that asked the controller first got `unavailable` without a time limit.
- **Cause:** The controller served the map of a cluster that no longer existed, and a client leaves a cluster only when nobody serves its map.
- **Fix:** A controller serves no map while all recent heartbeats are from another cluster. If those come from most of its stored addresses, and no node of its own has reported, the leader recovers that cluster as from an empty store.
- **Rejected:** Letting clients ignore controllers when they choose a cluster. During an outage, one reused seed address would move them to a foreign cluster.
- **Cost:** None.
- **Test:** `ForeignStoreTest`.
