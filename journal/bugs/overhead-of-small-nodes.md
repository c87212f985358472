# Small or nearly empty nodes exceed the memory bound (open)

**Found by** the memory benchmarks, and an independent tester (a model), membership.

**Symptom.** Pss exceeds the coded bytes by more than 10%: on seven nodes of 64 MB, by 12% when full and 27% after deleting half.
Nodes of 256 MB have 5% and 6%. `test_memory.py` hid that with a fixed allowance for each process.

**Why no fix is possible.** The bound is proportional to the stored bytes, and a process is not. It takes 2.4 MB of Pss when empty, and
grows with its groups and connections, so any implementation exceeds the bound below some amount of data. Chunks of a killed writer
count for nothing but take memory until a checkpoint, because a node cannot tell that writer from a slow one, whose set may still commit.
A smaller constant would only move the threshold, which is about 60 MB of chunks on each node.

The tester's 12.0% during overwrites on 20 nodes of 375 MB did not recur: one run on a busy machine had 8.5%.

**Test.** `test_churn_stays_under_limit_and_deletion_returns_memory` now also asserts the 10% without an allowance. That is expected to
fail for nodes of 64 MB.
