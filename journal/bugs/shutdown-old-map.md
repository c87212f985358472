# A shutdown missed nodes that its seed did not know

**Found by:** an independent tester (a model), membership.

**Symptom:** Through a standby controller with an old map, `shutdown` exited with 0 and left four nodes
running.

**Cause:** It used the first map that it received.

**Fix:** It stops the nodes of the maps of all controllers and of 16 nodes.

**Cost:** More map transfers, and 2 s if a source is silent.

**Test:** `test_node_that_the_seeds_map_lacks_is_stopped`.
