# A crash just after an upgrade, and a restart on 0.2.0, lost the chunks (partly open)

**Found by** an independent tester (a model), recovery. Five of 16 nodes crashed 0.1 s after their memory had moved, and 80 of 100 objects were lost.

**Cause.** A keeper serves 0.2.0 only if it has all the memory, which the node told it once a second.

**Fix.** The keeper reads that from the ended node. `test_restart_before_the_upgrade_is_final_keeps_the_memory` no longer waits for 2 s.

**Open, with no attempt.** Until the memory has moved, it is in two keepers, and 0.2.0 reads from one. That one would have to forward requests to the other.
Start the later release again, and then reload. `test_rollback_before_the_memory_has_moved_keeps_the_chunks` is expected to fail with 0.2.0.
