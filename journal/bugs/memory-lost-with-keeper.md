# Ways to lose a node's memory or records at a restart (partly open)

**Found by** review of the documents, and by two independent testers (models), core and operator's tools.

**Fixed: a restart on 0.2.0 lost the chunks.** That release connects only to the base name. Until the upgrade is finalized, the keeper of an
ended node now listens there too. A later release tries that name through its proxy, which would get no records, so the keeper
refuses a peer with the proxy's process name, or one that it cannot identify. It binds the name before it lists the rows, which took longer than a restart. The cost is one fork at such a start or reload. 0.2.0 still takes no records,
as at its own restarts. `test_restart_before_the_upgrade_is_final_keeps_the_memory`.

**Open.** Chunks cost objects only if more than m holders lose them before repair, and records only if 10 of 16 members do.

| case | loses | why it stays | test, expected to fail |
| --- | --- | --- | --- |
| The successor of a 0.2.0 node dies before its first step. | records | That release puts its snapshot in a descriptor that only the successor has, and its keeper sends only the inventory. No later code runs before the loss. | `test_released_node_keeps_its_records_if_its_successor_never_starts` |
| A node crashes on 0.3.0 or earlier, or restarts on 0.2.0, or on 0.3.0 after 20 s. | records | See [crash-across-releases.md](crash-across-releases.md). | `test_crash_of_all_nodes_keeps_the_records_if_the_release_changes` |
| The first process of the PID namespace is killed, which ends the container. | all | The kernel kills the namespace's other processes, and none can be started outside. A crash of the node no longer does that: see `../container-first-process.md`. | none |
| An OOM kill. | all | The kernel kills every process that shares the victim's address space, in order to free that memory. | `test_oom_kill_keeps_the_memory`, which sends the OOM killer's signals itself |

**The last two have no fix with private memory.** It lives only as long as a process has its address space, and the kernel ends all of those. A forked keeper has another
address space, but only the pages from before the fork, and it ends with a PID namespace too. What remains is a file in `/dev/shm`, which the node does not use for the reasons in `reload.md`.
It would also fail in these very cases: a container's `/dev/shm` ends with the container by default, and an OOM kill would free nothing, so the kernel would go on to kill the successor or other programs.

**Failed attempt.** A build mapped the arenas as shared memory, which another address space could then hold. Four tests of the allocator failed: a released region kept its pages,
and a zero-copy send saw the new bytes of a freed or relocated chunk. A shared mapping also got no huge pages. Punching holes might repair the tests, but not the last two objections.
