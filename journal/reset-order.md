# Ordering a write against a reset without clocks

## Problem

A reset destroys a group's keys without their names, so a dataset counts as incomplete if one of its files predates the failure. That comparison used wall clocks.
With the controller and a node set back by an hour, the files seemed newer than the failure, and a partial dataset read without an error.

## Options

Only the last was built. The others were compared by argument.

| option | why not |
| --- | --- |
| Date a reset by the latest creation time that any node stores | After one step forward, every later file raises until the clocks catch up. |
| Each group notes its own version clock when it learns of another's reset | No change to records, but more state to transfer, and a member that learns late makes good files raise. |
| Only the sum of all groups' generations | Exact, with no state on nodes. But the groups of a restarted cluster are reset at different times, and every file from before the last would raise. |
| Only the map's version | Two leaders can publish at once, so a higher term does not prove a later moment. |
| **Both** | A file follows the resets if it has their sum, or a revision from the one term that has listed all the failures. |

- Each reply to a reservation has the member's `MapStamp`, and the writer stores the greatest in the record. A client does not poll its map, so its own sum can only raise that.
- A member notes the revision in which it first saw the S-th restart among the old members. No write had a quorum after that revision was published.
- A record grows by the 4 bytes of the term's hash and those of the revision, since a row omits trailing zeros. After a reset, it grows by about 12. A listing with losses has 16 more bytes for each key.

## What it costs

A file that is written between a failure and its reset raises needlessly in three cases, where right clocks avoided the last two:

| case | why |
| --- | --- |
| The members were declared dead instead of restarted | No map proves that they had stopped. The clocks also dated this at the reset. |
| The groups' last resets are from different terms | One revision cannot follow both. A restart of all nodes resets every group, and so ends this. |
| The file's group had not yet received the revision | That takes one heartbeat. A client that has listed any prefix since the reset has the sum. |

In return, a controller whose clock is ahead no longer makes new files raise.

## What still uses clocks

These now use the [cluster time](cluster-clock.md).

- A record without a stamp: its writer, or all members that answered it, were of release 0.3.1. Raising for all of those would make such a writer's datasets unreadable for good after one reset.
- A writer's memory of its own files also asks the clocks, because it takes the stamp of the process's latest write. Either order can only add an error.
- The time of a merged marker, which has no moment in the map.

`ResetClockTest` has the executions.
