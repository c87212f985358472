# One node's broken links stopped the repair of a shrinking cluster

**Found by** an independent tester (a model), recovery. One of 13 nodes could not reach 4 peers, and three nodes ended. Nothing was repaired for 60 s, and three more failures lost 230 of 600 objects.

**Cause.** A change that lowers N-Q [waited for every retained member](shrink-ends-lease.md) without a timeout. That node reached too few sources, and a joint configuration has no repair.

**Fix.** The wait ends 10 s after the change is otherwise ready. The same script then lost no object.

**Cost.** A member that is slower than that stops being a witness of leases, as in 0.3.0.

**Test.** `StalledShrinkTimeoutTest`. It replaces a test that required a wait of 60 s, which is this bug. With that test's fault,
`StalledShrinkTest` requires that the member merges, through a relay, before the change ends, and that its crash ends the wait before the timeout.
