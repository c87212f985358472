# A node as a container's first process

**Problem.** The kernel kills a PID namespace when its first process ends. A node that crashed there took its memory keeper with it, so a bug that crashed many nodes emptied the cache.

| option | assessment |
| --- | --- |
| Tell users to run an init | `tini` and `docker --init` exit with their child, so they do not help. It needs a supervisor that restarts, which images rarely have. |
| Memory in a file of a volume | It also survives the container. `bugs/memory-lost-with-keeper.md` has the failed attempt: no huge pages, and zero-copy sends see reused pages. |
| Let the keeper be the first process | Keepers share the node's address space and change with every reload, and the first process cannot. |
| The first process spawns the node, and restarts it | Chosen. It starts only when the process id is 1, so nothing changes under systemd. |

None was timed: the parent only waits for signals.

- It spawns the installed program instead of forking, because a reload may have changed the program and its configuration.
- It restarts only while a keeper is left. An invalid option or an OOM kill then ends the container with the usual code, which the platform reports.
- The node has its own process group. A SIGTERM to the group would otherwise arrive twice, and the second one ends a drain.
- The former test killed the first process itself and expected memory in a new namespace, which no process can provide. Its replacement crashes the node, directly and by a signal to the first process,
  and reads a value that needs this node.
