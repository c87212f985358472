# SIGHUP ended a controller or gateway

**Found by:** an independent tester (a model), operator.

**Symptom:** SIGHUP reloads a node. Sent to every `stripecache` process of a machine, it ended the other
daemons.

**Cause:** They kept the default action.

**Fix:** They ignore it.

**Cost:** A foreground controller or gateway outlives its terminal, as a node does.

**Test:** `test_only_nodes_react_to_sighup`.
