# An overcommitted node accessed memory beyond its arena

**Found by** an independent tester (a model), capacity. Release 0.3.0 has the same bug.

**Symptom.** One of 10 nodes was dead, and another was reloaded from 120 MB to 50 MB with 66 MB of large chunks. After about 9,000 sets of 32 KiB, it got SIGSEGV.
With all 9 lowered, 5 crashed together, and one run lost 22 objects.

**Cause.** An arena reserves addresses for the new `--memory`, or for its inherited regions. The limit of an overcommit is higher, and
`StartPopulation` compared only with that.

**Fix.** `CommitUnpopulatedRegion` stops at the arena's capacity, as `Allocate` does. With only that, sets were refused once one arena was full
below the limit. So each arena of a node that inherits more than its `--memory` also reserves addresses for the contents of both.

**Cost.** More virtual memory after such a reload.

**Test.** `MemoryPoolTest.PopulationStaysInsideTheArenaIfTheLimitExceedsIt` and `SmallBuffersCanReplaceInheritedLargeOnesBeyondTheCapacity`.
