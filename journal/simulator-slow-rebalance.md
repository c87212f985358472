# A rebalance exceeded the simulator's limit

**Found by** a long simulator run: seed 50028177 at `47f1d8b` failed with `no_convergence`, because slots moved for over 5 minutes after the faults.

**Analysis.** The cache was 100% full, with four groups on nine nodes. The rebalance took three rounds of changes, and each waited about 100 s for
repair to release a chunk source. In a temporary build without the limit, the last source was released after 308 s, no slot moved
again, and the seed passed. No call failed and no object was lost.

A second kind occurred once in 400 seeds: two full nodes were each other's chunk sources after one had lowered its memory. Each waits `kSlotMoveTimeout`, 5 minutes, for the
other's release before it evicts, but the simulator allows 2 minutes without progress.

**Decision.** The limit stays, and so does the pace of a rebalance. Such a seed can therefore recur: this was one in over 28,000.

**A script for the second kind.** `ExchangeKnownIssueTest` makes two nodes exchange their only slots, and then lowers the memory of both. Nothing moves for 435 s: `kReleaseTimeout`, and then `kSlotMoveTimeout`. Both then evict, and finish.
If the memory is lowered before either has copied a chunk, neither has anything that it may evict, and nothing moved in 25 minutes. The sources keep their chunks throughout. The waits stay, because a shorter one would evict in the cases where the release does come.
