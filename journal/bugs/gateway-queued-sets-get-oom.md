# SETs got OOM in a queue that advanced

**Found by:** an independent tester (a model) of [the wait after a stalled write](gateway-close-after-stalled-write.md).

**Symptom:** 180 clients each sent a `SET` of 24 MiB to a gateway with `--memory 128MiB`, and about 60 got `OOM`.

**Cause:** Only one fitted at a time, and each now waited 200 ms for a close. A command failed 30 s after it had joined the queue, although memory kept becoming free.

**Fix:** The timeout restarts whenever an earlier waiter gets its working memory, which a `SET` reserves once its value has arrived. Omitting the wait for a close was rejected: clients are most likely to time out in such a queue.

**Failed attempt:** Restarting it as soon as that waiter had its buffer. Stalled `SET`s then held the memory one after another, for 30 s each.

**Cost:** All 180 were stored in 51 s, in one run on a loaded machine. The tester measured 16 s with release 0.3.0.

**Test:** `BufferBudgetTest.TimeoutRestartsWhenAnEarlierWaiterGetsItsMemory` and `BufferBudgetSizeTest.TimeoutContinuesIfAnEarlierWaiterGetsOnlyItsBuffer`.
