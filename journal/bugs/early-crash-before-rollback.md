# A crash just after an upgrade, and a restart on 0.2.0, lost the chunks

**Found by** an independent tester (a model), recovery. Five of 16 nodes crashed 0.1 s after their memory had moved, and 80 of 100 objects were lost.

**Cause.** Until the memory has moved, it is in several keepers, and 0.2.0 reads from one. So a keeper served that release only if it had all the memory.

**Fix.** The keeper or proxy that has the inventory listens on the name of 0.2.0 whenever it waits for a successor. It passes such a connection to a multiplexer, which is its own program
run through `/proc/self/exe`. That process connects to all keepers like any successor, and translates each address to the newest one that has the region.
An earlier fix only shortened the window to the move itself. A second tester then found that a process without a map offered nothing; it now takes the feature level from its state file.

**Cost.** One process and one more copy of the memory at a restart on 0.2.0. That release connects only once, so it must not start before the keeper has noticed the exit.

**Tests.** `test_rollback_before_the_memory_has_moved_keeps_the_chunks`, `test_rollback_reads_the_chunks_of_several_keepers`, and
`test_restart_before_the_upgrade_is_final_keeps_the_memory`, which now also restarts all nodes on 0.2.0.
