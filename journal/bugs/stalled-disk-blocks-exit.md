# A stalled fsync kept a node from exiting

- **Found by:** an independent tester (a model), who saw it once.
- **Cause:** The node joined the thread that writes its state file before it exited, after SIGINT or SIGTERM.
- **Fix:** It waits for 1 s and then abandons the write, which it has not acknowledged.
- **Cost:** A temporary file can remain. The kernel still keeps a process whose write is uninterruptible.
- **Test:** `test_node_exits_while_its_disk_is_stalled`.
