# Cancelling a store blocked the event loop

**Found by** an independent tester (a model), clients.

**Symptom.** Without a quorum, `task.cancel()` of a storing `get_or_compute` took 0.5 s on the loop's thread.

**Cause.** A cancellation waits for the call's callback, and that of `StoreResultAsync` followed the release of the lease.

**Fix.** A cancelled call reports as soon as its write has ended. The release continues in the background.

**Cost.** None.

**Test.** `test_cancel_of_a_store_does_not_wait_for_a_cluster_without_a_quorum`.
