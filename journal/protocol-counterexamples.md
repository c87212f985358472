# Counterexamples that shaped the protocol

The first draft had today's quorums. It trusted the controller's store, chose a version during the
upload, and left the checkpoint vague. Spin models and reasoning broke it in the following ways before
any code existed. Each is now a test in `tests/simulation/counterexample_test.cc`.

| execution | result in the draft | found by | test |
| --- | --- | --- | --- |
| A get combines a value from a member that missed a delete with "no record" from one that has dropped the tombstone | the deleted value returns | Spin | `FloorReplyOutranks…` |
| A paused coordinator installs its merge after a later checkpoint | the deleted value returns | Spin | `DelayedInstall…` |
| A member drops an eviction tombstone that is newer than the merge | a miss, then a hit | Spin | `DropKeepsEviction…` |
| Chunks get their version late, and a checkpoint drops them before the commit | a saved value has no chunks | Spin | `SetIsNotSavedAfter…` |
| One member has a commit, the others are fenced, and the coordinator pauses | gets block | Spin | `FenceDoesNotBlock…` |
| A writer commits to one member without a reservation | the abandoned set beats a later one | Spin | `AbandonedSet…` |
| Two controllers each reach S members | the group splits | Spin | `TwoControllers…` |
| A superseding change reuses a transfer, or a writer counts acknowledgements by slot | saved sets vanish | Spin | `SupersedingChange…`, `AcknowledgementsOfTwoEpochs…` |
| A partial commit is read and deleted, and its writer retries with a new version | one set takes effect twice | reasoning | `RetriedCommit…` |
| Holders free the old value on a partial commit, which a drain then discards | loss without a failure | reasoning | `PartialCommit…` |
| A node with pending chunks is drained before the commit | a saved value lacks chunks | reasoning | `DrainedNode…` |
| Seven new members die in the joint phase | the group is stuck | reasoning | `GroupRecovers…` |
| A new member lacks the fence, or a member misses its removal and return | a commit without chunks; stale records | reasoning | `NewMemberReceives…`, `MemberThatMissed…` |
| A commit from before a reset arrives, or an old heartbeat does | an old set wins; a live group is reset | reasoning | `CommitFromBeforeReset…`, `DelayedHeartbeats…` |
| A slow holder and its spare acknowledge one index while another is missing | fewer than m failures lose the object | reasoning | `TwoCopiesOfOneIndex…` |
| Eviction uses the next counter; a wall clock decides expiry; a reader overlooks a moving chunk | false misses | reasoning | `ExpiryTombstone…`, `FastWallClocks…`, `ReaderFindsChunk…` |
| Threads share a writer id | two stripes have one version | reasoning | `SimultaneousSets…` |
| A get restarts on every newer version | it starves | reasoning | `OverwritesDoNotStarve…` |

## Bringing the models up to date

The checkpoint model was rewritten for readability, and reaches as many states as before: 0.5, 1.7
and 23 million in its three largest configurations. Set, delete and checkpoint together did not
finish in the original runs and were not tried again; the simulator covers that combination.

The reconfiguration model changed, because the implementation did: a new member pulls the state
itself, and retained members merge nothing.

| attempt | result |
| --- | --- |
| N = 4, one new member in each proposal, complete | passes; 74 million states |
| the same with two new members | out of memory at 11 GB, after 135 million states |
| the same with the controllers' agreement as atomic steps | passes; 30 million states |
| N = 4, one new member, counting by slot or voting without state | **passes, although a rule is missing** |
| N = 3, two new members, agreement as atomic steps | passes with 2.2 million states, and fails without each transfer rule |

The wrong guess was that one size would do for every rule. N = 4 is the smallest group with two
disjoint sets of S members, which a split needs. But its quorums share two members, so it hides the
loss of one copy of a record. The transfer rules are therefore checked with N = 3.

## Rules that were modeled later

| rule | states | variants that fail |
| --- | --- | --- |
| A merge of a quorum sends `SavedBatchNotice`. | 2.4 million with a set, an eviction and a checkpoint | the notice without a quorum, or before the installation |
| A member fetches a lower term's epoch after a poll. | 1.7 million; 100 million with three terms | the member accepts a reset despite the newer epoch; a fetch counts as an acceptance |
| A repeated proposal resumes the transfer. | 12 million | the new member ignores a proposal in between |

The last model did not finish in 100 s while each of its three terms could decide, so only the third does.

The wrong guess was that a fetch after an accepted reset would be the failing variant. The model passes with it,
because the acceptance has already discarded the records. The node still refuses that fetch, since resets after
`declare-dead` are outside the model.
