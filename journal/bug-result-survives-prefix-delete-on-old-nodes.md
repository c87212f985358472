# A write can appear after a prefix delete until the nodes are upgraded (open)

- **Found by:** a developer (a model), from the code, and reproduced with nodes of 0.2.0 and of 0.3.0.
- **Symptom:** A prefix delete falls between a write's last reservation and its commit, and the value appears afterwards.
- **Cause:** Those releases store no [pending commit](bug-result-survives-prefix-delete.md). The quorums of the two operations share at least 4 of 16 members, and one of those must be upgraded.
- **Why it is open:** No fix was built. Such a member has nothing that names the key, so the prefix delete cannot find it, and it accepts the commit without a check.
  The client could only refuse every computed result until the upgrade ends, or delete the result after readers may have seen it.
- **Test:** `test_prefix_delete_supersedes_a_confirmed_reservation[released]`, expected to fail.
