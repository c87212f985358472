# `drain --rack` and `shutdown` skipped dead nodes that still had their memory

- **Found by:** an independent tester (a model), operator's tools.
- **Symptoms:** `drain --rack --wait` said that a rack held no data while five of its nodes were restarting, and its reboot lost 109 of 300 objects.
  `shutdown` exited with 0 four seconds after 11 nodes had stopped, and 92 of 100 objects returned.
- **Cause:** Both took `dead` for gone. A node is `dead` 2 s after its exit, and its memory waits for a minute.
- **Fix:** A rack's drain includes its dead nodes, and `--wait` also checks the nodes that join it. `shutdown` names the dead nodes of each group in which they are S members, since fewer restore no record. Naming all that a group uses failed forever in a cluster of 2m+1.
  A dead node holds no data once another listed node answers at its address; without that rule, such a drain never ended.
- **Cost:** The drain also waits for the repair of a node that will not return.
- **Tests:** `RackIncludesItsDeadNodes`, `DeadNodeHoldsNoDataOnceAnotherAnswersAtItsAddress`, `test_dead_nodes_that_could_restore_a_group_are_named`.
