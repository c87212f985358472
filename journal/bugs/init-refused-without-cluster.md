# `init` was refused although no cluster existed

- **Found by:** independent tester (a model), membership.
- **Symptom:** After the loss of etcd's data and a restart of all nodes, a former standby answered "a cluster already exists" to every `init`.
- **Cause:** A standby kept its copy of the map after the store had lost it.
- **Fix:** Loading a state without a map clears the copy. `--initial-nodes` still never applies again in such a process.
- **Cost:** None.
- **Test:** `OperatorRequestTest.FormerStandbyFormsAClusterOnRequestOnceNobodyKnowsOne`.
