# A chunk without a reservation stayed until the next write

**Found by** simulator seeds 51043 and 51198 at `e3a5a0c9`, 2 of 1,200. **Fixed.**

**Symptom.** One chunk of a refused set was never freed while its group had no further write. No answer was wrong.

**Cause.** A set [uploads during its reservation](../two-round-trips.md), so one node can hold a chunk whose version no other member has seen. That node left the group, which discards its clock and keeps its chunks, and returned.
The fence is at most the highest clock, so no checkpoint reached the chunk.

**Fix.** A checkpoint raises a member's clock to the versions of its unreferenced chunks, and a later one frees them.

**Test.** `CheckpointTest.DropsUnreservedChunkOfANodeThatHasLostItsClock`.
