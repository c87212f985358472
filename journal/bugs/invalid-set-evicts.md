# A set evicted objects and then failed as invalid

**Found by** an independent tester (a model), node.

**Symptom.** With three of seven small nodes paused, a set of 64 MiB evicted 40% of the cache and raised `ValueError`.

**Cause.** The first attempt, with k = 4, was valid and made room. The second lowered k to 1, and the nodes rejected that chunk
size as invalid input, although the value fits the cluster.

**Fix.** A rejection of a stripe with a lowered k is a refusal, whose message names both causes. The first attempt still evicts,
as any upload does: it cannot know that a member is paused before it has sent to it, and waiting for all members would slow
every set.

**Cost.** None.

**Test.** `WriteOperationTest.ChunkThatIsTooLargeOnlyWithALowerKIsRefused`.
