# A staged reload began another stage after a reloaded node had crashed

**Found by:** an independent tester (a model), operator.

**Symptom:** The first node crashed while the command waited for redundancy, and the next rack was reloaded
too.

**Cause:** Nothing polled the reloaded nodes between stages, and the poll that found the crash also started
the next stage.

**Fix:** Each observation of the cluster is followed by a poll of the reloaded nodes.

**Cost:** None.

**Test:** `test_crash_between_stages_stops_the_reload_before_the_next`.
