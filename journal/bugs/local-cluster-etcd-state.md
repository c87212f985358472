# A local cluster loaded the map of an earlier one from etcd

**Found by:** an independent tester (a model), operator.

**Symptom:** After `cluster down`, a second `cluster up` with the same etcd waited for 3 minutes and failed.

**Cause:** Both used the default `--etcd-prefix`.

**Fix:** Without that option, each local cluster gets a random prefix.

**Cost:** The keys of earlier clusters stay in etcd.

**Test:** `test_local_cluster_does_not_load_the_map_of_an_earlier_one`.
