# `usage`, `top` and traces

All three must cost nothing until somebody asks, and show a team only its own keys. The rejected options were not built.

## `usage`

| option | assessment |
| --- | --- |
| Sum a listing in the client | Moves every key from a quorum: ten times 4 million keys at the design target. |
| Counters for each directory on the nodes | Every write pays, the memory has no bound, and the depth is fixed. |
| **Nodes sum their rows, one member for each group** | Chosen. Each row is read once in the cluster, and a reply has only directories. |

The position is in the request, and a request ends after about 0.2 ms. The node therefore needs no job queue, the round trip paces the scan, and another member continues after the last key if the first falls silent.

Filtering by token on the node would have put other teams' keys into that position. The client instead asks for its token's prefixes, and scans each.

## `top`

A permanent sketch of the hottest keys would cost every get, and a small team's keys would never be in it. So a request makes the nodes count for an interval, only the caller's prefixes. Otherwise a get pays one branch.

The first member of a key's permutation counts it. The notice that feeds the metrics goes to any member, would split a key's count among bounded tables, and has no size. The cost is that a silent node's keys are absent.

## Traces

`ObjectInfo::trace` exists only for a hit, but failed gets are the ones to explain. The trace therefore belongs to the call, and goes to a callback. A request holds a pointer that is null without one.

The longest request is usually one of the two extra requests for the record, which the get cancels at its end. It counts toward the slowest node only if the get replaced it, or failed.

The first trace with a paused node showed 52 of its 58 ms before any request: a new client waits for a silent seed. That became the phase `startup`.
