# Concurrent gets of one key deadlocked

**Found by** an independent tester (a model), availability.

**Symptom.** Without a fault, two gets of a value of 20 MiB + 128 bytes waited for their timeout and failed.

**Cause.** The leader of a shared transfer woke its followers from `on_range_final`, which reports only bytes of the value. For
sizes just above a multiple of k blocks, the last data block is only padding. If it arrived last, no follower copied it, and
the leader waited for the followers.

**Fix.** `StripeAssembler` reports every delivered block through its own callback.

**Cost.** One indirect call for each 64 KiB block.

**Test.** `SharedTransferTest.FollowersFinishForSizesAroundEveryBoundary`.
