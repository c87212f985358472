# Copies took the last member that could decode a missing chunk

**Found by** `BrokenLinkTest.RepairCompletesIfNoSpareReachesEnoughHolders`, after an unrelated change had shifted its random sequence.

**Symptom.** Broken links shrank a group to 10 members, and its other nodes stayed chunk sources. One stripe kept 12 distinct chunks until the links healed.
That happened at 7 of 8 start times.

**Wrong guess.** That the verification of a duplicate needed a relay. That changed nothing, and no member had a duplicate of another member's chunk.

**Cause.** Every member held a chunk of the stripe, two of them copies of what a source also had. The plan gave the missing index a member first, but assigned
the copies in the same round. Probably that member's reads failed, and it then left the group or got a copy instead.

**Fix.** In a group with fewer members than chunks, the copies wait while a member with memory can decode a missing chunk. That costs such a group one more round,
which `StripePlanTest` now allows. Waiting only while a member reports failed reads left the test failing.

**Limit.** At 1 of 7 start times, a stripe still stays at redundancy 2. A member would have to free its copy of a source's chunk, which is unsafe while that source may be
freeing its own.
