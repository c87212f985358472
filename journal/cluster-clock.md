# One time for writes and unnamed losses

## Problem

A merged marker, and a reset for a file without a [map stamp](reset-order.md), make a directory incomplete if one of its files is older than the loss.
The file had its writer's wall time and the loss had a node's. `LossClockTest` reproduced these results before the change:

| clocks | result |
| --- | --- |
| all set back by an hour between the write and the loss, or ahead only during the write | The dataset read short without an error, under a merged marker. |
| the same, for a file of release 0.3.1 | The same, also after a reset. |
| a writer of release 0.3.1 an hour ahead | The same. |
| a writer an hour behind | An intact new dataset raised. |

## Options

Only the last was built. The others were compared by argument.

| option | why not |
| --- | --- |
| Raise for every file under a merged marker, or without a stamp | No new `jobs/UUID/` would be readable, nor any dataset of an old writer after one reset. |
| Compare versions | They order only the keys of one group, and a marker covers all groups. |
| Date a marker by the map revision, or by a counter in heartbeats | A revision can last for weeks. A counter stops with the controller, so every file of an outage would raise, and those of the second after a loss. Neither helps a file of release 0.3.1. |
| Each member keeps the age of each record | It covers old writers too, but changes every row and every message with a record. |
| Each group keeps samples of its version clock over time | Thinning the samples ages files, so a readable dataset begins to raise. |
| A steady time that ignores wall clocks after its start | Readers of release 0.3.1 compare `creation_time` with it. If it started behind, their losses would be hidden for good. |
| **A steady time that follows the controller's wall clock only forward** | With right clocks it equals the wall time, so messages keep their meaning for release 0.3.1 and rows keep their size. |

## Design

- The controller's time is the maximum of its wall clock, its previous time plus the monotonic time since, and the time in any heartbeat. So a new leader continues the nodes' time.
- A node keeps its time within the round trip of each heartbeat. It runs on without a controller, and survives reloads and crashes with the memory.
- A write takes the earliest time of its reservation's quorum. The record has the difference from `creation_time`, which is 0 within 0.1 s and then takes no byte of a row.
- A forward step reaches nodes at different times, so a file may have the new time while a later loss has the old one. A node therefore moves all its losses by the step.
  Until it does, a reader moves them by the spread of the times in the replies to its listing.
- A writer of release 0.3.1 cannot add the difference, and members must keep records byte for byte. Each member notes for its group the highest version that it got with a date in the future, and the largest lead.
  A listing subtracts that lead from the unstamped records up to that version. The pair is copied with the loss table.
  For the records of a predecessor of release 0.3.1, the group's version clock gives the pair.

## What it costs

Every error is on the safe side, and none occurs with right clocks.

| event | needless `DataLostError` |
| --- | --- |
| The cluster time steps forward by D, also on one node whose monotonic clock had stopped | for files from within D after a merged marker that covers them |
| The cluster time is D ahead of a writer of release 0.3.1 | for its files from within D after a reset or such a marker |
| A writer of release 0.3.1 was D ahead | the same, for the earlier unstamped files of that group |

An independent check ran real processes with clocks that were off by an hour or a year, or stepped at random. None of 6,000 datasets with losses read short; before, about 150 of 200 did in four of its 15 scenarios.
It also confirmed the first row: after a step of two hours, 70 of 70 intact datasets under an older marker raised, and none had before.
Moving only the losses since a node's last heartbeat would avoid that. It would hide a loss if the controller's earlier time was behind that of nodes that it could not reach, so it was not built.

Heartbeats, their replies, replies to reservations and records in messages have 8 more bytes.

## What remains

- Monotonic clocks must run at about the same rate, as for a time to live.
- Differences within 0.1 s are ignored. A name is dropped at least a checkpoint after its loss, so such a file was written after the loss.
- A lookup of one key asks one group, so it corrects a missed step only if a member of its quorum has the new time. A marker that is copied during that second is not moved either, but its sources' markers are.
- A loss or a write that nodes of release 0.3.1 have dated has only a wall time. `LossClockKnownIssueTest` has that case, and the second row above.
