# Four ways to lose a node's memory or records at a restart (open)

**Found by** review of the documents. Each costs what the loss of that node costs, so objects are lost only if it happens to
more than m holders before repair. A crash of a 0.2.0 node also still loses its records.

| case | why it stays | test, expected to fail |
| --- | --- | --- |
| The successor of a 0.2.0 node dies before its first step. | That release puts its snapshot in a descriptor that only the successor has, and its keeper sends only the inventory. No later code runs before the loss. | `test_released_node_keeps_its_records_if_its_successor_never_starts` |
| A restart on 0.2.0. | That release connects only to the base name. A keeper that also listened there would be taken for one of 0.2.0 by a process of 0.3.0, which would connect to it twice and block. It could pass only chunks, since 0.2.0 takes a snapshot only from a reload. | `test_restart_on_the_released_program_keeps_the_chunks` |
| The node is the first process of a PID namespace. | The kernel kills the namespace's other processes when it ends, and none can be started outside. An init process in the container avoids that. | `test_first_process_of_a_pid_namespace_keeps_its_memory` |
| An OOM kill. | The kernel kills every process that shares the victim's address space, in order to free that memory. | none: it needs a memory cgroup |

The last two need memory that outlives every process, such as a file in `/dev/shm`. `reload.md` has why the node does not use
one. These conclusions are from reading the code; no fix was built.
