# The simulator blamed a controller's fault for a move by size

**Found by** a simulator sweep: seed 9800064 failed with `lost_slot`. With the planner's margin lowered to 1/64, one of 1,500 seeds did.

**Cause.** The check allowed no change of members during faults of the controller. Since [slots are planned by bytes](overwrites-evict-on-uneven-groups.md),
an overloaded node gives up a slot without any fault. In the second seed, the periodic plan did so 5 s after the previous move had ended.

**Fix,** of the check. It reads the sizes from the nodes' stores, and accepts a replacement only if the slot is large, the donor was over 7/8 full and the
receiver stays 1/4 emptier. A first version accepted 3/4 and 1/8 for slots of any size, which an independent tester (a model) judged too weak. Suspending such moves during a partition lost on paper, because the overloaded node would evict.

**The promise** that such a partition moves no data holds: the exempt moves also happen without it. `docs/promises.md` now names them.

**Tests.** `SlotSizeTest.OnlyWritesMoveSlotsDuringAPartitionOfTheController` and `SizesDoNotJustifyTheReplacementOfAnEvenlyLoadedNode`.
