# A staged reload continued while a low --memory evicted objects

**Found by:** an independent tester (a model), reload.

**Symptom:** With `memory` lowered from 128 to 32 MB, `stripecache reload` reloaded every node and exited with
0, and about 60% of the objects were evicted.

**Cause:** Only lost objects and redundancy counted as harm.

**Fix:** Stopping after the first eviction is too late in a small cluster, where one node has a chunk of every
object. The request therefore tells the node to keep its objects, and its trial fails below the memory that
the contents need. For nodes of 0.3.0, the command waits while a node exceeds a lowered limit, and stops at an
eviction.

**Cost:** `StartReloadRequest` and the request to the trial each gain an appended field. Shrinking a node
below its contents needs `systemctl reload` or SIGHUP, even if other nodes have room.

**Test:** `test_memory_below_the_contents_stops_the_reload_before_any_eviction`, and `StagedReloadTest`.
