# After an etcd restore, `status` reported serving groups as unavailable

**Found by:** an independent tester (a model), operator's tools.

**Symptom:** etcd was restored from before a restart of the nodes. Until the election, 12 of 25 calls of `status` reported that no group had a quorum, although every get hit.

**Cause:** `status` takes the first map that a seed sends, which can be a standby's stored one. Only a leader's map replaced it.

**Fix:** Until a leader has answered, `status` fetches the map of a node that reports a newer epoch, and adopts its node list and its newer configurations.
None of 26 calls then reported an unavailable group.

**Cost:** More map transfers if the seed's map is outdated, one at a time.

**Test:** `AdminClientTest.ReportPrefersTheMapOfANodeToTheOlderOneOfAStandby`.
