# Limits on the versions that clients send

A writer chooses its version, and members raised their clocks to any value. After one Reserve with counter
2^64-1, the next writer's counter wrapped to 0: deletes succeeded without effect, and after a checkpoint
every set was fenced. Rejecting that one value only moves the problem to the limit.

| limit | problem |
| --- | --- |
| a constant | One request reaches it, and nothing can exceed it. |
| the member's wall clock plus a margin | One member with a fast clock accepts a counter that the others reject, for as long as the clocks differ. |
| the member's clock plus a step | An idle group rejects the wall clock that writers propose, which costs released clients their first round. |
| free up to 2^62, and then 1,024 a request | Chosen. It reads no clock, and exhaustion takes 2^52 requests. |

The first version of the last rule had a gap: small steps on one member put its clock out of the others'
reach until the next checkpoint, and every writer that heard from that member was blocked. A member that
rejects a step now fetches the other members' clocks.

The same review found three more paths. A commit or write-back above the clock hid later writes, so both
now raise it. A Saved notice with an invented version, and an Abandon notice for a committed stripe, freed
the chunks of the current value; a member now compares both with its record.
