# A write could appear after a prefix delete until the nodes were upgraded (partly open)

- **Found by:** a developer (a model), from the code, and reproduced with nodes of 0.2.0 and of 0.3.0.
- **Symptom:** A prefix delete falls between a write's last reservation and its commit, and the value appears afterwards.
- **Cause:** Those releases store no [pending commit](result-survives-prefix-delete.md), so nothing names the key to the prefix delete.
- **Fix, for computed results:** The reply to Reserve says whether the member has stored a pending commit. If not, the client commits a *commit marker* to that member, and then
  repeats the reservation there. The marker is the tombstone of a longer key in the same group, with the write's version. Old nodes list and replicate it, and drop it only when the floor has
  fenced the commit. A prefix delete that sees it deletes the key. It also deletes the last key of each page, whose marker may be gone before the next page.
- **Rejected:** A tombstone of the key itself. Just below the write's version, it replaces an earlier set that commits late. With a low version, a checkpoint drops it before the commit is fenced.
  Refusing all results until the upgrade ends would disable the cache.
- **Cost:** On old nodes, two more round trips and a tombstone for each result, and a result whose key exceeds 1,012 bytes is not stored. An appended field in the reply. Both clients need this release.
- **Open:** A plain set that ended with `outcome_unknown` can still appear after a prefix delete while 4 members of its group run an old release, as it could before. No attempt was built for it.
  A marker would add those round trips and a tombstone to every set, and no marker exists for the longest keys, whose sets must keep working. A member that returns to an old release between the reservation and the commit also forgets its pending commit.
- **Why a fence does not close it** (from the code, not built): The request that raises a fence, Collect, needs a node's role, which a client's token lacks. It would also fail the unrelated
  writes of all groups, and it does not stop the write-back of a commit that a member outside the listing's quorum has stored. The failing client cannot fence or delete its write either:
  it has failed to reach a quorum, and may stay cut off or exit.
- **Tests:** `CommitMarkerTest`, `test_prefix_delete_supersedes_a_committing_result_on_released_nodes`, and the mutation `result-without-commit-marker`.
  `test_prefix_delete_supersedes_a_confirmed_reservation[released]` is expected to fail.
