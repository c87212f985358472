# `status` can report a zone as survived too early after a short outage (open)

**Found by** a model, in the simulator, while it looked for the cause of [another false report](../zones.md#a-duplicate-hid-a-dependence).

**Symptom.** A set during a zone's outage puts all its chunks in the other zones. With one such set and outages of 3 to 12 s, the coordinators reported no dependent object
in 23 of 200 runs, from 1 s after the heal, while one existed. All 23 outages lasted at most 6 s, and the chunks had moved at most 3 s later. On real processes it has not been seen.

**Cause.** A coordinator answers `status` from its last survey if that was healthy and its own chunks are in position. An outage that ends between two rounds, which are up to 10 s apart, leaves that survey healthy.
The coordinator then notices the set only if it is one of the spares. If it was in the lost zone, it does not even have the record.

**Options,** none of which was built:

| option | objection |
| --- | --- |
| Survey every group for each `status` | A coordinator without the record still misses the stripe. With 4,096 groups on 15 nodes, each node makes 4,000 requests. |
| Discard the survey when the map shows a zone as unreachable | The controller needs 2 s to notice, and never notices a fault of a client's link. |
| The client reports a set that exceeds the limit | The coordinator can be among the nodes that it cannot reach. |
| Each node's statistics list its groups that have a chunk out of position, and `status` has those surveyed | It covers every case at a small cost, and needs two new fields in the protocol. This is the one to build. |

**Test.** `ZoneKnownIssueTest` is expected to fail.
