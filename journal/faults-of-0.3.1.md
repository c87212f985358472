# The faults of release 0.3.1, run again

The review of release 0.3.1 left one script for each fault that it found. All 16 ran unchanged against this release, in private namespaces on a loaded machine, and exited with 0.
None needed a replacement. The rollout ran once, on the code of commit `727f65ec`. The others also ran on that of `647a621e`. One pass cannot exclude an intermittent fault, so the project's own tests remain the evidence.

| fault of 0.3.1 | result |
| --- | --- |
| A client used another cluster after an IP address was reused | It read and wrote only the cluster of its own name. |
| A seed's address belonged to another cluster | None of 30 gets returned that cluster's value. All failed, which the script accepts. |
| A container rollout lost 1,623 of 3,000 objects | All 3,000 hit after 8 of 20 nodes were replaced. Each took about 180 s to become ready. |
| `memoize` returned the rows of a rewritten file | Unchanged files hit, and rewritten ones were read again. |
| An import changed every `memoize` key | One key. |
| Two creators succeeded with mode `x` | On none of 32 keys in each of 20 trials. |
| Two greenlets deadlocked | Both got the result. |
| A daemon aborted when it could not start a thread | Neither ended. |
| A full log pipe stopped a node | The get hit. |
| A silent DNS server blocked a client for 20 s | The client and its get took 0.1 s. |
| A node joined with a loopback address | The cluster did not form without it, which the script takes for a rejection. `test_daemons.py` checks the message. |
| A node joined with more `--memory` than its host or cgroup has | It exited with 2 in both cases. |
| `status` gave no hint after all nodes returned at new addresses | It named the command. |
| A denied `splice` refused sets | They succeeded. |
| The zone of a link-local address was dropped | The error names it. |
| A set of 5 bytes mapped 1 GiB | It succeeded under the limit. |

## The remaining limits

Each row under "Wrong answers and losses" in `docs/limits.md` has an argument and a test that is expected to fail.

One error stays although a design avoids it: a delayed set ends with `outcome_unknown` after a delete and a creation of its key. The set could precede the delete, but a member knows only that it precedes a creation.
A creation would have to carry the version of the miss that it saw, in its record and its pending commit. That changes the model in `spec/creation.pml` for a rare error that is already safe, so it was not built.
`CreationKnownIssueTest` scripts it, since seed 3177 no longer reports it.
