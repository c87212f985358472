# A partly used huge page was a tenth of a small node's contents

**Found by** `make test` on a fresh clone. `test_churn_stays_under_limit_and_deletion_returns_memory[64MB-64]` measured 185,518,080 bytes of Pss on seven nodes
against a limit of 185,502,516.

**What held the memory.** `/proc/PID/smaps` of each node, after both phases of 12 runs on release 0.3.1:

| part of a node | growth since its start | varies between runs |
| --- | --- | --- |
| the heap, which has the index of 1,024 groups and a loss table of up to 512 KiB | 2.1 MiB | by 0.2 MiB |
| free memory in the two arenas | 0.2 to 2.6 MiB | yes |
| code, libraries and stacks | under 0.1 MiB | no |

The large arena commits whole regions of 2 MiB, and compacts only if that frees one. Its last region is therefore anything between full and empty. With seven nodes,
every node has a chunk of every object, so all seven have the same remainder and nothing averages out. The test allows 4 MiB and 3% for each node.

**Wrong guess.** That the hysteresis after a futile compaction had kept two more regions. No run had that much free memory.

**Fix.** A region is at most 1/64 of `--memory`: below 128 MiB, the large arena has regions of 512 KiB. The distance of a node from the test's limit was 32 to
2,100 KiB before, and 987 to 2,216 KiB after, in 24 measurements each.

**Cost.** Such a node uses no huge pages. `test_physical_pages_stay_under_limit_with_readers_that_exit` and `MemoryPoolTest` moved to 128 MiB and more, so that they still
cover them. A node that reloads keeps the regions of its predecessor.

**Rejected.** Returning the free pages of a partly used region would split its huge page, and the budget could no longer derive the heap from the resident size.

**Test.** `MemoryPoolTest.PartlyUsedRegionIsASmallPartOfThePool`.
