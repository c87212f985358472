# A restart of most nodes with other options emptied the cache

- **Found by:** an independent tester (a model), operator.
- **Symptom:** All 16 nodes restarted with another `--state-file` or `--id`. All 200 objects missed. Another `--advertise` discarded the records too.
- **Cause:** Any change of those options started a new incarnation, which has no records.
- **Fix:** The id is only a label, so the incarnation continues and the controller renames it. It also continues with another state file, which it writes from its snapshot.
  The node removes the previous file, because a later start with it would be a witness that lacks later promises.
  Another `--advertise` still needs a new incarnation, as does the state file of another one. The node then starts only once a quorum of
  other members has answered in each of its groups. After 10 s without one it exits, and its keeper retains the memory.
- **Regressions of the first version,** which an independent tester (a model) found. It required the removal of the previous file, so no node could leave a read-only disk; the file now stays, like a backup.
  And a new deployment on the same ports continued the previous cluster. A node with a new state file now starts a new incarnation if its controller has another cluster, or none.
 Continuing at another address: configurations name a member by its address, and a change of them needs a quorum at the old ones.
  Refusing every change of address: release 0.3.0 documents it, and a host name can resolve differently without an operator.
  S answers instead of Q: the default name of the state file contains the address, so the new incarnations are no witnesses.
- **Cost:** Addresses change on at most N-Q members of a group at a time, and with m = 0 on a single node only without its memory. A start with a new state file waits for a controller.
- **Tests:** `test_restart_of_all_nodes_with_other_ids_keeps_the_values`, `test_restart_with_moved_state_files_keeps_the_values`, `test_restart_with_new_state_files_keeps_the_values`,
  `test_restart_of_all_nodes_at_other_addresses_is_refused_and_keeps_the_values`, `test_restart_continues_if_the_previous_state_file_cannot_be_removed`, `test_new_deployment_at_the_same_addresses_starts_empty`.
