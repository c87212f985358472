# A restart of all nodes with a moved state file or another id emptied the cache (partly open)

- **Found by:** an independent tester (a model), operator.
- **Symptom:** All 16 nodes restarted with another `--state-file`, to which the file had moved, or with another `--id`. All 200 objects missed.
- **Cause:** Any change of those options started a new incarnation, which has no records.
- **Fix:** Another path continues the incarnation if the file there names it, and the one at the old path names no later one.
- **Cost:** None. A path without a file still starts a new incarnation, because the node may belong to another cluster.
- **Open, with no attempt:** Another `--id` or `--advertise`, or a new state file. Release 0.3.0 documents them as a new incarnation, and configurations
  name a member by its address. Change them on at most m nodes at a time.
- **Tests:** `test_restart_with_moved_state_files_keeps_the_values`. `test_restart_of_all_nodes_with_other_ids_keeps_the_values` is expected to fail.
