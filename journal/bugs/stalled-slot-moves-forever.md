# A slot that fit on no node moved forever

**Found by** a simulator sweep (seed 7200199). No release has it.

**Symptom.** In a full cache with one group, two equal nodes exchanged one slot every four minutes, without any fault.

**Cause.** A stalled node [gives up a slot that fits elsewhere](slots-do-not-fit.md). The size is the group's average, which fit on the
empty node, but this slot had more chunks. The receiver stalled in turn.

**Fix.** A large slot that would overload its receiver moves only if that stays emptier than the donor, by 1/64 of its capacity. The seed then passed.

**Test.** `SlotPlannerTest.StalledNodeKeepsASlotThatFillsAnotherNodeAsMuch`.
