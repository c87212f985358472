# `status` was healthy while chunks of a dead keeper were missing

**Found by** an independent tester (a model), reloads. After three keepers died during a reload, `status --wait` returned with full
redundancy, and a further loss of m nodes lost objects.

**Cause.** A coordinator answered from its last healthy survey while every holder was reachable in the same epoch. That
assumed that only a failed node loses chunks. The scrubber and a reader's report of corruption also free chunks on a running member.

**Fix.** A node that frees damaged chunks tells the members of their groups, and repeats that until they answer. The
coordinator stops reusing its survey, and starts a round within a second. The exit check uses the same answer.

**Cost.** Message type 121, which earlier releases reject; their coordinators still find the loss in their next round.
A survey for every `status` would have cost 16 calls for each group.

**Test.** `ChunkLossTest`.
