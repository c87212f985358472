# `drain --rack` and `shutdown` skipped dead nodes that still had their memory

- **Found by:** an independent tester (a model), operator's tools.
- **Symptoms:** `drain --rack --wait` said that a rack held no data while five of its nodes were restarting, and its reboot lost 109 of 300 objects.
  `shutdown` exited with 0 four seconds after 11 nodes had stopped, and 92 of 100 objects returned.
- **Cause:** Both took `dead` for gone. A node is `dead` 2 s after its exit, and its memory waits for a minute.
- **Fix:** A rack's drain includes its dead nodes, and `--wait` also checks the nodes that join it. `shutdown` names every dead node that a group still uses.
- **Cost:** Both commands wait or fail for a node that will not return, until repair has ended or it is declared dead.
- **Tests:** `RackIncludesItsDeadNodes`, `test_dead_node_that_may_have_kept_its_memory_is_named`.
