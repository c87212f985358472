# Dropping the releases before 0.3.1

## Problem

Five files and about 25 branches existed only so that 0.1.0, 0.2.0 and 0.3.0 could share a cluster with the current release, or be
rolled back to: a proxy and a multiplexer for the keeper of 0.2, two encodings of the loss table for a rollback, commit markers, and a
conversion of the crash state. They sat in the store, the reload and the write path, which quotas, listings and rollouts all had to change.

## Options

| option | result |
| --- | --- |
| Delete the branches, and check nothing | A client would send parts to a node of level 1, and a result could appear after a prefix delete on nodes of 0.3.0. Both are silent. |
| Refuse every stored state below level 3 | A stopped cluster could never start again without first installing 0.3.1, although nothing in its store differs but that number. |
| Raise the level automatically | It ends the operator's way back to 0.2.0 without asking. |
| **Refuse a running cluster, and migrate a stopped one** | Chosen. |

## Where the refusals are

| old part | check |
| --- | --- |
| client, or daemon as a caller | `Handshake::HandleHello`, by the release in the Hello |
| cluster below level 3 | the client's map fetch, the node's heartbeat reply, the trial of a reload, the snapshot at a restart, and `Leader::MigrateFeatureLevel` |
| node of 0.3.0 that reloads or restarts | its reload request lacks the last fields, and its keeper sends no resumption deadline |
| node of 0.3.0 under a current client | its reservation reply has no pending commit, so the write is refused |

## Wrong guesses

- A Hello without a release looked like a sure sign of 0.1.0. But the field is optional in the protocol's document, and the test suite's own wire
  client omits it. Such a Hello is accepted, so the check that keeps compressed bytes from a reader without `sender_level` stays.
- The random name that a successor binds before it connects to a keeper looked like dead code. A keeper of 0.3.1 takes an unnamed peer for 0.3.0.
- A keeper of 0.2 cannot be refused by its socket name: any user can bind that name, and connecting to check the owner makes the keeper exit. It is ignored, and expires.
