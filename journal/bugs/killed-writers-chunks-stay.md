# A killed writer's chunks stay while a member cannot be replaced

**Found by** an independent tester (a model), as a lead from reading the code. Reproduced in the simulator only. **Open.**

**Symptom.** While a member is absent, and there is no controller or the cluster has only 2m+1 nodes, the uploaded chunks of
uncommitted sets are not freed. They are once it returns or is replaced.

**Cause.** Only a checkpoint with every member frees them.

**Why a quorum cannot free them.** The other members cannot tell a writer that sent no commit from one whose commit reached only
the absent member. In the second case that record wins on the member's return, and a get may already be writing it back, which no
fence stops. Without its chunks, it would turn the previous, intact value into a `lost` miss after one failure. Rejecting the record
instead needs a decision of the quorum that write-backs obey, which is another protocol.

**Tests.** `KilledWriterKnownIssueTest` is the first case, and `KilledWriterTest` the second.
