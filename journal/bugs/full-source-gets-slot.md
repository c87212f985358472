# A full chunk source got a slot back and evicted

**Found by** a model that restored the check which `5248160` had removed. Simulator only.

**Symptom.** In a 40% full cache, one node's `--memory` is lowered to its contents, and another node crashes. Five objects are evicted
at once and ten more for small writes, although the other nodes have room.

**Cause.** After the crash, the small node's share rounds up to one slot. It rejoins its former group in another slot while it is
still full of the old slot's chunks. The new slot alone also fills 98% of it.

**Failed attempt.** Planning a move to a full source as a rebalancing, which waits for its release, instead of as a return. The test still
evicted. That was not investigated further.

**Fix.** The planner [knows the sizes of large slots](overwrites-evict-on-uneven-groups.md), and gives the small node none that would fill it.

**Test.** `FullChunkSourceTest.EvictsNothingWhileOtherNodesHaveRoom`. As an expected failure, it also required the crashed node's release within
20 minutes. That happened only because the small node took a slot: a replacement that is over 3/4 full retains its source by design. The test now
requires full redundancy after 19 minutes, and the release within a minute of `declare-dead`. `ConvergesWithoutAnOperator` requires
that no move remains after 19 minutes, and the release at `--dead-timeout`, without an eviction.
