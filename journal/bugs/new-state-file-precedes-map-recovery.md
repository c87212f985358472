# A node with a new state file left its cluster before the controller had recovered the map

- **Found by:** independent tester (a model), of [the check for a new deployment](restart-with-other-options.md).
- **Symptom:** 11 of 16 nodes restarted with a new `--state-file`, and the controller with an empty store. The 11 discarded their records, and every group stayed unavailable.
- **Cause:** A node took the controller's first answer, that it had no cluster, as final. The controller had yet to recover the map from the five running nodes.
- **Fix:** That answer counts only if the controller repeats it 10 s later.
- **Cost:** A new deployment on the ports of one that has just stopped starts 10 s later. Without a controller, a node with a new state file serves nothing, and keeps its memory.
- **Test:** `test_new_state_file_keeps_the_values_while_a_controller_recovers_the_map`.
