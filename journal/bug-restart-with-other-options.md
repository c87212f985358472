# A restart of most nodes with other options emptied the cache

- **Found by:** an independent tester (a model), operator.
- **Symptom:** All 16 nodes restarted with another `--state-file` or `--id`. All 200 objects missed. Another `--advertise` discarded the records too.
- **Cause:** Any change of those options started a new incarnation, which has no records.
- **Fix:** The id is only a label, so the incarnation continues and the controller renames it. It also continues with another state file, which it writes from its snapshot.
  The node removes the previous file, because a later start with it would be a witness that lacks later promises.
  Another `--advertise` still needs a new incarnation, as does a previous file that cannot be removed, or a new one of another incarnation. The node then starts only once a quorum of
  other members has answered in each of its groups. After 10 s without one it exits, and its keeper retains the memory.
- **Rejected:** Continuing at another address: configurations name a member by its address, and a change of them needs a quorum at the old ones.
  Refusing every change of address: release 0.3.0 documents it, and a host name can resolve differently without an operator.
  S answers instead of Q: the default name of the state file contains the address, so the new incarnations are no witnesses.
- **Cost:** Addresses change on at most N-Q members of a group at a time, and with m = 0 on a single node only without its memory. A new state file no longer moves a node to another cluster; SIGINT does.
- **Tests:** `test_restart_of_all_nodes_with_other_ids_keeps_the_values`, `test_restart_with_moved_state_files_keeps_the_values`, `test_restart_with_new_state_files_keeps_the_values`,
  `test_restart_of_all_nodes_at_other_addresses_is_refused_and_keeps_the_values`.
