# Exclusive creation

## Problem

Mode `x` took a lease, read the key, and stored its value as the lease's result. With one creator stopped by SIGSTOP for more than the lease's
10 s, both creators succeeded, and the first one's confirmed file was gone.

The guess was a takeover while a commit is pending. `CreationTest.SuccessorWaitsForAPendingCommit` and the model with `IGNORE_PENDING_COMMIT` (151 states)
confirm it. Reasoning about that schedule found three more faults of the kind:

| fault | cause |
| --- | --- |
| A creator that a checkpoint had fenced still succeeded. | A member acknowledges a commit if it has any higher version, here the successor's. That is right only for writes without a condition. |
| A creation hid a set that succeeded. | The set reserved its version before the lease, and so did not invalidate it. This needs no pause: a 64 MB set overlaps a whole small creation. |
| A creator replaced a file whose holders were paused. | Its read transferred the value, and took `lost` for absence. |

## Options

These were compared by reasoning. Only the last was built.

| option | outcome |
| --- | --- |
| Members reject the commit of a replaced holder | One creator succeeds, but the loser's record can be on a minority. A reader writes it back and returns it, and the winner then replaces it. |
| Paxos: the confirmation carries the record, and the successor completes it | Needs no wait for a dead writer. But every grant needs room for a record in crash-safe memory and in state transfers, a refused write could take effect, and a fenced record cannot be completed. |
| The successor reports that the file exists if a commit is pending | Wrong if that writer is dead: nobody has the file, and nobody retries. |
| The creation takes the version just above its miss, so that concurrent sets win | That version is usually below the fence, and an interrupted checkpoint would block every creation of the group. |
| Members refuse every lease while a commit is pending | Also delays `get_or_compute`, which promises a takeover within 15 s. |
| The successor waits until the earlier write is decided | Chosen. Members already remember pending commits for prefix deletes, across crashes and membership changes, and a checkpoint decides them. |

Members must know that a stored or pending version is a creation's. A field in the record and the pending commit would have to pass through state transfers, handovers and
tombstones, also on nodes of 0.3.1. A table of recent creations until the next checkpoint would fill at about 2,000 creations per second (computed from
6 MiB and 12 s). So 24 bits of the writer id mark it, which leaves 40 random bits beside a counter in microseconds.

## Results

| check | result |
| --- | --- |
| `spec/creation.pml` | Two creators with an overwrite: 2.2 million states. A creator and a set: 0.5 million. Each of seven removed rules fails. |
| A creator that dies just before its commit, in the simulator | Its successor succeeds within 25 s. |
| The real processes of the first report | No double success in 20 trials of about 32 keys. |
| Median `pipe_file(mode="create")` of 1 kB, three alternating runs on an overloaded machine | 8.2, 14.1 and 10.3 ms in 0.3.1; 5.3, 6.7 and 7.8 ms now. |

The model has one epoch. Membership changes and restarts are checked by the simulator, whose invariant is that no creation directly follows a value.

The general scenarios were a weak check of it: 250 seeds saved only 86 creations, because their keys are rarely absent, and four minutes of seeds missed the removal of the first rule.
`ContendedCreationTest` has one key, frequent deletes and late commits. Its 6 seeds save about 600 creations, and one of them detected that removal.

## Costs

- While a member is unreachable, no checkpoint decides the commit of a dead writer. Creations of that one key are refused after 30 s, until the member is replaced or the key is deleted.
- A set whose commit is delayed past a delete and a creation of its key ends with `outcome_unknown`, although it may have been valid.
- A refused creator would block its own next attempt with a partial confirmation, so its release cancels that.
